package remote

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/failpoint"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	renewalsPerLease = 4
	// RetryDelay separates the attempts of background work.
	RetryDelay = 200 * time.Millisecond
)

var (
	errLeaseUnknown = status.Errorf(status.Unavailable, "the host's lease could not be renewed within the timeout")
	errNoSlot       = status.Errorf(status.Unavailable,
		"all %d request slots stayed in use until the timeout", model.SlotCount)
)

// Lease is one epoch and its request slots.
type Lease struct {
	client *Client
	epoch  model.LeaseEpoch
	// adoptionCount is that of protocol.Lease.
	adoptionCount uint32
	// duration is the --lease of the gateway that granted this epoch.
	duration time.Duration
	// trustedUntil is on clock.Now. Until then the host sends mutations. A shard refuses them
	// once it has fenced the lease.
	trustedUntil atomic.Int64
	// renewedUntil is on clock.Now. Invariant: the home of the lease does not expire it before that time.
	renewedUntil atomic.Int64
	isExpired    atomic.Bool
	// heldLock means that the host held a lock when the lease expired. It is final before successor is set.
	heldLock   atomic.Bool
	successor  atomic.Pointer[Lease]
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

func (l *Lease) makeChannels() {
	l.waiters, l.slotTokens, l.changed = newWaiterSlots(), make(chan struct{}, model.SlotCount), make(chan struct{})
}

// Epoch identifies l.
func (l *Lease) Epoch() model.LeaseEpoch { return l.epoch }

// IsFenced reports whether l is known to have expired.
func (l *Lease) IsFenced() bool {
	return l.isExpired.Load() && !failpoint.IsDisabled(failpoint.Fencing)
}

// IsTrusted reports whether the host may send a mutation under l now.
func (l *Lease) IsTrusted() bool {
	isInForce := !l.isExpired.Load() && int64(clock.Now()) < l.trustedUntil.Load()
	return isInForce || failpoint.IsDisabled(failpoint.Fencing)
}

func (l *Lease) extendTrust(sendTime time.Duration) {
	l.trustedUntil.Store(int64(sendTime + l.duration*9/10))
}

// recordRenewal follows an answer of the home of l.
func (l *Lease) recordRenewal(sendTime time.Duration) {
	l.extendTrust(sendTime)
	l.renewedUntil.Store(l.trustedUntil.Load())
}

func (l *Lease) watchChange() <-chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.changed
}

func (l *Lease) signalChange() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	close(l.changed)
	l.changed = make(chan struct{})
}

// TakeSlot returns a new request id, whose slot is in use until FreeSlot.
func (l *Lease) TakeSlot(ctx context.Context) (model.RequestID, error) {
	select {
	case l.slotTokens <- struct{}{}:
	case <-ctx.Done():
		return model.RequestID{}, errNoSlot
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	id := model.RequestID{Epoch: l.epoch, Slot: l.slotCount, Sequence: protocol.GetFirstSequence(l.adoptionCount)}
	switch last, isClaimed := len(l.freeSlots)-1, l.client.config.Claim != nil; {
	case last < 0, isClaimed && last < keptResultCount && l.slotCount < model.SlotCount:
		l.slotCount++
	case isClaimed:
		id, l.freeSlots = l.freeSlots[0], l.freeSlots[1:]
	default:
		id, l.freeSlots = l.freeSlots[last], l.freeSlots[:last]
	}
	id.Sequence++
	return id, nil
}

// FreeSlot follows the last attempt under id.
func (l *Lease) FreeSlot(id model.RequestID) {
	l.mutex.Lock()
	l.freeSlots = append(l.freeSlots, id)
	l.mutex.Unlock()
	<-l.slotTokens
}

// GetLease returns the newest lease, which can have expired.
func (c *Client) GetLease() *Lease { return c.lease.Load() }

func (c *Client) requestRenewal() {
	select {
	case c.renewalRequest <- struct{}{}:
	default:
	}
}

// AwaitTrust waits until the handles of held have a valid lease or are fenced. A lease that merely could
// not be renewed in time stays usable if the gateway has not expired it, as after an outage of every gateway.
func (c *Client) AwaitTrust(ctx context.Context, held *Lease) error {
	for held = held.GetActive(); !held.IsTrusted(); held = held.GetActive() {
		if held.heldLock.Load() {
			return ErrFenced
		}
		isSettled := func() bool { return held.IsTrusted() || held.heldLock.Load() || held.successor.Load() != nil }
		if err := c.awaitLease(ctx, held, isSettled); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) awaitLease(ctx context.Context, held *Lease, isSettled func() bool) error {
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
	_, err := c.AwaitTrustedLease(ctx)
	return err
}

// AwaitTrustedLease returns the lease under which a new change may be sent.
func (c *Client) AwaitTrustedLease(ctx context.Context) (*Lease, error) {
	current := c.lease.Load()
	for ; !current.IsTrusted(); current = c.lease.Load() {
		isSettled := func() bool { return current.IsTrusted() || c.lease.Load() != current }
		if err := c.awaitLease(ctx, current, isSettled); err != nil {
			return nil, err
		}
	}
	return current, nil
}

func (c *Client) acquireLease(ctx context.Context) (*protocol.Lease, error) {
	terms, sendTime, err := c.requestLease(ctx)
	if status.Is(err, status.Stale) {
		c.isSuperseded.Store(true)
	}
	if err != nil {
		return nil, err
	}
	acquired := &Lease{client: c, epoch: terms.Epoch, duration: terms.Duration, adoptionCount: terms.AdoptionCount}
	acquired.makeChannels()
	acquired.recordRenewal(sendTime)
	c.lease.Store(acquired)
	return terms, nil
}

// keepLease renews the lease, and replaces it after it has expired.
func (c *Client) keepLease() {
	var previous *Lease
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
			if clock.Sleep(c.ctx, RetryDelay) != nil {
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
		if _, err = Call(ctx, c, mountrpc.RenewLease, current.Name()); err == nil {
			current.recordRenewal(sendTime)
			c.publishLockDeadline(current)
		} else if IsOutcomeUnknown(err) {
			c.confirmLeaseElsewhere(current)
		}
		c.NoteFencing(current, err)
	}
	if current.isExpired.Load() {
		err = c.replaceLease(ctx, current)
	}
	return err
}
