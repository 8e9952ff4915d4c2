package engine

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
)

// hasNewPermissions reports whether current, which may be nil and otherwise has the id and the ETag of the
// base, was overwritten in place with other permissions. An unexported change of the entry takes precedence.
func (e *Engine) hasNewPermissions(ctx context.Context, state keyState, current *bucket.Object) (bool, error) {
	if current == nil || current.Version != bucket.NullVersion || state.Record.Mark != nil {
		return false, nil
	}
	stated := protocol.SetPermissions &^ current.Metadata.FindMissingAttributes()
	if stated == 0 || current.Metadata.IsModeAssumed {
		return false, nil
	}
	source, err := e.readSource(ctx, state.Name, 0)
	if err != nil || !source.Sync.RefersTo(state.Name, current.Version) || source.Sync.Change != source.Change {
		return false, err
	}
	if source.NeedsMetadata && !isMarker(current) {
		return false, nil // the first stat of a file reads its permissions
	}
	_, stored := e.Defaults.getAttributes(current)
	updated := source.Snapshot.Stat.Attributes
	stated.Copy(&updated, &stored)
	return updated != source.Snapshot.Stat.Attributes, nil
}
