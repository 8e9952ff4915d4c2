package remote

import (
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// After a save under a contended lock, the leader offers the next waiter the lock and the new revision,
// on condition that it receives a secret. The holder sends that straight to the waiter when it unlocks.
// Its final unlock goes to the leader as always.

// unlockAllowance is how long after the return of a save an unlock can still use its handover.
const unlockAllowance = 3 * time.Millisecond

// Handover is the holder's state of a protocol.HandoverPlan.
type Handover struct {
	plan            protocol.HandoverPlan
	secret          protocol.HandoverSecret
	grantedWaiterID uint64
	// deadline is on clock.Now.
	deadline     time.Duration
	leaderReport atomic.Pointer[protocol.StoredSave]
}

// HandoverState belongs to the locks of one owner on one file, whose mutex guards it. The zero value is valid.
type HandoverState struct {
	// GrantedWaiterID is protocol.LockRequest.GrantedWaiterID.
	GrantedWaiterID uint64
	// isContended means that the owner has one exclusive lock on the whole file, for which it had to wait.
	isContended bool
	// planned is the handover of the last save under that lock, or nil.
	planned *Handover
	// receivedTag is that of the last handover that gave the owner a lock.
	receivedTag protocol.HandoverTag
}

// Reset accompanies each change of the owner's ranges.
func (s *HandoverState) Reset() { s.isContended, s.planned = false, nil }

// RecordGrant follows the Reset for the grant of request.
func (s *HandoverState) RecordGrant(request *protocol.LockRequest, reply *protocol.FileReply) {
	if reply.IsEarlyGrant {
		s.GrantedWaiterID = request.WaiterID
	}
	s.isContended = request.HandoverAddress != ""
	if received := request.Handover; received != nil {
		s.receivedTag = received.Tag
	}
}

// PlanHandover precedes a save of the locked file that publishes and has no unlock. It returns nil unless another
// owner probably waits for the lock.
func (c *Client) PlanHandover(state *HandoverState, owner uint64, isFlock bool) *Handover {
	if !state.isContended || c.config.Strict {
		return nil
	}
	planned := &Handover{grantedWaiterID: state.GrantedWaiterID}
	planned.plan.Lock = model.Lock{Owner: owner, Flock: isFlock}
	if previous := state.planned; previous != nil { // This owner does not unlock after its first save.
		planned.plan.Replaced, state.isContended = previous.plan.Tag, false
	} else {
		planned.plan.Replaced = state.receivedTag // This save can overtake the previous holder's unlock.
		_, upperBound := c.roundTrip.getEstimate()
		planned.plan.Duration = min(3*upperBound+unlockAllowance, statemachine.MaxReadLease*9/10)
	}
	rand.Read(planned.secret[:])
	planned.plan.Tag, planned.deadline = planned.secret.ComputeTag(), clock.Now()+planned.plan.Duration
	state.planned = planned
	return planned
}

// PassLock precedes the Reset for finalUnlock, which it completes. The next waiter can hold the lock from now on.
func (c *Client) PassLock(state *HandoverState, finalUnlock *protocol.LockRequest) {
	finalUnlock.IsFinal, finalUnlock.GrantedWaiterID = true, state.GrantedWaiterID
	planned := state.planned
	if planned == nil {
		return
	}
	finalUnlock.Handover = &planned.plan
	if report := planned.leaderReport.Load(); report != nil && clock.Now() < planned.deadline {
		delay := c.config.SimulatedRoundTrip / 2
		c.handovers.sendSecret(report.SuccessorAddress, report.SuccessorID, planned.secret, delay)
	}
}

// offeredLock joins the offer and the secret of one waiter, which arrive in either order.
type offeredLock struct {
	endWait context.CancelCauseFunc

	mutex       sync.Mutex
	offer       *protocol.LockOffer
	receivedTag *protocol.HandoverTag
}

// directGrant is the cause with which a handover ends the wait for a lock.
type directGrant struct{ offer *protocol.LockOffer }

func (directGrant) Error() string { return "the previous holder has passed the lock on" }

func (c *Client) updateOffer(waiterID uint64, update func(*offeredLock)) {
	found, isWaiting := c.offers.Load(waiterID)
	if !isWaiting {
		return
	}
	offered := found.(*offeredLock)
	offered.mutex.Lock()
	defer offered.mutex.Unlock()
	update(offered)
	if offered.offer != nil && offered.receivedTag != nil && offered.offer.Tag == *offered.receivedTag {
		offered.endWait(directGrant{offered.offer})
	}
}

func (c *Client) receiveOffer(_ context.Context, _ *rpc.Conn, offer *protocol.LockOffer) (*wire.Empty, error) {
	c.updateOffer(offer.WaiterID, func(offered *offeredLock) { offered.offer = offer })
	return nil, nil
}

func (c *Client) receiveSecret(waiterID uint64, secret protocol.HandoverSecret) {
	c.updateOffer(waiterID, func(offered *offeredLock) { offered.receivedTag = new(secret.ComputeTag()) })
}
