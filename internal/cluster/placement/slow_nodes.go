package placement

import (
	"maps"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
)

const (
	// A node is an outlier if its latency exceeds outlierFactor times that of the median node by outlierMargin.
	outlierFactor = 2
	outlierMargin = 30 * time.Millisecond
	// Member.IsSlow is set after slowDelay as an outlier, and cleared after recoveryDelay as none.
	slowDelay        = 3 * time.Second
	recoveryDelay    = 10 * time.Second
	nodesPerSlowNode = 5
)

// slowNodeDetector has, for each node whose latency contradicts its Member.IsSlow, when that began.
type slowNodeDetector map[membership.NodeID]time.Duration

// markMembers updates Member.IsSlow. A slow node sees all its peers as slow, so the latency of a
// node is the median of what its peers observe.
func (d slowNodeDetector) markMembers(topology *membership.Topology, observed []PeerLatency, now time.Duration) {
	samples := map[membership.NodeID][]time.Duration{}
	for _, latency := range observed {
		samples[latency.Node] = append(samples[latency.Node], latency.RoundTrip)
	}
	latencies := map[membership.NodeID]time.Duration{}
	for node, roundTrips := range samples {
		latencies[node] = findLowerMedian(roundTrips)
	}
	limit := outlierFactor*findLowerMedian(slices.Collect(maps.Values(latencies))) + outlierMargin
	for index := range topology.Members {
		member, delay := &topology.Members[index], slowDelay
		if member.IsSlow {
			delay = recoveryDelay
		}
		isOutlier := latencies[member.ID] > limit
		switch since, isPending := d[member.ID]; {
		case isOutlier == member.IsSlow:
			delete(d, member.ID)
		case !isPending:
			d[member.ID] = now
		case now-since >= delay && (member.IsSlow || canAddSlowNode(topology)):
			member.IsSlow = isOutlier
			delete(d, member.ID)
		}
	}
}

// canAddSlowNode stops a cascade: if load has made a node slow, it will make the next leader slow too.
func canAddSlowNode(topology *membership.Topology) bool {
	nodes := topology.ListNodes()
	maxCount := max(1, len(nodes)/nodesPerSlowNode)
	return len(slices.DeleteFunc(nodes, func(id membership.NodeID) bool { return !topology.GetMember(id).IsSlow })) < maxCount
}

// findLowerMedian sorts values. It returns 0 if there are none.
func findLowerMedian(values []time.Duration) time.Duration {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
