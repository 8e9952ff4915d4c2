package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
)

func TestElectedSuccessorOfFailedNodeKeepsItsShard(t *testing.T) {
	for _, successor := range []membership.NodeID{1, 3} {
		topology := NewLayout([]membership.Member{{ID: 1}, {ID: 2}, {ID: 3}}, 3, 3)
		located := &topology.Shards[1]
		c := &controller{slowNodes: slowNodeDetector{}, repairDelay: 1, observations: map[membership.NodeID]observation{
			located.Leader: {failureCount: downFailureCount},
			successor:      {report: &NodeReport{Shards: []ShardReport{{Shard: 1, Term: 2, Voters: located.Voters}}}},
		}}
		c.applyObservations(topology)
		Plan(topology)
		require.Equal(t, successor, located.Leader)
	}
}
