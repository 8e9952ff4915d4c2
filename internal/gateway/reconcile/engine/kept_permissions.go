package engine

import (
	"context"
	"log/slog"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// The record of the private permissions that an object write keeps precedes its import, so no host sees a version
// whose permissions a new cluster would widen. See journal/decisions/permission-records.md.

// PermissionStore is implemented by bucket.Client.
type PermissionStore interface {
	PutPermissionRecord(context.Context, *model.ObjectRef, model.Kind, model.Attributes) error
	PutDirectoryRecord(ctx context.Context, prefix string, permissions model.Attributes) error
	FindDirectoryRecord(ctx context.Context, prefix string) (*model.Attributes, error)
	RemoveDirectoryRecord(ctx context.Context, prefix string) error
}

// getStoredPermissions returns the StoredPermissions of request, which has only the attributes of object and of its
// directory so far. A recovered version needs none, because its export states them.
func (e *Engine) getStoredPermissions(request *keytable.Import, object *bucket.Object) *model.Attributes {
	if e.Permissions == nil || request.Missing&protocol.SetPermissions == 0 || isMarker(object) ||
		request.IsUnreadable || request.Mode.IsRecovery() {
		return nil
	}
	return new(request.Attributes.GetPermissions())
}

// applyImportWithPermissions is applyImport, but writes the permission record whose absence has refused request.
func (e *Engine) applyImportWithPermissions(
	ctx context.Context, state keyState, request *keytable.Import,
) (isAccepted bool, err error) {
	isAccepted, err = e.applyImport(ctx, state, request)
	if isAccepted || err != nil || request.StoredPermissions == nil {
		return isAccepted, err
	}
	query := *request
	query.Key, query.Previous = state.Name, state.Record.Base.ID
	unstored, err := bucketsync.GetUnstoredPermissions.Call(ctx, e.Caller, request.Directory.Home(), &query)
	if status.Is(err, status.NotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	err = e.Permissions.PutPermissionRecord(ctx, request.Version.MakeRef(state.Name), request.Kind, unstored.Attributes)
	if err != nil {
		return false, err
	}
	// A refusal by another shard has advanced the sequence.
	current, err := e.getRecord(ctx, state.Name)
	if err != nil || current.Record.Base != state.Record.Base {
		return false, err
	}
	state.Record.Sequence, request.StoredPermissions = current.Record.Sequence, &unstored.Attributes
	request.HasPermissionRecord = true
	return e.applyImport(ctx, state, request)
}

// storeUnreadPermissions precedes the first stat of object, whose older versions have supplied metadata. It only logs
// a failure, because those versions still exist and the periodic check repeats it.
func (e *Engine) storeUnreadPermissions(
	ctx context.Context, metadata *namespace.Metadata, object *bucket.Object, defaults Defaults,
) {
	_, stored := defaults.getAttributes(object)
	if e.Permissions == nil || isMarker(object) || !metadata.Attributes.IsExposedBy(stored) {
		return
	}
	err := e.Permissions.PutPermissionRecord(ctx, &object.ObjectRef, metadata.Kind, metadata.Attributes)
	if err != nil && ctx.Err() == nil {
		slog.Warn("the permissions of a file are only in an older version", "key", object.Key, "error", err)
	}
}
