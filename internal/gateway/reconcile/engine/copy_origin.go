package engine

import (
	"context"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

const (
	// originalVersionCount covers the version that a save has lost to, and the one that it was made from.
	originalVersionCount = 2
	// vacantNameLifetime is how long a deleted key passes on its metadata.
	vacantNameLifetime = 24 * time.Hour
)

// addOriginalVersions lets source, if it is a new conflict copy without an object, inherit from the last versions of its original name.
func (e *Engine) addOriginalVersions(ctx context.Context, source *namespace.ExportSource) error {
	if source.Sync.OriginalKey == "" {
		return nil
	}
	var versions []model.ObjectRef
	err := e.Store.ScanHistory(ctx, source.Sync.OriginalKey, func(version *bucket.Version) bool {
		if version.IsDeleteMarker {
			return len(versions) == 0 && e.Store.GetTime().Sub(version.LastModified) < vacantNameLifetime
		}
		versions = slices.Insert(versions, 0, version.ObjectRef)
		return len(versions) < originalVersionCount
	})
	source.Sync.Fallbacks = slices.Concat(source.Sync.Fallbacks, versions)
	return err
}
