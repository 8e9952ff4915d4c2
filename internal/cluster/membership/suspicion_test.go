package membership

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

func TestSilentLeaderIsAbandonedOnlyOnceItIsReplaced(t *testing.T) {
	c := startMockCluster(t)
	for _, mux := range c.muxes {
		rpc.Handle(mux, FetchLeaders, pki.RoleAdmin, func(context.Context, *rpc.Conn, *wire.Empty) (*LeaderHints, error) {
			return &LeaderHints{[]NodeID{0, c.leader.Load()}}, nil
		})
	}
	topology := c.router.Topology().Clone()
	topology.Version++
	topology.Shards[1].Voters, topology.Shards[1].Leader = []NodeID{1, 2, 3}, 1
	c.router.OfferTopology(topology)
	address := topology.GetMember(1).Address

	for _, leader := range []NodeID{1, 0} {
		c.leader.Store(leader)
		pollCount := 0
		require.False(t, c.router.awaitReplacement(address, func() bool { pollCount++; return pollCount < 4 }))
	}
	c.leader.Store(3)
	require.True(t, c.router.awaitReplacement(address, func() bool { return true }))
	require.EqualValues(t, 3, c.router.GetLeader(1))
}
