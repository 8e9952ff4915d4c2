package mountserver

import (
	"context"
	"log/slog"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// permissionStoreTimeout bounds the delay of a change by a slow store. The gateways' periodic check repeats what has
// failed.
const permissionStoreTimeout = 10 * time.Second

// changeRootPermissions runs change, and stores the permissions from before and after it for a restore or a new
// cluster.
func (c *call) changeRootPermissions(ctx context.Context, change *mutation) (*protocol.FileReply, error) {
	change.prepare = func(ctx context.Context, _ model.InodeID) error {
		root, err := c.findName(ctx, model.RootRef.Location, false)
		if err == nil {
			storePermissions(ctx, func(ctx context.Context) error {
				return c.Syncer.StoreFirstRootPermissions(ctx, root.Reply.Snapshot.Stat.Attributes)
			})
		}
		return err
	}
	reply, err := c.runMutation(ctx, change)
	if err == nil {
		storePermissions(ctx, c.Syncer.StoreRootPermissions)
	}
	return reply, err
}

// storeMovedPermissions follows the rename of moved to another parent, from which it could inherit other permissions.
func (c *call) storeMovedPermissions(ctx context.Context, moved *model.Stat) {
	if moved.Kind == model.KindDirectory && moved.PermissionSource == model.PermissionsInherited {
		storePermissions(ctx, func(ctx context.Context) error { return c.Syncer.StoreDirectoryPermissions(ctx, moved.Inode) })
	}
}

func storePermissions(ctx context.Context, store func(context.Context) error) {
	ctx, cancel := context.WithTimeout(ctx, permissionStoreTimeout)
	defer cancel()
	if err := store(ctx); err != nil {
		slog.Warn("cannot store the permissions of a directory in the bucket; the next check or duplexfs drain stores them",
			"error", err)
	}
}
