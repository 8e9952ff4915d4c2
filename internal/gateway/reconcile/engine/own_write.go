package engine

import (
	"cmp"
	"context"
	"slices"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// Object clients copy the metadata of the versions that they read, so an export id alone does not
// identify a write of the gateway. That is the oldest version with the id.

// IsOwnWrite reports whether object, which may be nil, is the version that the export with nonce created.
// size is that of the export, or nil if it is unknown.
func (e *Engine) IsOwnWrite(ctx context.Context, object *bucket.Object, nonce uint64, size *uint64) (bool, error) {
	if object == nil || size != nil && object.Size != *size {
		return false, nil
	}
	if object.Refusal != nil {
		return false, refusalError{object.Refusal}
	}
	id, replaced := parseExportMetadata(object)
	if id != formatExportID(object.Key, nonce) {
		return false, nil
	}
	return e.isOriginalExport(ctx, object.Key, keytable.NewVersion(&object.ObjectRef), exportMetadata{id, replaced})
}

// isWriteOfIntent is IsOwnWrite without a listing if the reply has arrived, and only its outcome is not recorded yet.
// That is the usual state of a file that is saved several times a second.
func (e *Engine) isWriteOfIntent(ctx context.Context, object *bucket.Object, intent *keytable.Intent) (bool, error) {
	id, _ := parseExportMetadata(object)
	if id == intent.ID && e.HasCreatedVersion != nil && e.HasCreatedVersion(object.Key, object.Version) {
		return true, nil
	}
	return e.IsOwnWrite(ctx, object, intent.Nonce, &intent.Size)
}

// identifyWriter examines the source of a newly discovered file. A failed request gives keytable.WriterUnknown.
func (e *Engine) identifyWriter(ctx context.Context, object *bucket.Object) keytable.Writer {
	id, replaced := parseExportMetadata(object)
	if export := DescribeExport(object); id == "" || isMarker(object) || export.IsPermissionCopy() {
		return keytable.WriterObjectClient // A permission copy has the bytes of an object write.
	} else if export.Host == "" {
		return keytable.WriterUnknown // So can a version that only a directory move has copied.
	}
	if reply, err := e.getRecord(ctx, object.Key); err != nil {
		return keytable.WriterUnknown
	} else if record := &reply.Record; record.History != nil && record.History.Inode != 0 &&
		record.Base.ID == object.Version {
		return keytable.WriterObjectClient // A directory move has copied the discovered version before its first stat.
	}
	if isOriginal, _ := e.isOriginalExport(ctx, object.Key, keytable.NewVersion(&object.ObjectRef),
		exportMetadata{id, replaced}); !isOriginal {
		return keytable.WriterUnknown
	}
	return keytable.WriterGateway
}

// identifyImportWriter is identifyWriter for an entry that needs metadata. current is sync.Source, or nil if the caller
// has not read that.
func (e *Engine) identifyImportWriter(
	ctx context.Context, sync *namespace.EntrySync, current *bucket.Object,
) keytable.Writer {
	if imported := cmp.Or(sync.ImportedSource, sync.Source); imported != nil && !isVersion(current, imported) {
		if current, _ = e.headListedObject(ctx, imported.Key, imported.Version); current == nil || current.Refusal != nil {
			return keytable.WriterUnknown
		}
	}
	return e.identifyWriter(ctx, current)
}

// isOriginalExport is false if version has the metadata export only because an object client copied it.
func (e *Engine) isOriginalExport(
	ctx context.Context, key string, version keytable.Version, export exportMetadata,
) (bool, error) {
	history, err := e.readHistory(ctx, key, version.ID, export.replaced)
	if err != nil {
		return false, err
	}
	index := findHistoryIndex(history, version.ID)
	if index < 0 {
		return false, nil
	}
	e.prefetchExportMetadata(ctx, key, history[index+1:], func(int) bool { return true })
	for _, older := range history[index+1:] {
		if older.isMarker || older.ID == export.replaced && older.ID != bucket.NullVersion {
			continue
		}
		if other, err := e.getExportMetadata(ctx, key, older.ID); err != nil || other.id == export.id {
			return false, err
		}
	}
	return true, nil
}

// canBeRepeatedExport reports whether a load balancer can have created version by sending export again.
// The condition of an export holds twice if it keeps the ETag, as that of a chmod does.
func (e *Engine) canBeRepeatedExport(
	ctx context.Context, key string, version keytable.Version, export exportMetadata,
) (bool, error) {
	if export.replaced == "" {
		return false, nil
	}
	replaced, err := e.headListedObject(ctx, key, export.replaced)
	return replaced != nil && replaced.ETag == version.ETag, err
}

// findExport returns the oldest version in history with the export id, or the zero Version.
func (e *Engine) findExport(
	ctx context.Context, key string, history []historyItem, id string,
) (keytable.Version, error) {
	e.prefetchExportMetadata(ctx, key, history, func(int) bool { return true })
	for _, item := range slices.Backward(history) {
		if item.isMarker {
			continue
		}
		if export, err := e.getExportMetadata(ctx, key, item.ID); err != nil || export.id == id {
			return item.Version, err
		}
	}
	return keytable.Version{}, nil
}
