package test

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownBugReopenAfterOpenat2CutsAnotherReadersSendfile(t *testing.T) {
	devclustertest.ExpectViolation(t, "desktop/07", useSharedCluster(t).findViolation("8192", pathDescriptorPrelude+`
write_file(path, b"A" * 8192)
run_first("reader = os.open(path, os.O_RDONLY)")
run_second("reference = open_with_openat2(os.O_PATH); writer = reopen_reference(os.O_WRONLY | os.O_TRUNC)")
run_first("print(len(send_file(reader)), flush=True)")`))
}
