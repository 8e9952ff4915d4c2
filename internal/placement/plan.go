// Package placement owns the choice of nodes for replicas and leaders: a pure planner, and the
// controller that runs it on the leader of the system shard.
package placement

import (
	"cmp"
	"slices"

	"duplexfs.dev/duplexfs/internal/cluster"
)

// maxIncomingMoves limits the replicas that one node receives at a time for balance. Repair is not limited.
const maxIncomingMoves = 8

// NewLayout returns the version 0 Topology of a new cluster. Each shard lives on consecutive
// members, so each node exchanges Raft heartbeats with few others.
func NewLayout(members []cluster.Member, shardCount, replicaCount int) *cluster.Topology {
	layout := &cluster.Topology{ReplicaCount: replicaCount}
	for _, member := range members {
		layout.AddMember(member)
	}
	for shard := range shardCount + 1 {
		var replicas []cluster.NodeID
		for offset := range min(replicaCount, len(members)) {
			replicas = append(replicas, layout.Members[(shard+offset)%len(members)].ID)
		}
		leader := replicas[0]
		slices.Sort(replicas)
		layout.Shards = append(layout.Shards, cluster.Placement{Replicas: replicas, Voters: slices.Clone(replicas), Leader: leader})
	}
	return layout
}

type planner struct {
	topology *cluster.Topology
	// candidates are the nodes that can receive a replica.
	candidates     []cluster.NodeID
	zones          map[cluster.NodeID]string
	replicaCounts  map[cluster.NodeID]int
	incomingCounts map[cluster.NodeID]int
}

// Plan modifies Replicas and Leader of each shard in topology. In order of priority, it restores
// the replica count, spreads each shard over zones, balances replicas and balances leaders.
// Repeating it as the voters follow reaches a fixed point.
func Plan(topology *cluster.Topology) {
	p := planner{
		topology:       topology,
		zones:          map[cluster.NodeID]string{},
		replicaCounts:  map[cluster.NodeID]int{},
		incomingCounts: map[cluster.NodeID]int{},
	}
	for _, member := range topology.Members {
		p.zones[member.ID] = member.Zone
		if member.State == cluster.StateActive && !member.IsDown {
			p.candidates = append(p.candidates, member.ID)
		}
	}
	for index := range topology.Shards {
		for _, id := range topology.Shards[index].Replicas {
			p.countReplica(&topology.Shards[index], id, 1)
		}
	}
	targetCount := min(topology.ReplicaCount, topology.CountActiveNodes())
	for index := range topology.Shards {
		p.repairShard(&topology.Shards[index], targetCount)
	}
	for index := range topology.Shards {
		p.balanceShard(&topology.Shards[index])
	}
	balanceLeaders(topology)
}

func (p *planner) countReplica(shard *cluster.Placement, id cluster.NodeID, delta int) {
	p.replicaCounts[id] += delta
	if !slices.Contains(shard.Voters, id) {
		p.incomingCounts[id] += delta
	}
}

func (p *planner) addReplica(shard *cluster.Placement, id cluster.NodeID) {
	shard.Replicas = append(shard.Replicas, id)
	slices.Sort(shard.Replicas)
	p.countReplica(shard, id, 1)
}

func (p *planner) removeReplica(shard *cluster.Placement, id cluster.NodeID) {
	shard.Replicas = slices.DeleteFunc(shard.Replicas, func(other cluster.NodeID) bool { return other == id })
	p.countReplica(shard, id, -1)
}

// countInZone returns the number of replicas of shard in the zone of id.
func (p *planner) countInZone(shard *cluster.Placement, id cluster.NodeID) int {
	return countMatches(shard.Replicas, func(other cluster.NodeID) bool { return p.zones[other] == p.zones[id] })
}

// compareLoad orders nodes from the best to the worst location for a replica of shard.
func (p *planner) compareLoad(shard *cluster.Placement, a, b cluster.NodeID) int {
	return cmp.Or(p.countInZone(shard, a)-p.countInZone(shard, b), p.replicaCounts[a]-p.replicaCounts[b])
}

// findDestination returns the best candidate that holds no replica of shard, or 0.
func (p *planner) findDestination(shard *cluster.Placement) cluster.NodeID {
	var best cluster.NodeID
	for _, id := range p.candidates {
		if !slices.Contains(shard.Replicas, id) && (best == 0 || p.compareLoad(shard, id, best) < 0) {
			best = id
		}
	}
	return best
}

// The reasons to take a replica from a node, by increasing urgency.
const (
	urgencyNone = iota
	urgencyDown // the node may be restarting, so its replicas are not replaced yet
	urgencyDraining
	urgencyLost
	urgencyRemoved
)

func (p *planner) getUrgency(id cluster.NodeID) int {
	switch member := p.topology.GetMember(id); {
	case member.State == cluster.StateRemoved:
		return urgencyRemoved
	case member.IsLost:
		return urgencyLost
	case member.State == cluster.StateDraining:
		return urgencyDraining
	case member.IsDown:
		return urgencyDown
	}
	return urgencyNone
}

// repairShard gives shard targetCount replicas on usable nodes. A lost or draining node keeps its
// replica while no other node can take it.
func (p *planner) repairShard(shard *cluster.Placement, targetCount int) {
	countUsable := func() int {
		return countMatches(shard.Replicas, func(id cluster.NodeID) bool { return p.getUrgency(id) < urgencyDraining })
	}
	for countUsable() < targetCount {
		destination := p.findDestination(shard)
		if destination == 0 {
			break
		}
		p.addReplica(shard, destination)
	}
	for len(shard.Replicas) > 1 {
		worst := slices.MaxFunc(shard.Replicas, func(a, b cluster.NodeID) int {
			return cmp.Or(p.getUrgency(a)-p.getUrgency(b), p.compareLoad(shard, a, b))
		})
		if len(shard.Replicas) <= targetCount && p.getUrgency(worst) != urgencyRemoved {
			return
		}
		if p.topology.IsUp(worst) && !p.areAllUp(shard) {
			return // a live replica is not given up while another one is down
		}
		p.removeReplica(shard, worst)
	}
}

func (p *planner) areAllUp(shard *cluster.Placement) bool {
	return countMatches(shard.Replicas, p.topology.IsUp) == len(shard.Replicas)
}

// balanceShard moves at most one replica of a healthy shard. A move either improves the spread over
// zones, or keeps it and narrows a difference in replica counts, so moves cannot cycle.
func (p *planner) balanceShard(shard *cluster.Placement) {
	if !shard.IsSettled() || !p.areAllUp(shard) {
		return
	}
	var bestSource, bestDestination cluster.NodeID
	bestZoneGain, bestLoadGain := 0, 0
	for _, source := range shard.Voters {
		p.removeReplica(shard, source)
		if destination := p.findDestination(shard); destination != 0 && p.incomingCounts[destination] < maxIncomingMoves {
			zoneGain := p.countInZone(shard, source) - p.countInZone(shard, destination)
			loadGain := p.replicaCounts[source] - p.replicaCounts[destination]
			if cmp.Or(zoneGain-bestZoneGain, loadGain-bestLoadGain) > 0 {
				bestSource, bestDestination, bestZoneGain, bestLoadGain = source, destination, zoneGain, loadGain
			}
		}
		p.addReplica(shard, source)
	}
	if bestSource != 0 {
		p.removeReplica(shard, bestSource)
		p.addReplica(shard, bestDestination)
	}
}

func countMatches(ids []cluster.NodeID, matches func(cluster.NodeID) bool) int {
	count := 0
	for _, id := range ids {
		if matches(id) {
			count++
		}
	}
	return count
}
