package fuse

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/payload"
)

func TestDocumentsBeyondTheMemoryCacheAreDownloadedOnce(t *testing.T) {
	const documentCount = 20
	for _, diskCacheSize := range []string{"0", "64MiB"} {
		t.Run(diskCacheSize, func(t *testing.T) {
			f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 2,
				GatewayArgs: append([]string{"--content-cache-size=1", "--disk-cache-size=" + diskCacheSize}, e2e.LongLease...)})
			documents := make([]string, documentCount) // Some are below model.MaxInlineBytes.
			for index := range documents {
				documents[index] = e2e.GenerateContent(payload.WriteID(index+1), (index+1)*15_000)
				f.ImportObject(fmt.Sprint("doc", index), documents[index])
			}
			countDownloads := func(host *e2e.Process) int {
				getCount := f.StartRequestCounter("GetObject")
				for index, expected := range documents {
					host.RequireContent(fmt.Sprint("doc", index), expected)
				}
				return getCount()
			}
			require.GreaterOrEqual(t, countDownloads(f.Hosts[0]), documentCount)
			downloadCount := countDownloads(f.Hosts[1])
			t.Logf("the second host caused %d GETs", downloadCount)
			// Eviction and writes are asynchronous, so the last documents may be in either cache or in neither.
			require.Equal(t, diskCacheSize == "0", downloadCount > documentCount/2)
		})
	}
}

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
