package placement

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/cluster"
	"duplexfs.dev/duplexfs/internal/machine"
)

// balanceLeaders gives each shard an eligible leader that leads at most one shard more than the
// shard's other eligible voters. The system shard carries no load, so it is not counted.
func balanceLeaders(topology *cluster.Topology) {
	leaderCounts := map[cluster.NodeID]int{}
	for _, shard := range topology.Shards[1:] {
		leaderCounts[shard.Leader]++
	}
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for index := range topology.Shards {
			shard := &topology.Shards[index]
			eligible := listEligibleLeaders(topology, shard)
			if len(eligible) == 0 {
				continue
			}
			best := slices.MinFunc(eligible, func(a, b cluster.NodeID) int { return leaderCounts[a] - leaderCounts[b] })
			isSystem := machine.ShardID(index) == machine.SystemShard
			if slices.Contains(eligible, shard.Leader) && (isSystem || leaderCounts[shard.Leader] <= leaderCounts[best]+1) {
				continue
			}
			if !isSystem {
				leaderCounts[shard.Leader]--
				leaderCounts[best]++
			}
			shard.Leader, hasChanged = best, true
		}
	}
}

// listEligibleLeaders returns the live voters that keep their replica. Impaired nodes are included
// only if no other node qualifies.
func listEligibleLeaders(topology *cluster.Topology, shard *cluster.Placement) []cluster.NodeID {
	var healthy, impaired []cluster.NodeID
	for _, id := range shard.Voters {
		switch {
		case !topology.IsUp(id) || !slices.Contains(shard.Replicas, id):
		case topology.GetMember(id).IsImpaired:
			impaired = append(impaired, id)
		default:
			healthy = append(healthy, id)
		}
	}
	if len(healthy) == 0 {
		return impaired
	}
	return healthy
}
