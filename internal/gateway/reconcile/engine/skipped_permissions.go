package engine

import (
	"context"
	"log/slog"
	"math"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// An import reads only the current version of a key. A version that it skips can have permissions for it to keep,
// and the event of that one can be late or lost. See journal/bugs/skipped-permissions.md.

// extractHistories returns the Hints.History of each key in currentByKey, unless page ends within that history.
// It spares each import a listing, which on SeaweedFS reads the whole directory.
func extractHistories(page *bucket.Page, currentByKey map[string]*model.ObjectRef) map[string][]ListedVersion {
	historyByKey := map[string][]ListedVersion{}
	for start, current := range page.Versions {
		if currentByKey[current.Key] == nil || !current.IsLatest || start > 0 && page.Versions[start-1].Key == current.Key {
			continue
		}
		var history []ListedVersion
		isComplete := !page.IsTruncated || page.NextKeyMarker > current.Key
		for _, version := range page.Versions[start:] {
			if version.Key != current.Key {
				isComplete = true
				break
			}
			history = append(history, ListedVersion{version.Version, version.LastModified.UnixNano(), version.IsDeleteMarker})
		}
		if isComplete {
			historyByKey[current.Key] = history
		}
	}
	return historyByKey
}

// addSkippedPermissions completes request from the versions between the base of state and object.
func (e *Engine) addSkippedPermissions(
	ctx context.Context, request *keytable.Import, object *bucket.Object, state keyState,
) error {
	record := &state.Record
	base := record.GetCurrent()
	if request.Mode != keytable.ImportAnnounced && request.Mode != keytable.ImportCurrent || request.IsUnreadable ||
		request.Missing&protocol.SetPermissions == 0 || base.ID == object.Version ||
		!base.Exists() && !request.MayHavePredecessor {
		return nil
	}
	maxCount := math.MaxInt
	if !base.Exists() {
		base.ID = ""
		if directory, err := e.getDirectory(ctx, request.Directory); IgnoreStale(err) != nil {
			return err
		} else if err == nil && !directory.Listed { // The history is no backlog, and a first lookup can be waiting for it.
			maxCount = maxPredecessorCount
		}
	}
	predecessors, err := e.listPredecessors(ctx, &object.ObjectRef, base.ID, state.listedHistory, maxCount)
	if err != nil {
		return err
	}
	request.FollowsDelete = predecessors.hasBase && predecessors.hasDeleteMarker
	isBaseMissing := base.Exists() && !predecessors.hasBase
	if isBaseMissing {
		predecessors.versions = predecessors.versions[:min(len(predecessors.versions), maxPredecessorCount)]
	}
	metadata := &namespace.Metadata{Kind: request.Kind, Attributes: request.Attributes, Missing: request.Missing}
	search := &permissionSearch{
		key: object.Key, newest: object, versions: predecessors.versions, maxCount: maxCount, firstBatchLength: 1,
		headVersion: func(ctx context.Context, version model.VersionID) (*bucket.Object, error) {
			return e.headSkippedVersion(ctx, state.Key, version)
		},
		isPartial: base.Exists() && !predecessors.hasDeleteMarker,
	}
	if predecessors.hasBase { // No other import reads these versions, and each round delays a popular key.
		search.firstBatchLength = maxPredecessorBatchLength
	}
	err = e.inheritFromVersions(ctx, metadata, search)
	if err == nil && !base.Exists() && !predecessors.hasDeleteMarker {
		err = e.restrictAfterErasure(ctx, metadata, object, state, predecessors.versions)
	}
	if err != nil {
		return err
	}
	if predecessors.hasBase && !e.Store.CanReorderWrites() {
		state.skipped.selectHandled(object, predecessors.versions)
	}
	if supplied := request.Missing &^ metadata.Missing; supplied != 0 {
		request.HasSkippedPermissions, request.Skipped = true, &keytable.SkippedVersions{
			Mask: supplied, Age: e.Store.GetTime().Sub(predecessors.oldestWriteTime),
			MayPrecedeBase: isBaseMissing || len(record.Abandoned) > 0,
		}
	}
	request.Attributes, request.Missing = metadata.Attributes, metadata.Missing
	if !base.Exists() && !isMarker(object) { // The first stat would repeat the search.
		request.MayHavePredecessor = false
	}
	return nil
}

// restrictAfterErasure completes metadata, that of object at a new key, if an event has announced a version that is
// neither object nor one of predecessors. Somebody has permanently deleted it, and it can have been private.
func (e *Engine) restrictAfterErasure(
	ctx context.Context, metadata *namespace.Metadata, object *bucket.Object, state keyState,
	predecessors []model.VersionID,
) error {
	if metadata.Missing&protocol.SetMode == 0 || isMarker(object) || len(predecessors) > maxPredecessorCount {
		return nil
	}
	isListed := makeVersionSet(predecessors)
	for _, version := range state.announced {
		if version == object.Version || version == bucket.NullVersion || isListed[version] || state.Record.Knows(version) {
			continue
		}
		announced, err := e.headListedObject(ctx, object.Key, version)
		if err != nil {
			return err
		}
		if announced == nil {
			slog.Warn("an earlier version that can have had the permissions of an object is permanently deleted, "+
				"so its mode is restricted", "key", object.Key, "version", version)
			supplyPermissions(metadata, protocol.SetMode, &model.Attributes{Mode: metadata.Attributes.Mode & ownerModeMask})
			return nil
		}
	}
	return nil
}
