// Package rpc owns calls between processes: pipelined frames over mutual TLS.
//
// Connections are symmetric, so either end can call the other. A received message owns its buffer,
// so zerocopy fields may be retained. An in-process connection passes messages without copying:
// neither end may modify a request or a response once it has been handed over.
package rpc

import (
	"context"
	"fmt"

	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// MethodID identifies a method on the wire.
type MethodID uint16

// Method declares a call. *Request and *Response are wire.Message types.
type Method[Request, Response any] struct {
	ID   MethodID
	Name string
}

// NewMethod declares a method.
func NewMethod[Request, Response any](id MethodID, name string) Method[Request, Response] {
	return Method[Request, Response]{ID: id, Name: name}
}

// Call makes one attempt. It returns the handler's error with its status code, the error of ctx,
// or status.Unavailable if the connection closes or the peer is silent for about a second.
func (m Method[Request, Response]) Call(ctx context.Context, conn *Conn, request *Request) (*Response, error) {
	if conn.IsLocal() {
		response, err := conn.callLocal(ctx, m.ID, wire.AsMessage(request))
		if err != nil {
			return nil, err
		}
		return any(response).(*Response), nil
	}
	payload, err := conn.callRemote(ctx, m.ID, wire.AsMessage(request))
	if err != nil {
		return nil, err
	}
	response := new(Response)
	if err := conn.decodePayload(payload, wire.AsMessage(response)); err != nil {
		return nil, fmt.Errorf("response of %s: %w", m.Name, err)
	}
	return response, nil
}
