package remote

import (
	"context"
	"errors"
	"log/slog"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// If the host held a lock when its lease expired, the handles of that lease stay with it, and fail.
// Otherwise they continue under its successor.

var (
	// ErrFenced is the result of each use of a lease that has expired while the host held a lock.
	ErrFenced = status.Errorf(status.Fenced, "the host's lease expired while it held a lock and the handle was open")
	// ErrLockLost refuses a change by a fenced caller. It says nothing about the current lease.
	ErrLockLost = status.Errorf(status.Fenced,
		"the process or an ancestor lost a lock or an O_EXCL name, and has not closed its handle")
)

// GetActive returns the lease that the handles of l use now.
func (l *Lease) GetActive() *Lease {
	for next := l.successor.Load(); next != nil && !l.heldLock.Load(); next = l.successor.Load() {
		l = next
	}
	return l
}

// CanRetry reports whether err only says that l has expired, so that the request may be made under its successor.
func (l *Lease) CanRetry(err error) bool {
	return status.Is(err, status.Fenced) && l.IsFenced() && !l.heldLock.Load()
}

// IsOrPrecedes reports whether epoch is that of l or of a later lease of this host.
func (l *Lease) IsOrPrecedes(epoch model.LeaseEpoch) bool {
	for l != nil && l.epoch != epoch {
		l = l.successor.Load()
	}
	return l != nil
}

// NoteFencing ends held if err says that it has expired. When it returns, the observer has recorded that.
func (c *Client) NoteFencing(held *Lease, err error) {
	if !status.Is(err, status.Fenced) || errors.Is(err, ErrLockLost) {
		return
	}
	if status.GetDetail(err) == protocol.DetailAdopted { // This precedes every failure that the expiry causes.
		c.isSuperseded.Store(true)
	}
	c.expiryMutex.Lock()
	defer c.expiryMutex.Unlock()
	if held.isExpired.Swap(true) {
		return
	}
	if held.IsFenced() {
		held.heldLock.Store(c.observer.OnLeaseExpired(held))
	}
	fenceCounter.Inc()
	slog.Warn("the lease expired", "audit", true, "epoch", held.epoch, "held_lock", held.heldLock.Load())
	c.requestRenewal()
}

// replaceLease acquires the successor of expired.
func (c *Client) replaceLease(ctx context.Context, expired *Lease) error {
	c.background.RLock()
	defer c.background.RUnlock()
	c.NoteFencing(expired, ErrFenced) // The losses must be known before any caller obtains the successor.
	if c.config.AwaitHost != nil {
		err := c.config.AwaitHost(ctx)
		if err != nil {
			return err
		}
	}
	if _, err := c.acquireLease(ctx); err != nil {
		return err
	}
	expired.successor.Store(c.lease.Load())
	c.publishLockDeadline(c.lease.Load())
	c.observer.OnLeaseReplaced(expired)
	return nil
}
