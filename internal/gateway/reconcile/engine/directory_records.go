package engine

import (
	"context"
	"fmt"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// A directory record limits the permissions that a new cluster gives the directory at a prefix. It stands in for a
// marker whose write fails or waits for leaving keys, so that neither a marker nor a key blocks the other.
//
// Invariant: a record of this cluster exists only while the marker's key has a Mark with MayHaveDirectoryRecord.

// directoryRecordDelay is how long a marker fails or waits before it gets a record, which costs five requests.
const directoryRecordDelay = 5 * time.Second

// markerExport is the leader's volatile state of the export of one marker.
type markerExport struct {
	// recordTime, if not 0, is when the export gets a directory record.
	recordTime time.Duration
	search     leavingSearch
}

// isGuardedMarker reports whether key is that of a marker which is ordered against the keys below it.
func (e *Engine) isGuardedMarker(key string) bool {
	return e.Permissions != nil && strings.HasSuffix(key, "/")
}

// exportMarker is exportEntry for the key of a marker.
func (e *Engine) exportMarker(ctx context.Context, key *Key) error {
	if key.marker.recordTime == 0 {
		key.marker.recordTime = e.Clock.Now() + directoryRecordDelay
	}
	err := e.exportEntry(ctx, key)
	if err != nil && e.Clock.Now() >= key.marker.recordTime && !e.hasLostOwnership() {
		isUpdated, recordErr := e.updateDirectoryRecord(ctx, key)
		if IgnoreStale(recordErr) != nil && IsWaitForKeys(err) {
			return fmt.Errorf("record the permissions of prefix %q: %w", key.Name, recordErr)
		}
		if isUpdated && IsWaitForKeys(err) {
			err = e.exportEntry(ctx, key)
		}
	}
	if err == nil {
		key.marker = markerExport{}
	}
	return err
}

// updateDirectoryRecord makes the record for key cover its pending marker and its leaving keys, if it has either.
func (e *Engine) updateDirectoryRecord(ctx context.Context, key *Key) (isUpdated bool, _ error) {
	reply, err := e.getRecord(ctx, key.Name)
	if err != nil || reply.Record.Mark == nil {
		return false, err
	}
	source, err := e.readSource(ctx, key.Name, reply.Record.Mark.Directory)
	if err != nil || reply.Record.Mark.HasDirectoryRecordFor(source.File.Inode) {
		return false, err
	}
	state := keyState{Key: key, RecordReply: reply}
	limits, err := e.listDirectoryLimits(ctx, state, source)
	if err != nil || len(limits) == 0 && !state.Record.Mark.MayHaveDirectoryRecord {
		return false, err
	}
	err = e.advanceRecord(ctx, state, keytable.Transition{DirectoryRecord: &keytable.DirectoryRecordStep{}})
	if err != nil {
		return false, err
	}
	stored, err := e.Permissions.FindDirectoryRecord(bucket.WithPermissionRecords(ctx), key.Name)
	if err != nil {
		return false, err
	}
	permissions := stored
	for _, limit := range limits {
		if permissions != nil {
			limit = permissions.Intersect(limit)
		}
		permissions = &limit
	}
	if permissions != nil && (stored == nil || *stored != *permissions) {
		err = e.Permissions.PutDirectoryRecord(ctx, key.Name, *permissions)
	}
	if err == nil {
		step := &keytable.DirectoryRecordStep{MarkCount: state.Record.Mark.Count, Marker: source.File.Inode}
		err = e.advanceRecord(ctx, state, keytable.Transition{DirectoryRecord: step})
	}
	return err == nil, err
}

// listDirectoryLimits returns the permissions that the record for the key of state must not expose.
func (e *Engine) listDirectoryLimits(
	ctx context.Context, state keyState, source *namespace.ExportSource,
) (limits []model.Attributes, _ error) {
	if !needsWrite(state, source) {
		return nil, nil
	}
	exposed, err := e.findExposedPermissions(ctx, state, source)
	if exposed != nil {
		err = e.checkLeavingKeys(ctx, state, isOwnMarker(state, source))
	}
	if IsWaitForKeys(err) {
		limits, err = append(limits, *exposed), nil
	}
	if err != nil || source.Snapshot.Stat.Kind != model.KindDirectory {
		return limits, err
	}
	permissions, err := e.readSourcePermissions(ctx, state.Name, source)
	return append(limits, permissions), err
}

// clearMark ends the mark of state, which needs no write. It first removes the directory record of a marker.
func (e *Engine) clearMark(ctx context.Context, state keyState) (err error) {
	if state.Record.Mark.MayHaveDirectoryRecord {
		err = e.checkLeavingKeys(ctx, state, false)
		if err == nil {
			err = e.Permissions.RemoveDirectoryRecord(ctx, state.Name)
		}
	}
	if err != nil {
		return err
	}
	return e.advanceRecord(ctx, state, keytable.Transition{ClearMark: state.Record.Mark.Count})
}

// applyFormerRecord restricts metadata, which the bucket has for the directory at prefix, to the record that a former
// cluster has left. The state machine then exports the marker, which removes that record.
func (e *Engine) applyFormerRecord(ctx context.Context, prefix string, metadata *namespace.Metadata) error {
	if e.Permissions == nil {
		return nil
	}
	permissions, err := e.Permissions.FindDirectoryRecord(ctx, prefix)
	if permissions == nil {
		return err
	}
	reply, err := e.getRecord(ctx, prefix)
	if err != nil || reply.Record.Mark != nil && reply.Record.Mark.MayHaveDirectoryRecord {
		return err
	}
	// This cluster can have removed a record of its own since the first request.
	permissions, err = e.Permissions.FindDirectoryRecord(ctx, prefix)
	if permissions == nil {
		return err
	}
	if metadata.Missing&protocol.SetPermissions != protocol.SetPermissions {
		*permissions = permissions.Intersect(metadata.Attributes)
	}
	supplyPermissions(metadata, protocol.SetPermissions, permissions)
	metadata.HasDirectoryRecord = true
	return nil
}
