// Package protocol owns the requests and replies between a mount and the gateways. It has types only;
// package mountrpc declares the calls.
package protocol

// DetailUnlinked is the Detail of GetFile's status.NotFound if a file program removed the name. The
// gateway forgets this after several Lease.PinInterval, so the host must stop saving the file.
const DetailUnlinked = 1
