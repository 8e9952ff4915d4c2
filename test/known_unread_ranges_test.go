package test

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownBugMergeCountsAsAReadOfAnotherLockHoldersRange(t *testing.T) {
	devclustertest.ExpectViolation(t, "hosts/18", useSharedCluster(t).findViolation("True", `
write_file(local + "table", b"abc")
for path in (local + "first", remote + "second"):
    fcntl.flock(os.open(path, os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
table, other = os.open(local + "table", os.O_RDWR), os.open(remote + "table", os.O_RDWR)
os.read(table, 3)
for descriptor, content, offset in ((other, b"B", 1), (table, b"A", 0), (table, b"X", 1)):
    os.pwrite(descriptor, content, offset)
    os.fsync(descriptor)
print(any(b"B" in read_file(remote + name) for name in os.listdir(remote)))`))
}
