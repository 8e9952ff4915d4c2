package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
)

func newTopology(nodeCount, zoneCount, shardCount int) *membership.Topology {
	var members []membership.Member
	for index := range nodeCount {
		members = append(members, membership.Member{
			ID: membership.NodeID(index + 1), Zone: fmt.Sprint(index * zoneCount / nodeCount),
		})
	}
	return NewLayout(members, shardCount, 5)
}

// planUntilStable lets the voters follow each plan, and returns the number of replicas copied.
func planUntilStable(t require.TestingT, topology *membership.Topology) (copyCount int) {
	for range 1000 {
		previous := topology.Clone()
		Plan(topology)
		for index := range topology.Shards {
			shard := &topology.Shards[index]
			copyCount += len(shard.ListHolders()) - len(shard.Voters)
			shard.Voters = slices.Clone(shard.Replicas)
		}
		if areEqual(previous, topology) {
			return copyCount
		}
	}
	require.FailNow(t, "the plan does not converge")
	return 0
}

func requireBalanced(t *testing.T, topology *membership.Topology) {
	replicaCounts, leaderCounts := map[membership.NodeID]int{}, map[membership.NodeID]int{}
	for _, id := range topology.ListNodes() {
		replicaCounts[id], leaderCounts[id] = topology.CountReplicas(id), 0
	}
	for _, shard := range topology.Shards[1:] {
		leaderCounts[shard.Leader]++
	}
	for _, counts := range []map[membership.NodeID]int{replicaCounts, leaderCounts} {
		sorted := slices.Sorted(maps.Values(counts))
		require.LessOrEqual(t, sorted[len(sorted)-1]-sorted[0], 1, "%v", counts)
	}
}

func TestLayoutNeedsNoMoves(t *testing.T) {
	for _, nodeCount := range []int{1, 3, 5, 7, 20, 100} {
		topology := newTopology(nodeCount, 1, min(4*nodeCount, 256))
		require.Zero(t, planUntilStable(t, topology), nodeCount)
		requireBalanced(t, topology)
	}
}

func TestGrowthCopiesOnlyTheShareOfTheNewNode(t *testing.T) {
	topology := newTopology(1, 1, 60)
	for id := membership.NodeID(2); id <= 20; id++ {
		topology.AddMember(membership.Member{ID: id, Zone: "0"})
		copyCount := planUntilStable(t, topology)
		expectedCount := topology.CountReplicas(id)
		if id == 7 { // Each shard also gets a replica on the one old node that had none.
			expectedCount += len(topology.Shards)
		}
		require.Equal(t, expectedCount, copyCount)
		requireBalanced(t, topology)
		require.Len(t, topology.Shards[1].Replicas, getExpectedReplicaCount(int(id)))
	}
}

func getExpectedReplicaCount(nodeCount int) int {
	if nodeCount == 7 {
		return 7
	}
	return min(nodeCount, 5)
}

func TestExistingClusterOfSevenNodesGetsSevenReplicas(t *testing.T) {
	topology := newTopology(7, 1, 28)
	for index := range topology.Shards {
		shard := &topology.Shards[index]
		shard.Replicas, shard.Voters = shard.Replicas[:5], shard.Voters[:5]
	}
	require.Equal(t, 2*len(topology.Shards), planUntilStable(t, topology))
	for _, shard := range topology.Shards {
		require.Len(t, shard.Voters, 7)
	}
}

func TestNoZoneHoldsAMajority(t *testing.T) {
	topology := newTopology(12, 3, 48)
	planUntilStable(t, topology)
	requireBalanced(t, topology)
	for _, shard := range topology.Shards {
		zoneCounts := map[string]int{}
		for _, id := range shard.Replicas {
			zoneCounts[topology.GetMember(id).Zone]++
		}
		require.Equal(t, []int{1, 2, 2}, slices.Sorted(maps.Values(zoneCounts)))
	}
}

func TestMinorityOfZonesHoldsNoQuorum(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		topology, zoneSizes := newTopology(1, 1, 16), rapid.SliceOfN(rapid.IntRange(1, 6), 3, 16).Draw(t, "zoneSizes")
		for zone, size := range zoneSizes {
			for countZoneMembers(topology, fmt.Sprint(zone)) < size {
				topology.AddMember(membership.Member{ID: membership.NodeID(len(topology.Members) + 1), Zone: fmt.Sprint(zone)})
			}
		}
		planUntilStable(t, topology)
		if slices.Equal(slices.Sorted(slices.Values(zoneSizes)), []int{1, 1, 6}) { // See journal/decisions/zone-minority.md.
			require.Equal(t, []string{fmt.Sprint(slices.Index(zoneSizes, 6))}, topology.FindCriticalZones())
		} else if len(topology.Members) > 7 {
			require.Empty(t, topology.FindCriticalZones())
		}
	})
}

func TestZoneWithMostNodesOfASmallClusterIsCritical(t *testing.T) {
	for zones, expected := range map[string][]string{
		"abc": nil, "aabbc": nil, "aaabc": {"a"}, "aaabbcc": nil, "aaaabbc": {"a"}, "aaaabbb": nil,
	} {
		topology := newTopology(1, 1, 16)
		topology.Members[0].Zone = zones[:1]
		for index, zone := range zones[1:] {
			topology.AddMember(membership.Member{ID: membership.NodeID(index + 2), Zone: string(zone)})
		}
		planUntilStable(t, topology)
		require.Equal(t, expected, topology.FindCriticalZones(), zones)
	}
}

func countZoneMembers(topology *membership.Topology, zone string) int {
	return countMatches(topology.ListNodes(), func(id membership.NodeID) bool {
		return topology.GetMember(id).Zone == zone
	})
}

func TestDownNodeKeepsReplicasUntilItIsLost(t *testing.T) {
	topology := newTopology(8, 1, 32)
	replicaCount := topology.CountReplicas(3)
	topology.GetMember(3).IsDown = true
	require.Zero(t, planUntilStable(t, topology))
	topology.GetMember(3).IsLost = true
	require.GreaterOrEqual(t, planUntilStable(t, topology), replicaCount)
	require.Zero(t, topology.CountReplicas(3))

	small := newTopology(3, 1, 12)
	small.GetMember(3).IsDown, small.GetMember(3).IsLost = true, true
	planUntilStable(t, small)
	require.Equal(t, 13, small.CountReplicas(3), "without a spare node, the replica count must not shrink")
}

func TestLostNodeIsDrainedWhileTheOnlySpareNodeIsLostToo(t *testing.T) {
	for nodeCount, zoneCount := range map[int]int{6: 1, 7: 7} {
		topology := newTopology(nodeCount, zoneCount, 12)
		planUntilStable(t, topology)
		for id := 5; id <= nodeCount; id++ {
			member := topology.GetMember(membership.NodeID(id))
			member.IsDown, member.IsLost = true, true
		}
		for id := membership.NodeID(5); int(id) <= nodeCount; id++ {
			topology.GetMember(id).State = membership.StateDraining
			planUntilStable(t, topology)
			require.Zero(t, topology.CountReplicas(id))
			topology.GetMember(id).State = membership.StateRemoved
		}
		for _, shard := range topology.Shards {
			require.Equal(t, []membership.NodeID{1, 2, 3, 4}, shard.Replicas)
		}
	}
}

func TestDrainingVoterIsTakenBackIfThePlannedReplicasLoseTheirMajority(t *testing.T) {
	topology := newTopology(3, 1, 1)
	topology.GetMember(2).State = membership.StateDraining
	Plan(topology)
	require.Equal(t, []membership.NodeID{1, 3}, topology.Shards[0].Replicas)
	topology.GetMember(3).IsDown = true
	planUntilStable(t, topology)
	require.Equal(t, []membership.NodeID{1, 2, 3}, topology.Shards[0].Replicas)
	topology.GetMember(3).IsDown = false
	planUntilStable(t, topology)
	require.Equal(t, []membership.NodeID{1, 3}, topology.Shards[0].Replicas)
}

func TestMigrationToALostNodeIsCancelled(t *testing.T) {
	topology := newTopology(6, 1, 1)
	topology.GetMember(5).State = membership.StateDraining
	Plan(topology)
	require.Equal(t, []membership.NodeID{1, 2, 3, 4, 6}, topology.Shards[0].Replicas)
	topology.GetMember(6).IsDown, topology.GetMember(6).IsLost = true, true
	topology.GetMember(5).IsDown, topology.GetMember(5).IsLost = true, true
	Plan(topology)
	require.Equal(t, []membership.NodeID{1, 2, 3, 4}, topology.Shards[0].Replicas)
}

func TestPlanKeepsInvariantsUnderRandomChanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		topology := newTopology(rapid.IntRange(1, 9).Draw(t, "nodes"), rapid.IntRange(1, 4).Draw(t, "zones"), 16)
		for range rapid.IntRange(1, 12).Draw(t, "steps") {
			member := topology.GetMember(rapid.SampledFrom(topology.ListNodes()).Draw(t, "node"))
			switch change := rapid.IntRange(0, 5).Draw(t, "change"); change {
			case 3:
				topology.AddMember(membership.Member{ID: membership.NodeID(len(topology.Members) + 1), Zone: member.Zone})
			case 4:
				member.IsDown, member.IsLost = true, member.IsDown
			case 5:
				member.IsDown, member.IsLost, member.IsImpaired = false, false, !member.IsImpaired
			default:
				_ = topology.SetNodeState(&membership.NodeStateRequest{ID: member.ID, State: membership.MemberState(change)})
			}
			planUntilStable(t, topology)
			expectedCount := getExpectedReplicaCount(topology.CountActiveNodes())
			areAllUp := countMatches(topology.ListNodes(), topology.IsUp) == len(topology.ListNodes())
			for _, shard := range topology.Shards {
				require.IsIncreasing(t, shard.Replicas)
				if eligible := listEligibleLeaders(topology, &shard); len(eligible) > 0 {
					require.Contains(t, eligible, shard.Leader)
				}
				if !areAllUp {
					continue
				}
				require.Len(t, shard.Replicas, expectedCount)
				for _, id := range shard.Replicas {
					require.Equal(t, membership.StateActive, topology.GetMember(id).State)
				}
			}
		}
	})
}
