package shard

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster"
	"duplexfs.dev/duplexfs/internal/placement"
)

const (
	// setReplicasTimeout only bounds the wait. A move continues, and a later poll can change its target.
	setReplicasTimeout = 5 * time.Second
	// transferInterval limits the cost of a preferred leader that cannot keep its leadership.
	transferInterval = 3 * time.Second

	handOffTimeout       = 3 * time.Second
	handOffRetryInterval = 500 * time.Millisecond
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
		} else if expected.Leader != n.ID() && topology.IsUp(expected.Leader) && (report.IsHealthy || n.isImpaired.Load()) {
			leader.startTransfer(expected.Leader)
		}
	}
}

func (l *Leader) startReplicaChange(replicas []cluster.NodeID) {
	if !l.isChangingReplicas.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer l.isChangingReplicas.Store(false)
		ctx, cancel := context.WithTimeout(l.ctx, setReplicasTimeout)
		defer cancel()
		err := l.node.host.SetReplicas(ctx, l.Shard, replicas)
		slog.Debug("changed the replicas of a shard", "shard", l.Shard, "replicas", replicas, "error", err)
	}()
}

func (l *Leader) startTransfer(target cluster.NodeID) {
	age := time.Since(l.start)
	if age-time.Duration(l.lastTransferAge.Load()) < transferInterval {
		return
	}
	l.lastTransferAge.Store(int64(age))
	err := l.node.host.TransferLeader(l.Shard, target)
	slog.Debug("transferring leadership", "shard", l.Shard, "target", target, "error", err)
}

// handOffLeadership spares the cluster an election timeout when this node stops.
func (n *Node) handOffLeadership() {
	n.isStopping.Store(true)
	var lastAttempt time.Time
	for start := time.Now(); time.Since(start) < handOffTimeout; time.Sleep(5 * time.Millisecond) {
		topology := n.router.Topology()
		isDue := time.Since(lastAttempt) > handOffRetryInterval
		if isDue {
			lastAttempt = time.Now()
		}
		remainingCount := 0
		for _, group := range n.host.GetStatus() {
			successors := slices.DeleteFunc(slices.Clone(group.Voters), func(id cluster.NodeID) bool { return id == n.ID() || !topology.IsUp(id) })
			if !group.IsLeader || len(successors) == 0 {
				continue
			}
			remainingCount++
			if isDue {
				_ = n.host.TransferLeader(group.Group, successors[rand.N(len(successors))])
			}
		}
		if remainingCount == 0 {
			return
		}
	}
}
