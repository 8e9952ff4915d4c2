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

func TestKnownBugPathDescriptorLosesItsNameAtAnotherOpen(t *testing.T) {
	skipUnlessRoot(t)
	devclustertest.ExpectViolation(t, "mount-changes/05", useSharedCluster(t).findViolation("claim", pathDescriptorPrelude+`
write_file(path, b"content")
reference = os.open(path, os.O_PATH)
run_first("read_file(path)")
print(os.path.basename(os.readlink(f"/proc/self/fd/{reference}")))`))
}

func TestKnownBugPathDescriptorCannotReopenAnUnlinkedOpenFile(t *testing.T) {
	skipUnlessRoot(t)
	devclustertest.ExpectViolation(t, "mount-changes/05", useSharedCluster(t).findViolation("True", pathDescriptorPrelude+`
write_file(path, b"content")
descriptor, reference = os.open(path, os.O_RDWR), os.open(path, os.O_PATH)
os.unlink(path)
try:
    print(reopen_reference(os.O_RDONLY) >= 0)
except FileNotFoundError as error:
    print(error)`))
}
