package mountserver

import (
	"context"
	"strings"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// shortcutTimeout bounds the calls that only make a handover faster.
const shortcutTimeout = time.Second

// plannedHandover is the leader's state of a protocol.HandoverPlan.
type plannedHandover struct {
	tag protocol.HandoverTag
	// holder describes the lock and its file.
	holder *namespace.LockCommand
	// expiry is on clock.Now. The holder sends no secret after it.
	expiry time.Duration

	mutex   sync.Mutex
	lease   shard.ReadLease
	isEnded bool
}

// beginHandover precedes the proposal of a save. It returns nil if that has no plan.
func (c *call) beginHandover(request *protocol.SaveRequest) *plannedHandover {
	plan, plans := request.Handover, &c.term.handovers
	if plan == nil {
		return nil
	}
	c.endHandover(plan.Replaced)
	duration := min(plan.Duration, shortcutTimeout) * 10 / 9
	planned := &plannedHandover{
		tag: plan.Tag, holder: c.newLockCommand(&protocol.LockRequest{ID: request.ID, File: request.File, Lock: plan.Lock}), expiry: clock.Now() + duration,
	}
	plans.Store(plan.Tag, planned)
	time.AfterFunc(duration, func() { plans.CompareAndDelete(planned.tag, planned) })
	return planned
}

// endHandover lets the file change again, because the holder has sent its secret or never will.
func (c *call) endHandover(tag protocol.HandoverTag) {
	if found, exists := c.term.handovers.LoadAndDelete(tag); exists {
		planned := found.(*plannedHandover)
		planned.mutex.Lock()
		defer planned.mutex.Unlock()
		planned.isEnded = true
		c.term.leader.ReleaseReadLease(planned.lease)
	}
}

// offerLock sends the next waiter a revision that stays the newest for as long as the holder can send its secret.
func (c *call) offerLock(planned *plannedHandover) {
	ctx, cancel := context.WithTimeout(c.term.leader.Context(), shortcutTimeout)
	defer cancel()
	handover := c.readHandoverWithLease(ctx, planned)
	if waiter := c.term.waiters.findWaiter(handover); waiter != nil && waiter.address != "" && strings.HasPrefix(c.identity.Prefix, waiter.conn.Identity().Prefix) {
		c.inlineContent(ctx, &handover.Grant.Snapshot)
		_, _ = mountrpc.OfferLock.Call(ctx, waiter.conn, &protocol.LockOffer{WaiterID: handover.WaiterID, Tag: planned.tag, Grant: handover.Grant})
	}
}

func (c *call) readHandoverWithLease(ctx context.Context, planned *plannedHandover) (handover *namespace.Handover) {
	planned.mutex.Lock()
	defer planned.mutex.Unlock()
	if remaining := planned.expiry - clock.Now(); !planned.isEnded && remaining > 0 && remaining <= statemachine.MaxReadLease {
		planned.lease, _ = c.term.leader.ReadWithUrgentLease(ctx, remaining, func(view *statemachine.View) {
			handover = namespace.FindHandover(view, planned.holder)
		})
	}
	if planned.lease.ID == 0 {
		return &namespace.Handover{}
	}
	return handover
}

func (s *Server) watchSave(ctx context.Context, conn *rpc.Conn, request *protocol.WatchRequest) (*protocol.StoredSave, error) {
	if err := checkWritable(conn.Identity()); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, shortcutTimeout)
	defer cancel()
	tag := request.Secret.ComputeTag() // A host that could choose the tag could search the commands of others.
	stored, err := s.Node.AwaitStored(ctx, request.Shard, tag[:])
	if err != nil {
		return nil, err
	}
	reply := &protocol.StoredSave{Replica: stored.Replica, Term: stored.Term, Index: stored.Index}
	if term, _ := s.getTerm(request.Shard); term != nil {
		if planned, exists := term.handovers.Load(tag); exists {
			mayReveal := term.leader.PreviewCommand(ctx, stored, func(view *statemachine.View, response wire.Message) {
				term.describePreview(reply, namespace.FindHandover(view, planned.(*plannedHandover).holder), response)
			})
			// The audit log must have a save before it is acknowledged.
			if reply.Voters = stored.Voters; !mayReveal || s.AuditLog != nil {
				reply.Result = nil
			}
		}
	}
	return reply, nil
}

func (t *term) describePreview(reply *protocol.StoredSave, handover *namespace.Handover, response wire.Message) {
	result, _ := response.(*namespace.Result)
	if result != nil && result.Step == namespace.StepDone && result.GetError() == nil && result.Reply.Outcome == protocol.OutcomeApplied {
		reply.Result = &result.Reply
	}
	reply.SuccessorID = handover.WaiterID
	if waiter := t.waiters.findWaiter(handover); waiter != nil {
		reply.SuccessorAddress = waiter.address
	}
}
