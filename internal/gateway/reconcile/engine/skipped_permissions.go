package engine

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// An import reads only the current version of a key. A version that it skips can have permissions for it to keep,
// and the event of that one can be late or lost. See journal/skipped-permissions.md.

// addSkippedPermissions completes request from the versions between the base of record and object.
func (e *Engine) addSkippedPermissions(ctx context.Context, request *keytable.Import, object *bucket.Object, record *keytable.Record) error {
	base := record.GetCurrent()
	if request.Mode != keytable.ImportAnnounced && request.Mode != keytable.ImportCurrent || request.IsUnreadable ||
		request.Missing&protocol.SetPermissions == 0 || base.ID == object.Version || !base.Exists() && !request.MayHavePredecessor {
		return nil
	}
	predecessors, err := e.listPredecessors(ctx, &object.ObjectRef, base.ID)
	if err != nil {
		return err
	}
	metadata := &namespace.Metadata{Kind: request.Kind, Attributes: request.Attributes, Missing: request.Missing}
	if err := e.inheritFromVersions(ctx, metadata, &object.ObjectRef, predecessors.versions); err != nil {
		return err
	}
	if supplied := request.Missing &^ metadata.Missing; supplied != 0 {
		request.HasSkippedPermissions, request.Skipped = true, &keytable.SkippedVersions{
			Mask: supplied, Age: e.Store.GetTime().Sub(predecessors.oldestWriteTime),
			MayPrecedeBase: base.Exists() && !predecessors.hasLowerBound || len(record.Abandoned) > 0,
		}
	}
	request.Attributes, request.Missing = metadata.Attributes, metadata.Missing
	if !base.Exists() && !isMarker(object) { // The first stat would repeat the search.
		request.MayHavePredecessor = false
	}
	return nil
}
