package placement

import (
	"math"
	"slices"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// balanceLeaders gives each shard an eligible leader, and evens out the weight of the shards that
// each node leads. The system shard carries no load, so it is not counted.
func balanceLeaders(topology *membership.Topology) {
	replaceIneligibleLeaders(topology)
	for shiftLeadership(topology) || moveHeavyShard(topology) {
	}
}

func replaceIneligibleLeaders(topology *membership.Topology) {
	for index := range topology.Shards {
		shard := &topology.Shards[index]
		if eligible := listEligibleLeaders(topology, shard); len(eligible) > 0 && !slices.Contains(eligible, shard.Leader) {
			led := groupByLeader(topology)
			shard.Leader = slices.MinFunc(eligible, func(a, b membership.NodeID) int {
				return getLoad(topology, led, a) - getLoad(topology, led, b)
			})
		}
	}
}

// FindSuccessor returns the node that should campaign first if the leader of shard fails, or 0. The successors of one
// node's shards are those that balanceLeaders would choose, so a failover overloads none and needs no second transfer.
func FindSuccessor(topology *membership.Topology, shard statemachine.ShardID) membership.NodeID {
	if int(shard) >= len(topology.Shards) || !topology.IsUp(topology.Shards[shard].Leader) {
		return 0
	}
	afterFailure := topology.Clone()
	failed := afterFailure.GetMember(topology.Shards[shard].Leader)
	failed.IsDown = true
	replaceIneligibleLeaders(afterFailure)
	if successor := afterFailure.Shards[shard].Leader; successor != failed.ID {
		return successor
	}
	return 0
}

type shardsByLeader = map[membership.NodeID][]*membership.Placement

func groupByLeader(topology *membership.Topology) shardsByLeader {
	led := shardsByLeader{}
	for index := 1; index < len(topology.Shards); index++ {
		shard := &topology.Shards[index]
		led[shard.Leader] = append(led[shard.Leader], shard)
	}
	return led
}

func sumWeights(shards []*membership.Placement) int {
	sum := len(shards)
	for _, shard := range shards {
		sum += shard.ExtraWeight
	}
	return sum
}

// getLoad returns the weight that node leads or has reserved.
func getLoad(topology *membership.Topology, led shardsByLeader, node membership.NodeID) int {
	if member := topology.GetMember(node); member != nil {
		return sumWeights(led[node]) + member.ReservedWeight
	}
	return sumWeights(led[node])
}

// moveHeavyShard is the last resort, because a transfer delays all calls to its shard.
// The reserve of its leader is no reason for one.
func moveHeavyShard(topology *membership.Topology) bool {
	led := groupByLeader(topology)
	for index := range topology.Shards {
		if shard := &topology.Shards[index]; shard.ExtraWeight > 0 {
			for _, next := range listEligibleLeaders(topology, shard) {
				if getLoad(topology, led, next)+shard.ExtraWeight+2 <= sumWeights(led[shard.Leader]) {
					shard.Leader = next
					return true
				}
			}
		}
	}
	return false
}

// shiftLeadership searches breadth first for a chain of transfers from a node to one that leads at
// least two shards fewer, and applies it. A chain is needed when the two nodes share no shard.
// Only shards without extra weight move.
func shiftLeadership(topology *membership.Topology) bool {
	led := groupByLeader(topology)
	sources := topology.ListNodes()
	slices.SortStableFunc(sources, func(a, b membership.NodeID) int {
		return getLoad(topology, led, b) - getLoad(topology, led, a)
	})
	// receives maps each visited node to the shard that it would take over. What a busier source
	// has visited in vain is of no use to a later one.
	receives := map[membership.NodeID]*membership.Placement{}
	for _, source := range sources {
		receives[source] = nil
		for queue := []membership.NodeID{source}; len(queue) > 0; queue = queue[1:] {
			if node := queue[0]; getLoad(topology, led, node)+2 <= getLoad(topology, led, source) {
				for node != source {
					shard := receives[node]
					node, shard.Leader = shard.Leader, node
				}
				return true
			}
			for _, shard := range led[queue[0]] {
				for _, next := range listEligibleLeaders(topology, shard) {
					if _, isVisited := receives[next]; !isVisited && isLight(shard) {
						receives[next], queue = shard, append(queue, next)
					}
				}
			}
		}
	}
	return false
}

// listEligibleLeaders returns the live voters that keep their replica and have the lowest Member.RankFaults among them.
func listEligibleLeaders(topology *membership.Topology, shard *membership.Placement) (eligible []membership.NodeID) {
	lowestRank := math.MaxInt
	for _, id := range shard.Voters {
		if !topology.IsUp(id) || !slices.Contains(shard.Replicas, id) {
			continue
		}
		if rank := topology.GetMember(id).RankFaults(); rank < lowestRank {
			lowestRank, eligible = rank, []membership.NodeID{id}
		} else if rank == lowestRank {
			eligible = append(eligible, id)
		}
	}
	return eligible
}
