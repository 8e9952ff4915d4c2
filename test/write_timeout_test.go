package test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

// writeUntilTimeout writes block to a new file blockCount times, of which the last has timed out.
func (f *fixture) writeUntilTimeout() (file *fileagent.File, block string, blockCount int) {
	t, daemon := f.t, f.addHostWithShortTimeout()
	f.waitUntil(func() (err error) {
		file, err = daemon.Open("doc", os.O_WRONLY|os.O_CREATE)
		return err
	})
	host, gateways, block := f.cluster.Hosts[len(f.cluster.Hosts)-1], f.cluster.Gateways, generateContent(1, 100_000)
	require.NoError(t, host.SetBlockedPeers(t.Context(), gateways, gateways))
	blockCount = 1
	for file.WriteAll([]byte(block)) == nil {
		blockCount++
	}
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))
	return file, block, blockCount
}

func TestWriterWithoutLocksRepeatsWriteThatTimedOut(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Hosts: 1})
	file, block, blockCount := f.writeUntilTimeout()
	require.Error(t, file.Sync(), "the content is incomplete")
	f.waitUntil(func() error { return file.WriteAll([]byte(block)) })
	f.waitUntil(file.Sync)
	f.waitForTree(tree{"doc": strings.Repeat(block, blockCount)})
}

func TestShorterWriteDoesNotRepeatWriteThatTimedOut(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1})
	file, block, blockCount := f.writeUntilTimeout()
	f.waitUntil(func() error { return file.WriteAll([]byte(block[:10])) })
	require.Error(t, file.Sync(), "the content is incomplete")
	require.NoError(t, file.WriteAll([]byte(block[10:])))
	f.waitUntil(file.Sync)
	f.waitForTree(tree{"doc": strings.Repeat(block, blockCount)})
}
