package mountserver

import (
	"cmp"
	"context"
	"strings"
	"unicode/utf8"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

func (c *call) awaitName(ctx context.Context, request *protocol.AwaitNameRequest) (*wire.Empty, error) {
	if err := c.checkLocation(request.Location); err != nil {
		return nil, err
	}
	if _, err := c.getDirectory(ctx, makeOrigin(c.identity), request.Location.Directory); err != nil {
		return nil, err
	}
	return nil, c.Syncer.AwaitName(ctx, request)
}

func (c *call) restorePrefix(ctx context.Context, request *protocol.RestorePrefixRequest) (*wire.Empty, error) {
	prefix := request.Prefix
	if !strings.HasSuffix(prefix, "/") || len(prefix) > c.Root.KeyLimit || !utf8.ValidString(prefix) ||
		strings.HasPrefix(prefix, keymap.ReservedPrefix) {
		return nil, status.Errorf(status.InvalidArgument, "%.100q is not the prefix of a directory", prefix)
	}
	origin := makeOrigin(c.identity)
	if err := cmp.Or(checkWritable(c.identity), origin.CheckPrefix(prefix)); err != nil {
		return nil, err
	}
	if origin.IsSquashed {
		if _, err := c.authorizePath(ctx, &origin, prefix, 0); err != nil {
			return nil, err
		}
	}
	if request.Permissions == nil {
		return nil, c.Syncer.RestorePrefix(ctx, prefix)
	}
	permissions := request.Permissions.GetPermissions()
	if err := c.updateFormerPermissions(ctx, request.FormerDirectory, &permissions); err != nil {
		return nil, err
	}
	c.restrictFormerAttributes(&permissions, model.KindDirectory)
	if err := c.restrictRestoredDirectory(ctx, prefix, &permissions); err != nil {
		return nil, err
	}
	return nil, c.Syncer.RestoreDirectory(ctx, prefix, permissions)
}

func (c *call) linkFile(ctx context.Context, request *protocol.LinkRequest) (*protocol.FileReply, error) {
	if err := cmp.Or(c.checkLocation(request.File.Location), c.checkLocation(request.Location),
		c.Syncer.CheckNameLength(request.Location.Name, model.KindFile)); err != nil {
		return nil, err
	}
	// The link inherits the pending check of a move.
	if err := c.refreshPrefix(ctx, request.Location.Directory); err != nil {
		return nil, err
	}
	command := &namespace.LinkCommand{Request: *request}
	command.TargetCheck = c.checkTargetDuring(ctx, engine.Target{Location: request.Location}, func() {
		_, err := c.getDirectory(ctx, makeOrigin(c.identity), request.File.Location.Directory)
		if err == nil { // Otherwise the mutation reports the refusal.
			_, _, finishCheck := c.Syncer.CheckRenameSource(ctx, request.File.Location)
			finishCheck(ctx, false)
		}
	})
	return c.runMutation(ctx, &mutation{
		operation: namespace.Link.ID, command: command, names: []model.Location{request.Location},
	})
}
