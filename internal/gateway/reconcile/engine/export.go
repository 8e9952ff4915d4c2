package engine

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/content"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/failpoint"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// ExportMetadataName is the item of user metadata that identifies a gateway write. Its value is
// "KEYHASH-NONCE:VERSION": the export id, and the version that the write replaces, if any.
const ExportMetadataName = "duplexfs-export"

func formatKeyHash(key string) string { return fmt.Sprintf("%08x-", uint32(xxhash.Sum64String(key))) }

func formatExportID(key string, nonce uint64) string {
	return fmt.Sprintf("%s%016x", formatKeyHash(key), nonce)
}

// parseExportMetadata returns an empty id unless object has the metadata of an export to its key.
func parseExportMetadata(object *bucket.Object) (id string, replaced model.VersionID) {
	if object == nil {
		return "", ""
	}
	id, version, _ := strings.Cut(object.Metadata.User[ExportMetadataName], ":")
	if !strings.HasPrefix(id, formatKeyHash(object.Key)) {
		return "", ""
	}
	return id, model.VersionID(version)
}

// ExportKey makes the bucket reflect the entry at the path of key, if the key is marked. A mark that
// arrives during the call remains.
func (e *Engine) ExportKey(ctx context.Context, key *Key) error {
	if keymap.IsRetainedKey(key.Name) {
		return e.exportRetainedCopy(ctx, key.Name)
	}
	if e.isGuardedMarker(key.Name) {
		return e.exportMarker(ctx, key)
	}
	return e.exportEntry(ctx, key)
}

func (e *Engine) exportEntry(ctx context.Context, key *Key) error {
	return e.repeatWhileStale(ctx, func() error {
		state, err := e.readSettledState(ctx, key)
		if err != nil || state.Record.Mark == nil {
			return err
		}
		if e.hasLostOwnership() {
			return e.exportAsFormerOwner(ctx, state)
		}
		if state.Record.FormerSave != nil {
			return e.settleFormerSave(ctx, state)
		}
		if err := e.removeReleasedPointers(ctx, state); err != nil {
			return err
		}
		source, err := e.readWritableSource(ctx, state)
		if err != nil {
			return err
		}
		if source.Sync.IsUnverified(source.NeedsMetadata) && needsWrite(state, source) {
			_, err = e.verifyFile(ctx, source.File.Location)
			return cmp.Or(err, errChanged)
		}
		state.formerObject, err = e.dropIfDeletedBeforeRename(ctx, source)
		if err != nil {
			return err
		}
		if err := e.preserveUnseenImport(ctx, state, source); err != nil {
			return err
		}
		if !needsWrite(state, source) {
			return e.clearMark(ctx, state)
		}
		if state.Record.HasRecentWrite && e.Clock.Now() < key.SettleTime {
			return ErrWritePending
		}
		err = e.adoptFormerSaveBeforeMove(ctx, source)
		if err == nil {
			err = e.checkCopiedBase(ctx, state)
		}
		if err == nil {
			err = e.checkMarkerWrite(ctx, state, source)
		}
		if err != nil {
			return err
		}
		if e.AdmitWrite != nil {
			if err := e.AdmitWrite(key.Name, source.Snapshot.Stat.Size); err != nil {
				return err
			}
		}
		err = e.protectEntriesOfMarker(ctx, source)
		if err != nil {
			return err
		}
		if err := e.importHiddenChange(ctx, state); err != nil {
			return err
		}
		if err := e.addOriginalVersions(ctx, source); err != nil {
			return err
		}
		err = e.writeKey(ctx, state, source)
		if status.Is(err, status.Stale) || status.Is(err, status.DataLoss) {
			if err := e.ImportKey(ctx, key, Hints{IsForced: true}); err != nil {
				return err
			}
		}
		if status.Is(err, status.DataLoss) {
			return e.salvageSource(ctx, key.Name, source, err)
		}
		if err == nil && state.Record.Mark.MayHaveDirectoryRecord {
			return errChanged // The mark remains until the next attempt has removed that record.
		}
		return err
	})
}

// readSource returns the entry at the path of key. changed, if not 0, is the directory that marked it.
func (e *Engine) readSource(ctx context.Context, key string, changed model.InodeID) (*namespace.ExportSource, error) {
	prefix, component := keymap.SplitKey(key)
	id, err := e.findDirectory(ctx, prefix)
	if err == nil && changed != 0 && changed != id {
		err = e.markMovedEntry(ctx, model.Location{Directory: changed, Name: keymap.EncodeFileName(component)})
	}
	if err != nil || id == 0 {
		return &namespace.ExportSource{}, err
	}
	source, err := bucketsync.GetExportSource.Call(ctx, e.Caller, id.Home(),
		&bucketsync.KeyLocation{Directory: id, Key: key})
	if status.Is(err, status.Stale) {
		return nil, e.refreshForRetry(ctx, id)
	}
	return source, err
}

// GetSourceSize returns the size of the entry at the path of key, or 0 if there is none.
func (e *Engine) GetSourceSize(ctx context.Context, key string) (uint64, error) {
	source, err := e.readSource(ctx, key, 0)
	if err != nil {
		return 0, err
	}
	return source.Snapshot.Stat.Size, nil
}

// ReadSources returns the entry at the path of each of keys, with one resolution per prefix and one
// query per shard. An element is nil if the key needs a read of its own.
func (e *Engine) ReadSources(ctx context.Context, keys []string) ([]*namespace.ExportSource, error) {
	indexesByPrefix := map[string][]int{}
	for index, key := range keys {
		prefix, _ := keymap.SplitKey(key)
		indexesByPrefix[prefix] = append(indexesByPrefix[prefix], index)
	}
	prefixes, directories := slices.Sorted(maps.Keys(indexesByPrefix)), make([]model.InodeID, len(keys))
	err := e.runConcurrently(ctx, len(prefixes), resolveConcurrency, func(ctx context.Context, prefixIndex int) error {
		id, err := e.findDirectory(ctx, prefixes[prefixIndex])
		for _, index := range indexesByPrefix[prefixes[prefixIndex]] {
			directories[index] = id
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	sources := make([]*namespace.ExportSource, len(keys))
	var resolved []int
	for index, id := range directories {
		if id == 0 {
			sources[index] = &namespace.ExportSource{}
		} else {
			resolved = append(resolved, index)
		}
	}
	getShard := func(index *int) statemachine.ShardID { return directories[*index].Home() }
	return sources, runByShard(ctx, e, resolved, getShard, func(ctx context.Context, indexes []int) error {
		query := &bucketsync.KeyLocations{}
		for _, index := range indexes {
			query.Keys = append(query.Keys, bucketsync.KeyLocation{Directory: directories[index], Key: keys[index]})
		}
		reply, err := bucketsync.GetExportSources.Call(ctx, e.Caller, getShard(&indexes[0]), query)
		for replyIndex := 0; err == nil && replyIndex < len(indexes); replyIndex++ {
			sources[indexes[replyIndex]] = reply.Sources[replyIndex]
		}
		return err
	})
}

// markMovedEntry exports an entry that changed inside a moving tree before the walk reaches it.
func (e *Engine) markMovedEntry(ctx context.Context, location model.Location) error {
	_, err := e.refreshPrefix(ctx, location.Directory)
	if err == nil {
		_, err = bucketsync.MarkEntry.Call(ctx, e.Caller, location.Directory.Home(), &location)
	}
	return IgnoreStale(err)
}

func needsWrite(state keyState, source *namespace.ExportSource) bool {
	record := &state.Record
	switch {
	case source.File.Inode == 0:
		return record.GetCurrent().Exists() && record.IsUnreferenced()
	case record.Late != nil:
		return true
	case source.Sync.RefersTo(state.Name, record.Base.ID) && source.Sync.Source.ETag == record.Base.ETag &&
		source.Sync.Change == source.Change:
		return false
	}
	isExportInTransit := record.History != nil && record.History.Inode == source.File.Inode &&
		record.History.Change == source.Change
	return record.Released || !isExportInTransit
}

// writeKey records an intent, makes one conditional write, and records its outcome if that is known.
func (e *Engine) writeKey(ctx context.Context, state keyState, source *namespace.ExportSource) error {
	record, stat := &state.Record, &source.Snapshot.Stat
	if source.File.Inode == 0 && !strings.HasSuffix(state.Name, "/") {
		// After a refused delete, the marker of an object client cannot be told from that of a repeated request.
		if _, err := e.Store.Head(ctx, state.Name, ""); status.Is(err, status.NotFound) {
			return status.Errorf(status.Stale, "key %q is already deleted", state.Name)
		}
	}
	intent := &keytable.Intent{
		MarkCount: record.Mark.Count, File: source.File, Change: source.Change, Revision: stat.Revision, Size: stat.Size,
	}
	if intent.Nonce = e.GenerateNonce(); source.File.Inode != 0 {
		intent.ID = formatExportID(state.Name, intent.Nonce)
	}
	intent.Save, intent.DetachesImport = newSave(state, source), findUnorderedImport(record, source) != nil
	describeDisplacement(intent, state, source)
	// The commit of the intent proves that this leader was entitled to write at IssuedAt.
	condition := bucket.Condition{
		ETag: record.GetCurrent().ETag, IssuedAt: e.Clock.Now(),
		Unconditional: failpoint.IsDisabled(failpoint.ConditionalExport),
	}
	err := e.advanceRecord(ctx, state, keytable.Transition{Intent: intent})
	record.Intent = intent
	record.Sequence++
	if err == nil && intent.DisplacesBase {
		err = e.Pointers.PutPointer(ctx, state.Name, record.Base.ID)
	}
	if IgnoreStale(err) != nil {
		// The intent can have committed, also as the term ended. If this fails too, the next leader waits it out.
		_ = e.finishWrite(ctx, state, &keytable.Outcome{})
	}
	if err != nil {
		return err
	}

	version, writeErr := e.sendCheckingWrite(ctx, state, source, condition)
	state.SettleTime = e.Clock.Now()
	if bucket.IsOutcomeUnknown(writeErr) { // even after a server error, the store can commit the write later
		state.SettleTime += bucket.WriteLifetime
		unknownOutcomeCount.Inc()
		return writeErr
	}
	if bucket.IsWriteRefused(writeErr) {
		return e.finishRefusedWrite(ctx, state, writeErr)
	}
	if err := e.finishWrite(ctx, state, &keytable.Outcome{Applied: writeErr == nil, Version: version}); err != nil {
		return err
	}
	return writeErr
}

// finishRefusedWrite searches the history for a write that failed with refusal, since a load balancer
// can have repeated a request that took effect. It returns refusal unless it finds a new object version.
func (e *Engine) finishRefusedWrite(ctx context.Context, state keyState, refusal error) error {
	intent := state.Record.Intent
	if !bucket.IsWriteConflict(refusal) || intent.IsDelete() { // otherwise the first request can still be in progress
		state.refusedNonce = intent.Nonce
	}
	outcome, err := e.findOutcome(ctx, state)
	if err != nil {
		return status.Errorf(status.GetCode(cmp.Or(IgnoreStale(refusal), err)), "%v; then: %v", refusal, err)
	}
	if err := e.finishWrite(ctx, state, outcome); err != nil || outcome.Version.Exists() {
		return err
	}
	return refusal
}

func (e *Engine) finishWrite(ctx context.Context, state keyState, outcome *keytable.Outcome) error {
	outcome.Nonce = state.Record.Intent.Nonce
	if state.Record.Intent.Save != nil {
		outcome.StoreTime = e.Store.GetTime().UnixNano()
	}
	err := e.detectOverriddenDelete(ctx, state, outcome)
	if err == nil {
		err = e.advanceRecord(ctx, state, keytable.Transition{Outcome: outcome})
	}
	if err == nil && outcome.Applied {
		exportCount.Inc()
	}
	return err
}

func (e *Engine) sendWrite(
	ctx context.Context, state keyState, source *namespace.ExportSource, condition bucket.Condition,
) (keytable.Version, error) {
	confirmTerm := func(ctx context.Context) error {
		_, err := e.getRecord(ctx, state.Name)
		return err
	}
	if state.Record.Intent.IsDelete() {
		if now := e.Clock.Now(); now-condition.IssuedAt > bucket.MaxIssueAge {
			if err := confirmTerm(ctx); err != nil {
				return keytable.Version{}, err
			}
			condition.IssuedAt = now
		}
		marker, err := e.Store.Delete(ctx, state.Name, condition)
		return keytable.Version{ID: marker}, err
	}
	upload := NewUpload(state.Name, source, state.Record.Intent.Nonce, state.Record.GetCurrent().ID)
	upload.File, upload.Condition, upload.Confirm = source.File, condition, confirmTerm
	upload.Described = state.formerObject
	if err := e.addKeptPermissions(ctx, upload, source); err != nil {
		return keytable.Version{}, err
	}
	if source.Snapshot.Stat.Kind == model.KindDirectory && !source.NeedsMetadata && e.Permissions != nil {
		item, err := e.prepareMarkerExport(ctx, state.Name, source)
		if err != nil {
			return keytable.Version{}, err
		}
		upload.UserMetadata[FormerPermissionsMetadataName] = item
	}
	object, err := e.Store.Upload(ctx, upload)
	return keytable.NewVersion(&object), err
}

// NewUpload describes the export of source to key, whose current version is replaced. The caller sets its condition.
func NewUpload(key string, source *namespace.ExportSource, nonce uint64, replaced model.VersionID) *content.Upload {
	upload := &content.Upload{
		Key: key, Snapshot: &source.Snapshot, Origin: findOrigin(source), Replaced: source.Sync.Replaced,
		KeepAttributes: source.NeedsMetadata,
		Fallbacks:      source.Sync.Fallbacks, EncryptionSources: source.EncryptionSources,
		UserMetadata: map[string]string{
			ExportMetadataName:     formatExportID(key, nonce) + ":" + string(replaced),
			authorMetadataName:     formatAuthor(&source.Sync),
			boundaryMetadataName:   formatBoundary(key, source, replaced),
			copyOriginMetadataName: formatCopyOrigin(key, source),
		},
	}
	upload.UserMetadata[keymap.PendingOwnerMetadataName] = "" // The origin can have it.
	if source.Snapshot.Stat.PendingPermissions != nil {
		upload.UserMetadata[keymap.PendingOwnerMetadataName] = "true"
	}
	return upload
}

// findOrigin returns the version that has the metadata of the file itself, or nil.
func findOrigin(source *namespace.ExportSource) *model.ObjectRef {
	if source.Sync.Source != nil {
		return source.Sync.Source
	}
	for _, extent := range source.Snapshot.Extents {
		if extent.Object != nil {
			return extent.Object
		}
	}
	return nil
}
