package placement

import (
	"math"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
)

// See journal/decisions/leaders-by-capacity.md.
const (
	// A node is congested if its latency exceeds twice that of the median node by congestionMargin. It has spare
	// capacity below half of that excess.
	congestionMargin = 10 * time.Millisecond
	// congestionDelay is how long a node is congested before it gives up a shard, and the least time between two such
	// transfers in the cluster.
	congestionDelay = time.Second
	// releaseInterval exceeds the time for which a new leader serves hosts that refill their caches.
	releaseInterval = 5 * time.Second
	// A node that has given up a shard keeps its reserve for retryDelay. Each failed retry doubles that.
	retryDelay         = 20 * time.Second
	maxFailedRetries   = 5
	failedRetryTimeout = 2 * retryDelay << maxFailedRetries
	// Congestion reserves at most one in shardsPerReserve shards, because beyond that the next leaders are congested too.
	shardsPerReserve = 3
)

// reserveController fits the weight that each node of a busy cluster leads to its capacity. A transfer doubles the work
// of a shard for seconds, so every change moves one shard. Its zero value is ready.
type reserveController struct {
	nodes         map[membership.NodeID]*reserveState
	nextRaiseTime time.Duration
}

type reserveState struct {
	// uncongestedTime is the last time at which the node was not congested.
	uncongestedTime, raiseTime, nextReleaseTime time.Duration
	// isRetrying means that the last change lowered a reserve that congestion had raised.
	isRetrying       bool
	failedRetryCount int
}

// hasReserves reports whether the controller that wrote topology found the cluster busy.
func hasReserves(topology *membership.Topology) bool {
	return slices.ContainsFunc(topology.Members, func(member membership.Member) bool { return member.ReservedWeight > 0 })
}

// updateMembers sets Member.ReservedWeight.
func (c *reserveController) updateMembers(
	topology *membership.Topology, observed []PeerLatency, isBusy bool, now time.Duration,
) {
	if !isBusy || topology.GetClusterVersion() < 5 {
		*c = reserveController{}
		for index := range topology.Members {
			topology.Members[index].ReservedWeight = 0
		}
		return
	}
	latencies, median := summarizeLatencies(observed)
	maxExcess, led, highestWeight := median+congestionMargin, groupByLeader(topology), 0
	for _, shards := range led {
		highestWeight = max(highestWeight, sumWeights(shards))
	}
	getSpareNode := func() *membership.Member { return findSpareNode(topology, latencies, median+maxExcess/2) }
	for _, id := range topology.ListNodes() {
		member, state, excess := topology.GetMember(id), c.getState(id, now), latencies[id]-median
		if excess <= maxExcess {
			state.uncongestedTime = now
		}
		switch {
		case member.RankFaults() > 0:
			// Without a better node it still leads shards, which it then keeps.
			member.ReservedWeight = highestWeight - sumWeights(led[id])
			state.nextReleaseTime = max(state.nextReleaseTime, now+releaseInterval)
		case now-state.uncongestedTime >= congestionDelay:
			if now >= c.nextRaiseTime && raiseReserve(topology, led, member, getSpareNode()) {
				c.nextRaiseTime = now + congestionDelay
				state.recordRaise(now)
			}
		case member.ReservedWeight > 0 && excess <= maxExcess/2 && now >= state.nextReleaseTime:
			member.ReservedWeight--
			state.nextReleaseTime, state.isRetrying = now+releaseInterval, state.raiseTime != 0
		}
	}
}

func (c *reserveController) getState(id membership.NodeID, now time.Duration) *reserveState {
	if c.nodes == nil {
		c.nodes = map[membership.NodeID]*reserveState{}
	}
	if c.nodes[id] == nil {
		c.nodes[id] = &reserveState{uncongestedTime: now, nextReleaseTime: now + releaseInterval}
	}
	return c.nodes[id]
}

func (s *reserveState) recordRaise(now time.Duration) {
	if now-s.raiseTime > failedRetryTimeout {
		s.failedRetryCount = 0
	} else if s.isRetrying {
		s.failedRetryCount = min(s.failedRetryCount+1, maxFailedRetries)
	}
	s.uncongestedTime, s.raiseTime, s.isRetrying = now, now, false
	s.nextReleaseTime = now + retryDelay<<s.failedRetryCount
}

// findSpareNode returns the node without a fault that has the largest reserve and at most maxLatency, or nil.
func findSpareNode(
	topology *membership.Topology, latencies map[membership.NodeID]time.Duration, maxLatency time.Duration,
) (spare *membership.Member) {
	largestReserve := 0
	for _, id := range topology.ListNodes() {
		member := topology.GetMember(id)
		if member.RankFaults() == 0 && latencies[id] <= maxLatency && member.ReservedWeight > largestReserve {
			spare, largestReserve = member, member.ReservedWeight
		}
	}
	return spare
}

// isLight excludes the shards that would congest their next leader too.
func isLight(shard *membership.Placement) bool { return shard.ExtraWeight == 0 }

// raiseReserve makes balanceLeaders move one light shard of member, and reports whether the limit on all reserves
// permits that. The shard goes to spare, unless that is nil, because the nodes without a reserve already lead more
// than usual.
func raiseReserve(topology *membership.Topology, led shardsByLeader, member, spare *membership.Member) bool {
	leastLoad, reservedWeight := math.MaxInt, member.ReservedWeight
	for _, id := range topology.ListNodes() {
		if other := topology.GetMember(id); other != member && other.RankFaults() == 0 {
			leastLoad, reservedWeight = min(leastLoad, getLoad(topology, led, id)), reservedWeight+other.ReservedWeight
		}
	}
	switch {
	case leastLoad == math.MaxInt || !slices.ContainsFunc(led[member.ID], isLight):
		return false
	case spare != nil:
		spare.ReservedWeight--
		leastLoad = min(leastLoad, getLoad(topology, led, spare.ID))
	case reservedWeight*shardsPerReserve >= topology.ShardCount():
		return false
	}
	member.ReservedWeight = max(member.ReservedWeight+1, leastLoad+2-sumWeights(led[member.ID]))
	return true
}
