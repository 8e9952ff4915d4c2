package test

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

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
