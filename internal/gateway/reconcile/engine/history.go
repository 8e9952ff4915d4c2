package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/platform/failpoint"
)

// waitRecordInterval is how much of the wait for an unknown outcome a leader change can lose.
const waitRecordInterval = 3 * time.Second

// auditRefusalTimeout is how long an audit waits for metadata that the store withholds. Then it keeps the suspect.
const auditRefusalTimeout = 45 * time.Second

// historyItem is a version or a delete marker in the history of a key.
type historyItem struct {
	keytable.Version
	isMarker  bool
	writeTime time.Time
}

// readHistory returns the history of key, newest first, down to the oldest of versions. If one of
// them does not exist, that is the whole history.
func (e *Engine) readHistory(ctx context.Context, key string, versions ...model.VersionID) ([]historyItem, error) {
	var history []historyItem
	remainingCount, isRequested := len(versions), makeVersionSet(versions)
	err := e.Store.ScanHistory(ctx, key, func(version *bucket.Version) bool {
		history = append(history, historyItem{
			keytable.NewVersion(&version.ObjectRef), version.IsDeleteMarker, version.LastModified,
		})
		if isRequested[version.Version] {
			remainingCount--
		}
		return remainingCount > 0
	})
	return history, err
}

func makeVersionSet(versions []model.VersionID) map[model.VersionID]bool {
	set := make(map[model.VersionID]bool, len(versions))
	for _, version := range versions {
		set[version] = true
	}
	return set
}

// readHistoryToCurrent is readHistory down to the last known version. The steps of one import share its request.
func (e *Engine) readHistoryToCurrent(ctx context.Context, state *keyState) ([]historyItem, error) {
	if state.history != nil {
		return state.history, nil
	}
	history, err := e.readHistory(ctx, state.Name, state.Record.GetCurrent().ID)
	if err != nil {
		return nil, err
	}
	state.history, state.listedHistory = history, nil
	for _, item := range history {
		listed := ListedVersion{item.ID, item.writeTime.UnixNano(), item.isMarker}
		state.listedHistory = append(state.listedHistory, listed)
	}
	return history, nil
}

func findHistoryIndex(history []historyItem, version model.VersionID) int {
	return slices.IndexFunc(history, func(item historyItem) bool { return item.ID == version })
}

// resolveIntent records the outcome of a write whose reply was lost, or fails with ErrWritePending.
func (e *Engine) resolveIntent(ctx context.Context, state keyState) error {
	record := &state.Record
	now, recordedWait := e.Clock.Now(), cmp.Or(record.Intent.RemainingWait, bucket.WriteLifetime)
	state.SettleTime = min(state.SettleTime, now+recordedWait)
	isSettled := now >= state.SettleTime
	if remaining := state.SettleTime - now; !isSettled && remaining < recordedWait-waitRecordInterval {
		if err := e.finishWrite(ctx, state, &keytable.Outcome{RemainingWait: remaining}); err != nil {
			return err
		}
	}
	// A delete marker has no metadata that could identify it earlier. A move leaves thousands of such intents, so only
	// one that delays a file operation is worth a request.
	isPendingDelete := record.Intent.IsDelete() && !isSettled
	canBeOvertaken := !isPendingDelete || state.IsAwaited && e.Store.HasConditionalDelete()
	isOvertaken := !isSettled && canBeOvertaken && e.isIntentOvertaken(ctx, state)
	if isPendingDelete && !isOvertaken {
		return ErrWritePending
	}
	outcome, err := e.findOutcome(ctx, state)
	if err != nil {
		return err
	}
	if outcome.IsPremature = !outcome.Version.Exists() && !isSettled; outcome.IsPremature && !isOvertaken {
		return ErrWritePending
	}
	return e.finishWrite(ctx, state, outcome)
}

// isIntentOvertaken reports whether the current object fails the condition of the write of state. Imports then need not
// wait. Exports do, because they can restore that condition.
func (e *Engine) isIntentOvertaken(ctx context.Context, state keyState) bool {
	current, _ := e.headListedObject(ctx, state.Name, "") // After an error the key waits.
	return current != nil && current.ETag != state.Record.GetCurrent().ETag
}

// findOutcome returns what the version history shows of the intent of state.
func (e *Engine) findOutcome(ctx context.Context, state keyState) (*keytable.Outcome, error) {
	intent, known := state.Record.Intent, state.Record.GetCurrent()
	history, err := e.readHistory(ctx, state.Name, known.ID)
	if err != nil {
		return nil, err
	}
	outcome := &keytable.Outcome{}
	if intent.IsDelete() {
		outcome.CandidateMarkers, err = e.findCandidateMarkers(ctx, state, history)
		if err != nil {
			return nil, err
		}
	} else {
		candidates := slices.DeleteFunc(history, func(item historyItem) bool {
			return item.Size != intent.Size || item.ID == known.ID && item.ID != bucket.NullVersion
		})
		if outcome.Version, err = e.findExport(ctx, state.Name, candidates, intent.ID); err != nil {
			return nil, err
		}
	}
	outcome.Applied = outcome.Version.Exists() || len(outcome.CandidateMarkers) > 0
	outcome.IsAbandoned = !outcome.Version.Exists() && state.refusedNonce != intent.Nonce
	return outcome, nil
}

// findCandidateMarkers returns the markers in history that the delete of state can have created. Unless the store has
// evaluated its condition, that is each of them.
func (e *Engine) findCandidateMarkers(
	ctx context.Context, state keyState, history []historyItem,
) ([]model.VersionID, error) {
	known := state.Record.GetCurrent()
	conditional, all := findDeleteMarkers(history, known.ETag), findDeleteMarkers(history, anyETag)
	if state.refusedNonce == state.Record.Intent.Nonce || len(all) == len(conditional) {
		return conditional, nil
	}
	if !e.Store.HasConditionalDelete() {
		return all, nil
	}
	// Amazon S3 refuses the condition for an object that the gateway may not read.
	object, err := e.headListedObject(ctx, state.Name, known.ID)
	if object != nil && object.Refusal != nil {
		return all, nil
	}
	return conditional, err
}

// anyETag is the condition of an unconditional delete.
const anyETag = "*"

// findDeleteMarkers returns the markers that a delete with the condition etag can have created. If an
// object client created one instead, the audit can make a needless conflict copy, which loses no data.
func findDeleteMarkers(history []historyItem, etag string) (markers []model.VersionID) {
	var above model.VersionID
	for _, item := range history {
		switch {
		case item.isMarker:
			above = item.ID
		case (item.ETag == etag || etag == anyETag) && above != "":
			markers, above = append(markers, above), ""
		case !isMultipartETag(item.ETag): // a multipart upload can have completed after the marker above it
			above = ""
		}
	}
	return markers
}

func isMultipartETag(etag string) bool { return strings.Contains(etag, "-") }

// auditVersions recovers each of announced that lies directly below a gateway write which did not
// mean to replace it. S3 permits that if the ETags are equal or the version is a multipart upload.
func (e *Engine) auditVersions(
	ctx context.Context, state keyState, announced []model.VersionID, current model.VersionID,
) error {
	if state.Record.History == nil || failpoint.IsDisabled(failpoint.Audit) {
		return nil
	}
	suspects := slices.DeleteFunc(slices.Clone(announced), func(version model.VersionID) bool {
		last := state.Record.LastImport
		return version == current || state.Record.Knows(version) ||
			last != nil && version == last.Version && version != bucket.NullVersion
	})
	if len(suspects) == 0 {
		return nil
	}
	auditCount.Inc()
	if !state.Record.Base.Exists() {
		if err := e.renewTombstone(ctx, state.Name); err != nil {
			return err
		}
	}
	suspects = e.removeUnshadowed(ctx, state.Name, suspects)
	if len(suspects) == 0 {
		state.auditDeadline = 0
		return nil
	}
	history, err := e.readHistory(ctx, state.Name, suspects...)
	e.rememberSuccessors(state.Name, history)
	isSuspect := makeVersionSet(suspects)
	e.prefetchExportMetadata(ctx, state.Name, history, func(index int) bool {
		return index+1 < len(history) && isSuspect[history[index+1].ID]
	})
	for index := 1; err == nil && index < len(history); index++ {
		above, suspect := history[index-1], history[index]
		if !isSuspect[suspect.ID] {
			continue
		}
		var isShadowed bool
		if isShadowed, err = e.isShadowedBy(ctx, state, above, suspect.Version); e.isRefusalOverdue(state.Key, err) {
			isShadowed, err = true, nil
		}
		if isShadowed && err == nil {
			isShadowed, err = e.canFollowReplacedVersion(ctx, state, above, suspect)
		}
		if isShadowed && err == nil {
			mode := keytable.ImportShadowed
			if deletion := state.Record.History.FindBurial(above.ID, suspect.ID); deletion != nil && index == 1 &&
				!deletion.IsInferred {
				mode, err = e.selectBurialMode(ctx, state.Name, deletion.IsDeleteOf, suspect.ID)
			}
			if err != nil {
				return err
			}
			err = e.recoverVersion(ctx, state.Key, suspect.ID, mode)
		}
	}
	if err == nil {
		state.auditDeadline = 0
	}
	return err
}

// selectBurialMode gives suspect its name back only if it is newer than the version that isReplaced selects. If a
// client has permanently deleted that version, suspect can be any older one.
func (e *Engine) selectBurialMode(
	ctx context.Context, key string, isReplaced func(model.VersionID) bool, suspect model.VersionID,
) (keytable.ImportMode, error) {
	mode, isBelowSuspect := keytable.ImportShadowed, false
	err := e.Store.ScanHistory(ctx, key, func(version *bucket.Version) bool {
		if isBelowSuspect && isReplaced(version.Version) {
			mode = keytable.ImportRestored
		}
		isBelowSuspect = isBelowSuspect || version.Version == suspect
		return mode != keytable.ImportRestored
	})
	return mode, err
}

// isRefusalOverdue reports whether err is a refusalError, and the audits of key have met one for auditRefusalTimeout.
func (e *Engine) isRefusalOverdue(key *Key, err error) bool {
	if _, isRefusal := errors.AsType[refusalError](err); !isRefusal {
		return false
	}
	key.auditDeadline = cmp.Or(key.auditDeadline, e.Clock.Now()+auditRefusalTimeout)
	return e.Clock.Now() >= key.auditDeadline
}

func (e *Engine) isShadowedBy(
	ctx context.Context, state keyState, above historyItem, suspect keytable.Version,
) (bool, error) {
	if above.isMarker {
		history := state.Record.History
		if history.FindBurial(above.ID, suspect.ID) != nil ||
			isMultipartETag(suspect.ETag) && history.MayHaveForgottenMarker(above.ID) {
			return true, nil
		}
		return e.canLateDeleteShadow(ctx, state, above.ID, suspect)
	}
	export, err := e.getExportMetadata(ctx, state.Name, above.ID)
	if export.id == "" || export.replaced == suspect.ID {
		return false, err
	}
	if isRetry, err := e.isRetryBelowLateWrite(ctx, state, suspect, above.ID); err != nil || isRetry {
		return false, err
	}
	if isOriginal, err := e.isOriginalExport(ctx, state.Name, above.Version, export); err != nil || isOriginal ||
		!isMultipartETag(suspect.ETag) || suspect.ETag == above.ETag {
		return isOriginal, err
	}
	return e.canBeRepeatedExport(ctx, state.Name, above.Version, export)
}

func (e *Engine) recoverVersion(
	ctx context.Context, key *Key, version model.VersionID, mode keytable.ImportMode,
) error {
	state, err := e.readSettledState(ctx, key)
	if err != nil {
		return err
	}
	object, err := e.headRecoveredVersion(ctx, key, version)
	if object == nil {
		return err
	}
	if late, err := e.identifyLateWrite(ctx, state, object); err != nil || late != nil {
		return err
	}
	if mode == keytable.ImportShadowed {
		hasCopy, err := e.hasFormerCopy(ctx, object)
		if err != nil || hasCopy {
			return err
		}
	}
	return e.deliverVersion(ctx, state, object, &keytable.Import{Mode: mode})
}

// headRecoveredVersion is headObject for a version that must be kept, in the end even without its metadata.
func (e *Engine) headRecoveredVersion(ctx context.Context, key *Key, version model.VersionID) (*bucket.Object, error) {
	object, err := e.headListedObject(ctx, key.Name, version)
	if object != nil && object.Refusal != nil && !e.isRefusalOverdue(key, refusalError{object.Refusal}) {
		return nil, object.Refusal
	}
	return object, err
}

// RenewUploadTombstones must precede each generation of shard. An upload in progress can complete below
// a delete marker of the gateway, which only the key's record tells from that of an object client.
func (e *Engine) RenewUploadTombstones(ctx context.Context, shard statemachine.ShardID) error {
	return e.Store.ScanUploads(ctx, func(key string) error {
		if keytable.GetShard(key, e.Caller.ShardCount()) != shard {
			return nil
		}
		reply, err := e.getRecord(ctx, key)
		if err == nil && reply.Record.History != nil {
			_, err = e.ApplyTransition(ctx, keytable.Transition{Key: key, HasUpload: true})
		}
		return err
	})
}

// renewTombstone restarts the lifetime of the record of key, if the gateway has deleted that key.
func (e *Engine) renewTombstone(ctx context.Context, key string) error {
	reply, err := e.getRecord(ctx, key)
	if err != nil || reply.Record.History == nil || reply.Record.Base.Exists() ||
		reply.Record.Generation == reply.Generation {
		return err
	}
	// Any transition that invalidates this one renews the tombstone too.
	return IgnoreStale(e.advanceRecord(ctx, keyState{Key: &Key{Name: key}, RecordReply: reply}, keytable.Transition{}))
}
