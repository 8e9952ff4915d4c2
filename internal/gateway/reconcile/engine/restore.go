package engine

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
)

// RestorePrefix creates the implicit directories that are missing on the path to prefix.
func (e *Engine) RestorePrefix(ctx context.Context, prefix string) error {
	return e.repeatWhileStale(ctx, func() error {
		_, err := e.createDirectories(ctx, prefix)
		return err
	})
}

// FindDefaults returns what a new key below prefix inherits.
func (e *Engine) FindDefaults(ctx context.Context, prefix string) (Defaults, error) {
	defaults, _, err := e.findDefaults(ctx, prefix, e.lookupWithMetadata)
	return defaults, err
}

// RestoreDirectory is RestorePrefix, but the last directory gets permissions if it is missing. prefix is not empty.
func (e *Engine) RestoreDirectory(ctx context.Context, prefix string, permissions model.Attributes) error {
	parentPrefix, _ := keymap.SplitKey(prefix[:len(prefix)-1])
	return e.repeatWhileStale(ctx, func() error {
		parent, err := e.createDirectories(ctx, parentPrefix)
		if err != nil {
			return err
		}
		ids, err := e.addSubdirectories(ctx, []bucketsync.Subdirectory{
			{Parent: parent, Prefix: prefix, Attributes: &permissions, HasOwnPermissions: true},
		}, false)
		if err == nil && ids[0] == 0 {
			return e.refreshForRetry(ctx, parent)
		}
		return err
	})
}
