package rpc

import (
	"context"
	"fmt"
	"log/slog"
	"runtime/debug"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

const maxIdleWorkers = 256

// servedRequest is also the context of its handler.
type servedRequest struct {
	context.Context
	cancel context.CancelFunc
	conn   *Conn
	header frameHeader
	// payload is nil if it was discarded. Otherwise an upload has a grant.
	payload []byte
	grant   *byteGrant
	// task is set before the handler starts.
	task pollerTask
}

// Done implements context.Context. Whoever asks for the channel is about to wait.
func (r *servedRequest) Done() <-chan struct{} {
	r.task.leavePoller()
	return r.Context.Done()
}

// IsInline reports whether ctx is that of a handler that is running on the poller, and so uses no further core.
func IsInline(ctx context.Context) bool {
	request, isServed := ctx.(*servedRequest)
	return isServed && request.task.isRunning()
}

// LeavePoller must precede a wait or a long computation of an inline handler that does not use ctx.Done.
func LeavePoller(ctx context.Context) {
	if request, isServed := ctx.(*servedRequest); isServed {
		request.task.leavePoller()
	}
}

// handlers runs the calls of all connections. The limits of each peer bound their number.
var handlers = workqueue.NewPool(workqueue.Unlimited, maxIdleWorkers, func(request *servedRequest) {
	request.conn.serveRequest(request)
})

// admitRequest returns the request to serve, or nil after refusing the call of a peer that is over its limits.
func (c *Conn) admitRequest(header frameHeader, payload []byte, grant *byteGrant) (*servedRequest, error) {
	c.mutex.Lock()
	if c.closeError != nil || c.served.findCall(header.callID) != nil {
		c.mutex.Unlock()
		return nil, fmt.Errorf("call id %d is in use", header.callID)
	}
	if !c.account.tryReserve(header.length, c.mux.addReserve(header.method, c.limits, c.identity.Role)) {
		c.mutex.Unlock()
		if c.writer.queuedBytes.Load() > int64(2*c.limits.callBytes) {
			return nil, errSendQueueFull // the peer sends requests and reads no responses
		}
		refusal := status.Errorf(status.Overloaded, "%s has more than %d calls or %d request bytes in flight",
			c.identity.Name, c.limits.callCount, c.limits.callBytes)
		return nil, c.sendFrame(frameHeader{kind: kindError, callID: header.callID}, encodeError(refusal))
	}
	request := &servedRequest{conn: c, header: header, payload: payload, grant: grant}
	request.Context, request.cancel = context.WithCancel(context.Background())
	c.served.addCall(header.callID, request)
	c.mutex.Unlock()
	return request, nil
}

func (c *Conn) serveRequest(request *servedRequest) {
	callID := request.header.callID
	var response wire.Message
	handler, err := c.mux.getHandler(request.header.method, c.identity.Role)
	if err == nil {
		err = c.mux.getRefusal(handler)
	}
	if check := c.mux.checkCaller.Load(); err == nil && check != nil {
		err = (*check)(request, c.identity)
	}
	if err == nil && c.identity.Role == pki.RoleHost && handler.hostConcurrency.Load() > 0 {
		var slot <-chan struct{}
		if slot, err = c.account.acquireSlot(request, handler, int(handler.hostConcurrency.Load())); err == nil {
			defer func() { <-slot }() // after the response is queued, so the limit also bounds memory
		}
	}
	if err == nil {
		// A peer that reads no responses must not make handlers produce more of them.
		err = c.writer.waitForSpace(request, nil)
	}
	if err == nil && request.payload == nil {
		err = c.refuseUpload(request)
	}
	if err == nil {
		response, err = c.runHandler(request, handler, request.payload)
	}
	request.payload = nil // A peer that reads no responses must not hold the budget.
	request.grant.release()
	isAwaited := c.writer.waitForSpace(request, nil) == nil && request.Err() == nil

	c.mutex.Lock()
	c.served.removeCall(callID)
	c.mutex.Unlock()
	c.account.release(request.header.length)
	request.cancel()

	if isAwaited && err == nil {
		err = c.sendFrame(frameHeader{kind: kindResponse, callID: callID}, response)
	}
	if isAwaited && err != nil {
		_ = c.sendFrame(frameHeader{kind: kindError, callID: callID}, encodeError(err))
	}
}

// runHandler confines a panic to its call. The caller would otherwise repeat the request until no node is left.
func (c *Conn) runHandler(ctx context.Context, handler *handler, payload []byte) (_ wire.Message, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("the handler of a call panicked", "method", handler.name, "peer", c.identity.Name, "cause", cause,
				"stack", string(debug.Stack()))
			err = status.Errorf(status.Internal, "the handler of %s panicked: %v", handler.name, cause)
		}
	}()
	handler.requestCount.Inc()
	request := handler.newRequest()
	if err := c.decodePayload(payload, request); err != nil {
		return nil, err
	}
	return handler.serve(ctx, c, request)
}

func (c *Conn) cancelRequest(callID uint32) {
	c.mutex.Lock()
	request := c.served.findCall(callID)
	c.mutex.Unlock()
	if request != nil {
		request.cancel()
	}
}
