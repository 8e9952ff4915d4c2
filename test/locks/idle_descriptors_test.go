package locks

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestFirstUseAtTheOldEndFollowsALockFile(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
import ctypes
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_size_t
lock = os.open(local + "lock", os.O_RDWR | os.O_CREAT)
for mode in (fcntl.LOCK_EX, fcntl.LOCK_SH):
    names = [f"{name}{mode}" for name in ("sent", "mapped", "unused")]
    for name in names:
        write_file(remote + name, b"")
    sent, mapped, unused = (os.open(local + name, os.O_RDWR) for name in names)
    address = libc.mmap(None, 8192, mmap.PROT_READ, mmap.MAP_SHARED, mapped, 0)
    for name in names:
        write_file(remote + name, b"old")
        write_file(remote + name, b"n" * 8192, 0)
    fcntl.flock(lock, mode)
    require_equal(send_file(sent), b"n" * 8192)
    require_equal(ctypes.string_at(address + 4096, 1), b"n")
    fcntl.flock(lock, fcntl.LOCK_UN)
    require_equal((send_file(unused), os.fstat(unused).st_size, os.lseek(unused, 0, os.SEEK_END)), (b"", 0, 0))`)
}
