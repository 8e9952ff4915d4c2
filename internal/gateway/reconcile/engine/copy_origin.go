package engine

import (
	"context"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// originalVersionCount bounds the versions among which a copy finds the one that it was made from.
	originalVersionCount = 4
	// vacantNameLifetime is how long a deleted key passes on its metadata.
	vacantNameLifetime = 24 * time.Hour
)

// addOriginalVersions lets source, if it is a new conflict copy without an object, inherit from the last versions of
// its original name. Each gives it its encryption. Only the one that it was made from gives it more, since the tags of
// another can grant access.
func (e *Engine) addOriginalVersions(ctx context.Context, source *namespace.ExportSource) error {
	if source.Sync.OriginalKey == "" {
		return nil
	}
	var versions []model.ObjectRef // newest first
	err := e.Store.ScanHistory(ctx, source.Sync.OriginalKey, func(version *bucket.Version) bool {
		if version.IsDeleteMarker {
			return len(versions) == 0 && e.Store.GetTime().Sub(version.LastModified) < vacantNameLifetime
		}
		if slices.Contains(source.Sync.Fallbacks, version.ObjectRef) {
			return false
		}
		versions = append(versions, version.ObjectRef)
		return len(versions) < originalVersionCount
	})
	if err != nil {
		return err
	}
	index, err := e.findExportedBase(ctx, source.Sync.OriginalBase, versions)
	if index >= 0 {
		source.Sync.Fallbacks, versions = append(slices.Clip(source.Sync.Fallbacks), versions[index]), versions[:index]
	}
	slices.Reverse(versions) // Of two equally specific settings, the later element has precedence.
	source.EncryptionSources = versions
	return err
}

// findExportedBase returns the index of the first export in versions that has the size of base, or -1. base may be nil.
// An object write never matches, since a save that is based on one names its version. If base.IsReplaced, neither
// does an export after the last object write, which has the metadata of that write.
func (e *Engine) findExportedBase(
	ctx context.Context, base *namespace.OriginalBase, versions []model.ObjectRef,
) (int, error) {
	if base == nil || base.Size == 0 {
		return -1, nil
	}
	canBeBase := !base.IsReplaced
	for index, version := range versions {
		object, err := e.headListedObject(ctx, version.Key, version.Version)
		if err != nil && !status.Is(err, status.PermissionDenied) {
			return -1, err
		}
		if id, _ := parseExportMetadata(object); id == "" {
			canBeBase = true
		} else if canBeBase && version.Size == base.Size {
			return index, nil
		}
	}
	return -1, nil
}
