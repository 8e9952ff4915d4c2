package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// A new cluster knows none of the former one's race windows, but the history of a key shows an export and the write
// that has replaced it. See journal/bugs/bounded-memory-of-races.md.

// getFormerWriteBound returns the zero time if no former export can need a retained copy.
func (e *Engine) getFormerWriteBound() time.Time {
	if e.GetFormerWriteBound == nil || e.RaceWindow == (RaceWindow{}) {
		return time.Time{}
	}
	return e.GetFormerWriteBound()
}

// adoptFormerSaveBeforeImport is adoptFormerSave for the import of object, which may be nil. It fails with errChanged
// once the record has that save.
func (e *Engine) adoptFormerSaveBeforeImport(
	ctx context.Context, state keyState, object *bucket.Object, request *keytable.Import,
) error {
	if object == nil || state.Record.History != nil || !request.MayHavePredecessor {
		return nil
	}
	isDiscovery := request.Mode == keytable.ImportCurrent && !state.Record.Base.Exists()
	if !isDiscovery && !e.isWithinRaceWindow(e.getFormerWriteBound(), object.LastModified, object.Size) {
		return nil
	}
	isAdopted, err := e.adoptFormerSave(ctx, object)
	if isAdopted {
		return errChanged
	}
	return err
}

// adoptFormerSaveBeforeMove is adoptFormerSave for the object of source, if no host has used that before its export.
func (e *Engine) adoptFormerSaveBeforeMove(ctx context.Context, source *namespace.ExportSource) error {
	moved := source.Sync.Source
	if moved == nil || !source.NeedsMetadata || !source.Sync.HasUnreadPredecessor || e.getFormerWriteBound().IsZero() {
		return nil
	}
	object, err := e.headListedObject(ctx, moved.Key, moved.Version)
	if err == nil {
		_, err = e.adoptFormerSave(ctx, object)
	}
	return err
}

// retainSaveOfVacatedKey makes the retained copy of object, the keytable.FormerSave of state, if a program has taken
// the file from that key. Its directories can have left too, so the copy is private, and no import recreates them.
func (e *Engine) retainSaveOfVacatedKey(
	ctx context.Context, state keyState, object *bucket.Object,
) (isRetained bool, _ error) {
	source, err := e.readSource(ctx, state.Name, 0)
	if err != nil || !state.Record.Base.Exists() ||
		source.File.Inode != 0 && (source.Sync.Source == nil || source.Sync.Source.Key == state.Name) {
		return false, err
	}
	root, err := e.getDirectory(ctx, model.RootDirectory)
	if err != nil {
		return false, err
	}
	host := cmp.Or(DescribeExport(object).Host, namespace.BucketHost)
	record := &namespace.RetainedCopy{
		Key: keymap.MakeRetainedKeys(state.Name, root.KeyLimit).FormatKey(
			object.LastModified.UnixNano(), host, hashKeyVersion(state.Name, object.Version)), // A retry has the same key.
		Conflict: namespace.Conflict{OriginalPath: state.Name, Host: host, Cause: namespace.CauseObjectWrite},
	}
	record.Source.NeedsMetadata, record.Source.Sync.Source = true, &object.ObjectRef
	record.Source.Snapshot = model.Snapshot{
		Stat:    model.Stat{Kind: model.KindFile, Size: object.Size},
		Extents: model.Extents{{Length: object.Size, Object: &object.ObjectRef}},
	}
	return true, e.StoreRetainedCopy(ctx, record)
}

func (e *Engine) isWithinRaceWindow(exportTime, writeTime time.Time, writeSize uint64) bool {
	return writeTime.Before(exportTime.Add(e.RaceWindow.GetDuration(writeSize) + namespace.WriteTimeResolution))
}

// adoptFormerSave records the last export below object, which may be nil, as a keytable.FormerSave if a former cluster
// wrote it, a write has replaced it within its race window, and the bucket has never had its retained copy.
func (e *Engine) adoptFormerSave(ctx context.Context, object *bucket.Object) (isAdopted bool, _ error) {
	exportID, _ := parseExportMetadata(object)
	if object == nil || exportID != "" || strings.HasSuffix(object.Key, "/") || e.getFormerWriteBound().IsZero() {
		return false, nil
	}
	reply, err := e.getRecord(ctx, object.Key)
	if err != nil || reply.Record.History != nil { // This cluster has written the key, or has adopted the save.
		return false, err
	}
	export, err := e.findReplacedFormerExport(ctx, object)
	if export == nil {
		return false, err
	}
	hasCopy, err := e.hasHadRetainedCopy(ctx, object.Key, export)
	if err != nil || hasCopy {
		return false, err
	}
	save := &keytable.FormerSave{
		Version: export.Version, Save: keytable.ExportedSave{MayOverlapUpload: isMultipartETag(export.ETag)},
	}
	_, err = keytable.RecordDirectWrite.Call(ctx, e.Caller, keytable.GetShard(object.Key, e.Caller.ShardCount()),
		&keytable.DirectWrite{Key: object.Key, Save: save})
	return err == nil, err
}

// findReplacedFormerExport returns the last export below object if it meets the first two conditions of
// adoptFormerSave, or nil.
func (e *Engine) findReplacedFormerExport(ctx context.Context, object *bucket.Object) (*historyItem, error) {
	var history []historyItem // from object down to a delete marker
	err := e.Store.ScanHistory(ctx, object.Key, func(version *bucket.Version) bool {
		if len(history) == 0 && version.Version != object.Version {
			return true
		}
		if !version.IsDeleteMarker {
			item := historyItem{Version: keytable.NewVersion(&version.ObjectRef), writeTime: version.LastModified}
			history = append(history, item)
		}
		return !version.IsDeleteMarker && len(history) <= maxSpannedVersionCount
	})
	bound := e.getFormerWriteBound()
	canBeRacing := func(index int) bool {
		older, newer := &history[index], &history[index-1]
		return older.Size > 0 && older.writeTime.Before(bound) &&
			e.isWithinRaceWindow(older.writeTime, newer.writeTime, newer.Size)
	}
	for len(history) > 1 && !canBeRacing(len(history)-1) {
		history = history[:len(history)-1]
	}
	if err != nil || len(history) < 2 {
		return nil, err
	}
	for index := 1; index < len(history); index++ {
		export, err := e.getExportMetadata(ctx, object.Key, history[index].ID)
		if _, isRefusal := errors.AsType[refusalError](err); err != nil && !isRefusal { // No copy could read that version.
			return nil, err
		}
		if export.id != "" && canBeRacing(index) {
			return &history[index], nil
		}
		if export.id != "" {
			break
		}
	}
	return nil, nil
}

// hasHadRetainedCopy reports whether a retained copy of key, removed or not, has the bytes of version. If the store's
// ETags do not show that, the copy is repeated.
func (e *Engine) hasHadRetainedCopy(ctx context.Context, key string, version *historyItem) (bool, error) {
	root, err := e.getDirectory(ctx, model.RootDirectory)
	if err != nil {
		return false, err
	}
	retainedKeys := keymap.MakeRetainedKeys(key, root.KeyLimit)
	page, err := e.Store.ListVersions(ctx, bucket.VersionsRequest{Prefix: retainedKeys.ListingPrefix})
	if err != nil {
		return false, err
	}
	return slices.ContainsFunc(page.Versions, func(retained bucket.Version) bool {
		return retainedKeys.Contains(retained.Key) && retained.ETag == version.ETag && retained.Size == version.Size &&
			!retained.LastModified.Before(version.writeTime)
	}), nil
}
