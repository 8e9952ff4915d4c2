package fuse

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestOpenDirectoriesShareAMemoryLimit(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	var uploads errgroup.Group
	uploads.SetLimit(8)
	for index := range 4000 {
		uploads.Go(func() error {
			f.PutObject(fmt.Sprintf("%0200d", index), "")
			return nil
		})
	}
	require.NoError(t, uploads.Wait())
	f.RunPython(fmt.Sprintf(`
expected = [str(index).zfill(200) for index in range(4000)]
while os.listdir(local) != expected:
    time.sleep(0.1)
listings = [os.scandir(local) for _ in range(600)]
for listing in listings:
    require_equal(next(listing).name, expected[0])
resident_bytes = int(read_file("/proc/%d/statm").split()[1]) * mmap.PAGESIZE
assert resident_bytes < 300 << 20, resident_bytes
os.unlink(local + expected[0])
for listing in listings[::30]:
    require_equal([entry.name for entry in listing], expected[1:])`, f.Cluster.Hosts[0].PID()))
}

func TestWritesThatAreTooSparseToJoinAreRefused(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
def count_writes(stride):
    descriptor = os.open(local + "sparse", os.O_RDWR | os.O_CREAT)
    os.unlink(local + "sparse")
    for index in range(33000):
        try:
            os.pwrite(descriptor, b"x", index * stride)
        except OSError as error:
            require_equal(error.errno, errno.EFBIG)
            return index
    return index + 1

require_equal([count_writes(256 << 10), count_writes(4096)], [32768, 33000])`)
}

func TestInodeNumbersFitADouble(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
for index in range(50):
    os.mkdir(f"{local}{index}")
numbers = [os.stat(entry.path).st_ino for entry in os.scandir(remote)]
require_equal([entry.inode() for entry in os.scandir(local)], numbers)
require_equal((len(set(numbers)), max(numbers) >> 53), (50, 0))`)
}
