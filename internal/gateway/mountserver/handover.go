package mountserver

import (
	"context"
	"sync"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// waiterTable holds the calls that await a lock at one leader.
type waiterTable struct {
	calls sync.Map // waiterKey: *context.CancelCauseFunc
}

type waiterKey struct {
	host  string
	epoch model.LeaseEpoch
	id    uint64
}

// earlyGrant is the cause with which a handover ends a call's wait.
type earlyGrant struct{ reply *protocol.FileReply }

func (earlyGrant) Error() string { return "the lock was granted before the unlock had committed" }

func (t *waiterTable) addWaiter(key waiterKey, endWait context.CancelCauseFunc) (removeWaiter func()) {
	t.calls.Store(key, &endWait)
	return func() { t.calls.CompareAndDelete(key, &endWait) }
}

// grantEarly passes the lock that unlock gives up to its successor, one commit before the log does.
// If it cannot, that commit grants the lock.
func (c *call) grantEarly(ctx context.Context, unlock *protocol.LockRequest) {
	leader := c.term.leader
	handover, err := namespace.PlanHandover.Call(ctx, leader, leader.Shard, c.newLockCommand(unlock))
	if err != nil || !unlock.ID.IsValidAt(model.ShardTime{Shard: leader.Shard, Term: leader.Term, Uptime: int64(clock.Now())}) {
		return
	}
	if endWait, isWaiting := c.term.waiters.calls.Load(waiterKey{handover.Host, handover.Epoch, handover.WaiterID}); isWaiting {
		(*endWait.(*context.CancelCauseFunc))(earlyGrant{&handover.Grant})
	}
}
