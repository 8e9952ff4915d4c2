package mountserver

import (
	"context"
	"log/slog"
	"strconv"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/dirlease"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

const retryDelay = 20 * time.Millisecond

// term is the state that lasts for one term of one shard's leader.
type term struct {
	leader      *shard.Leader
	directories *dirlease.Table[*rpc.Conn]
	recalls     pendingRecalls
	clock       *serviceClock
	leases      *leaseKeeper
	progress    progressTable
	closes      expectedCloses
	writers     writerTable
	locks       *lockKeeper
	handovers   sync.Map // protocol.HandoverTag: *plannedHandover
	waiters     waiterTable
	listings    workqueue.ResultCoalescer[namespace.DirectoryQuery, sharedPage]
	// finishedRecalls has the directories that have left recalls.
	finishedRecalls *workqueue.Batcher[model.InodeID, struct{}]
	// start is a clock.Now() after the election.
	start time.Duration
}

func (s *Server) getTerm(id statemachine.ShardID) (*term, error) {
	if err := s.checkShard(id); err != nil {
		return nil, err
	}
	return s.terms.GetTerm(s.Node, id)
}

// getServingTerm is getTerm for the call of a host. It also refuses renewals, so the leases of a former owner expire.
func (s *Server) getServingTerm(id statemachine.ShardID) (*term, error) {
	if s.CheckOwnership != nil {
		err := s.CheckOwnership()
		if err != nil {
			return nil, err
		}
	}
	return s.getTerm(id)
}

func (s *Server) runTerm(ctx context.Context, leader *shard.Leader) {
	t := &term{start: clock.Now(), leader: leader, clock: newServiceClock()}
	go t.clock.run(ctx, func(ctx context.Context) error { return leader.Read(ctx, func(*statemachine.View) {}) })
	t.leases = newLeaseKeeper(ctx, leader, s.Node.ShardCount(), t.clock)
	t.locks = newLockKeeper(t.clock, func(activity *namespace.LockActivity) { expireLocks(ctx, leader, activity) })
	t.locks.canDefer = func(epoch model.LeaseEpoch) bool { return canDeferExpiry(ctx, leader, epoch) }
	t.directories = dirlease.NewTable(func(ctx context.Context, conn *rpc.Conn, directory model.InodeID) error {
		_, err := mountrpc.RecallDirectory.Call(ctx, conn, &dirlease.Recall{Shard: leader.Shard, Directory: directory})
		return err
	})
	t.finishedRecalls = t.newFinishedRecalls(ctx)
	leader.Subscribe(func(event any) { t.handleEvent(ctx, event) })
	for s.loadTerm(ctx, t) != nil {
		if clock.Sleep(ctx, retryDelay) != nil {
			return
		}
	}
	defer s.Resolver.ServeTerm(leader, t.directories)()
	if awaitAnnotations(ctx, leader) != nil {
		return
	}
	defer s.terms.AddTerm(leader, t)()
	for clock.Sleep(ctx, protocol.PinsPerGeneration*s.PinInterval) == nil {
		t.directories.DropHolders((*rpc.Conn).IsClosed)
		t.reclaimForwards(ctx)
	}
}

// loadTerm creates the root if necessary, and gives every lease and lock of the shard its full duration.
func (s *Server) loadTerm(ctx context.Context, t *term) error {
	if err := startRounds(ctx, t.leader); err != nil {
		return err
	}
	if t.leader.Shard == model.RootDirectory.Home() {
		if err := s.createRoot(ctx, t.leader); err != nil {
			return err
		}
	}
	if err := s.inheritExpectedCloses(ctx, t); err != nil {
		return err
	}
	list, err := namespace.ListLeases.Call(ctx, t.leader, t.leader.Shard, &wire.Empty{})
	if err != nil {
		return err
	}
	for _, lease := range list.Leases {
		t.leases.addLease(lease)
		t.writers.completeTime = t.start + writerDiscoveryDelay
	}
	locks, err := namespace.ListLockActivity.Call(ctx, t.leader, t.leader.Shard, &wire.Empty{})
	if err != nil {
		return err
	}
	for _, activity := range locks.Activities {
		t.locks.recordActivity(activity)
	}
	return t.resumeRecalls(ctx)
}

func (t *term) handleEvent(ctx context.Context, event any) {
	switch event := event.(type) {
	case namespace.LeaseAcquired:
		t.leases.addLease(event.Lease)
	case namespace.LockActivity:
		t.locks.recordActivity(event)
	case namespace.LeaseEnded:
		t.leases.removeLease(event.Epoch)
	case namespace.DirectoryChanged:
		t.directories.RecordChange(dirlease.Change{Directory: event.Inode, ModifyTime: event.ModifyTime})
	case namespace.RecallQueued:
		t.recallRemovedDirectory(ctx, event.Directory)
	case namespace.CopyRetained:
		slog.Info("retained copy created", "audit", true, "key", event.Key, "size", event.Size,
			"original_path", event.Conflict.OriginalPath, "host", event.Conflict.Host, "cause", event.Conflict.Cause)
	case namespace.PermissionsWithheld:
		slog.Warn("a file keeps its narrower permissions, because the overwrite for which they were changed was not saved",
			"audit", true, "path", event.Path, "requested_mode", strconv.FormatUint(uint64(event.Requested.Mode), 8),
			"requested_uid", event.Requested.UID, "requested_gid", event.Requested.GID)
	case namespace.ConflictInfo:
		conflictCount.WithLabelValues(event.Conflict.Cause).Inc()
		slog.Warn("conflict copy created", "audit", true, "path", event.Path, "original_path", event.Conflict.OriginalPath,
			"host", event.Conflict.Host, "cause", event.Conflict.Cause)
	}
}

// reclaimForwards starts the next generation. After a failure the next interval continues the work.
func (t *term) reclaimForwards(ctx context.Context) {
	request := &namespace.Reclamation{}
	err := t.leader.Read(ctx, func(view *statemachine.View) {
		request.Generation, request.More = namespace.GetGeneration(view)+1, namespace.HasForwards(view)
	})
	for progress := request; err == nil && progress.More; {
		progress, err = namespace.Reclaim.Call(ctx, t.leader, t.leader.Shard, request)
	}
}
