package fuse

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// Samba opens each file like this, and refuses an exclusive open only if it finds a reader with the same number.
func TestInodeNumberStaysWhileAReaderIsOpenThroughAPathDescriptor(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	e2e.UseSharedCluster(t).RunPython(`
write_file(local + "doc", b"old")
reference = os.open(local + "doc", os.O_PATH)
reader = os.open(f"/proc/self/fd/{reference}", os.O_RDONLY)
os.close(reference)
write_file(remote + "doc", b"new")
require_equal(os.stat(local + "doc").st_ino, os.fstat(reader).st_ino)
require_equal([read_file(local + "doc"), os.pread(reader, 3, 0)], [b"new", b"old"])`)
}
