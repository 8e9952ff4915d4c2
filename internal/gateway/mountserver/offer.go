package mountserver

import (
	"context"
	"strings"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/replication"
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
	// holder describes the lock and its file.
	holder       *namespace.LockCommand
	holderPrefix string
	// expiry is on clock.Now. The holder sends no secret after it.
	expiry time.Duration

	mutex   sync.Mutex
	lease   shard.ReadLease
	isEnded bool
}

// beginHandover precedes the proposal of a save.
func (c *call) beginHandover(request *protocol.SaveRequest) {
	plan, plans := request.Handover, &c.term.handovers
	if plan == nil {
		return
	}
	c.endHandover(plan.Replaced)
	duration := min(plan.Duration, shortcutTimeout) * 10 / 9
	planned := &plannedHandover{
		holder:       c.newLockCommand(&protocol.LockRequest{ID: request.ID, File: request.File, Lock: plan.Lock}),
		holderPrefix: c.identity.Prefix, expiry: clock.Now() + duration,
	}
	plans.Store(plan.Tag, planned)
	time.AfterFunc(duration, func() { plans.CompareAndDelete(plan.Tag, planned) })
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

func (s *Server) watchSave(
	ctx context.Context, conn *rpc.Conn, request *protocol.WatchRequest,
) (*protocol.StoredSave, error) {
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
			reply.Voters = stored.Voters
			s.previewSave(ctx, term, planned.(*plannedHandover), tag, stored, reply)
		}
	}
	return reply, nil
}

// previewSave completes the leader's reply. It also offers the next waiter the revision of the save, which
// stays the newest for as long as the holder can send its secret. The holder sends none unless the save commits.
func (s *Server) previewSave(
	ctx context.Context, term *term, planned *plannedHandover, tag protocol.HandoverTag, stored *replication.StoredEntry,
	reply *protocol.StoredSave,
) {
	planned.mutex.Lock()
	defer planned.mutex.Unlock()
	if planned.isEnded || planned.lease.ID != 0 {
		return
	}
	var saved *protocol.FileReply
	var handover *namespace.Handover
	lease, mayReveal := term.leader.PreviewCommand(ctx, stored, planned.expiry,
		func(view *statemachine.View, response wire.Message) {
			result, _ := response.(*namespace.Result)
			if result != nil && result.Step == namespace.StepDone && result.GetError() == nil &&
				result.Reply.Outcome == protocol.OutcomeApplied {
				saved, handover = &result.Reply, namespace.FindHandover(view, planned.holder)
			}
		})
	if mayReveal && s.AuditLog == nil { // The audit log must have a save before it is acknowledged.
		reply.Result = saved
	}
	if planned.lease = lease; lease.ID == 0 {
		return
	}
	if waiter := term.waiters.findWaiter(handover); waiter != nil && waiter.address != "" &&
		!waiter.conn.Identity().RootSquash &&
		strings.HasPrefix(planned.holderPrefix, waiter.conn.Identity().Prefix) {
		reply.SuccessorID, reply.SuccessorAddress = handover.WaiterID, waiter.address
		go s.offerLock(term.leader.Context(), waiter.conn, &protocol.LockOffer{
			WaiterID: handover.WaiterID, Tag: tag, Grant: handover.Grant,
		})
	}
}

func (s *Server) offerLock(ctx context.Context, waiter *rpc.Conn, offer *protocol.LockOffer) {
	ctx, cancel := context.WithTimeout(ctx, shortcutTimeout)
	defer cancel()
	waiter.Expedite(holderUrgency)
	s.inlineContent(ctx, &offer.Grant.Snapshot)
	_, _ = mountrpc.OfferLock.Call(ctx, waiter, offer)
}
