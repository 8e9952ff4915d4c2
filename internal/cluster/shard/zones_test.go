package shard_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/shard/shardtest"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

func TestLossOfThreeOfSevenZonesStopsNoShard(t *testing.T) {
	t.Parallel()
	c := shardtest.Start(t, shardtest.Options{NodeCount: 7, ShardCount: 2, Configure: func(config *shard.Config) {
		config.Zone = filepath.Base(filepath.Dir(config.DataDirectory))
	}})
	require.Eventually(t, func() bool {
		return c.Node(7).Router().Topology().GetTargetReplicaCount() == 7
	}, time.Minute, 20*time.Millisecond)
	c.WaitUntilHealthy()
	for id := membership.NodeID(1); id <= 3; id++ {
		c.IsolateNode(id)
	}
	for id := range statemachine.ShardID(3) {
		_, err := statemachine.TrimOutboxes.Call(t.Context(), c.Node(7), id, &statemachine.OutboxPositions{})
		require.NoError(t, err)
	}
}
