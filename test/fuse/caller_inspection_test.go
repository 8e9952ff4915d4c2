package fuse

import (
	"fmt"
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestLocksAndExclusiveCreatesChangeNoLimitOfTheCaller(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
before = read_file("/proc/self/limits")
descriptor = os.open(local + "lock", os.O_RDWR | os.O_CREAT | os.O_EXCL)
fcntl.flock(descriptor, fcntl.LOCK_EX)
fcntl.lockf(descriptor, fcntl.LOCK_EX)
require_equal(read_file("/proc/self/limits"), before)`)
}

// The bytes that the mount reads include those of /proc, where each mapping has a line of at least 40.
func TestOpensAndSavesDoNotReadTheMappingsOfTheCaller(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	f.RunPython(fmt.Sprintf(`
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
assert read_bytes < 40 * MAPPING_COUNT * ROUND_COUNT // 4, read_bytes`, f.Cluster.Hosts[0].PID()))
}
