package mountserver

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// A working gateway ends the lease of a silent NFS host. So if nobody renews the locks of one, its gateway has failed,
// and a takeover can still come. Those locks are overdue: they last until another host requests or tests a conflicting
// one, which then waits only for their expiry. The standby of the lease bounds that: see standby.go.

// overdueCheckInterval bounds the delay of a waiter that has joined the queue while the locks became overdue.
const overdueCheckInterval = 2 * time.Second

// markOverdue follows the end of timer, and reports false if its locks must expire now.
func (k *lockKeeper) markOverdue(timer *lockTimer) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	epoch := timer.activity.Lease.Epoch
	if !timer.activity.Lease.IsClaimed || timer.isExpiring || k.timers[epoch] != timer {
		return false
	}
	k.overdue[epoch] = struct{}{}
	timer.Reset(overdueCheckInterval)
	return true
}

func (k *lockKeeper) hasOverdueLocks() bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return len(k.overdue) > 0
}

// expireIfOverdue returns once the locks of epoch have expired, unless they have been renewed.
func (k *lockKeeper) expireIfOverdue(epoch model.LeaseEpoch) {
	k.mutex.Lock()
	timer := k.timers[epoch]
	_, isOverdue := k.overdue[epoch]
	if isOverdue {
		timer.isExpiring = true
		timer.Stop()
	}
	k.mutex.Unlock()
	if isOverdue {
		k.expireTimer(timer)
	}
}

// canDeferExpiry reports whether epoch has locks on the shard of leader, and nobody waits for a lock on their files.
func canDeferExpiry(ctx context.Context, leader *shard.Leader, epoch model.LeaseEpoch) (canDefer bool) {
	err := leader.Read(ctx, func(view *statemachine.View) { canDefer = namespace.HasOnlyUncontendedLocks(view, epoch) })
	return err == nil && canDefer
}

// expireOverdueConflicts precedes a request or a test of a lock. After an error the locks stay in force.
func (c *call) expireOverdueConflicts(ctx context.Context, request *protocol.LockRequest) {
	if request.Lock.Mode == model.LockNone || request.Cancel || !c.term.locks.hasOverdueLocks() {
		return
	}
	var holders []model.LeaseEpoch
	_ = c.term.leader.Read(ctx, func(view *statemachine.View) {
		holders = namespace.ListConflictingLeases(view, &c.newLockCommand(request).Request)
	})
	for _, epoch := range holders {
		c.term.locks.expireIfOverdue(epoch)
	}
}
