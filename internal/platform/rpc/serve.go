package rpc

import (
	"context"
	"fmt"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

const maxIdleWorkers = 256

type servedRequest struct {
	conn    *Conn
	header  frameHeader
	payload []byte
	ctx     context.Context
	cancel  context.CancelFunc
}

// handlers runs the calls of all connections. The limits of each peer bound their number.
var handlers = workqueue.NewPool(workqueue.Unlimited, maxIdleWorkers, func(request *servedRequest) { request.conn.serveRequest(request) })

// admitRequest starts the handler, or refuses the call if the peer is over its limits.
func (c *Conn) admitRequest(header frameHeader, payload []byte) error {
	c.mutex.Lock()
	if c.closeError != nil || c.served[header.callID] != nil {
		c.mutex.Unlock()
		return fmt.Errorf("call id %d is in use", header.callID)
	}
	if !c.account.tryReserve(header.length, c.mux.addReserve(header.method, c.limits, c.identity.Role)) {
		c.mutex.Unlock()
		if c.writer.queuedBytes.Load() > int64(2*c.limits.callBytes) {
			return errSendQueueFull // the peer sends requests and reads no responses
		}
		refusal := status.Errorf(status.Overloaded, "%s has more than %d calls or %d request bytes in flight",
			c.identity.Name, c.limits.callCount, c.limits.callBytes)
		return c.sendFrame(frameHeader{kind: kindError, callID: header.callID}, encodeError(refusal))
	}
	request := &servedRequest{conn: c, header: header, payload: payload}
	request.ctx, request.cancel = context.WithCancel(context.Background())
	c.served[header.callID] = request
	c.mutex.Unlock()
	handlers.Submit(request)
	return nil
}

func (c *Conn) serveRequest(request *servedRequest) {
	callID := request.header.callID
	var response wire.Message
	handler, err := c.mux.getHandler(request.header.method, c.identity.Role)
	if err == nil {
		err = c.mux.getRefusal(handler)
	}
	if err == nil && c.identity.Role == pki.RoleHost && handler.hostConcurrency.Load() > 0 {
		var slot <-chan struct{}
		if slot, err = c.account.acquireSlot(request.ctx, handler, int(handler.hostConcurrency.Load())); err == nil {
			defer func() { <-slot }() // after the response is queued, so the limit also bounds memory
		}
	}
	if err == nil {
		// A peer that reads no responses must not make handlers produce more of them.
		err = c.writer.waitForSpace(request.ctx, nil)
	}
	if err == nil {
		response, err = c.runHandler(request.ctx, handler, request.payload)
	}
	isAwaited := c.writer.waitForSpace(request.ctx, nil) == nil && request.ctx.Err() == nil

	c.mutex.Lock()
	delete(c.served, callID)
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

func (c *Conn) runHandler(ctx context.Context, handler *handler, payload []byte) (wire.Message, error) {
	handler.requestCount.Inc()
	request := handler.newRequest()
	if err := c.decodePayload(payload, request); err != nil {
		return nil, err
	}
	return handler.serve(ctx, c, request)
}

func (c *Conn) cancelRequest(callID uint32) {
	c.mutex.Lock()
	request := c.served[callID]
	c.mutex.Unlock()
	if request != nil {
		request.cancel()
	}
}
