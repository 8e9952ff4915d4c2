package engine

import (
	"cmp"
	"context"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

// The store can commit a write at any time after it was sent, if its condition then holds. So a
// record keeps the writes that it has stopped waiting for. A late version is recognized by its export
// id, is never imported, and is replaced by the next export. A delete marker has no id, so content
// that a late delete can have removed is kept as a conflict copy.

// identifyLateWrite returns nil unless object, which may be nil, is an abandoned write of the gateway.
func (e *Engine) identifyLateWrite(
	ctx context.Context, state keyState, object *bucket.Object,
) (*keytable.LateWrite, error) {
	for _, write := range state.Record.Abandoned {
		if write.DeletedETag != "" {
			continue
		}
		if isOwn, err := e.IsOwnWrite(ctx, object, write.Nonce, write.Size); err != nil {
			return nil, err
		} else if isOwn {
			return &keytable.LateWrite{Nonce: write.Nonce, Version: keytable.NewVersion(&object.ObjectRef)}, nil
		}
	}
	return nil, nil
}

// adoptLateWrite records that late is current. If it hides a change that is not imported yet, that
// is imported instead, and the result is errChanged.
func (e *Engine) adoptLateWrite(ctx context.Context, state keyState, late *keytable.LateWrite) error {
	hidden, err := e.findHiddenVersion(ctx, state, late)
	if err != nil {
		return err
	}
	if isVersion(hidden, state.Record.GetCurrent().MakeRef(state.Name)) {
		return e.advanceRecord(ctx, state, keytable.Transition{LateWrite: late})
	}
	if err := e.importChange(ctx, state, hidden, &keytable.Import{}); err != nil {
		return err
	}
	return errChanged
}

// findHiddenVersion returns the version that would be current without late and the abandoned writes
// directly below it, or nil.
func (e *Engine) findHiddenVersion(
	ctx context.Context, state keyState, late *keytable.LateWrite,
) (*bucket.Object, error) {
	history, err := e.readHistory(ctx, state.Name, late.Version.ID, state.Record.GetCurrent().ID)
	if err != nil {
		return nil, err
	}
	index := findHistoryIndex(history, late.Version.ID)
	if index < 0 {
		return nil, errChanged
	}
	for _, item := range history[index+1:] {
		if item.isMarker {
			break
		}
		if object, isLate, err := e.examineVersion(ctx, state, item.ID); !isLate {
			return object, err
		}
	}
	return nil, nil
}

// canLateDeleteShadow reports whether marker, which is directly above version, can be an abandoned
// write. A multipart upload can rank between that marker and the version that its condition named.
func (e *Engine) canLateDeleteShadow(
	ctx context.Context, state keyState, marker model.VersionID, version keytable.Version,
) (bool, error) {
	deletes := slices.DeleteFunc(slices.Clone(state.Record.Abandoned), func(write keytable.AbandonedWrite) bool {
		return !e.canDeleteRemove(state, &write, version.ETag) && (write.DeletedETag == "" || !isMultipartETag(version.ETag))
	})
	if len(deletes) == 0 || state.Record.History.HasMarker(marker) {
		return false, nil
	}
	history, err := e.readHistory(ctx, state.Name, "")
	newer := history[:max(findHistoryIndex(history, marker), 0)]
	return slices.ContainsFunc(deletes, func(write keytable.AbandonedWrite) bool {
		isMarkerOlder := slices.ContainsFunc(newer, func(item historyItem) bool { return write.IsDeleteOf(item.ID) })
		return !isMarkerOlder && slices.Contains(findDeleteMarkers(history, e.getCondition(state, &write)), marker)
	}), err
}

// canBeLateDelete reports whether abandoned writes alone can have removed the last known version: a
// delete, possibly after other writes that satisfy its condition.
func (e *Engine) canBeLateDelete(ctx context.Context, state keyState) (bool, error) {
	deleted := state.Record.GetCurrent()
	if len(state.Record.Abandoned) == 0 {
		return false, nil
	}
	history, err := e.readHistory(ctx, state.Name, deleted.ID)
	for index := findHistoryIndex(history, deleted.ID) - 1; index >= 0 && !history[index].isMarker; index-- {
		deleted = history[index].Version
		if _, isLate, err := e.examineVersion(ctx, state, deleted.ID); !isLate {
			return false, err
		}
	}
	return slices.ContainsFunc(state.Record.Abandoned, func(write keytable.AbandonedWrite) bool {
		return e.canDeleteRemove(state, &write, deleted.ETag)
	}), err
}

// canDeleteRemove reports whether write is a delete that can still remove an object with etag.
func (e *Engine) canDeleteRemove(state keyState, write *keytable.AbandonedWrite, etag string) bool {
	condition := e.getCondition(state, write)
	return etag != "" && (condition == etag || condition == anyETag)
}

// getCondition returns the ETag that the store requires for write, or "" if that is no delete. On a store without
// conditional deletes it is anyETag for 10 to 20 minutes. Without that bound, each later delete by an object client
// would leave a conflict copy.
func (e *Engine) getCondition(state keyState, write *keytable.AbandonedWrite) string {
	if write.DeletedETag != "" && !e.Store.HasConditionalDelete() && state.Generation < write.ExpiryGeneration {
		return anyETag
	}
	return write.DeletedETag
}

// examineVersion returns a version of the key, or nil, and whether it is an abandoned write.
func (e *Engine) examineVersion(
	ctx context.Context, state keyState, version model.VersionID,
) (object *bucket.Object, isLate bool, err error) {
	if object, err = e.headListedObject(ctx, state.Name, version); err != nil {
		return nil, false, err
	}
	late, err := e.identifyLateWrite(ctx, state, object)
	return object, late != nil, err
}

// isRetryBelowLateWrite reports whether version is an export, and above an abandoned write that it overtook.
func (e *Engine) isRetryBelowLateWrite(
	ctx context.Context, state keyState, version keytable.Version, above model.VersionID,
) (bool, error) {
	if len(state.Record.Abandoned) == 0 {
		return false, nil
	}
	if _, isLate, err := e.examineVersion(ctx, state, above); !isLate {
		return false, err
	}
	export, err := e.getExportMetadata(ctx, state.Name, version.ID)
	if export.id == "" {
		return false, err
	}
	return e.isOriginalExport(ctx, state.Name, version, export)
}

// importHiddenChange precedes an export. An abandoned write can have hidden a delete and restored the ETag of the last
// known version, so that the condition of the export holds. If the current version is another one, it imports the key
// and fails with errChanged.
func (e *Engine) importHiddenChange(ctx context.Context, state keyState) error {
	known := state.Record.GetCurrent()
	if !canRestoreETag(&state.Record) {
		return nil
	}
	current, err := e.headListedObject(ctx, state.Name, "")
	if err != nil || isVersion(current, known.MakeRef(state.Name)) {
		return err
	}
	return cmp.Or(e.ImportKey(ctx, state.Key, Hints{IsForced: true}), errChanged)
}

// canRestoreETag reports whether an abandoned write of record can have the bytes of its last known version.
func canRestoreETag(record *keytable.Record) bool {
	known := record.GetCurrent()
	return known.Exists() && slices.ContainsFunc(record.Abandoned, func(write keytable.AbandonedWrite) bool {
		return write.DeletedETag == "" && (write.Size == nil || *write.Size == known.Size)
	})
}
