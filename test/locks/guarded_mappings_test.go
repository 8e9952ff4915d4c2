package locks

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// Beyond 32 read-only handles, the grant itself advances none. A mapped page needs no request that would.
func TestLockOnAnotherFileAdvancesEachOfManyReadOnlyMappings(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
sizes = [3, 300_000] * 20
for index, size in enumerate(sizes):
    write_file(remote + str(index), b"a" * size)
mappings = [mmap.mmap(os.open(local + str(index), os.O_RDONLY), 0, prot=mmap.PROT_READ) for index in range(len(sizes))]
require_equal({mapping[:1] for mapping in mappings}, {b"a"})

def edit_under_lock():
    fcntl.flock(os.open(remote + "lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    for index in range(len(sizes)):
        write_file(remote + str(index), b"b", 0)

join_processes([start_process(edit_under_lock)])
require_equal({mapping[:1] for mapping in mappings}, {b"a"})
fcntl.flock(os.open(local + "lock", os.O_RDWR), fcntl.LOCK_SH)
require_equal({mapping[:2] for mapping in mappings}, {b"ba"})`)
}

// The kernel raises SIGBUS for a page beyond its size without a request, also if it has no page of the file.
func TestLockOnAnotherFileExtendsAReadOnlyMappingWithoutPages(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
import ctypes
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
write_file(remote + "lock", b"")
lock = os.open(local + "lock", os.O_RDWR)
for name, size in ("small", 9000), ("large", 300_000):
    write_file(remote + name, b"a" * size)
    address = libc.mmap(None, 1 << 20, mmap.PROT_READ, mmap.MAP_SHARED, os.open(local + name, os.O_RDONLY), 0)
    for _ in range(2):
        fcntl.flock(lock, fcntl.LOCK_UN)
        write_file(remote + name, b"b" * 5000, os.O_APPEND)
        size += 5000
        fcntl.flock(lock, fcntl.LOCK_EX)
    require_equal(ctypes.string_at(address + size - 10_000, 10_000), b"b" * 10_000)`)
}

func TestLockOnAnotherFileExtendsAWritableMapping(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
import ctypes
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
write_file(remote + "lock", b"")
write_file(remote + "table", b"a" * 5000)
lock, table = os.open(local + "lock", os.O_RDWR), os.open(local + "table", os.O_RDWR)
address = libc.mmap(None, 1 << 20, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, table, 0)
require_equal(ctypes.string_at(address, 1), b"a")

write_file(remote + "table", b"b" * 20_000, 0)
fcntl.flock(lock, fcntl.LOCK_EX)
require_equal(ctypes.string_at(address + 19_999, 1), b"b")
ctypes.memset(address + 19_998, ord("c"), 1)
fcntl.flock(lock, fcntl.LOCK_UN)
expected = b"b" * 19_998 + b"cb"
require_equal(read_file(remote + "table"), expected)

# A lock under which the mapping is not used leaves it its revision.
write_file(remote + "table", b"d" * 50_000, 0)
fcntl.flock(lock, fcntl.LOCK_EX)
fcntl.flock(lock, fcntl.LOCK_UN)
require_equal([send_file(table), os.fstat(table).st_size], [expected, 20_000])
require_equal(ctypes.string_at(address, 20_000), expected)`)
}

func TestLockOnAnotherFileExtendsEachOfManyWritableMappings(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
import ctypes
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
addresses = []
for index in range(100):
    write_file(remote + str(index), b"a" * 5000)
    table = os.open(local + str(index), os.O_RDWR)
    addresses.append(libc.mmap(None, 1 << 20, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, table, 0))
    require_equal(ctypes.string_at(addresses[-1], 1), b"a")
    write_file(remote + str(index), b"b" * 20_000, 0)
fcntl.flock(os.open(local + "lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
require_equal({ctypes.string_at(address + 19_999, 1) for address in addresses}, {b"b"})`)
}

func TestStoreMergesWithTheWriteOfASecondDescriptorAfterItsWriteBack(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython(`
import ctypes
write_file(local + "table", b".....")
header, lock = (os.open(local + name, os.O_RDWR | os.O_CREAT) for name in ("table", "lock"))
mapping = mmap.mmap(header, 5)
fcntl.flock(lock, fcntl.LOCK_EX)
os.pwrite(header, b"W", 1)
for offset in 0, 4:
    mapping[offset] = ord("H")
    ctypes.CDLL(None).syncfs(header)
os.pwrite(header, b"W", 3)
record = os.open(local + "table", os.O_RDWR)
os.pwrite(record, b"R", 2)
os.close(record)
mapping.flush()`)
	f.WaitForTree(e2e.Tree{"table": "HWRWH", "lock": ""})
}
