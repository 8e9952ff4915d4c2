package remote

import (
	"context"
	"errors"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// releaseDelay is how long another host usually needs to send an unlock after a last close.
	releaseDelay = 10 * time.Millisecond
	// lockRetryInterval separates the attempts of a blocking request that a gateway cannot queue.
	lockRetryInterval = 100 * time.Millisecond
	// withdrawalTimeout is how long an interrupted lock request waits for the gateways.
	withdrawalTimeout = time.Second
)

// ErrInterrupted is the result of a blocking lock request that was withdrawn.
var ErrInterrupted = errors.New("the lock request was interrupted")

// LockWait says how a lock request treats a conflict.
type LockWait struct {
	// Interrupt makes the request wait until it is granted or the channel is closed. If it is nil,
	// a conflicting request fails with status.WouldBlock.
	Interrupt <-chan struct{}
	// IsNested means that the queue can be waiting for another lock of the caller, so the request may pass it.
	IsNested bool
	// OnAbandon is called if the request fails while it can still be queued. Its Cancel is then set. The callee must
	// send it until it has an answer, and then undo any grant.
	OnAbandon func()
}

// RequestLock returns the reply that grants request. Lease.RecordLockRequest must precede it.
func (c *Client) RequestLock(
	ctx context.Context, held *Lease, request *protocol.LockRequest, wait LockWait,
) (*protocol.FileReply, error) {
	if wait.Interrupt != nil {
		request.WaiterID = c.waiterCount.Add(1)
	}
	reply, err := c.sendLock(ctx, held, request)
	// The kernel reports the close that ends a flock only after close has returned.
	if status.Is(err, status.WouldBlock) && request.Lock.Flock && clock.Sleep(ctx, releaseDelay) == nil {
		reply, err = c.sendLock(ctx, held, request)
	}
	if wait.Interrupt == nil {
		return reply, err
	}
	// A gateway does not queue a request behind a lock of the inode from which the file was separated.
	for status.Is(err, status.WouldBlock) {
		select {
		case <-wait.Interrupt:
			return nil, ErrInterrupted
		case <-time.After(lockRetryInterval):
			reply, err = c.sendLock(c.NewCallContext(), held, request)
		}
	}
	wasQueued := err == nil && reply.Outcome == protocol.OutcomeQueued
	if wasQueued {
		reply, err = c.waitInQueue(held, request, reply, wait)
	}
	isRefusedWaiter := wasQueued && err != nil && !IsOutcomeUnknown(err) && !held.IsFenced()
	if !IsOutcomeUnknown(err) && !isRefusedWaiter {
		return reply, err
	}
	request.Cancel = true
	if errors.Is(err, ErrInterrupted) {
		reply, err = c.sendLock(c.NewCallContext(), held, request)
		if err == nil && reply.Outcome == protocol.OutcomeQueued {
			return nil, ErrInterrupted
		}
	}
	if IsOutcomeUnknown(err) || isRefusedWaiter {
		wait.OnAbandon()
	}
	return reply, err
}

func (c *Client) sendLock(
	ctx context.Context, held *Lease, request *protocol.LockRequest,
) (*protocol.FileReply, error) {
	return Mutate(ctx, c, held, mountrpc.SetLock, request, &request.ID)
}

// waitInQueue follows reply, which has queued request, and returns the first other result.
func (c *Client) waitInQueue(
	held *Lease, request *protocol.LockRequest, reply *protocol.FileReply, wait LockWait,
) (_ *protocol.FileReply, err error) {
	admitted, leaveQueue := held.waiters.enqueueWaiter()
	defer leaveQueue()
	for err == nil && reply.Outcome == protocol.OutcomeQueued {
		request.File.Location = reply.Location
		reply, err = c.awaitLockInTurn(held, request, admitted, wait.Interrupt)
		c.NoteFencing(held, err)
		if status.Is(err, status.WouldBlock) { // Another thread of the owner has undone the grant.
			reply, err = c.sendLock(c.NewCallContext(), held, request)
		} else if wait.IsNested && err == nil && reply.Outcome == protocol.OutcomeQueued {
			c.passQueue(held, *request)
		}
	}
	return reply, err
}

func (c *Client) awaitLock(request *protocol.LockRequest, interrupt <-chan struct{}) (*protocol.FileReply, error) {
	ctx, cancel := context.WithCancelCause(c.NewCallContext())
	defer cancel(nil)
	go func() {
		select {
		case <-interrupt:
			cancel(ErrInterrupted)
		case <-ctx.Done():
		}
	}()
	if request.Lock.IsEntire(model.LockExclusive) {
		request.HandoverAddress = c.getHandoverAddress(ctx, request.GetShard())
	}
	c.offers.Store(request.WaiterID, &offeredLock{endWait: cancel})
	defer c.offers.Delete(request.WaiterID)
	reply, err := Call(ctx, c, mountrpc.AwaitLock, request)
	if grant := (directGrant{}); err != nil && errors.As(context.Cause(ctx), &grant) {
		shortcutCounter.WithLabelValues("direct_handover").Inc()
		request.Handover = &protocol.HandoverPlan{Tag: grant.offer.Tag}
		return &grant.offer.Grant, nil
	}
	if err != nil && errors.Is(context.Cause(ctx), ErrInterrupted) {
		return nil, ErrInterrupted
	}
	return reply, err
}

// passQueue repeats the queued request without blocking. If no holder conflicts, its owner becomes a holder, so the
// gateway also grants the queued one.
func (c *Client) passQueue(held *Lease, request protocol.LockRequest) {
	ctx := c.NewCallContext()
	conflict, err := Call(ctx, c, mountrpc.TestLock, &request)
	if err == nil && conflict.Mode == model.LockNone {
		request.WaiterID, request.HandoverAddress = 0, ""
		_, _ = c.sendLock(ctx, held, &request) // The next wait reports the grant or the error.
	}
}

// LowerLock sends an unlock, or the downgrade of an upgrade that has applied. A gateway without
// contact with the bucket refuses both an upgrade and a downgrade, and the owner's unlock must not wait for that.
func (c *Client) LowerLock(ctx context.Context, held *Lease, request *protocol.LockRequest) error {
	if request.Lock.Mode == model.LockShared {
		test := &protocol.LockRequest{ID: model.RequestID{Epoch: held.epoch}, File: request.File, Lock: request.Lock}
		test.Lock.Owner = ^request.Lock.Owner
		conflict, err := Call(ctx, c, mountrpc.TestLock, test)
		if err != nil || conflict.Epoch != held.epoch || conflict.Owner != request.Lock.Owner {
			return err
		}
	}
	_, err := c.sendLock(ctx, held, request)
	return err
}

// WithInterrupt returns a context that ends withdrawalTimeout after interrupt is closed. interrupt may be nil.
func WithInterrupt(parent context.Context, interrupt <-chan struct{}) (context.Context, context.CancelFunc) {
	if interrupt == nil {
		return parent, func() {}
	}
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		select {
		case <-interrupt:
			_ = clock.Sleep(ctx, withdrawalTimeout)
			cancel(ErrInterrupted)
		case <-ctx.Done():
		}
	}()
	return ctx, func() { cancel(nil) }
}

// ExplainInterrupt returns the error of a wait under ctx, which WithInterrupt has returned.
func ExplainInterrupt(ctx context.Context, err error) error {
	if IsOutcomeUnknown(err) && errors.Is(context.Cause(ctx), ErrInterrupted) {
		return ErrInterrupted
	}
	return err
}
