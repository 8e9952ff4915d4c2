package placement

import (
	"cmp"
	"slices"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/platform/version"
)

// maxIncomingMigrations limits the replicas that one node receives at a time for balance. Repair is not limited.
const maxIncomingMigrations = 8

// NewLayout returns the version 0 Topology of a new cluster. Each shard lives on consecutive
// members, so each node exchanges Raft heartbeats with few others.
func NewLayout(members []membership.Member, shardCount, replicaCount int) *membership.Topology {
	layout := &membership.Topology{ReplicaCount: replicaCount, ClusterVersion: version.Cluster}
	for _, member := range members {
		layout.AddMember(member)
	}
	for shard := range shardCount + 1 {
		first := shard % len(members)
		if remainder := shardCount + 1 - (shard - first); remainder < len(members) {
			first = first * len(members) / remainder // the last, partial round is spread evenly
		}
		var replicas []membership.NodeID
		for offset := range layout.GetTargetReplicaCount() {
			replicas = append(replicas, layout.Members[(first+offset)%len(members)].ID)
		}
		leader := replicas[0]
		slices.Sort(replicas)
		layout.Shards = append(layout.Shards, membership.Placement{
			Replicas: replicas, Voters: slices.Clone(replicas), Leader: leader,
		})
	}
	return layout
}

type planner struct {
	topology *membership.Topology
	// candidates are the nodes that can receive a replica.
	candidates, candidatesWithSpace []membership.NodeID
	zones                           map[membership.NodeID]string
	replicaCounts                   map[membership.NodeID]int
	incomingCounts                  map[membership.NodeID]int
}

// Plan modifies Replicas and Leader of each shard in topology. In order of priority, it restores
// the replica count, spreads each shard over zones, balances replicas and balances leaders.
// Repeating it as the voters follow reaches a fixed point.
func Plan(topology *membership.Topology) {
	p := planner{
		topology:       topology,
		zones:          map[membership.NodeID]string{},
		replicaCounts:  map[membership.NodeID]int{},
		incomingCounts: map[membership.NodeID]int{},
	}
	for _, member := range topology.Members {
		p.zones[member.ID] = member.Zone
		if member.State == membership.StateActive && !member.IsDown {
			if p.candidates = append(p.candidates, member.ID); !member.IsDiskFull {
				p.candidatesWithSpace = append(p.candidatesWithSpace, member.ID)
			}
		}
	}
	for index := range topology.Shards {
		for _, id := range topology.Shards[index].Replicas {
			p.countReplica(&topology.Shards[index], id, 1)
		}
	}
	targetCount := topology.GetTargetReplicaCount()
	for index := range topology.Shards {
		p.repairShard(&topology.Shards[index], targetCount)
	}
	for index := range topology.Shards {
		p.spreadOverZones(&topology.Shards[index])
	}
	for p.migrateFromBusiestNode() {
	}
	balanceLeaders(topology)
}

func (p *planner) countReplica(shard *membership.Placement, id membership.NodeID, delta int) {
	p.replicaCounts[id] += delta
	if !slices.Contains(shard.Voters, id) {
		p.incomingCounts[id] += delta
	}
}

func (p *planner) addReplica(shard *membership.Placement, id membership.NodeID) {
	shard.Replicas = append(shard.Replicas, id)
	slices.Sort(shard.Replicas)
	p.countReplica(shard, id, 1)
}

func (p *planner) removeReplica(shard *membership.Placement, id membership.NodeID) {
	shard.Replicas = slices.DeleteFunc(shard.Replicas, func(other membership.NodeID) bool { return other == id })
	p.countReplica(shard, id, -1)
}

// countInZone returns the number of replicas of shard in the zone of id.
func (p *planner) countInZone(shard *membership.Placement, id membership.NodeID) int {
	return countMatches(shard.Replicas, func(other membership.NodeID) bool { return p.zones[other] == p.zones[id] })
}

// compareLoad orders nodes from the best to the worst location for a replica of shard.
func (p *planner) compareLoad(shard *membership.Placement, a, b membership.NodeID) int {
	return cmp.Or(p.countInZone(shard, a)-p.countInZone(shard, b), p.replicaCounts[a]-p.replicaCounts[b])
}

// findDestination returns the best of candidates that holds no replica of shard, or 0.
func (p *planner) findDestination(shard *membership.Placement, candidates []membership.NodeID) membership.NodeID {
	var best membership.NodeID
	for _, id := range candidates {
		if !slices.Contains(shard.Replicas, id) && (best == 0 || p.compareLoad(shard, id, best) < 0) {
			best = id
		}
	}
	return best
}

// avoidFullDisks chooses another node for each replica of shard that is still being built on a full disk.
func (p *planner) avoidFullDisks(shard *membership.Placement) {
	for _, id := range slices.Clone(shard.Replicas) {
		if !p.topology.GetMember(id).IsDiskFull || slices.Contains(shard.Voters, id) {
			continue
		}
		if destination := p.findDestination(shard, p.candidatesWithSpace); destination != 0 {
			p.removeReplica(shard, id)
			p.addReplica(shard, destination)
		}
	}
}

// The reasons to take a replica from a node, by increasing urgency.
const (
	urgencyNone = iota
	urgencyDown // the node may be restarting, so its replicas are not replaced yet
	urgencyDraining
	urgencyLost
	urgencyLostAndDraining // no replica is better than this one, which counts toward the size of a quorum
	urgencyRemoved
)

func (p *planner) getUrgency(id membership.NodeID) int {
	switch member := p.topology.GetMember(id); {
	case member.State == membership.StateRemoved:
		return urgencyRemoved
	case member.IsLost && member.State == membership.StateDraining:
		return urgencyLostAndDraining
	case member.IsLost:
		return urgencyLost
	case member.State == membership.StateDraining:
		return urgencyDraining
	case member.IsDown:
		return urgencyDown
	}
	return urgencyNone
}

// repairShard gives shard targetCount replicas on usable nodes. A node that is either lost or draining keeps its
// replica while no other node can take it.
func (p *planner) repairShard(shard *membership.Placement, targetCount int) {
	countUsable := func() int {
		return countMatches(shard.Replicas, func(id membership.NodeID) bool { return p.getUrgency(id) < urgencyDraining })
	}
	p.avoidFullDisks(shard)
	p.restoreLiveVoters(shard)
	for countUsable() < targetCount {
		destination := cmp.Or(p.findDestination(shard, p.candidatesWithSpace), p.findDestination(shard, p.candidates))
		if destination == 0 {
			break
		}
		p.addReplica(shard, destination)
	}
	for _, id := range slices.Clone(shard.Replicas) {
		// The leader would wait for this replica to catch up before it removes another.
		if p.getUrgency(id) == urgencyLost && !slices.Contains(shard.Voters, id) && len(shard.Replicas) > 1 &&
			p.hasLostDrainingVoter(shard) {
			p.removeReplica(shard, id)
		}
	}
	for len(shard.Replicas) > 1 {
		worst := slices.MaxFunc(shard.Replicas, func(a, b membership.NodeID) int {
			return cmp.Or(p.getUrgency(a)-p.getUrgency(b), p.compareLoad(shard, a, b))
		})
		if len(shard.Replicas) <= targetCount && p.getUrgency(worst) < urgencyLostAndDraining {
			return
		}
		if p.topology.IsUp(worst) && !p.areAllUp(shard) {
			return // a live replica is not given up while another one is down
		}
		p.removeReplica(shard, worst)
	}
}

// restoreLiveVoters cancels the removal of live voters if the planned replicas have no live majority, which each chunk
// needs. A plan can precede the detection of a failure.
func (p *planner) restoreLiveVoters(shard *membership.Placement) {
	for _, id := range shard.Voters {
		if countMatches(shard.Replicas, p.topology.IsUp) <= len(shard.Replicas)/2 && p.topology.IsUp(id) &&
			!slices.Contains(shard.Replicas, id) {
			p.addReplica(shard, id)
		}
	}
}

func (p *planner) hasLostDrainingVoter(shard *membership.Placement) bool {
	return slices.ContainsFunc(shard.Voters, func(id membership.NodeID) bool {
		return p.getUrgency(id) == urgencyLostAndDraining
	})
}

func (p *planner) areAllUp(shard *membership.Placement) bool {
	return countMatches(shard.Replicas, p.topology.IsUp) == len(shard.Replicas)
}

// spreadOverZones moves one replica of shard out of its fullest zone, if another zone has two fewer.
func (p *planner) spreadOverZones(shard *membership.Placement) {
	source := slices.MaxFunc(shard.Replicas, func(a, b membership.NodeID) int { return p.compareLoad(shard, a, b) })
	p.tryMigration(shard, source, func(destination membership.NodeID) bool {
		return p.countInZone(shard, destination) < p.countInZone(shard, source)
	})
}

// migrateFromBusiestNode makes one migration that narrows a difference in replica counts without worsening
// the spread over zones, so moves cannot cycle. It reports whether one exists.
func (p *planner) migrateFromBusiestNode() bool {
	sources := slices.SortedStableFunc(slices.Values(p.candidates), func(a, b membership.NodeID) int {
		return p.replicaCounts[b] - p.replicaCounts[a]
	})
	for _, source := range sources {
		if p.replicaCounts[source] <= p.replicaCounts[sources[len(sources)-1]]+1 {
			break
		}
		for index := range p.topology.Shards {
			shard := &p.topology.Shards[index]
			if slices.Contains(shard.Replicas, source) &&
				p.tryMigration(shard, source, func(destination membership.NodeID) bool {
					return p.compareLoad(shard, destination, source) < 0
				}) {
				return true
			}
		}
	}
	return false
}

// tryMigration migrates the replica on source to the best destination, if shard is healthy and isGain, which
// sees shard without that replica, accepts the destination.
func (p *planner) tryMigration(
	shard *membership.Placement, source membership.NodeID, isGain func(destination membership.NodeID) bool,
) bool {
	if !shard.IsSettled() || !p.areAllUp(shard) {
		return false
	}
	p.removeReplica(shard, source)
	destination := p.findDestination(shard, p.candidatesWithSpace)
	if destination == 0 || p.incomingCounts[destination] >= maxIncomingMigrations || !isGain(destination) {
		destination = source
	}
	p.addReplica(shard, destination)
	return destination != source
}

func countMatches(ids []membership.NodeID, matches func(membership.NodeID) bool) int {
	count := 0
	for _, id := range ids {
		if matches(id) {
			count++
		}
	}
	return count
}
