package resolver

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/dirlease"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/shard/shardtest"
	"duplexfs.dev/duplexfs/internal/gateway/state"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

func TestLookupsOfOneNameWaitForTheRequestInFlight(t *testing.T) {
	const callerCount = 200
	directory := model.Stat{Inode: model.RootDirectory + 1, Kind: model.KindDirectory}
	var requestCount, startedCount atomic.Int64
	released, resolver := make(chan struct{}), &Resolver{cache: dirlease.NewCache(1)}
	resolver.isRenewing.Store(true)
	serveSlowly := func(context.Context, *rpc.Conn, *protocol.LookupRequest) (*protocol.LookupReply, error) {
		requestCount.Add(1)
		<-released
		return &protocol.LookupReply{Found: true, Snapshot: model.Snapshot{Stat: directory}}, nil
	}
	shardtest.Start(t, shardtest.Options{NodeCount: 1, Register: state.Register,
		Setup: func(node *shard.Node) func(context.Context) {
			resolver.node = node
			rpc.Handle(node.Mux(), resolveName, pki.RoleNode, serveSlowly)
			return nil
		}})
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			startedCount.Add(1)
			stat, err := resolver.LookupName(t.Context(), model.Location{Directory: model.RootDirectory, Name: "claims"})
			assert.NoError(t, err)
			assert.Equal(t, directory.Inode, stat.Inode)
		})
	}
	assert.Eventually(t, func() bool { return startedCount.Load() == callerCount && requestCount.Load() > 0 },
		time.Minute, 50*time.Millisecond)
	concurrentCount := requestCount.Load()
	close(released)
	callers.Wait()
	require.EqualValues(t, 1, concurrentCount)
}
