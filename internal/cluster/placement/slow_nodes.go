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
	// A node can be slow only while it leads, so each relapse multiplies recoveryDelay by 4.
	relapseWindow   = 30 * time.Second
	maxRelapseCount = 4
)

type slowNodeDetector map[membership.NodeID]*slowNodeState

type slowNodeState struct {
	// isPending is set, since pendingTime, while the latency contradicts Member.IsSlow.
	isPending                 bool
	pendingTime, recoveryTime time.Duration
	// relapseCount is the number of consecutive recoveries that lasted less than relapseWindow.
	relapseCount int
}

// summarizeLatencies returns the latency of each node, and that of the median node. A slow node sees all its peers as
// slow, so the latency of a node is the median of what its peers observe.
func summarizeLatencies(observed []PeerLatency) (map[membership.NodeID]time.Duration, time.Duration) {
	samples := map[membership.NodeID][]time.Duration{}
	for _, latency := range observed {
		samples[latency.Node] = append(samples[latency.Node], latency.RoundTrip)
	}
	latencies := map[membership.NodeID]time.Duration{}
	for node, roundTrips := range samples {
		latencies[node] = findLowerMedian(roundTrips)
	}
	return latencies, findLowerMedian(slices.Collect(maps.Values(latencies)))
}

// markMembers updates Member.IsSlow. The nodes in slowDisks are outliers at any latency.
func (d slowNodeDetector) markMembers(
	topology *membership.Topology, observed []PeerLatency, now time.Duration, slowDisks ...membership.NodeID,
) {
	latencies, median := summarizeLatencies(observed)
	limit := outlierFactor*median + outlierMargin
	for index := range topology.Members {
		member, delay := &topology.Members[index], slowDelay
		if d[member.ID] == nil {
			d[member.ID] = &slowNodeState{}
		}
		state := d[member.ID]
		if member.IsSlow {
			delay = recoveryDelay << (2 * state.relapseCount)
		} else if member.ReservedWeight > 0 { // Giving up one shard at a time may end the outlier.
			delay *= 2
		}
		switch isOutlier := latencies[member.ID] > limit || slices.Contains(slowDisks, member.ID); {
		case isOutlier == member.IsSlow:
			state.isPending = false
		case !state.isPending:
			state.isPending, state.pendingTime = true, now
		case now-state.pendingTime < delay:
		case member.IsSlow:
			member.IsSlow, state.isPending, state.recoveryTime = false, false, now
		case canAddSlowNode(topology):
			member.IsSlow, state.isPending = true, false
			if state.relapseCount = min(state.relapseCount+1, maxRelapseCount); state.recoveryTime == 0 ||
				now-state.recoveryTime > relapseWindow {
				state.relapseCount = 0
			}
			if slices.Contains(slowDisks, member.ID) { // The node reports its disk only after a relapse.
				state.relapseCount = max(state.relapseCount, 1)
			}
		}
	}
}

// canAddSlowNode stops a cascade: if load has made a node slow, it will make the next leader slow too.
func canAddSlowNode(topology *membership.Topology) bool {
	nodes := topology.ListNodes()
	maxCount := max(1, len(nodes)/nodesPerSlowNode)
	return len(slices.DeleteFunc(nodes, func(id membership.NodeID) bool {
		return !topology.GetMember(id).IsSlow
	})) < maxCount
}

// findLowerMedian sorts values. It returns 0 if there are none.
func findLowerMedian(values []time.Duration) time.Duration {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
