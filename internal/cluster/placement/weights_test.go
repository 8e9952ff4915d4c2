package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
)

func TestLeadersAreBalancedByLoadOnlyInBusyCluster(t *testing.T) {
	topology := NewLayout([]membership.Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}, 16, 3)
	Plan(topology)
	hot := groupByLeader(topology)[1][:2]
	var meter weightMeter
	reports, now := make([]ShardReport, len(topology.Shards)), time.Duration(0)
	runLoad := func(rate uint64) {
		for range 2 {
			for index := range reports {
				work := rate * uint64(weightInterval/time.Second)
				if slices.Contains(hot, &topology.Shards[index]) {
					work *= 50
				}
				reports[index] = ShardReport{Term: 1, WorkCount: reports[index].WorkCount + work}
			}
			now += weightInterval
			meter.weighShards(topology, slices.Clone(reports), now)
			Plan(topology)
		}
	}
	runLoad(minUnitRate / 50)
	require.Len(t, groupByLeader(topology)[1], 4)
	runLoad(minUnitRate)
	require.NotEqual(t, hot[0].Leader, hot[1].Leader)
	for _, shard := range hot {
		require.Len(t, groupByLeader(topology)[shard.Leader], 1)
	}
	runLoad(0)
	require.Len(t, groupByLeader(topology)[1], 4)
}

func TestShardsAreWeighedWhileAnotherChangesItsLeader(t *testing.T) {
	topology := NewLayout([]membership.Member{{ID: 1}, {ID: 2}, {ID: 3}}, 12, 3)
	var meter weightMeter
	for round := range uint64(2) {
		reports := slices.Repeat([]ShardReport{{Term: 1}}, len(topology.Shards))
		reports[1].Term += round
		reports[2].WorkCount = round * 3 * minUnitRate * uint64(weightInterval/time.Second)
		meter.weighShards(topology, reports, time.Duration(round)*weightInterval)
	}
	require.Equal(t, 2, topology.Shards[2].ExtraWeight)
}
