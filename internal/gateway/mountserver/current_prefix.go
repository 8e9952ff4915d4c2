package mountserver

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// The walk of a move updates the prefixes of directories after the rename has returned. The check of a
// host's prefix and the audit log need the current one.

// refreshPrefix leaves the error for a removed directory to the request itself.
func (c *call) refreshPrefix(ctx context.Context, directory model.InodeID) error {
	if directory == model.RootParent || directory == model.RootDirectory {
		return nil
	}
	if err := c.checkShard(directory.Home()); err != nil {
		return err
	}
	if err := c.Syncer.RefreshPrefix(ctx, directory); !status.Is(err, status.Stale) {
		return err
	}
	return nil
}

// preparePrefixCheck precedes a read in directory.
func (c *call) preparePrefixCheck(ctx context.Context, directory model.InodeID) error {
	if c.identity.Prefix == "" {
		return nil
	}
	return c.refreshPrefix(ctx, directory)
}

// refreshMutationPrefixes precedes an attempt of m in directory.
func (c *call) refreshMutationPrefixes(ctx context.Context, m *mutation, directory model.InodeID) error {
	isAudited := c.AuditLog != nil && m.operation != namespace.SetLock.ID
	if m.admission == admitAlways || c.identity.Prefix == "" && !isAudited {
		return nil
	}
	err := c.refreshPrefix(ctx, directory)
	for _, name := range m.names {
		if err == nil && name.Directory != directory {
			err = c.refreshPrefix(ctx, name.Directory)
		}
	}
	return err
}

// hasCurrentPrefixes is refreshPrefix for the directories of names, as far as that needs no wait. It spares a command
// that makes a retained copy the commit in which it would ask for the same.
func (c *call) hasCurrentPrefixes(names []model.Location) bool {
	for index, name := range names {
		isRepeated := index > 0 && name.Directory == names[index-1].Directory
		if !isRepeated && c.refreshPrefix(endedContext, name.Directory) != nil {
			return false
		}
	}
	return true
}
