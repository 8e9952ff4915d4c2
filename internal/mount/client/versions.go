package client

import (
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// ListVersions calls mountrpc.ListVersions.
func (c *Client) ListVersions(request *protocol.ListVersionsRequest) (*protocol.ListVersionsReply, error) {
	return call(c.getContext(), c, mountrpc.ListVersions, request)
}

// FindVersion calls mountrpc.FindVersion.
func (c *Client) FindVersion(request *protocol.VersionRequest) (*protocol.Version, error) {
	return call(c.getContext(), c, mountrpc.FindVersion, request)
}

// ReadVersion calls mountrpc.ReadVersion.
func (c *Client) ReadVersion(request *protocol.ReadVersionRequest) (*protocol.Bytes, error) {
	return call(c.getContext(), c, mountrpc.ReadVersion, request)
}
