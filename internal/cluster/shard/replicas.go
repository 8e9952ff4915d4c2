package shard

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/placement"
	"duplexfs.dev/duplexfs/internal/cluster/replication"
)

const (
	// setReplicasTimeout only bounds the wait. A move continues, and a later poll can change its target.
	setReplicasTimeout = 5 * time.Second
	// transferInterval limits the cost of a preferred leader that cannot keep its leadership.
	transferInterval = 3 * time.Second

	handOffTimeout       = 3 * time.Second
	handOffRetryInterval = 5 * time.Millisecond
)

// applyPlacement starts the changes that bring the led shards closer to the Topology.
func (n *Node) applyPlacement(reports []placement.ShardReport) {
	topology := n.router.Topology()
	for _, report := range reports {
		leader := n.leaders[report.Shard].Load()
		if leader == nil || topology.Version == 0 || n.isStopping.Load() {
			continue
		}
		if expected := topology.Shards[report.Shard]; !slices.Equal(report.Target, expected.Replicas) {
			leader.startReplicaChange(expected.Replicas)
		} else if expected.Leader != n.ID() && topology.IsUp(expected.Leader) {
			leader.startTransfer(expected.Leader)
		}
	}
}

func (l *Leader) startReplicaChange(replicas []membership.NodeID) {
	if !l.isChangingReplicas.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer l.isChangingReplicas.Store(false)
		ctx, cancel := context.WithTimeout(l.ctx, setReplicasTimeout)
		defer cancel()
		err := l.node.runtime.SetReplicas(ctx, l.Shard, replicas)
		slog.Debug("changed the replicas of a shard", "shard", l.Shard, "replicas", replicas, "error", err)
	}()
}

func (l *Leader) startTransfer(target membership.NodeID) {
	age := time.Since(l.start)
	if age-time.Duration(l.lastTransferAge.Load()) < transferInterval {
		return
	}
	err := l.node.runtime.TransferLeader(l.Shard, target)
	if err == nil {
		l.lastTransferAge.Store(int64(age))
	}
	slog.Debug("transferring leadership", "shard", l.Shard, "target", target, "error", err)
}

// handOffLeadership spares the cluster an election timeout when this node stops. Terms that begin
// meanwhile are ignored, so that nodes which stop together do not pass shards back and forth.
func (n *Node) handOffLeadership() {
	n.isStopping.Store(true)
	groups := n.runtime.GetStatus()
	for start := time.Now(); len(groups) > 0 && time.Since(start) < handOffTimeout; time.Sleep(handOffRetryInterval) {
		groups = slices.DeleteFunc(groups, func(group replication.GroupStatus) bool { return !n.continueHandOff(group) })
	}
}

// continueHandOff reports whether the term of group is still being handed to another voter.
func (n *Node) continueHandOff(group replication.GroupStatus) bool {
	if leader := n.leaders[group.Group].Load(); leader == nil || leader.Term != group.Term {
		return false
	}
	for _, index := range rand.Perm(len(group.Voters)) {
		if successor := group.Voters[index]; successor != n.ID() && n.runtime.TransferLeader(group.Group, successor) == nil {
			return true
		}
	}
	return false
}
