package recovery

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// causeRecovery is the cause of a conflict copy that holds a RecoveredSave.
	causeRecovery = namespace.CauseRecovery
	// A write under writeProbePrefix tells the refusal of one key from that of all writes.
	writeProbePrefix = keymap.ReservedPrefix + "recovery-probe-"
	// ownerModeMask restricts a copy outside the directory that protected its content.
	ownerModeMask = 0o700
)

// entryExporter runs one exportOrder.
type entryExporter struct {
	*Server
	caller shard.RecoveryCaller
	order  *exportOrder
	entry  *namespace.Entry
	// directory has the prefix of order.
	directory *namespace.Directory
	key       string
	result    exportResult
}

func (s *Server) newExporters(
	ctx context.Context, caller shard.RecoveryCaller, orders []exportOrder,
) ([]entryExporter, error) {
	var exporters []entryExporter
	err := readUncleared(ctx, caller.Leader, func(view *statemachine.View) {
		exporters = nil
		for index, order := range orders {
			if entry := namespace.LoadEntry(view, order.Location); entry != nil {
				directory := namespace.LoadParent(view, entry)
				if directory.Prefix != order.Prefix { // The move has not arrived, so the reads of its process are unknown.
					entry.Sync.PathImportIndex = new(uint64(0))
				}
				directory.Prefix = order.Prefix
				directory.Sync.UncheckedPrefixes = append(directory.Sync.UncheckedPrefixes, order.UncheckedPrefixes...)
				key := directory.GetKey(order.Location.Name, model.KindFile)
				exporters = append(exporters, entryExporter{
					s, caller, &orders[index], entry, directory, key, exportResult{Save: RecoveredSave{Key: key}},
				})
			}
		}
	})
	if err == nil && len(exporters) < len(orders) {
		err = status.Errorf(status.InvalidArgument, "another run of duplexfs recover has cleared shard %d", caller.Shard)
	}
	return exporters, err
}

func (s *Server) exportEntries(
	ctx context.Context, caller shard.RecoveryCaller, orders []exportOrder,
) (results []exportResult, err error) {
	exporters, err := s.newExporters(ctx, caller, orders)
	if err == nil {
		err = admin.RunConcurrently(ctx, exporters, func(ctx context.Context, exporter *entryExporter) error {
			return exporter.exportEntry(ctx)
		})
	}
	for index := range exporters {
		results = append(results, exporters[index].result)
	}
	if err == nil &&
		slices.ContainsFunc(results, func(result exportResult) bool { return result.Save.RefusalCause != "" }) {
		err = s.probeWrites(ctx)
	}
	return results, err
}

func (s *Server) probeWrites(ctx context.Context) error {
	probe, err := s.Bucket.Put(ctx, fmt.Sprint(writeProbePrefix, rand.Uint64()), nil, bucket.Condition{})
	if err != nil {
		return status.Errorf(status.GetCode(err), "the bucket accepts no write: %v", err)
	}
	_ = s.Bucket.RemoveReservedVersion(ctx, probe.Key, probe.Version) // a policy need not permit this
	return nil
}

func (e *entryExporter) exportEntry(ctx context.Context) (err error) {
	source, save := e.directory.MakeExportSource(e.entry, e.key), &e.result.Save
	if e.order.Location.Name == "" {
		source.Snapshot.Stat.Kind = model.KindDirectory
		if err = e.exportMarker(ctx, source); admin.IsKeyRefused(err) {
			save.RefusalCause, err = err.Error(), nil
		}
		return err
	}
	if err := e.protectReplacement(ctx, source); err != nil {
		return err
	}
	if e.result.Stored, err = e.exportFile(ctx, source); admin.IsKeyRefused(err) {
		save.RefusalCause = err.Error()
		e.result.Stored, err = e.keepRefusedFile(ctx, *source)
	}
	if conflict := e.entry.Conflict; conflict != nil && isDraftCopy(conflict) && e.result.Stored != nil {
		_, name := keymap.SplitKey(conflict.OriginalPath)
		save.Key, save.ConflictKey = e.order.Prefix+keymap.DecodeName(name), e.result.Stored.Key
	}
	if admin.IsKeyRefused(err) || status.Is(err, status.DataLoss) {
		save.LossCause = err.Error()
		slog.Warn("save lost", "audit", true, "path", save.Key, "host", source.Sync.Host, "cause", save.LossCause)
		if err = e.keepReadableParts(ctx, *source); admin.IsKeyRefused(err) || status.Is(err, status.DataLoss) {
			return nil
		}
	}
	return err
}

func isDraftCopy(conflict *namespace.Conflict) bool {
	return conflict.Cause == namespace.CauseUnpublishedDraft || conflict.Cause == namespace.CauseLostDirectory
}

// exportFile stores source under its key or, if another version keeps that, as a conflict copy.
func (e *entryExporter) exportFile(ctx context.Context, source *namespace.ExportSource) (*model.ObjectRef, error) {
	if isDeleted, err := e.Syncer.IsDeletedBeforeRename(ctx, source); err != nil {
		return nil, err
	} else if isDeleted {
		return e.storeConflictCopy(ctx, e.order.Prefix, source)
	}
	replaceable, err := e.order.Replaceable, e.keepUnseenImport(ctx, source)
	if err == nil && e.order.NeedsBackup {
		err = e.backUpVersion(ctx, replaceable)
	}
	if admin.IsKeyRefused(err) || status.Is(err, status.NotFound) || status.Is(err, status.DataLoss) {
		replaceable = nil
	} else if err != nil {
		return nil, err
	}
	if stored, err := e.storeSave(ctx, e.key, source, replaceable); err != nil || stored != nil {
		return stored, err
	}
	return e.storeConflictCopy(ctx, e.order.Prefix, source)
}

func (e *entryExporter) backUpVersion(ctx context.Context, version *model.ObjectRef) error {
	object, err := e.Bucket.Head(ctx, version.Key, version.Version)
	if err != nil {
		return err
	}
	object.ObjectRef = *version
	return e.backUpObject(ctx, object)
}

// backUpObject stores its row of the report itself, because a later run cannot tell that object was replaced.
func (e *entryExporter) backUpObject(ctx context.Context, object *bucket.Object) (err error) {
	version, source := &object.ObjectRef, &namespace.ExportSource{Sync: namespace.EntrySync{Host: causeRecovery}}
	stat := &source.Snapshot.Stat
	stat.Kind, stat.Attributes = object.GetAttributes(model.Attributes{Mode: 0o600})
	stat.Attributes.Mode &= ownerModeMask
	stat.Inode, stat.ChangeTime = model.InodeID(xxhash.Sum64String(string(version.Version))),
		object.LastModified.UnixNano()
	setSourceVersion(source, version)
	if e.result.Backup, err = e.storeCopy(ctx, e.order.Prefix, source, nil); err != nil {
		return err
	}
	row := makeExceptionRow(backupRowPrefix+e.result.Backup.Key, RecoveredSave{
		Key: version.Key, ConflictKey: e.result.Backup.Key,
	})
	return storeReportRows(ctx, e.caller, row)
}

// setSourceVersion gives source the bytes and the metadata of version.
func setSourceVersion(source *namespace.ExportSource, version *model.ObjectRef) {
	source.Sync.Source, source.Snapshot.Stat.Size, source.Snapshot.Extents = version, version.Size, nil
	if version.Size > 0 {
		source.Snapshot.Extents = model.Extents{{Length: version.Size, Object: version}}
	}
}

// keepRefusedFile leaves the bytes of source at the key of their last export, or else stores them where the store
// accepts them.
func (e *entryExporter) keepRefusedFile(ctx context.Context, source namespace.ExportSource) (*model.ObjectRef, error) {
	if version := source.Sync.Source; version != nil && source.Sync.Revision == source.Snapshot.Stat.Revision {
		if current, err := e.headRecoveredKey(ctx, version.Key); err != nil && !admin.IsKeyRefused(err) {
			return nil, err
		} else if err == nil && bucket.IsSameVersion(&current.ObjectRef, version) {
			e.result.Save.SourceKey = version.Key
			return version, storeAnnotations(ctx, e.caller, e.entry.MakeAnnotation(version.Key))
		}
	}
	stored, err := e.storeInNearestDirectory(ctx, source)
	if admin.IsKeyRefused(err) { // the metadata that the copy would inherit can be unreadable
		source.Sync.Source, source.Sync.Replaced, source.Sync.Fallbacks, source.Sync.OriginalKey = nil, nil, nil, ""
		source.Snapshot.Stat.Attributes.Mode &= ownerModeMask
		return e.storeInNearestDirectory(ctx, source)
	}
	return stored, err
}

// keepReadableParts handles a save with unreadable bytes. If those are in the bucket, the written ones
// become a conflict copy with holes. Otherwise the file gets its last exported version.
func (e *entryExporter) keepReadableParts(ctx context.Context, source namespace.ExportSource) error {
	written := source
	written.Sync.Source, written.Sync.Replaced, written.Sync.Fallbacks, written.Sync.OriginalKey = nil, nil, nil, ""
	written.Snapshot.Stat.Attributes.Mode &= ownerModeMask
	written.Snapshot.Extents = slices.DeleteFunc(slices.Clone(source.Snapshot.Extents), func(extent model.Extent) bool {
		return extent.Object != nil
	})
	if len(written.Snapshot.Extents) == 0 {
		return nil
	}
	_, err := e.storeInNearestDirectory(ctx, written)
	if version := source.Sync.Source; status.Is(err, status.DataLoss) && version != nil && version.Key != e.key {
		setSourceVersion(&source, version)
		_, err = e.exportFile(ctx, &source)
	}
	return err
}

// storeInNearestDirectory stores a conflict copy in the entry's directory, or in the nearest ancestor that accepts it.
func (e *entryExporter) storeInNearestDirectory(
	ctx context.Context, source namespace.ExportSource,
) (*model.ObjectRef, error) {
	for prefix := e.order.Prefix; ; prefix, _ = keymap.SplitKey(strings.TrimSuffix(prefix, "/")) {
		if stored, err := e.storeConflictCopy(ctx, prefix, &source); !admin.IsKeyRefused(err) || prefix == "" {
			return stored, err
		}
		source.NeedsMetadata = false
		source.Snapshot.Stat.Attributes.Mode &= ownerModeMask
	}
}

func (e *entryExporter) storeConflictCopy(
	ctx context.Context, prefix string, source *namespace.ExportSource,
) (*model.ObjectRef, error) {
	restricted := *source
	err := e.restrictToCurrentVersion(ctx, &restricted)
	if err != nil {
		return nil, err
	}
	stored, err := e.storeCopy(ctx, prefix, &restricted, e.entry.ExtendedAttributes)
	if err == nil {
		e.result.Save.ConflictKey = stored.Key
	}
	return stored, err
}

// storeCopy stores source under the first conflict name in prefix that is vacant or has the same bytes.
func (e *entryExporter) storeCopy(
	ctx context.Context, prefix string, source *namespace.ExportSource, attributes []model.ExtendedAttribute,
) (stored *model.ObjectRef, err error) {
	directory := namespace.Directory{Prefix: prefix, KeyLimit: e.directory.KeyLimit}
	for attempt := 0; stored == nil; attempt++ {
		if stored, err = e.storeSave(ctx, directory.FormatConflictKey(e.order.Location.Name, source, attempt), source,
			&model.ObjectRef{}); err != nil {
			return nil, err
		}
	}
	conflict := &namespace.Conflict{
		OriginalPath: keymap.EncodePath(e.key), Host: source.Sync.Host, Cause: causeRecovery,
		Time: time.Now().UnixNano(),
	}
	if prefix != e.order.Prefix {
		conflict.Cause = namespace.CauseLostDirectory
	}
	return stored, storeAnnotations(ctx, e.caller, namespace.Annotation{
		Path: stored.Key, ExtendedAttributes: attributes, Conflict: conflict,
	})
}

// storeSave returns the current version of key if that has the bytes of source afterwards, and nil
// otherwise. It writes only while replaceable, which may be nil, is current.
func (s *Server) storeSave(
	ctx context.Context, key string, source *namespace.ExportSource, replaceable *model.ObjectRef,
) (*model.ObjectRef, error) {
	for {
		current, err := s.headRecoveredKey(ctx, key)
		if err != nil {
			return nil, err
		}
		if replaceable == nil || !bucket.IsSameVersion(&current.ObjectRef, replaceable) {
			if isEqual, err := s.hasSameBytes(ctx, &source.Snapshot, &current.ObjectRef); !isEqual {
				return nil, err
			}
			return &current.ObjectRef, nil
		}
		if stored, err := s.replaceVersion(ctx, key, source, current, nil); !status.Is(err, status.Stale) {
			return stored, err
		}
	}
}

// replaceVersion gives a marker the list former, unless that is empty.
func (s *Server) replaceVersion(
	ctx context.Context, key string, source *namespace.ExportSource, current *bucket.Object,
	former []namespace.FormerPermissions,
) (*model.ObjectRef, error) {
	upload, err := s.Syncer.PrepareUpload(ctx, key, *source, current.Version)
	if err == nil {
		err = s.recordWrite(ctx, keytable.DirectWrite{Key: key})
	}
	if err != nil {
		return nil, err
	}
	if len(former) > 0 && s.Node.Router().Topology().GetClusterVersion() >= 5 {
		upload.UserMetadata[engine.FormerPermissionsMetadataName] = engine.FormatPermissionList(former)
	}
	upload.Condition.ETag = current.ETag
	stored, err := retryKeyRequest(ctx, s, key, func() (model.ObjectRef, error) {
		return s.Content.Upload(ctx, upload)
	})
	if status.Is(err, status.Stale) && !bucket.IsWriteConflict(err) { // The callers repeat a stale write.
		if next, headErr := s.headRecoveredKey(ctx, key); headErr == nil &&
			bucket.IsSameVersion(&next.ObjectRef, &current.ObjectRef) {
			err = status.Errorf(status.Unsupported, "the store refuses a condition that the key meets: %v", err)
		}
	}
	if err != nil {
		return nil, err
	}
	return &stored, nil
}

// hasSameBytes is false if either side is unreadable.
func (s *Server) hasSameBytes(
	ctx context.Context, snapshot *model.Snapshot, version *model.ObjectRef,
) (isEqual bool, err error) {
	isEqual = version.Version != "" && version.Size == snapshot.Stat.Size
	for start := uint64(0); isEqual && start < version.Size; start += chunkref.MaxSize {
		isEqual, err = s.CompareRange(ctx, snapshot.Extents, version, start, min(start+chunkref.MaxSize, version.Size))
	}
	if admin.IsKeyRefused(err) || status.Is(err, status.DataLoss) {
		return false, nil
	}
	return isEqual, err
}

// exportMarker makes no conflict copy. If the order of the two markers is unknown, the directory gets permissions
// that expose neither.
func (e *entryExporter) exportMarker(ctx context.Context, source *namespace.ExportSource) error {
	for {
		current, err := e.headRecoveredKey(ctx, e.key)
		if err != nil {
			return err
		}
		if replaceable := e.order.Replaceable; replaceable == nil || e.order.NeedsBackup ||
			!bucket.IsSameVersion(&current.ObjectRef, replaceable) {
			if needsWrite, err := e.mergePermissions(ctx, source, current); err != nil {
				return err
			} else if !needsWrite {
				e.result.Stored = &current.ObjectRef
				return nil
			}
		}
		former, err := e.listFormerPermissions(ctx, source, current)
		if err != nil {
			return err
		}
		if e.result.Stored, err = e.replaceVersion(ctx, e.key, source, current, former); !status.Is(err, status.Stale) {
			return err
		}
	}
}

// mergePermissions restricts the marker source to the permissions of current, and reports whether it must replace that.
func (e *entryExporter) mergePermissions(
	ctx context.Context, source *namespace.ExportSource, current *bucket.Object,
) (bool, error) {
	attributes := &source.Snapshot.Stat.Attributes
	if current.Version == "" && e.order.IsDeletedLater && !source.NeedsMetadata {
		plan := &markerPlan{permissions: attributes.GetPermissions()}
		err := e.restrictRemovedMarker(ctx, plan, current)
		e.applyMarkerPlan(attributes, plan)
		return true, err
	}
	if current.Version == "" || current.Size > 0 || current.Refusal != nil {
		return current.Version == "", current.Refusal
	}
	if version := source.Sync.Source; source.NeedsMetadata && version != nil {
		marker, err := e.Bucket.Head(ctx, version.Key, version.Version)
		if status.Is(err, status.NotFound) {
			return false, nil
		} else if err != nil {
			return false, err
		} else if !hasPermissions(marker) {
			return false, marker.Refusal
		}
		_, *attributes = marker.GetAttributes(*attributes)
		source.NeedsMetadata = false
	}
	if !hasPermissions(current) {
		return true, nil
	}
	_, stored := current.GetAttributes(*attributes)
	if stored.GetPermissions() != attributes.GetPermissions() {
		isSuperseded, err := e.isMarkerSuperseded(ctx, source)
		if isSuperseded || err != nil {
			return false, err
		}
		plan := &markerPlan{permissions: attributes.GetPermissions()}
		plan.restrictTo(stored, "its marker")
		e.applyMarkerPlan(attributes, plan)
	}
	return stored.GetPermissions() != attributes.GetPermissions(), nil
}

func (e *entryExporter) applyMarkerPlan(attributes *model.Attributes, plan *markerPlan) {
	e.result.Save.LossCause = plan.lossCause
	protocol.SetPermissions.Copy(attributes, &plan.permissions)
}

// intersectModes returns the mode of a directory that had surviving and whose marker has stored, and its
// RecoveredSave.LossCause.
func intersectModes(surviving, stored model.Attributes) (mode uint32, lossCause string) {
	return surviving.Mode&stored.Mode | (surviving.Mode|stored.Mode)&syscall.S_ISVTX,
		fmt.Sprintf("the directory had %s and its marker %s; it keeps the mode bits that both have",
			formatPermissions(surviving), formatPermissions(stored))
}

func formatPermissions(attributes model.Attributes) string {
	return fmt.Sprintf("%d:%d %04o", attributes.UID, attributes.GID, attributes.Mode)
}

func hasPermissions(marker *bucket.Object) bool {
	return ^marker.Metadata.FindMissingAttributes()&protocol.SetPermissions != 0
}

// deleteVersions deletes those of versions that are current, and returns the ones that remain so.
func (s *Server) deleteVersions(ctx context.Context, versions []model.ObjectRef) (undeleted []UndeletedKey, err error) {
	var mutex sync.Mutex
	err = admin.RunConcurrently(ctx, versions, func(ctx context.Context, version *model.ObjectRef) error {
		err := s.deleteIfCurrent(ctx, version)
		if !admin.IsKeyRefused(err) && !status.Is(err, status.NotEmpty) {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		undeleted = append(undeleted, UndeletedKey{version.Key, err.Error()})
		return nil
	})
	if err == nil && len(undeleted) > 0 {
		err = s.probeWrites(ctx)
	}
	return undeleted, err
}

func (s *Server) deleteIfCurrent(ctx context.Context, version *model.ObjectRef) error {
	current, err := s.headRecoveredKey(ctx, version.Key)
	if err != nil || !bucket.IsSameVersion(&current.ObjectRef, version) {
		return err
	}
	if isMarkerVersion(version) {
		page, err := s.Bucket.List(ctx, bucket.ListRequest{Prefix: version.Key, Limit: 2})
		if err != nil {
			return err
		}
		if page.IsTruncated ||
			slices.ContainsFunc(page.Versions, func(other bucket.Version) bool { return other.Key != version.Key }) {
			return status.Errorf(status.NotEmpty, "the marker has the permissions for the keys that remain below it")
		}
	}
	marker, err := retryKeyRequest(ctx, s, version.Key, func() (model.VersionID, error) {
		return s.Bucket.Delete(ctx, version.Key, bucket.Condition{ETag: version.ETag})
	})
	if err != nil {
		return engine.IgnoreStale(err)
	}
	return s.recordWrite(ctx, keytable.DirectWrite{Key: version.Key, Marker: marker, Deleted: version.Version})
}

func isMarkerVersion(version *model.ObjectRef) bool {
	return version.Size == 0 && strings.HasSuffix(version.Key, "/")
}
