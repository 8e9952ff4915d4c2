package test

import (
	"fmt"
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func startNewCoreCluster(t *testing.T) *fixture {
	return startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, MountArgs: []string{"--new-core"}})
}

func TestLocksAndExclusiveCreatesChangeNoLimitOfTheCaller(t *testing.T) {
	startNewCoreCluster(t).runPython(`
before = read_file("/proc/self/limits")
descriptor = os.open(local + "lock", os.O_RDWR | os.O_CREAT | os.O_EXCL)
fcntl.flock(descriptor, fcntl.LOCK_EX)
fcntl.lockf(descriptor, fcntl.LOCK_EX)
require_equal(read_file("/proc/self/limits"), before)`)
}

// Beyond 32 read-only handles, the grant itself advances none. A mapped page needs no request that would.
func TestLockOnAnotherFileAdvancesEachOfManyReadOnlyMappings(t *testing.T) {
	startNewCoreCluster(t).runPython(`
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
	startNewCoreCluster(t).runPython(`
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

func TestReopenThroughProcLeavesTheFirstDescriptorFollowingWrites(t *testing.T) {
	startNewCoreCluster(t).runPython(`
reader = os.open(local + "doc", os.O_RDONLY | os.O_CREAT | os.O_EXCL)
os.open(f"/proc/self/fd/{reader}", os.O_RDONLY)
os.write(os.open(local + "doc", os.O_WRONLY), b"content")
require_equal(os.read(reader, 100), b"content")`)
}

// The stat makes a second kernel inode, because the open file is outdated until the lock.
func TestSharedOpenUsesThePagesOfAHandleThatALockHasRefreshed(t *testing.T) {
	arguments := []string{"--new-core", "--shared-opens"}
	startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, MountArgs: arguments}).runPython(`
for name, flags, access in ("written", os.O_RDWR, mmap.ACCESS_WRITE), ("read", os.O_RDONLY, mmap.ACCESS_READ):
    write_file(remote + name, b"aa")
    first = mmap.mmap(os.open(local + name, flags), 2, access=access)
    write_file(remote + name, b"b", 0)
    os.stat(local + name)
    fcntl.flock(os.open(local + name + ".lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    require_equal(first[:], b"ba")
    second = mmap.mmap(os.open(local + name, os.O_RDWR), 2)
    second[1:] = b"c"
    require_equal(first[:], b"bc")`)
}

// The bytes that the mount reads include those of /proc, where each mapping has a line of at least 40.
func TestOpensAndSavesDoNotReadTheMappingsOfTheCaller(t *testing.T) {
	f := startNewCoreCluster(t)
	f.runPython(fmt.Sprintf(`
MAPPING_COUNT, ROUND_COUNT = 20_000, 20

def count_read_bytes():
    return int(read_file("/proc/%d/io").split()[1])

mappings = [mmap.mmap(-1, 1) for _ in range(MAPPING_COUNT)]
initial_count = count_read_bytes()
for index in range(ROUND_COUNT):
    write_file(local + "doc", b"content")
    descriptor = os.open(local + "doc", os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    with mmap.mmap(descriptor, 1) as mapping:
        mapping[0] = index
    os.close(descriptor)
    require_equal(read_file(local + "doc")[0], index)
read_bytes = count_read_bytes() - initial_count
assert read_bytes < 40 * MAPPING_COUNT * ROUND_COUNT // 4, read_bytes`, f.cluster.Hosts[0].PID()))
}
