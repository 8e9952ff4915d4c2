package known

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestKnownResidentPageIsStaleUnderAnotherFilesLock(t *testing.T) {
	devclustertest.ExpectViolation(t, "locks/29", e2e.UseSharedCluster(t).FindViolation("new", `
write_file(remote + "table", b"old")
mapping = mmap.mmap(os.open(local + "table", os.O_RDWR), 3)
write_file(remote + "table", b"new")
fcntl.flock(os.open(local + "table.lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
run_threads(lambda: mapping[0])
print(mapping[:].decode())`))
}

func TestKnownSendfileAtTheOldEndMissesAnotherFilesLock(t *testing.T) {
	devclustertest.ExpectViolation(t, "mount/02 with a separate lock file", e2e.UseSharedCluster(t).FindViolation("new", `
write_file(remote + "table", b"")
descriptor = os.open(local + "table", os.O_RDWR)
write_file(remote + "table", b"new")
fcntl.flock(os.open(local + "table.lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
print(send_file(descriptor).decode())`))
}
