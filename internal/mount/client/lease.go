package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/failpoint"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	renewalsPerLease = 4
	retryDelay       = 200 * time.Millisecond
)

var (
	errLeaseUnknown = status.Errorf(status.Unavailable, "the host's lease could not be renewed within the timeout")
	errNoSlot       = status.Errorf(status.Unavailable, "all %d request slots stayed in use until the timeout", model.SlotCount)
)

// lease is one epoch and its request slots.
type lease struct {
	epoch model.LeaseEpoch
	// duration is the --lease of the gateway that granted this epoch.
	duration time.Duration
	// trustedUntil is on clock.Now. Until then the host sends mutations, which a shard refuses once it has fenced the lease.
	trustedUntil atomic.Int64
	// renewedUntil is on clock.Now. Invariant: the home of the lease does not expire it before that time.
	renewedUntil atomic.Int64
	isExpired    atomic.Bool
	// heldLock means that the host held a lock when the lease expired. It is final before successor is set.
	heldLock   atomic.Bool
	successor  atomic.Pointer[lease]
	slotTokens chan struct{}
	locks      lockTable
	waiters    waiterSlots

	mutex sync.Mutex
	// changed is closed and replaced after a renewal, and once a successor is installed.
	changed chan struct{}
	// freeSlots is a stack, so that shards store results for few slots.
	freeSlots []model.RequestID
	slotCount uint16
}

func (l *lease) isFenced() bool {
	return l.isExpired.Load() && !failpoint.IsDisabled(failpoint.Fencing)
}

func (l *lease) isTrusted() bool {
	return !l.isExpired.Load() && int64(clock.Now()) < l.trustedUntil.Load() || failpoint.IsDisabled(failpoint.Fencing)
}

func (l *lease) extendTrust(sendTime time.Duration) {
	l.trustedUntil.Store(int64(sendTime + l.duration*9/10))
}

// recordRenewal follows an answer of the home of l.
func (l *lease) recordRenewal(sendTime time.Duration) {
	l.extendTrust(sendTime)
	l.renewedUntil.Store(l.trustedUntil.Load())
}

func (l *lease) watchChange() <-chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.changed
}

func (l *lease) signalChange() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	close(l.changed)
	l.changed = make(chan struct{})
}

// takeSlot returns a new request id, whose slot is in use until freeSlot.
func (l *lease) takeSlot(ctx context.Context) (model.RequestID, error) {
	select {
	case l.slotTokens <- struct{}{}:
	case <-ctx.Done():
		return model.RequestID{}, errNoSlot
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	id := model.RequestID{Epoch: l.epoch, Slot: l.slotCount}
	if last := len(l.freeSlots) - 1; last >= 0 {
		id, l.freeSlots = l.freeSlots[last], l.freeSlots[:last]
	} else {
		l.slotCount++
	}
	id.Sequence++
	return id, nil
}

func (l *lease) freeSlot(id model.RequestID) {
	l.mutex.Lock()
	l.freeSlots = append(l.freeSlots, id)
	l.mutex.Unlock()
	<-l.slotTokens
}

func (c *Client) requestRenewal() {
	select {
	case c.renewalRequest <- struct{}{}:
	default:
	}
}

// awaitTrust waits until the handles of held have a valid lease or are fenced. A lease that merely could
// not be renewed in time stays usable if the gateway has not expired it, as after an outage of every gateway.
func (c *Client) awaitTrust(ctx context.Context, held *lease) error {
	for held = held.getActive(); !held.isTrusted(); held = held.getActive() {
		if held.heldLock.Load() {
			return errFenced
		}
		if err := c.awaitLease(ctx, held, func() bool { return held.isTrusted() || held.heldLock.Load() || held.successor.Load() != nil }); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) awaitLease(ctx context.Context, held *lease, isSettled func() bool) error {
	for !isSettled() {
		changed := held.watchChange()
		if isSettled() {
			break
		}
		c.requestRenewal()
		select {
		case <-changed:
		case <-ctx.Done():
			return errLeaseUnknown
		}
	}
	return nil
}

// AwaitContact fails unless the host has a valid lease within timeout.
func (c *Client) AwaitContact(timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	_, err := c.awaitTrustedLease(ctx)
	return err
}

// authorizeChange returns the lease under which thread may change something.
func (c *Client) authorizeChange(ctx context.Context, thread process.Thread) (*lease, error) {
	current, err := c.awaitTrustedLease(ctx)
	if err != nil {
		return nil, err
	}
	return current, c.checkLostLocks(thread)
}

func (c *Client) awaitTrustedLease(ctx context.Context) (*lease, error) {
	current := c.lease.Load()
	for ; !current.isTrusted(); current = c.lease.Load() {
		if err := c.awaitLease(ctx, current, func() bool { return current.isTrusted() || c.lease.Load() != current }); err != nil {
			return nil, err
		}
	}
	return current, nil
}

func (c *Client) acquireLease(ctx context.Context) (*protocol.Lease, error) {
	sendTime := clock.Now()
	request := &protocol.AcquireLeaseRequest{Shard: statemachine.ShardID(1 + rand.IntN(c.router.ShardCount()))}
	terms, err := call(ctx, c, mountrpc.AcquireLease, request)
	if err != nil {
		return nil, err
	}
	acquired := &lease{epoch: terms.Epoch, duration: terms.Duration, slotTokens: make(chan struct{}, model.SlotCount), changed: make(chan struct{}), waiters: newWaiterSlots()}
	acquired.recordRenewal(sendTime)
	c.lease.Store(acquired)
	return terms, nil
}

// keepLease renews the lease, and replaces it after it has expired.
func (c *Client) keepLease() {
	var previous *lease
	for {
		current := c.lease.Load()
		if current != previous {
			previous = current
			c.tasks.Go(func() { c.keepLocks(current) })
		}
		select {
		case <-time.After(current.duration / renewalsPerLease):
		case <-c.renewalRequest:
		case <-c.ctx.Done():
			return
		}
		for c.renewLease() != nil {
			if clock.Sleep(c.ctx, retryDelay) != nil {
				return
			}
		}
	}
}

func (c *Client) renewLease() (err error) {
	current := c.lease.Load()
	ctx, cancel := context.WithTimeout(c.ctx, current.duration/2)
	defer cancel()
	defer current.signalChange()
	if !current.isExpired.Load() {
		sendTime := clock.Now()
		if _, err = call(ctx, c, mountrpc.RenewLease, &protocol.LeaseRequest{Epoch: current.epoch}); err == nil {
			current.recordRenewal(sendTime)
			c.publishLockDeadline(current)
		} else if isOutcomeUnknown(err) {
			c.confirmLeaseElsewhere(current)
		}
		c.noteFencing(current, err)
	}
	if current.isExpired.Load() {
		err = c.replaceLease(ctx, current)
	}
	return err
}
