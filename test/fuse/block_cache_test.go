package fuse

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// Each fetch evicts a block whose memory the next fetch reuses, while other readers still copy from theirs.
func TestParallelReadersOfMoreThanTheCacheGetTheirOwnBytes(t *testing.T) {
	config := devcluster.Config{
		Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease, MountArgs: []string{"--cache-size=4MiB"},
	}
	e2e.StartPrivateCluster(t, config).RunPython(`
contents = [random.Random(index).randbytes((200_000, 1_000_000, 3_500_000)[index % 3]) for index in range(12)]
for index, content in enumerate(contents):
    write_file(remote + str(index), content)

def read_all(seed):
    for index in random.Random(seed).choices(range(len(contents)), k=20):
        descriptor = os.open(local + str(index), os.O_RDWR)  # A writer's reads bypass the page cache.
        assert os.read(descriptor, 1 << 22) == contents[index], f"file {index} has other bytes"
        os.close(descriptor)

join_processes([start_process(read_all, seed) for seed in range(8)])`)
}
