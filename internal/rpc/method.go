// Package rpc owns calls between processes: pipelined frames over mutual TLS.
package rpc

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
