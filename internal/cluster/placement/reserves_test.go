package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// simulatedCluster has 10 nodes and 40 shards. A node is congested while it leads more than its capacity.
type simulatedCluster struct {
	topology   *membership.Topology
	reserves   reserveController
	capacities map[membership.NodeID]int
	isBusy     bool
	now        time.Duration
}

func newSimulatedCluster() *simulatedCluster {
	var members []membership.Member
	for id := range membership.NodeID(10) {
		members = append(members, membership.Member{ID: id + 1})
	}
	c := &simulatedCluster{
		topology: NewLayout(members, 40, 5), capacities: map[membership.NodeID]int{}, isBusy: true, now: time.Hour,
	}
	Plan(c.topology)
	return c
}

func (c *simulatedCluster) countShards(id membership.NodeID) int {
	return len(groupByLeader(c.topology)[id])
}

// runController returns the time of each transfer of a data shard.
func (c *simulatedCluster) runController(duration time.Duration) (transferTimes []time.Duration) {
	for end := c.now + duration; c.now < end; c.now += pollInterval {
		var latencies []PeerLatency
		for _, id := range c.topology.ListNodes() {
			latency := 10 * time.Millisecond
			if capacity, isLimited := c.capacities[id]; isLimited && c.countShards(id) > capacity {
				latency *= 4
			}
			latencies = append(latencies, PeerLatency{id, latency})
		}
		previous := c.topology.Clone()
		c.reserves.updateMembers(c.topology, latencies, c.isBusy, c.now)
		Plan(c.topology)
		for index := 1; index < len(previous.Shards); index++ {
			if previous.Shards[index].Leader != c.topology.Shards[index].Leader {
				transferTimes = append(transferTimes, c.now)
			}
		}
	}
	return transferTimes
}

func TestNodeThatReturnsTakesOneShardAtATime(t *testing.T) {
	c := newSimulatedCluster()
	c.topology.GetMember(3).IsDown = true
	require.Len(t, c.runController(time.Minute), 4)
	c.topology.GetMember(3).IsDown = false
	transferTimes := c.runController(time.Minute)
	require.Len(t, transferTimes, 4)
	for index := 1; index < len(transferTimes); index++ {
		require.GreaterOrEqual(t, transferTimes[index]-transferTimes[index-1], releaseInterval)
	}
	require.Equal(t, 4, c.countShards(3))
}

func TestNoWeightIsReservedWithoutLoadOrBeforeTheFinalization(t *testing.T) {
	idle, unfinalized := newSimulatedCluster(), newSimulatedCluster()
	idle.isBusy, unfinalized.topology.ClusterVersion = false, 4
	for _, c := range []*simulatedCluster{idle, unfinalized} {
		c.topology.GetMember(3).IsDown = true
		c.runController(time.Minute)
		require.Zero(t, c.topology.GetMember(3).ReservedWeight)
		c.topology.GetMember(3).IsDown = false
		require.Len(t, c.runController(pollInterval), 4)
	}
}

func TestCongestedNodeKeepsWhatItCanLeadAndRarelyRetries(t *testing.T) {
	c := newSimulatedCluster()
	c.capacities[3] = 2
	require.Len(t, c.runController(retryDelay/2), 2)
	require.Equal(t, 2, c.countShards(3))
	c.runController(time.Hour)
	require.LessOrEqual(t, len(c.runController(time.Hour)), 12, "a retry takes two transfers")
	delete(c.capacities, 3)
	c.runController(retryDelay<<maxFailedRetries + time.Minute)
	require.Equal(t, 4, c.countShards(3))
}

func TestCongestionOfManyNodesMovesAtMostAThirdOfTheShards(t *testing.T) {
	c := newSimulatedCluster()
	c.capacities = map[membership.NodeID]int{1: 0, 3: 0, 5: 0, 7: 0, 9: 0}
	c.runController(10 * time.Minute)
	keptCount := 0
	for id := range c.capacities {
		keptCount += c.countShards(id)
	}
	require.Less(t, keptCount, 20)
	require.GreaterOrEqual(t, keptCount, 20-40/shardsPerReserve)
}

func TestSuccessorsShareTheShardsOfAFailedNodeByTheirLoad(t *testing.T) {
	c := newSimulatedCluster()
	c.capacities[4] = 2
	c.runController(retryDelay / 2)
	c.topology.GetMember(4).ReservedWeight += 2
	shardCounts := map[membership.NodeID]int{}
	for index := 1; index < len(c.topology.Shards); index++ {
		if c.topology.Shards[index].Leader == 1 {
			shardCounts[FindSuccessor(c.topology, statemachine.ShardID(index))]++
		}
	}
	for successor, count := range shardCounts {
		require.LessOrEqual(t, c.countShards(successor)+count, 6, "node %d", successor)
	}
	require.NotContains(t, shardCounts, membership.NodeID(4))
	require.NotContains(t, shardCounts, membership.NodeID(1))
}

func TestShardOfACongestedNodeGoesToANodeWhoseCongestionHasEnded(t *testing.T) {
	c := newSimulatedCluster()
	c.capacities[3] = 1
	c.runController(retryDelay / 2)
	c.capacities = map[membership.NodeID]int{4: c.countShards(4) - 1}
	c.runController(3 * pollInterval)
	require.Equal(t, c.capacities[4], c.countShards(4))
	require.Equal(t, 2, c.countShards(3))
}

func TestClusterIsBusyFromItsFirstSecondsOfLoadAndThroughElections(t *testing.T) {
	topology, now := newSimulatedCluster().topology, time.Hour
	var meter activityMeter
	reports := make([]ShardReport, len(topology.Shards))
	runLoad := func(term, rate uint64, duration time.Duration) (isBusy bool) {
		for end := now + duration; now < end; now += pollInterval {
			for index := range reports {
				reports[index] = ShardReport{Term: term, WorkCount: reports[index].WorkCount + rate}
			}
			isBusy = meter.isBusy(topology, slices.Clone(reports), now)
		}
		return isBusy
	}
	require.False(t, runLoad(1, minUnitRate/10, time.Minute))
	require.True(t, runLoad(1, minUnitRate, 2*activityInterval))
	require.True(t, runLoad(2, 0, busyDuration/2))
	require.False(t, runLoad(2, 0, busyDuration))
}

func TestShardThatCongestsEachLeaderStays(t *testing.T) {
	c := newSimulatedCluster()
	heavy := groupByLeader(c.topology)[3][0]
	heavy.ExtraWeight, c.capacities[3] = 1, 0
	c.runController(time.Hour)
	require.Equal(t, []*membership.Placement{heavy}, groupByLeader(c.topology)[3])
}
