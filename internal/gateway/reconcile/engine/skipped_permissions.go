package engine

import (
	"context"
	"slices"
	"sync/atomic"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// An import reads only the current version of a key. The event of a version that it has skipped shows that this one
// can have permissions for it to keep. See journal/skipped-permissions.md.

// hasSkippedPermissions reports whether one of announced was never imported, and states a permission that current lacks.
func (e *Engine) hasSkippedPermissions(ctx context.Context, state keyState, announced []model.VersionID, current *bucket.Object) (bool, error) {
	if current == nil || current.Refusal != nil {
		return false, nil
	}
	missing := current.Metadata.FindMissingAttributes() & protocol.SetPermissions
	skipped := slices.DeleteFunc(slices.Clone(announced), func(version model.VersionID) bool {
		return missing == 0 || version == current.Version || state.Record.Knows(version)
	})
	var isFound atomic.Bool
	err := e.runConcurrently(ctx, len(skipped), predecessorConcurrency, func(ctx context.Context, index int) error {
		if isFound.Load() {
			return nil
		}
		object, err := e.headListedObject(ctx, current.Key, skipped[index])
		if object != nil && missing&^object.Metadata.FindMissingAttributes() != 0 {
			isFound.Store(true)
		}
		return err
	})
	return isFound.Load(), err
}

// correctSkippedPermissions gives the file that was imported from current the permissions of the versions below it.
func (e *Engine) correctSkippedPermissions(ctx context.Context, current *bucket.Object) error {
	source, err := e.readSource(ctx, current.Key, 0)
	if err != nil || isMarker(current) || !source.Sync.RefersTo(current.Key, current.Version) {
		return err
	}
	stat := &source.Snapshot.Stat
	metadata, err := e.readMarkerAttributes(ctx, current, Defaults{File: stat.Attributes})
	if err != nil || !source.NeedsMetadata && metadata.Attributes.GetPermissions() == stat.Attributes.GetPermissions() {
		return err
	}
	request := &namespace.Metadata{File: source.File, Revision: stat.Revision, Attributes: metadata.Attributes, Missing: metadata.Missing}
	_, err = bucketsync.SetSkippedPermissions.Call(ctx, e.Caller, source.File.Location.Directory.Home(), request)
	return err
}
