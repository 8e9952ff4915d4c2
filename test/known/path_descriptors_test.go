package known

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestKnownBugPathDescriptorLosesItsNameAtAnotherOpen(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	devclustertest.ExpectViolation(t, "mount-changes/05",
		e2e.UseSharedCluster(t).FindViolation("claim", e2e.PathDescriptorPrelude+`
write_file(path, b"content")
reference = os.open(path, os.O_PATH)
run_first("read_file(path)")
print(os.path.basename(os.readlink(f"/proc/self/fd/{reference}")))`))
}

func TestKnownBugPathDescriptorCannotReopenAnUnlinkedOpenFile(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	devclustertest.ExpectViolation(t, "mount-changes/05",
		e2e.UseSharedCluster(t).FindViolation("True", e2e.PathDescriptorPrelude+`
write_file(path, b"content")
descriptor, reference = os.open(path, os.O_RDWR), os.open(path, os.O_PATH)
os.unlink(path)
try:
    print(reopen_reference(os.O_RDONLY) >= 0)
except FileNotFoundError as error:
    print(error)`))
}
