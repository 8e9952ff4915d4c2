package client

import (
	"context"
	"errors"
	"time"

	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// withdrawalTimeout is how long an interrupted lock request waits for the gateways.
const withdrawalTimeout = time.Second

// withInterrupt returns a context that ends withdrawalTimeout after interrupt is closed. interrupt may be nil.
func withInterrupt(parent context.Context, interrupt <-chan struct{}) (context.Context, context.CancelFunc) {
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

// explainInterrupt returns the error of a wait under ctx, which withInterrupt has returned.
func explainInterrupt(ctx context.Context, err error) error {
	if isOutcomeUnknown(err) && errors.Is(context.Cause(ctx), ErrInterrupted) {
		return ErrInterrupted
	}
	return err
}

// requestLockOrDetach is Client.requestLock. If that outlasts an interrupt by withdrawalTimeout, isDetached is true, and a
// deferred close calls finishLockRequest and undoes any grant.
func (h *Handle) requestLockOrDetach(ctx context.Context, held *lease, holder *lockHolder, request *protocol.LockRequest, options LockOptions,
) (_ *protocol.FileReply, isDetached bool, _ error) {
	var reply *protocol.FileReply
	var err error
	ref, done := request.File, make(chan struct{})
	go func() {
		defer close(done)
		reply, err = h.client.requestLock(ctx, held, request, options)
	}()
	interrupted, cancel := withInterrupt(context.WithoutCancel(ctx), options.Interrupt)
	defer cancel()
	select {
	case <-done:
		return reply, false, err
	case <-interrupted.Done():
	}
	h.client.startDeferredClose(&deferredClose{file: ref, hasSuccessors: true}, func(context.Context) error {
		<-done
		_, _ = h.finishLockRequest(holder, request, options, nil, context.Canceled)
		return nil
	}, func() {})
	return nil, true, ErrInterrupted
}
