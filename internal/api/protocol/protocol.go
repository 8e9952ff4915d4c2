// Package protocol owns the requests and replies between a mount and the gateways. It has types only;
// package mountrpc declares the calls.
package protocol
