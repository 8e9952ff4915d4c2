package remote

import (
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
)

// ListVersions calls mountrpc.ListVersions.
func (c *Client) ListVersions(request *protocol.ListVersionsRequest) (*protocol.ListVersionsReply, error) {
	return Call(c.NewCallContext(), c, mountrpc.ListVersions, request)
}

// FindVersion calls mountrpc.FindVersion.
func (c *Client) FindVersion(request *protocol.VersionRequest) (*protocol.Version, error) {
	return Call(c.NewCallContext(), c, mountrpc.FindVersion, request)
}

// ReadVersion calls mountrpc.ReadVersion.
func (c *Client) ReadVersion(request *protocol.ReadVersionRequest) (*protocol.Bytes, error) {
	router := c.router
	if request.Length >= minBulkBytes {
		router = router.Bulk()
	}
	return membership.CallShard(c.NewCallContext(), router, request.GetShard(), mountrpc.ReadVersion, request)
}

// GetReport calls mountrpc.GetReport.
func (c *Client) GetReport(request *protocol.ReportRequest) (*protocol.Bytes, error) {
	return Call(c.NewCallContext(), c, mountrpc.GetReport, request)
}
