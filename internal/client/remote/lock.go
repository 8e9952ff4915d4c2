package remote

import (
	"context"
	"errors"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// ErrInterrupted is the result of a blocking lock request that was withdrawn.
var ErrInterrupted = errors.New("the lock request was interrupted")

// LockWait describes the wait of a queued lock request.
type LockWait struct {
	// Interrupt ends the wait when it is closed.
	Interrupt <-chan struct{}
	// IsNested means that the queue can be waiting for another lock of the caller, so the request may pass it.
	IsNested bool
}

// NewWaiterID returns the WaiterID of a request that may be queued.
func (c *Client) NewWaiterID() uint64 {
	return protocol.GetFirstSequence(c.terms.AdoptionCount) + c.waiterCount.Add(1)
}

func (c *Client) sendLock(
	ctx context.Context, held *Lease, request *protocol.LockRequest,
) (*protocol.FileReply, error) {
	return Mutate(ctx, c, held, mountrpc.SetLock, request, &request.ID)
}

// AwaitGrant follows the reply that has queued request, and returns the first other result. It fails with
// status.WouldBlock if the gateway no longer has the request. After any other error the request can still be queued.
func (c *Client) AwaitGrant(held *Lease, request *protocol.LockRequest, wait LockWait) (*protocol.FileReply, error) {
	admitted, leaveQueue := held.waiters.enqueueWaiter()
	defer leaveQueue()
	for {
		reply, err := c.awaitLockInTurn(held, request, admitted, wait.Interrupt)
		c.NoteFencing(held, err)
		if err != nil || reply.Outcome != protocol.OutcomeQueued {
			return reply, err
		}
		request.File.Location = reply.Location
		if wait.IsNested {
			c.passQueue(held, *request)
		}
	}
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
	c.background.RLock()
	defer c.background.RUnlock()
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
