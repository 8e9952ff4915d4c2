package placement

import (
	"bytes"
	"context"
	"log/slog"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	pollInterval = time.Second
	// migrationPollInterval applies while replicas migrate, because each report permits the next migrations.
	migrationPollInterval = 200 * time.Millisecond
	pollTimeout           = 5 * time.Second
	planInterval          = 200 * time.Millisecond
	// downFailureCount is the number of consecutive failed polls after which a node is down.
	downFailureCount = 3
)

// PollNode delivers the Topology to a node and collects its report.
var PollNode = rpc.NewMethod[PollRequest, NodeReport](51, "placement.poll_node")

type controller struct {
	router      *membership.Router
	repairDelay time.Duration
	slowNodes   slowNodeDetector
	weights     weightMeter
	activity    activityMeter
	reserves    reserveController

	mutex        sync.Mutex
	observations map[membership.NodeID]observation
}

type observation struct {
	report       *NodeReport // nil after a failed poll
	failureCount int
	firstFailure time.Time
	outage       time.Duration
}

// RunController maintains the Topology until ctx ends. leader is the leader of the system shard. A
// node's replicas are rebuilt elsewhere once it has been down for repairDelay.
func RunController(
	ctx context.Context, leader statemachine.Caller, router *membership.Router, repairDelay time.Duration,
) {
	c := &controller{
		router: router, repairDelay: repairDelay, slowNodes: slowNodeDetector{},
		observations: map[membership.NodeID]observation{},
	}
	for loadOrFoundTopology(ctx, leader, router) != nil {
		if clock.Sleep(ctx, planInterval) != nil {
			return
		}
	}
	if hasReserves(router.Topology()) {
		c.activity.busyUntil = clock.Now() + busyDuration
	}
	var pollers sync.WaitGroup
	defer pollers.Wait()
	isPolled := map[membership.NodeID]bool{}
	var stableVersion uint64 // a version that Plan leaves unchanged
	for ; ctx.Err() == nil; _ = clock.Sleep(ctx, planInterval) {
		current := router.Topology()
		for _, id := range current.ListNodes() {
			if !isPolled[id] {
				isPolled[id] = true
				pollers.Go(func() { c.pollNode(ctx, id) })
			}
		}
		next := current.Clone()
		c.applyObservations(next)
		if current.Version == stableVersion && areEqual(current, next) {
			continue
		}
		if Plan(next); areEqual(current, next) {
			stableVersion = current.Version
		} else if stored, err := membership.ReplaceTopology.Call(ctx, leader, statemachine.SystemShard, next); err == nil {
			logMemberChanges(current, stored)
			router.OfferTopology(stored)
		}
	}
}

// loadOrFoundTopology gives router the stored Topology. In a new cluster it stores the router's layout.
func loadOrFoundTopology(ctx context.Context, leader statemachine.Caller, router *membership.Router) error {
	stored, err := membership.ReadTopology.Call(ctx, leader, statemachine.SystemShard, &wire.Empty{})
	if err == nil && stored.Version == 0 {
		stored, err = membership.ReplaceTopology.Call(ctx, leader, statemachine.SystemShard, router.Topology())
	}
	if err == nil {
		router.OfferTopology(stored)
	}
	return err
}

func areEqual(a, b *membership.Topology) bool { return bytes.Equal(wire.Encode(a), wire.Encode(b)) }

func logMemberChanges(previous, current *membership.Topology) {
	for _, member := range current.Members {
		if before := previous.GetMember(member.ID); before != nil && *before != member {
			slog.Info("node health changed", "node", member.ID, "down", member.IsDown, "lost", member.IsLost,
				"impaired", member.IsImpaired, "cut_link", member.HasCutLink, "degraded", member.IsDegraded, "slow", member.IsSlow,
				"drained", member.IsDrained, "reserved_weight", member.ReservedWeight)
		}
	}
}

// pollNode polls id periodically and after each topology change, until id is removed.
func (c *controller) pollNode(ctx context.Context, id membership.NodeID) {
	var reportedVersion uint64
	for {
		topology, changed := c.router.WatchTopology()
		if topology.GetMember(id).State == membership.StateRemoved {
			return // the node learns of its removal when its peers refuse it
		}
		request := &PollRequest{}
		if reportedVersion != topology.Version {
			request.Topology = topology
		}
		pollCtx, cancel := context.WithTimeout(ctx, pollTimeout)
		report, err := membership.CallNode(pollCtx, c.router, id, PollNode, request)
		cancel()
		c.recordPoll(id, report)
		interval := pollInterval
		if err != nil {
			changed = nil // failures are counted, so they must be evenly spaced
		} else if reportedVersion = report.TopologyVersion; reportedVersion < topology.Version || !IsSettled(topology) {
			interval = migrationPollInterval
		}
		select {
		case <-time.After(interval):
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// IsSettled reports whether no replica of any shard is being added or removed.
func IsSettled(topology *membership.Topology) bool {
	for _, shard := range topology.Shards {
		if !shard.IsSettled() {
			return false
		}
	}
	return true
}

func (c *controller) recordPoll(id membership.NodeID, report *NodeReport) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := observation{report: report}
	if previous := c.observations[id]; report == nil {
		next.failureCount, next.firstFailure = previous.failureCount+1, previous.firstFailure
		if previous.failureCount == 0 {
			next.firstFailure = time.Now()
		}
		next.outage = time.Since(next.firstFailure)
	}
	c.observations[id] = next
}

// applyObservations copies the health of members and the voters of shards into topology.
func (c *controller) applyObservations(topology *membership.Topology) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range topology.Members {
		member := &topology.Members[index]
		if member.State == membership.StateRemoved {
			delete(c.observations, member.ID)
		}
		observed := c.observations[member.ID]
		if report := observed.report; report != nil {
			member.IsDown = false
			member.IsLost = false
			member.IsImpaired = report.IsImpaired
			member.IsDegraded = report.IsDegraded
			member.HasCutLink, member.IsDiskFull = false, report.IsDiskFull
			if member.State == membership.StateDraining && report.TopologyVersion == topology.Version {
				member.IsDrained = report.UndrainedCount == 0 && topology.CountReplicas(member.ID) == 0
			}
		} else if observed.failureCount >= downFailureCount {
			member.IsDown, member.IsLost = true, member.IsLost || observed.outage >= c.repairDelay
		}
	}
	impairCutLinks(topology, c.listCutLinks())
	var latencies []PeerLatency
	var slowDisks []membership.NodeID
	newest, leaders := make([]ShardReport, len(topology.Shards)), make([]membership.NodeID, len(topology.Shards))
	for node, observed := range c.observations {
		if observed.report == nil {
			continue
		}
		latencies = append(latencies, observed.report.Latencies...)
		if observed.report.IsDiskSlowAgain {
			slowDisks = append(slowDisks, node)
		}
		for _, shard := range observed.report.Shards {
			if int(shard.Shard) < len(newest) && shard.Term > newest[shard.Shard].Term {
				newest[shard.Shard], leaders[shard.Shard], topology.Shards[shard.Shard].Voters = shard, node, shard.Voters
			}
		}
	}
	for shard, elected := range leaders {
		// Another choice would cost a second leader change, and each empties the directory caches of all hosts.
		if located := &topology.Shards[shard]; elected != 0 && !topology.IsUp(located.Leader) {
			located.Leader = elected
		}
	}
	c.slowNodes.markMembers(topology, latencies, clock.Now(), slowDisks...)
	c.weights.weighShards(topology, newest, clock.Now())
	c.reserves.updateMembers(topology, latencies, c.activity.isBusy(topology, newest, clock.Now()), clock.Now())
}
