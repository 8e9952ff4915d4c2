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

func TestKnownSendfileAtTheOldEndMissesAPartialLockOnAnotherFile(t *testing.T) {
	devclustertest.ExpectViolation(t, "mount/02 with a separate lock file", e2e.UseSharedCluster(t).FindViolation("new", `
write_file(remote + "table", b"")
descriptor = os.open(local + "table", os.O_RDWR)
write_file(remote + "table", b"new")
fcntl.lockf(os.open(local + "table.lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX, 1)
print(send_file(descriptor).decode())`))
}

func TestKnownBugUnusedMappingEndsAtItsOldSizeUnderAPartialLockOnAnotherFile(t *testing.T) {
	devclustertest.ExpectViolation(t, "fault beyond the old end", e2e.UseSharedCluster(t).FindViolation("0", `
import ctypes
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_size_t

def read_second_page():
    write_file(remote + "table", b"old")
    address = libc.mmap(None, 8192, mmap.PROT_READ, mmap.MAP_SHARED, os.open(local + "table", os.O_RDWR), 0)
    write_file(remote + "table", b"n" * 8192)
    fcntl.lockf(os.open(local + "table.lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX, 1)
    require_equal(ctypes.string_at(address + 4096, 1), b"n")

print(os.waitpid(start_process(read_second_page), 0)[1])`))
}

func TestKnownBugPositionAfterAnAppendIsTooLowUnderAPartialLockOnAnotherFile(t *testing.T) {
	devclustertest.ExpectViolation(t, "position after an append", e2e.UseSharedCluster(t).FindViolation("8", `
write_file(remote + "log", b"")
descriptor = os.open(local + "log", os.O_WRONLY | os.O_APPEND)
write_file(remote + "log", b"other", os.O_APPEND)
fcntl.lockf(os.open(local + "log.lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX, 1)
os.write(descriptor, b"own")
print(os.lseek(descriptor, 0, os.SEEK_CUR))`))
}
