package shard

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/replication"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	impairmentCheckInterval = 500 * time.Millisecond
	// maxPollSilence is the time without a poll after which a node fetches the Topology from its peers.
	maxPollSilence = 3 * time.Second
)

var errStorageStalled = status.Errorf(status.Unavailable,
	"a disk read or a committed command has been blocked for over 5 s")

// IsWithdrawn reports whether this node is impaired, degraded or cut off from the controller, and leads no shard.
// It must then leave to others the work that any node can do. While all nodes are impaired, the leaders continue.
func (n *Node) IsWithdrawn() bool {
	if !n.isOpen() {
		return false
	}
	member := n.router.Topology().GetMember(n.ID())
	return (n.isLocallyImpaired() || n.isDegraded.Load() || member != nil && (member.IsImpaired || member.IsDown)) &&
		!n.runtime.HasValidLease()
}

func (n *Node) isLocallyImpaired() bool { return n.isImpaired.Load() || n.runtime.IsStorageImpaired() }

// CheckConnected returns status.Unavailable if this node may be unable to reach the leaders of shards.
// Its caller then tries another node, instead of waiting for the retries of this one.
func (n *Node) CheckConnected() error {
	if n.isOpen() && n.runtime.HasValidLease() || !n.IsWithdrawn() && !n.IsIsolated() && n.getPollAge() < maxPollSilence {
		return nil
	}
	return status.Errorf(status.Unavailable, "gateway %d is impaired or cut off from its peers", n.ID())
}

func (n *Node) getPollAge() time.Duration {
	return clock.Now() - time.Duration(n.lastPollTime.Load())
}

// abortBlockedCalls sends callers to other nodes at the start of an impairment, which can block their calls for as long
// as it lasts.
func (n *Node) abortBlockedCalls(ctx context.Context) error {
	var wasStalled, wasDisconnected bool
	for clock.Sleep(ctx, impairmentCheckInterval) == nil {
		isStalled, disconnection := n.runtime.IsStorageStalled() && n.IsWithdrawn(), n.CheckConnected()
		switch {
		case isStalled && !wasStalled:
			slog.Warn("refusing calls", "error", errStorageStalled)
			n.Mux().SetRefusal(errStorageStalled)
			n.server.AbortCalls(pki.RoleHost|readerRoles, errStorageStalled)
		case wasStalled && !isStalled:
			n.Mux().SetRefusal(nil)
		}
		if disconnection != nil && !wasDisconnected {
			n.server.AbortCalls(pki.RoleHost, disconnection)
		}
		wasStalled, wasDisconnected = isStalled, disconnection != nil
	}
	return nil
}

// handOverAroundCutLinks makes the transfers that applyPlacement cannot, because this node is cut
// off from the controller or from the expected leader, or that one has a slow disk. Another voter then passes the shard
// on.
func (n *Node) handOverAroundCutLinks(ctx context.Context) error {
	for clock.Sleep(ctx, linkCheckInterval) == nil {
		lacksController := n.getPollAge() >= maxPollSilence
		if lacksController && n.router.RefreshTopology(ctx) != nil {
			continue
		}
		topology := n.router.Topology()
		member := topology.GetMember(n.ID())
		if member != nil && (member.IsDown && lacksController || member.IsImpaired) {
			for _, group := range n.runtime.GetStatus() {
				n.transferToReachableVoter(topology, group)
			}
		}
	}
	return nil
}

func (n *Node) transferToReachableVoter(topology *membership.Topology, group replication.GroupStatus) {
	if !group.IsLeader {
		return
	}
	getRank := func(id membership.NodeID) int { return topology.GetMember(id).RankFaults() }
	successors := slices.Concat([]membership.NodeID{topology.Shards[group.Group].Leader}, group.Voters)
	successors = slices.DeleteFunc(successors, func(id membership.NodeID) bool { return !topology.IsUp(id) })
	slices.SortStableFunc(successors, func(a, b membership.NodeID) int { return getRank(a) - getRank(b) })
	for _, successor := range successors {
		if getRank(successor) < getRank(n.ID()) && n.runtime.TransferLeader(group.Group, successor) == nil {
			return
		}
	}
}
