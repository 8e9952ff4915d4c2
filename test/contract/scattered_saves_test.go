package contract

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestConcurrentRangeSavesMerge(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: e2e.LongLease})
	output := f.Hosts[0].RunScript(`python3 -c '
import fcntl, multiprocessing, os
context, writer_count, range_size = multiprocessing.get_context("fork"), 40, 1200
barrier = context.Barrier(writer_count)
def update_range(index):
    descriptor = os.open("records", os.O_RDWR)
    fcntl.lockf(descriptor, fcntl.LOCK_EX, range_size, index * range_size)
    for offset in range(0, range_size, 2):
        os.pwrite(descriptor, b"X", index * range_size + offset)
    barrier.wait()
    os.fsync(descriptor)
    os.close(descriptor)
with open("records", "wb") as file:
    file.write(b"." * writer_count * range_size)
with context.Pool(writer_count) as pool:
    pool.map(update_range, range(writer_count), 1)
print(os.listdir(), open("records", "rb").read() == b"X." * (writer_count * range_size // 2))'`)
	require.Equal(t, "['records'] True", output)
}

func TestScatteredSaveSucceedsAfterItsFileHasGainedLinks(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].RunScript("export other=" + f.Hosts[1].Directory + "; " + e2e.FormatPython(`
for name, linker in [("first", "."), ("second", os.environ["other"])]:
    expected = bytearray(os.urandom(256000))
    with open(name, "wb") as file:
        file.write(expected)
    descriptor = os.open(name, os.O_RDWR)
    for offset in range(0, len(expected), 16):
        os.pwrite(descriptor, b"X", offset)
        expected[offset] = ord("X")
    for index in range(9):
        os.link(f"{linker}/{name}", f"{linker}/{name}{index}")
    os.fsync(descriptor)
    assert open(os.environ["other"] + f"/{name}8", "rb").read() == expected`))
}
