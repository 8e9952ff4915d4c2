package client

import (
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// After a save under a contended lock, the leader offers the next waiter the lock and the new revision,
// on condition that it receives a secret. The holder sends that straight to the waiter when it unlocks.
// Its final unlock goes to the leader as always. See journal/lock-handover.md.

// unlockAllowance is how long after the return of a save an unlock can still use its handover.
const unlockAllowance = 3 * time.Millisecond

var shortcutCounter = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "duplexfs_mount_lock_shortcuts_total",
	Help: "Saves that the replicas acknowledged (quorum_save), and locks that their previous holder passed on (direct_handover).",
}, []string{"kind"})

// handover is the holder's state of a protocol.HandoverPlan.
type handover struct {
	plan            protocol.HandoverPlan
	secret          protocol.HandoverSecret
	grantedWaiterID uint64
	// deadline is on clock.Now.
	deadline     time.Duration
	leaderReport atomic.Pointer[protocol.StoredSave]
}

// planHandover returns nil unless request is made under a lock for which another owner probably waits.
func (h *Handle) planHandover(request *protocol.SaveRequest) *handover {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	isPublished := !request.Provisional && !request.Stage
	if request.Unlock != nil || !isPublished || request.File.Inode != h.file.Ref.Inode || h.client.config.Strict {
		return nil
	}
	for _, holder := range h.file.holders {
		if holder.handle != h || !holder.isContended || len(holder.ranges) == 0 {
			continue
		}
		planned := &handover{plan: protocol.HandoverPlan{Lock: model.Lock{Owner: uint64(holder.owner), Flock: holder.isFlock}}}
		if previous := holder.handover; previous != nil { // This owner does not unlock after its first save.
			planned.plan.Replaced, holder.isContended = previous.plan.Tag, false
		} else {
			planned.plan.Replaced = holder.receivedTag // This save can overtake the previous holder's unlock.
			_, upperBound := h.client.roundTrip.getEstimate()
			planned.plan.Duration = min(3*upperBound+unlockAllowance, statemachine.MaxReadLease*9/10)
		}
		planned.grantedWaiterID = holder.grantedWaiterID
		rand.Read(planned.secret[:])
		planned.plan.Tag, planned.deadline = planned.secret.ComputeTag(), clock.Now()+planned.plan.Duration
		holder.handover = planned
		return planned
	}
	return nil
}

// passLock is part of a final unlock.
func (c *Client) passLock(planned *handover) {
	if report := planned.leaderReport.Load(); report != nil && clock.Now() < planned.deadline {
		c.handovers.sendSecret(report.SuccessorAddress, report.SuccessorID, planned.secret, c.config.SimulatedRoundTrip/2)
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
	if update(offered); offered.offer != nil && offered.receivedTag != nil && offered.offer.Tag == *offered.receivedTag {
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
