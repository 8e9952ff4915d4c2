package membership

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// DefaultReplicaCount is the number of replicas of each shard, given enough nodes. GetTargetReplicaCount raises it.
	DefaultReplicaCount = 5
	// maxSmallClusterSize is the node count up to which the default tolerates the loss of any minority of nodes.
	maxSmallClusterSize = 7
)

// countTolerableZones returns the size of the largest minority of the zones that have an active node.
func (t *Topology) countTolerableZones() int {
	zones := map[string]bool{}
	for _, member := range t.Members {
		if member.State == StateActive {
			zones[member.Zone] = true
		}
	}
	return max(len(zones)-1, 0) / 2
}

// GetTargetReplicaCount returns the number of replicas that each shard should have. The default count
// rises so that a minority of the zones, or of the nodes of a small cluster, holds a minority of the replicas.
func (t *Topology) GetTargetReplicaCount() int {
	count, nodeCount := t.ReplicaCount, t.CountActiveNodes()
	if count == DefaultReplicaCount {
		tolerableCount := t.countTolerableZones()
		if nodeCount <= maxSmallClusterSize {
			tolerableCount = (nodeCount - 1) / 2
		}
		count = max(count, min(2*tolerableCount+1, MaxReplicaCount))
	}
	return min(count, nodeCount)
}

// FindCriticalZones returns a minority of the zones whose loss leaves a shard without a quorum. It returns
// nil if there is none.
func (t *Topology) FindCriticalZones() []string {
	tolerableCount := t.countTolerableZones()
	for _, shard := range t.Shards {
		voterCounts := map[string]int{}
		for _, id := range shard.Voters {
			voterCounts[t.GetMember(id).Zone]++
		}
		zones := slices.SortedFunc(maps.Keys(voterCounts), func(a, b string) int {
			return cmp.Or(voterCounts[b]-voterCounts[a], cmp.Compare(a, b))
		})
		lostCount := 0
		for index, zone := range zones[:min(tolerableCount, len(zones))] {
			if lostCount += voterCounts[zone]; 2*lostCount >= len(shard.Voters) {
				return zones[:index+1]
			}
		}
	}
	return nil
}

// checkZoneOfNewMember refuses member if its zone would leave no placement that survives a minority of the zones.
// A layout that has none already may grow, and another replica count than the default is the operator's choice.
func (t *Topology) checkZoneOfNewMember(member *Member) error {
	nodeCounts := map[string]int{}
	for _, other := range t.Members {
		if other.State == StateActive {
			nodeCounts[other.Zone]++
		}
	}
	if t.ReplicaCount != DefaultReplicaCount || describeUnsafeLayout(nodeCounts) != "" {
		return nil
	}
	nodeCounts[member.Zone]++
	cause := describeUnsafeLayout(nodeCounts)
	if cause == "" {
		return nil
	}
	return status.Errorf(status.InvalidArgument,
		"node %d cannot join with --zone %q, because the loss of a minority of zones would stop shards: %s",
		member.ID, member.Zone, cause)
}

// describeUnsafeLayout returns "" if the default replica count tolerates a minority of the zones with nodeCounts.
func describeUnsafeLayout(nodeCounts map[string]int) string {
	counts := slices.Sorted(maps.Values(nodeCounts))
	switch {
	case len(counts) > MaxReplicaCount+1:
		return fmt.Sprintf("the cluster would have more than %d zones; use an existing one", MaxReplicaCount+1)
	case len(counts) == 3 && counts[1] == 1 && counts[2]+2 > maxSmallClusterSize:
		return "two of three zones would have one gateway each; first add a gateway to a zone that has one"
	}
	return ""
}
