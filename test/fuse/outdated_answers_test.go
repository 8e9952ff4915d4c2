package fuse

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// Both opens have equal registers, so only their paths tell them apart.
func TestOpenAfterENOTDIRReturnsTheNewestRevision(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
import ctypes, platform
libc, path_buffer = ctypes.CDLL(None), ctypes.create_string_buffer(4096)
OPENAT, AT_FDCWD = 257 if platform.machine() == "x86_64" else 56, -100

def open_path(path):
    path_buffer.value = path.encode()
    return libc.syscall(ctypes.c_long(OPENAT), ctypes.c_long(AT_FDCWD), path_buffer, *[ctypes.c_long(0)] * 4)

for index in range(6):
    write_file(remote + "page", b"old")
    os.stat(local + "page")
    if index % 2: # The next lookup replaces the node of the kernel.
        os.unlink(remote + "page")
        write_file(remote + "page", b"old")
    require_equal(open_path(local + "page/index.html"), -1)
    write_file(remote + "page", b"new")
    descriptor = open_path(local + "page")
    require_equal(os.read(descriptor, 3), b"new")
    os.close(descriptor)`)
}

func TestFstatUnderALockFileAfterAStatOfAnUntraceableCaller(t *testing.T) {
	e2e.StartClusterWithoutTracing(t).RunPython(`
write_file(remote + "ledger", b"")
ledger, lock = os.open(local + "ledger", os.O_RDWR), os.open(local + "lock", os.O_RDWR | os.O_CREAT)
writer = os.open(remote + "ledger", os.O_WRONLY)
for size in range(1, 10):
    os.stat(local + "ledger")
    os.pwrite(writer, b"%d" % size * size, 0)
    os.fsync(writer)
    fcntl.flock(lock, fcntl.LOCK_EX)
    require_equal(os.fstat(ledger).st_size, size)
    fcntl.flock(lock, fcntl.LOCK_UN)`)
}

func TestFstatUnderALockFileFailsAfterATimeout(t *testing.T) {
	f, setPartitioned := e2e.StartClusterWithShortTimeout(t, e2e.LongLease)
	program := f.StartSuspendedPython(`
descriptors = {}
for name in "ledger", "lock":
    while get_errno(lambda: descriptors.update({name: os.open(name, os.O_RDWR | os.O_CREAT)})):
        pass
while get_errno(os.fsync, descriptors["ledger"]) or get_errno(fcntl.flock, descriptors["lock"], fcntl.LOCK_EX):
    pass
suspend_program()
require_equal(get_errno(os.fstat, descriptors["ledger"]), errno.EIO)
os._exit(0)`)
	setPartitioned(true)
	require.NoError(t, program.FinishScript())
	setPartitioned(false)
}

func TestSaveHasALaterModifyTimeThanAnyShownWithThePreviousContent(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
write_file(local + "table", b"old")
os.utime(local + "table", (1000, 1000))
descriptor = os.open(local + "table", os.O_WRONLY)
os.write(descriptor, b"new")
while os.stat(remote + "table").st_mtime == 1000:
    time.sleep(0.01)
shown_time, backup_time = os.stat(remote + "table").st_mtime_ns, time.time_ns()
require_equal(read_file(remote + "table"), b"old")
os.close(descriptor)
saved_time = os.stat(remote + "table").st_mtime_ns
assert saved_time // 10**9 > shown_time // 10**9, (shown_time, saved_time)
assert saved_time >= backup_time, (backup_time, saved_time)`)
}

func TestPositionAfterAnAppendUnderALockFileIsTheEndOfTheRecord(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
ledgers = [os.open(host + "ledger", os.O_WRONLY | os.O_APPEND | os.O_CREAT) for host in (local, remote)]
locks = [os.open(host + "lock", os.O_RDWR | os.O_CREAT) for host in (local, remote)]
for count in range(1, 7):
    ledger, lock = ledgers[count % 2], locks[count % 2]
    fcntl.flock(lock, fcntl.LOCK_EX)
    os.write(ledger, b"record")
    require_equal(os.lseek(ledger, 0, os.SEEK_CUR), 6 * count)
    fcntl.flock(lock, fcntl.LOCK_UN)`)
}
