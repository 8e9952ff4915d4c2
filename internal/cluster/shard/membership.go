package shard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/placement"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	// registrationInterval is the time without a poll after which a node contacts the system shard.
	registrationInterval = 10 * time.Second
	// reauthorizeInterval bounds the time for which a connection outlives its certificate.
	reauthorizeInterval = 30 * time.Second
)

// ErrRemoved is the error of Run on a node that was removed from its cluster.
var ErrRemoved = errors.New(
	"this node was removed from the cluster; to use the machine again, delete its data and join as a new node")

// fetchReportMethod returns the shards that a node leads.
var fetchReportMethod = rpc.NewMethod[wire.Empty, placement.NodeReport](53, "shard.fetch_report")

// foundCluster creates the Raft groups of a layout. It does nothing for an existing cluster.
func (n *Node) foundCluster(ctx context.Context, layout *membership.Topology) error {
	if layout.Version > 0 {
		return nil
	}
	groups := map[statemachine.ShardID][]membership.NodeID{}
	for shard, located := range layout.Shards {
		leaderIndex := slices.Index(located.Replicas, located.Leader)
		groups[statemachine.ShardID(shard)] = slices.Concat(located.Replicas[leaderIndex:], located.Replicas[:leaderIndex])
	}
	if err := n.runtime.Bootstrap(ctx, groups); err != nil && ctx.Err() == nil {
		return fmt.Errorf("found the cluster: %w", err)
	}
	return nil
}

// followTopology saves each new Topology and applies its revocations and removals.
func (n *Node) followTopology(ctx context.Context, initial *membership.Topology) error {
	savedVersion := initial.Version
	if savedVersion > 0 {
		n.saveTopologyCopy(initial)
	}
	for {
		topology, changed := n.router.WatchTopology()
		n.server.Reauthorize()
		if topology.Version > savedVersion {
			if err := n.saveTopologyFiles(topology); err != nil {
				slog.Warn("cannot save the topology file", "error", err)
			} else {
				savedVersion = topology.Version
			}
		}
		if topology.ShardCount() != initial.ShardCount() {
			return fmt.Errorf("--shards is %d, but the cluster has %d shards", initial.ShardCount(), topology.ShardCount())
		}
		if err := n.acceptTopology(topology); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-time.After(reauthorizeInterval):
		case <-n.router.Removed():
			return ErrRemoved
		case <-ctx.Done():
			return nil
		}
	}
}

// maintainRegistration keeps this node's address and zone in the Topology. A node that the
// controller does not poll asks its peers, and so learns of its removal.
func (n *Node) maintainRegistration(ctx context.Context) error {
	expected := membership.Member{ID: n.ID(), Address: n.config.Advertise, Zone: n.config.Zone}
	ticker := time.NewTicker(registrationInterval)
	defer ticker.Stop()
	for {
		topology, changed := n.router.WatchTopology()
		member := topology.GetMember(n.ID())
		if topology.Version > 0 && (member == nil || member.Address != expected.Address || member.Zone != expected.Zone) {
			registered, err := membership.RegisterNode.Call(ctx, n, statemachine.SystemShard, &expected)
			if err == nil {
				n.router.OfferTopology(registered)
			} else if status.Is(err, status.InvalidArgument) {
				return err
			}
			changed = nil // two processes with one id must not overwrite each other in a tight loop
		}
		select {
		case <-changed:
		case <-ticker.C:
			if n.getPollAge() >= registrationInterval {
				slog.Warn("no contact with the cluster controller", "for", registrationInterval,
					"peer_error", n.router.RefreshTopology(ctx))
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// runController is the work of the system shard's leader.
func (n *Node) runController(ctx context.Context, leader *Leader) {
	leader.Subscribe(func(event any) {
		if topology, ok := event.(*membership.Topology); ok {
			n.router.OfferTopology(topology)
		}
	})
	placement.RunController(ctx, leader, n.router, n.config.RepairDelay)
}

func (n *Node) serveFetchTopology(
	_ context.Context, _ *rpc.Conn, request *membership.TopologyRequest,
) (*membership.Topology, error) {
	if topology := n.router.Topology(); topology.Version > request.KnownVersion {
		return topology, nil
	}
	return nil, nil
}

func (n *Node) listLeaderHints() []membership.NodeID {
	var leaders []membership.NodeID
	for shard := 0; shard <= n.ShardCount() && n.isOpen(); shard++ {
		leaders = append(leaders, n.runtime.GetLeader(statemachine.ShardID(shard)))
	}
	return leaders
}

func (n *Node) serveFetchLeaders(context.Context, *rpc.Conn, *wire.Empty) (*membership.LeaderHints, error) {
	return &membership.LeaderHints{Leaders: n.listLeaderHints()}, nil
}

// IsIsolated reports whether the node has replicas and none of them knows a leader.
func (n *Node) IsIsolated() bool {
	knowsLeader := slices.ContainsFunc(n.listLeaderHints(), func(leader membership.NodeID) bool { return leader != 0 })
	return !knowsLeader && n.router.Topology().CountReplicas(n.ID()) > 0
}

// IsSlow returns this node's membership.Member.IsSlow.
func (n *Node) IsSlow() bool {
	member := n.router.Topology().GetMember(n.ID())
	return member != nil && member.IsSlow
}

func (n *Node) servePoll(
	ctx context.Context, conn *rpc.Conn, request *placement.PollRequest,
) (*placement.NodeReport, error) {
	if request.Topology != nil {
		n.router.OfferTopology(request.Topology)
	}
	n.lastPollTime.Store(int64(clock.Now()))
	n.recordPollForRevocations()
	report, err := n.serveFetchReport(ctx, conn, nil)
	n.applyPlacement(report.Shards)
	return report, err
}

func (n *Node) serveFetchReport(context.Context, *rpc.Conn, *wire.Empty) (*placement.NodeReport, error) {
	topology := n.router.Topology()
	report := &placement.NodeReport{
		TopologyVersion: topology.Version, IsImpaired: n.isLocallyImpaired() || n.isStopping.Load(), IsSlow: n.IsSlow(),
	}
	report.Unreachable, report.IsDiskSlowAgain = n.listUnreachablePeers(), n.runtime.IsDiskSlowAgain()
	report.IsDegraded, report.IsDiskFull = n.isDegraded.Load(), n.IsDiskFull()
	for node, roundTrip := range n.runtime.GetPeerLatencies() {
		report.Latencies = append(report.Latencies, placement.PeerLatency{Node: node, RoundTrip: roundTrip})
	}
	for _, group := range n.runtime.GetStatus() {
		if group.IsLeader {
			report.Shards = append(report.Shards, placement.ShardReport{
				Shard:     group.Group,
				Term:      group.Term,
				Voters:    slices.Sorted(slices.Values(group.Voters)),
				Target:    slices.Sorted(slices.Values(group.Target)),
				IsHealthy: group.Healthy,
				Current:   group.Current,
				Applied:   group.Applied,
				WorkCount: group.WorkCount,
			})
		}
	}
	if member := topology.GetMember(n.ID()); member != nil && member.State == membership.StateDraining &&
		topology.CountReplicas(n.ID()) == 0 {
		for _, countRemaining := range n.drainChecks {
			report.UndrainedCount += countRemaining()
		}
	}
	return report, nil
}
