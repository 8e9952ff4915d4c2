package session

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/testing/bench"
)

func TestLookupsOfADirectoryThatWaitForALeaderShareOneCall(t *testing.T) {
	checkSharedLookups(t, false)
}

func TestLookupsOfADirectoryThatAResetHasDroppedShareOneCall(t *testing.T) {
	checkSharedLookups(t, true)
}

func checkSharedLookups(t *testing.T, isDropped bool) {
	t.Parallel()
	const callerCount = 200
	cluster := startCluster(t)
	local := newFixture(t, cluster).addHost()
	location := local.locate("directory")
	created, err := local.CreateEntry(parent, &protocol.CreateRequest{
		Location: location, Kind: model.KindDirectory, Attributes: model.Attributes{Mode: 0o755},
	})
	require.NoError(t, err)
	local.waitUntil(func() bool {
		_, err := local.LookupName(location, remote.LookupOptions{})
		require.NoError(t, err)
		_, isLeased := local.Remote().FindLeasedDirectory(location)
		return isLeased
	})
	cluster.Gateways[0].Kill()
	local.waitUntil(func() bool {
		_, remaining := local.Remote().GetLeasedDirectory(location)
		return remaining <= 0
	})
	if isDropped {
		local.Remote().DropDirectory(model.FileRef{Location: location, Inode: created.Inode})
	}
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			entry, err := local.LookupName(location, remote.LookupOptions{})
			assert.NoError(t, err)
			assert.Equal(t, created.Inode, entry.Stat.Inode)
		})
	}
	require.NoError(t, cluster.Gateways[0].Restart(t.Context()))
	callers.Wait()
	metrics, err := bench.SumMetrics(cluster.Info.Gateways)
	require.NoError(t, err)
	lookupCount := metrics[`duplexfs_mount_call_seconds_count{method="mount.lookup"}`]
	require.Positive(t, lookupCount)
	require.Less(t, lookupCount, callerCount/2.0)
}
