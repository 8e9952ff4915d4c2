package mountserver

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/version"
)

// orderAfterUnsavedChanges orders request after the changes that the creator of a never-saved file may postpone, and
// after the unsaved overwrite of another host.
func (c *call) orderAfterUnsavedChanges(ctx context.Context, request *protocol.SetAttributesRequest) error {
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
	stat := &result.Reply.Snapshot.Stat
	if stat.Kind == model.KindFile && stat.Revision == 0 {
		return clock.Sleep(ctx, protocol.ForeignChangeDelay)
	}
	if request.Overwrite == nil {
		request.Overwrite, err = c.findForeignOverwrite(ctx, request, stat)
	}
	// A mount of version 4 ignores Stat.PendingPermissions, so it would go on admitting the former owner and group.
	if request.Overwrite != nil && request.Overwrite.IsForeign && version.GetActive() >= 5 && c.Node.HasHostBefore(5) {
		request.Overwrite = nil
	}
	return err
}
