package remote

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// A gateway serves 1,024 calls of a host at once, and each AwaitLock keeps one. So only the oldest waiters
// keep a call open, and the others poll. The rest of the calls is for renewals, unlocks and saves.
const (
	maxAwaitingCount = 512
	maxPollingCount  = 128
	lockPollInterval = time.Second
)

// waiterSlots has a token for each waiter that keeps a call open, and for each poll in progress.
type waiterSlots struct{ awaiting, polling chan struct{} }

func newWaiterSlots() waiterSlots {
	return waiterSlots{make(chan struct{}, maxAwaitingCount), make(chan struct{}, maxPollingCount)}
}

// enqueueWaiter closes admitted once the waiter may keep a call open, in the order of arrival.
// The waiter ends with leaveQueue.
func (s waiterSlots) enqueueWaiter() (admitted <-chan struct{}, leaveQueue func()) {
	admission, left := make(chan struct{}), make(chan struct{})
	select {
	case s.awaiting <- struct{}{}:
		close(admission)
		return admission, func() { <-s.awaiting }
	default:
	}
	go func() {
		select {
		case s.awaiting <- struct{}{}:
			close(admission)
			<-left
			<-s.awaiting
		case <-left:
		}
	}()
	return admission, func() { close(left) }
}

// awaitLockInTurn is awaitLock that polls until admitted is closed.
func (c *Client) awaitLockInTurn(
	held *Lease, request *protocol.LockRequest, admitted, interrupt <-chan struct{},
) (*protocol.FileReply, error) {
	var polling chan struct{}
	for delay := time.After(lockPollInterval); ; {
		select {
		case <-admitted:
			return c.awaitLock(request, interrupt)
		case <-interrupt:
			return nil, ErrInterrupted
		case <-delay:
			polling = held.waiters.polling
		case polling <- struct{}{}:
			defer func() { <-polling }()
			return c.pollLock(c.NewCallContext(), held, request, interrupt)
		}
	}
}

// pollLock waits at the gateway only if no other owner holds the lock.
func (c *Client) pollLock(
	ctx context.Context, held *Lease, request *protocol.LockRequest, interrupt <-chan struct{},
) (*protocol.FileReply, error) {
	conflict, err := Call(ctx, c, mountrpc.TestLock, request)
	switch {
	case err != nil:
		return nil, err
	case conflict.Mode == model.LockNone || held.IsFenced():
		return c.awaitLock(request, interrupt)
	}
	return &protocol.FileReply{Outcome: protocol.OutcomeQueued, Location: request.File.Location}, nil
}
