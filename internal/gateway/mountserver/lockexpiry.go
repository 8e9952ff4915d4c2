package mountserver

import (
	"context"
	"log/slog"
	"sync"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// lockKeeper decides when one shard frees the locks of a host that has stopped renewing them there.
// Like a leaseKeeper, it starts afresh in each term.
type lockKeeper struct {
	clock *serviceClock
	// expire returns once namespace.ExpireLocks has applied, has nothing to do, or the term has ended.
	expire func(*namespace.LockActivity)
	// canDefer is asked about overdue locks: see overdue_locks.go.
	canDefer func(model.LeaseEpoch) bool

	mutex  sync.Mutex
	timers map[model.LeaseEpoch]*lockTimer
	// overdue has a part of the keys of timers.
	overdue map[model.LeaseEpoch]struct{}
}

type lockTimer struct {
	*serviceTimer
	activity namespace.LockActivity
	// isExpiring means that the timer is never started again. The mutex of the lockKeeper guards it.
	isExpiring bool
	expiry     sync.Once
}

func newLockKeeper(serviceTime *serviceClock, expire func(*namespace.LockActivity)) *lockKeeper {
	return &lockKeeper{
		clock: serviceTime, expire: expire,
		timers: map[model.LeaseEpoch]*lockTimer{}, overdue: map[model.LeaseEpoch]struct{}{},
	}
}

// recordActivity replaces the lease's timer. An expiry that has begun names an older count, and so does nothing.
func (k *lockKeeper) recordActivity(activity namespace.LockActivity) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	epoch := activity.Lease.Epoch
	if previous := k.timers[epoch]; previous != nil {
		if previous.activity.Count >= activity.Count {
			return
		}
		previous.Stop()
	}
	timer := &lockTimer{activity: activity}
	timer.serviceTimer = k.clock.AfterFunc(activity.Lease.Duration+model.SettleTime, func() {
		switch {
		case !k.markOverdue(timer):
			k.expireTimer(timer)
		case !k.canDefer(epoch):
			k.expireIfOverdue(epoch)
		}
	})
	k.timers[epoch] = timer
	delete(k.overdue, epoch)
}

func (k *lockKeeper) expireTimer(timer *lockTimer) {
	timer.expiry.Do(func() { k.expire(&timer.activity) })
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if epoch := timer.activity.Lease.Epoch; k.timers[epoch] == timer {
		delete(k.timers, epoch)
		delete(k.overdue, epoch)
	}
}

// extendLocks reports false while the result of an expiry is undecided.
func (k *lockKeeper) extendLocks(epoch model.LeaseEpoch, host string) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	timer := k.timers[epoch]
	if timer == nil || timer.activity.Lease.Host != host {
		return true
	}
	if !timer.Stop() {
		return false
	}
	timer.Reset(timer.activity.Lease.Duration + model.SettleTime)
	delete(k.overdue, epoch)
	return true
}

// expireLocks proposes nothing in the usual case, in which the host has unlocked.
func expireLocks(ctx context.Context, leader *shard.Leader, activity *namespace.LockActivity) {
	for ctx.Err() == nil {
		hasLocks, lease := false, &namespace.LeaseRecord{}
		err := leader.Read(ctx, func(view *statemachine.View) { hasLocks = namespace.HasLocks(view, activity.Lease.Epoch) })
		if hasLocks {
			lease, err = namespace.ExpireLocks.Call(ctx, leader, leader.Shard, activity)
		}
		if err == nil {
			if lease.Fenced {
				slog.Warn("locks expired", "audit", true, "host", lease.Host, "epoch", lease.Epoch, "shard", leader.Shard)
			}
			return
		}
		_ = clock.Sleep(ctx, retryDelay)
	}
}

func (c *call) traceFiles(ctx context.Context, request *protocol.TraceRequest) (*protocol.TraceReply, error) {
	if count := len(request.Files); count > protocol.MaxTraceLength {
		return nil, status.Errorf(status.InvalidArgument, "the request names %d files; the limit is %d", count,
			protocol.MaxTraceLength)
	}
	if request.AwaitsBucket {
		err := c.Syncer.Admit(ctx, request.Shard)
		if err != nil {
			return nil, err
		}
	}
	if request.Epoch != 0 && !c.term.locks.extendLocks(request.Epoch, c.identity.Name) {
		return nil, status.Errorf(status.Unavailable, "the locks of lease epoch %d are expiring", request.Epoch)
	}
	// This read follows the extension, so it sees any expiry that preceded it.
	reply, leaseErr := &protocol.TraceReply{}, error(nil)
	err := c.term.leader.Read(ctx, func(view *statemachine.View) {
		if request.Epoch != 0 {
			leaseErr = namespace.CheckLease(view, request.Epoch, c.identity.Name)
		}
		for _, file := range request.Files {
			reply.Traces = append(reply.Traces, namespace.TraceFile(view, file))
		}
	})
	if err == nil && !status.Is(leaseErr, status.Pending) {
		err = leaseErr
	}
	return reply, err
}
