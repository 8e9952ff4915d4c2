package remote

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// lookupInProcess returns the reply of Config.LocalGateway if that leads the shard of location, and otherwise nil. It
// leaves directories to a connection on which their leases can be recalled, and writers to the check of the bucket.
func (c *Client) lookupInProcess(
	ctx context.Context, location model.Location, options LookupOptions,
) *protocol.LookupReply {
	local := c.config.LocalGateway
	if local == nil || c.router.GetLeader(location.Directory.Home()) != local.Identity().NodeID ||
		options.Open != nil && options.Open.IsWriter || c.pages.expectsDirectory(location.Directory) {
		return nil
	}
	request := &protocol.LookupRequest{
		Location: location, Content: options.NeedsContent, SkipsContent: options.SkipsContent,
	}
	reply, err := mountrpc.LookupInProcess.Call(ctx, local, request)
	if err != nil || reply.Snapshot.Stat.Kind == model.KindDirectory {
		return nil
	}
	return reply
}
