package mountserver

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// awaitCreatorPriority orders request after the changes that the creator of a never-saved file may postpone.
func (c *call) awaitCreatorPriority(ctx context.Context, request *protocol.SetAttributesRequest) error {
	isDirectory := request.File.Inode.Home() != 0
	if request.IsCreator || request.Mask == 0 || isDirectory {
		return nil
	}
	query := &namespace.FileQuery{Origin: makeOrigin(c.identity), File: request.File, IsStat: true}
	result, err := namespace.FindFile(ctx, c.term.leader, query)
	switch status.GetCode(err) {
	case status.OK:
	case status.Unavailable, status.Overloaded, status.NotLeader, status.Internal:
		return err
	default: // Only the command can give a final answer, because the request may be a repetition.
		return nil
	}
	if stat := &result.Reply.Snapshot.Stat; stat.Kind != model.KindFile || stat.Revision != 0 {
		return nil
	}
	return clock.Sleep(ctx, protocol.ForeignChangeDelay)
}
