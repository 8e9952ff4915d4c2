package engine

import (
	"cmp"
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// The store does not say when a PUT began. This file gathers the evidence on a write that has replaced an exported
// save. Package namespace makes the copy, in the command that imports the write.

// RaceWindow is namespace.RaceWindow.
type RaceWindow = namespace.RaceWindow

// maxSpannedVersionCount bounds the writes of a key that one slow PUT is assumed to span.
const maxSpannedVersionCount = 64

// newSave returns the Intent.Save for the export of source, or nil if the key has its bytes already.
func newSave(state keyState, source *namespace.ExportSource) *keytable.ExportedSave {
	stat := &source.Snapshot.Stat
	if stat.Size == 0 || source.Sync.RefersTo(state.Name, state.Record.Base.ID) && source.Sync.Revision == stat.Revision {
		return nil
	}
	return &keytable.ExportedSave{}
}

// followsSave reports whether object, which may be nil, has the export id of save, so that its writer has read the
// save.
func followsSave(object *bucket.Object, save *keytable.ExportedSave) bool {
	id, _ := parseExportMetadata(object)
	return save != nil && id != "" && id == formatExportID(object.Key, save.Nonce)
}

// namesReplacedVersion reports whether object, which may be nil, is a restore over version. Its writer has seen that
// id.
func namesReplacedVersion(object *bucket.Object, version model.VersionID) bool {
	_, replaced := parseExportMetadata(object)
	return replaced == version
}

// checkRaceWindow sets the fields of request that keep an exported save, unless the write that replaced it
// is known to have begun after the export. That write need not be current, which is nil for an absent key.
func (e *Engine) checkRaceWindow(
	ctx context.Context, state *keyState, current *bucket.Object, request *keytable.Import,
) error {
	record := &state.Record
	request.HasSameBytes = e.canBeCopyOfBase(ctx, *state, current)
	if record.Save == nil || e.RaceWindow == (RaceWindow{}) || followsSave(current, record.Save) ||
		current != nil && current.ETag == record.Base.ETag {
		return nil
	}
	history, err := e.readHistoryToCurrent(ctx, state)
	if err != nil {
		return err
	}
	exportIndex := findHistoryIndex(history, record.GetCurrent().ID)
	if exportIndex > 0 && e.Store.CanReorderWrites() {
		if isSpanned, err := e.hasSpanningWrite(ctx, *state, history[exportIndex]); err != nil || isSpanned {
			request.IsRacing = true
			return err
		}
	}
	for index := exportIndex - 1; index >= 0 && !history[index].isMarker; index-- {
		successor := history[index]
		if successor.ETag == record.Base.ETag {
			continue
		}
		isRacing, bootWindow := e.judgeSuccessor(record.Save, history[exportIndex], successor)
		object := &bucket.Object{ObjectRef: *successor.MakeRef(state.Name)}
		if successor.ID == getVersionID(current) {
			object = current
		} else if isRacing || bootWindow > 0 || successor.Size == record.Base.Size {
			if object, err = e.Store.Head(ctx, state.Name, successor.ID); err != nil && !status.Is(err, status.NotFound) {
				return err
			}
		}
		isSuspect := (isRacing || bootWindow > 0) && !followsSave(object, record.Save) &&
			!namesReplacedVersion(object, history[exportIndex].ID)
		isKnownToDiffer := object == current && !request.HasSameBytes
		if isSuspect && (isKnownToDiffer || !e.isCopyOfBase(ctx, *state, object)) {
			request.MayBeRacing, request.RaceWindow = isRacing, max(request.RaceWindow, bootWindow)
		}
		if request.MayBeRacing || object == current || !e.canBeCopyOfBase(ctx, *state, object) {
			break
		}
	}
	return nil
}

// hasSpanningWrite reports whether an object write that ended after export began before it. SeaweedFS lists
// writes by their start, so that one is listed below export, unless it is the latest.
func (e *Engine) hasSpanningWrite(ctx context.Context, state keyState, export historyItem) (isFound bool, err error) {
	olderCount, overlappedCount := -1, 0
	isObjectWrite := func(version *bucket.Version) bool {
		return !version.IsDeleteMarker && version.ETag != export.ETag && !state.Record.Knows(version.Version)
	}
	err = e.Store.ScanHistory(ctx, state.Name, func(version *bucket.Version) bool {
		if olderCount < 0 {
			if version.Version == export.ID {
				olderCount, isFound = 0, overlappedCount > 0
			} else if overlappedCount--; version.IsLatest && isObjectWrite(version) {
				overlappedCount = version.OverlappedCount
			}
			return !isFound
		}
		// Times have a resolution of 1 s, so an equal one counts only directly below export.
		isLater := version.LastModified.After(export.writeTime) ||
			olderCount == 0 && version.LastModified.Equal(export.writeTime)
		isFound = isLater && isObjectWrite(version)
		olderCount++
		return !isFound && olderCount < maxSpannedVersionCount
	})
	return isFound, err
}

// judgeSuccessor reports whether successor can have begun before export, which has the bytes of save, was visible.
// If only the store's clock denies that, bootWindow is the keytable.Import.RaceWindow with which the boot clock
// verifies it.
func (e *Engine) judgeSuccessor(
	save *keytable.ExportedSave, export, successor historyItem,
) (isRacing bool, bootWindow time.Duration) {
	if isMultipartETag(successor.ETag) && e.Store.RanksUploadsByStart() && !save.MayOverlapUpload {
		return false, 0 // It ranks above the export, so it began after it.
	}
	window := e.RaceWindow.GetDuration(successor.Size)
	exportTime := export.writeTime
	if save.StoreTime != 0 { // export can be a later copy in place, or a multipart upload with the time of its start.
		exportTime = time.Unix(0, save.StoreTime).Add(-save.ConfirmedAge)
	}
	if successor.writeTime.Sub(exportTime)-namespace.WriteTimeResolution < window {
		return true, 0
	}
	// A step of the store's clock between the two writes changes their distance, but not the age of successor.
	bootWindow = window + max(0, e.Store.GetTime().Sub(successor.writeTime)) + namespace.WriteTimeResolution
	if save.Term < e.Term && e.Clock.Now()-e.TermStart >= bootWindow {
		return false, 0 // The export was visible before this term began.
	}
	return false, bootWindow
}

// settleFormerSave makes the copy that an import would have made of the save of state, had a recovery not
// discarded its entry. It then fails with errChanged.
func (e *Engine) settleFormerSave(ctx context.Context, state keyState) error {
	former := state.Record.FormerSave
	formerState := makeSuspendedState(state.Name, &keytable.Record{Base: former.Version, Save: &former.Save})
	current, err := e.headListedObject(ctx, state.Name, "")
	var evidence keytable.Import
	if err == nil && !state.Record.Knows(former.Version.ID) {
		err = e.checkRaceWindow(ctx, &formerState, current, &evidence)
	}
	var object *bucket.Object
	if err == nil && (evidence.IsRacing || evidence.MayBeRacing || evidence.RaceWindow > 0) {
		object, err = e.headRecoveredVersion(ctx, state.Key, former.Version.ID)
	}
	isRetained := false
	if err == nil && object != nil && !evidence.IsRacing {
		isRetained, err = e.retainSaveOfVacatedKey(ctx, state, object)
	}
	switch {
	case err != nil:
	case object != nil && !isRetained: // The record then knows the version.
		request := &keytable.Import{Mode: keytable.ImportShadowed, MayBeRacing: !evidence.IsRacing}
		err = e.deliverVersion(ctx, state, object, request)
	default:
		err = e.advanceRecord(ctx, state, keytable.Transition{EndsFormerSave: true})
	}
	return cmp.Or(err, errChanged)
}
