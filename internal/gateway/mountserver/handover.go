package mountserver

import (
	"context"
	"net/netip"
	"sync"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

// waiterTable holds the calls that await a lock at one leader.
type waiterTable struct {
	calls sync.Map // waiterKey: *waitingCall
}

type waitingCall struct {
	endWait context.CancelCauseFunc
	conn    *rpc.Conn
	// address is protocol.LockRequest.HandoverAddress.
	address string
}

type waiterKey struct {
	host  string
	epoch model.LeaseEpoch
	id    uint64
}

// earlyGrant is the cause with which a handover ends a call's wait.
type earlyGrant struct{ reply *protocol.FileReply }

func (earlyGrant) Error() string { return "the lock was granted before the unlock had committed" }

func (t *waiterTable) addWaiter(
	conn *rpc.Conn, request *protocol.LockRequest, endWait context.CancelCauseFunc,
) (removeWaiter func()) {
	key := waiterKey{conn.Identity().Name, request.ID.Epoch, request.WaiterID}
	added := &waitingCall{endWait: endWait, conn: conn}
	// No host may direct another's datagrams to a third machine. Behind a NAT the address is useless too.
	if address, err := netip.ParseAddrPort(request.HandoverAddress); err == nil {
		if _, remote := conn.GetAddresses(); address.Addr() == remote {
			added.address = request.HandoverAddress
		}
	}
	t.calls.Store(key, added)
	return func() { t.calls.CompareAndDelete(key, added) }
}

// findWaiter returns the call of the successor, or nil.
func (t *waiterTable) findWaiter(handover *namespace.Handover) *waitingCall {
	found, _ := t.calls.Load(waiterKey{handover.Host, handover.Epoch, handover.WaiterID})
	waiter, _ := found.(*waitingCall)
	return waiter
}

// grantEarly passes the lock that unlock gives up to its successor, one commit before the log does.
// If it cannot, that commit grants the lock.
func (c *call) grantEarly(ctx context.Context, unlock *protocol.LockRequest) (isGranted bool) {
	if unlock.Handover != nil {
		c.endHandover(unlock.Handover.Tag)
	}
	leader := c.term.leader
	handover, err := namespace.PlanHandover.Call(ctx, leader, leader.Shard, c.newLockCommand(unlock))
	if err != nil ||
		!unlock.ID.IsValidAt(model.ShardTime{Shard: leader.Shard, Term: leader.Term, Uptime: int64(clock.Now())}) {
		return false
	}
	waiter := c.term.waiters.findWaiter(handover)
	if waiter != nil {
		waiter.endWait(earlyGrant{&handover.Grant})
	}
	return waiter != nil
}
