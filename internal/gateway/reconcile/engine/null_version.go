package engine

import (
	"context"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// hasNewPermissions reports whether current, which may be nil and otherwise has the id and the ETag of the
// base, was overwritten in place with other permissions, or is a marker that has lost its permissions so. An unexported
// change of the entry takes precedence.
func (e *Engine) hasNewPermissions(ctx context.Context, state keyState, current *bucket.Object) (bool, error) {
	if current == nil || current.Version != bucket.NullVersion || state.Record.Mark != nil {
		return false, nil
	}
	stated := protocol.SetPermissions &^ current.Metadata.FindMissingAttributes()
	if stated == 0 && !isMarker(current) || current.Metadata.IsModeAssumed {
		return false, nil
	}
	source, err := e.readSource(ctx, state.Name, 0)
	if err != nil || !source.Sync.RefersTo(state.Name, current.Version) || source.Sync.Change != source.Change {
		return false, err
	}
	if source.NeedsMetadata && !isMarker(current) {
		return false, nil // the first stat of a file reads its permissions
	}
	if isMarker(current) && stated != protocol.SetPermissions {
		hasLost, err := e.hasLostPermissions(ctx, state, source)
		if hasLost || err != nil {
			return hasLost, err
		}
	}
	_, stored := e.Defaults.getAttributes(current)
	updated := source.Snapshot.Stat.Attributes
	stated.Copy(&updated, &stored)
	return updated != source.Snapshot.Stat.Attributes, nil
}

// hasLostPermissions reports whether the key of marker, whose object lacks permissions, can have had them at its last
// import or export. The marker of a listing does not record that, so an event and its directory decide.
func (e *Engine) hasLostPermissions(ctx context.Context, state keyState, marker *namespace.ExportSource) (bool, error) {
	if !marker.NeedsMetadata || !slices.Contains(state.announced, bucket.NullVersion) {
		return !marker.NeedsMetadata, nil
	}
	directory, err := e.getDirectory(ctx, marker.File.Location.Directory)
	if err != nil {
		return false, IgnoreStale(err)
	}
	entry, err := e.GetSummary(ctx, directory.Location)
	return entry != nil && entry.Stat.PermissionSource == model.PermissionsOwn, IgnoreStale(err)
}

// IsOverwritable reports whether the metadata of source, which may be nil, can change without a new version id or ETag.
func IsOverwritable(source *model.ObjectRef) bool {
	return source != nil && source.Version == bucket.NullVersion
}
