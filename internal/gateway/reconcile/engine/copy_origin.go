package engine

import (
	"context"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

const (
	// originalVersionCount bounds the versions among which a copy finds the one that it was made from.
	originalVersionCount = 4
	// vacantNameLifetime is how long a deleted key passes on its metadata.
	vacantNameLifetime = 24 * time.Hour
)

// addOriginalVersions lets source, if it is a new conflict copy without an object, inherit from the last versions of its original name.
// Each gives it its encryption. Only the one that it was made from gives it more, since the tags of another can grant access.
func (e *Engine) addOriginalVersions(ctx context.Context, source *namespace.ExportSource) error {
	if source.Sync.OriginalKey == "" {
		return nil
	}
	base := source.Sync.OriginalBase
	return e.Store.ScanHistory(ctx, source.Sync.OriginalKey, func(version *bucket.Version) bool {
		isNewest := len(source.EncryptionSources) == 0
		if version.IsDeleteMarker {
			return isNewest && e.Store.GetTime().Sub(version.LastModified) < vacantNameLifetime
		}
		if base != nil && base.Size > 0 && version.Size == base.Size && (!isNewest || !base.IsReplaced) {
			source.Sync.Fallbacks = append(slices.Clip(source.Sync.Fallbacks), version.ObjectRef)
			return false
		}
		source.EncryptionSources = append(source.EncryptionSources, version.ObjectRef)
		return len(source.EncryptionSources) < originalVersionCount
	})
}
