package engine

import (
	"context"
	"maps"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/content"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// A move copies an object whose metadata no gateway has read. The copy leaves the history of its former key, and joins
// that of the new one. See journal/bugs/permissions-of-moved-objects.md.

// boundaryMetadataName is the item of user metadata that names the version which such a copy has replaced. That is
// another file's, so its permissions do not pass on. The value is "KEYHASH-VERSION".
const boundaryMetadataName = "duplexfs-boundary"

// formatBoundary returns that item for the export of source to key, whose current version is replaced.
func formatBoundary(key string, source *namespace.ExportSource, replaced model.VersionID) string {
	if origin := findOrigin(source); !source.NeedsMetadata || replaced == "" || origin == nil || origin.Key == key {
		return ""
	}
	return formatKeyHash(key) + string(replaced)
}

// HistoryBoundary finds the version at which a search for kept permissions ends.
type HistoryBoundary struct{ items []string }

// AddVersion takes the versions of one key, newest first. It reports whether object, which may be nil, is another
// file's.
func (b *HistoryBoundary) AddVersion(object *bucket.Object) (isBeyond bool) {
	if object == nil {
		return false
	}
	if item := object.Metadata.User[boundaryMetadataName]; item != "" {
		b.items = append(b.items, item)
	}
	return slices.Contains(b.items, formatVersionItem(&object.ObjectRef))
}

// addKeptPermissions makes upload state the permissions that source has only in the older versions of its object.
func (e *Engine) addKeptPermissions(ctx context.Context, upload *content.Upload, source *namespace.ExportSource) error {
	if !source.NeedsMetadata || upload.Origin == nil || !source.Sync.HasUnreadPredecessor {
		return nil
	}
	origin, err := e.headListedObject(ctx, upload.Origin.Key, upload.Origin.Version)
	if origin == nil || origin.Refusal != nil {
		return err
	}
	repeated, err := e.findRepeatedPermissions(ctx, origin)
	if err != nil {
		return err
	}
	missing := origin.Metadata.FindMissingAttributes()&protocol.SetPermissions | repeated
	metadata := &namespace.Metadata{Missing: missing}
	metadata.Kind, metadata.Attributes = e.Defaults.getAttributes(origin)
	if err := e.inheritUnreadPermissions(ctx, metadata, &source.Sync, &origin.ObjectRef); err != nil {
		return err
	}
	maps.Copy(upload.UserMetadata, bucket.FormatPermissions(metadata.Kind, metadata.Attributes, missing&^metadata.Missing))
	return nil
}
