package fuse

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

// writeUntilTimeout writes block to a new file blockCount times, of which the last has timed out.
func writeUntilTimeout(f *e2e.Fixture) (file *fileagent.File, block string, blockCount int) {
	t, daemon := f.T, f.AddHostWithShortTimeout()
	f.WaitUntil(func() (err error) {
		file, err = daemon.Open("doc", os.O_WRONLY|os.O_CREATE)
		return err
	})
	host, gateways, block := f.Cluster.Hosts[len(f.Cluster.Hosts)-1], f.Cluster.Gateways, e2e.GenerateContent(1, 100_000)
	require.NoError(t, host.SetBlockedPeers(t.Context(), gateways, gateways))
	blockCount = 1
	for file.WriteAll([]byte(block)) == nil {
		blockCount++
	}
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))
	return file, block, blockCount
}

func TestWriterWithoutLocksRepeatsWriteThatTimedOut(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1})
	file, block, blockCount := writeUntilTimeout(f)
	require.Error(t, file.Sync(), "the content is incomplete")
	f.WaitUntil(func() error { return file.WriteAll([]byte(block)) })
	f.WaitUntil(file.Sync)
	f.WaitForTree(e2e.Tree{"doc": strings.Repeat(block, blockCount)})
}

func TestShorterWriteDoesNotRepeatWriteThatTimedOut(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1})
	file, block, blockCount := writeUntilTimeout(f)
	f.WaitUntil(func() error { return file.WriteAll([]byte(block[:10])) })
	require.Error(t, file.Sync(), "the content is incomplete")
	require.NoError(t, file.WriteAll([]byte(block[10:])))
	f.WaitUntil(file.Sync)
	f.WaitForTree(e2e.Tree{"doc": strings.Repeat(block, blockCount)})
}
