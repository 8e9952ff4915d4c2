package engine

import (
	"context"
	"log/slog"
	"net/url"
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/content"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// maxPathMetadataBytes keeps the headers of a copy within the 8 KB that S3 accepts.
	maxPathMetadataBytes = 1024
	ownerModeMask        = 0o700
)

// exportRetainedCopy is ExportKey for the key of a retained copy. Only one content can ever have that key, so the
// write needs no intent: a repeated one fails its condition, and a late one changes nothing.
func (e *Engine) exportRetainedCopy(ctx context.Context, key string) error {
	shard, query := keytable.GetShard(key, e.Caller.ShardCount()), &keytable.KeyQuery{Key: key}
	record, err := namespace.GetRetainedCopy.Call(ctx, e.Caller, shard, query)
	if status.Is(err, status.NotFound) {
		return nil
	}
	if err == nil && e.AdmitWrite != nil {
		err = e.AdmitWrite(key, record.Source.Snapshot.Stat.Size)
	}
	if err == nil {
		err = e.storeRetainedCopy(ctx, record, e.LookupName)
	}
	if err != nil {
		return err
	}
	_, err = namespace.FinishRetainedCopy.Call(ctx, e.Caller, shard, query)
	return err
}

// StoreRetainedCopy writes a pending copy of a suspended shard to the bucket, with access for its owner only.
func (e *Engine) StoreRetainedCopy(ctx context.Context, record *namespace.RetainedCopy) error {
	return e.storeRetainedCopy(ctx, record, nil)
}

// storeRetainedCopy returns nil once the bucket has record. lookupName may be nil.
func (e *Engine) storeRetainedCopy(ctx context.Context, record *namespace.RetainedCopy, lookupName NameLookup) error {
	source := &record.Source
	err := e.readUnknownPermissions(ctx, source)
	if err == nil {
		err = e.restrictToDirectories(ctx, record, lookupName)
	}
	if err == nil {
		err = e.addOriginalVersions(ctx, source)
	}
	if err != nil {
		return err
	}
	err = e.uploadRetainedCopy(ctx, record)
	if status.Is(err, status.DataLoss) || status.Is(err, status.Archived) {
		return e.storeReadableBytes(ctx, record, err)
	}
	return err
}

// checkCopiedBase precedes a write over the base of state. It fails if a copy needs that version and the store has
// archived it. A noncurrent version could expire before anybody restores it.
func (e *Engine) checkCopiedBase(ctx context.Context, state keyState) error {
	base := state.Record.Base
	if !state.Record.IsBaseCopied || base.Size == 0 {
		return nil
	}
	err := e.Store.ReadRange(ctx, base.MakeRef(state.Name), 0, make([]byte, 1))
	if status.Is(err, status.Archived) {
		return status.Errorf(status.Archived, "the object %q needs a copy before it is replaced: %v", state.Name, err)
	}
	if bucket.IsTransient(err) {
		return err
	}
	return nil // The export of the copy reports any other failure.
}

// storeReadableBytes follows an upload of record that failed with uploadErr. It leaves holes for the versions that a
// client has permanently deleted. A copy with archived bytes waits for their restore, unless it has bytes of a save.
func (e *Engine) storeReadableBytes(ctx context.Context, record *namespace.RetainedCopy, uploadErr error) error {
	snapshot := &record.Source.Snapshot
	isUnreadable := func(extent model.Extent) bool { return extent.Object != nil }
	if status.Is(uploadErr, status.DataLoss) {
		deleted, err := e.findDeletedVersions(ctx, &record.Source)
		if err != nil {
			return err
		}
		isUnreadable = deleted.HasExtent
	}
	hasSavedBytes := slices.ContainsFunc(snapshot.Extents, func(extent model.Extent) bool { return extent.Object == nil })
	if !slices.ContainsFunc(snapshot.Extents, isUnreadable) || status.Is(uploadErr, status.Archived) && !hasSavedBytes {
		return uploadErr // A missing chunk can return with its node.
	}
	slog.Warn("a retained copy omits the bytes of a deleted or archived version",
		"audit", true, "key", record.Key, "original_path", record.Conflict.OriginalPath, "error", uploadErr)
	snapshot.Extents = slices.DeleteFunc(snapshot.Extents, isUnreadable)
	if len(snapshot.Extents) == 0 {
		return nil
	}
	record.Conflict.Cause = namespace.CauseDeletedBase
	snapshot.Stat.Attributes.Mode &= ownerModeMask
	return e.uploadRetainedCopy(ctx, record)
}

func (e *Engine) uploadRetainedCopy(ctx context.Context, record *namespace.RetainedCopy) error {
	_, err := e.Store.Upload(ctx, e.newRetainedUpload(record))
	if !status.Is(err, status.Stale) && !status.Is(err, status.DataLoss) {
		return err
	}
	existing, headErr := e.headListedObject(ctx, record.Key, "")
	switch {
	case headErr != nil:
		return headErr
	case existing != nil && existing.Size == record.Source.Snapshot.Stat.Size: // An earlier attempt has written it.
		return nil
	case status.Is(err, status.Stale):
		return status.Errorf(status.Unavailable, "write retained copy %q: %v", record.Key, err)
	}
	return err
}

func (e *Engine) newRetainedUpload(record *namespace.RetainedCopy) *content.Upload {
	upload := NewUpload(record.Key, &record.Source, e.GenerateNonce(), "")
	upload.Condition.IsByFormerOwner = e.hasLostOwnership()
	path := strings.ReplaceAll(url.PathEscape(record.Conflict.OriginalPath), "%2F", "/")
	if len(path) > maxPathMetadataBytes {
		path = ""
	}
	upload.UserMetadata[keymap.ConflictPathMetadataName] = path
	upload.UserMetadata[keymap.ConflictHostMetadataName] = url.PathEscape(record.Conflict.Host)
	upload.UserMetadata[keymap.ConflictCauseMetadataName] = record.Conflict.Cause
	return upload
}

// readUnknownPermissions completes a source that NeedsMetadata from its object. What no version states fails closed.
func (e *Engine) readUnknownPermissions(ctx context.Context, source *namespace.ExportSource) error {
	if !source.NeedsMetadata {
		return nil
	}
	private := Defaults{File: model.Attributes{Mode: 0o600}}
	stat := &source.Snapshot.Stat
	stat.Attributes.Mode, stat.Attributes.UID, stat.Attributes.GID = private.File.Mode, 0, 0
	source.NeedsMetadata = false
	origin := findOrigin(source)
	if origin == nil {
		return nil
	}
	object, err := e.headObject(ctx, origin.Key, origin.Version)
	if object == nil {
		return err
	}
	metadata, err := e.readMarkerAttributes(ctx, object, private)
	stat.Kind, stat.Attributes = metadata.Kind, metadata.Attributes
	return err
}

// restrictToDirectories removes from record the access that the directories above its source deny, since they do not
// protect the copy. They are unknown if lookupName is nil, or its directory has been removed.
func (e *Engine) restrictToDirectories(
	ctx context.Context, record *namespace.RetainedCopy, lookupName NameLookup,
) error {
	attributes := &record.Source.Snapshot.Stat.Attributes
	attributes.Mode &= 0o777
	if lookupName == nil {
		record.Source.RestrictToWriter()
		return nil
	}
	prefix, _ := keymap.SplitKey(record.Conflict.OriginalPath)
	isFound, err := restrictToPath(ctx, attributes, prefix, record.Directory, lookupName)
	if err != nil || isFound {
		return err
	}
	// The directory has moved, and can have left one that was private.
	attributes.Mode &= ownerModeMask
	directory, err := e.GetCurrentDirectory(ctx, record.Directory)
	if err == nil {
		isFound, err = restrictToPath(ctx, attributes, directory.Prefix, record.Directory, lookupName)
	}
	if !isFound {
		record.Source.RestrictToWriter()
	}
	return IgnoreStale(err)
}

// restrictToPath applies restrictToDirectory to file for each directory on the path to prefix, as far as that exists.
// It reports whether the path leads to directory id.
func restrictToPath(
	ctx context.Context, file *model.Attributes, prefix string, id model.InodeID, lookupName NameLookup,
) (isFound bool, _ error) {
	for location, names := model.RootRef.Location, keymap.EncodePrefix(prefix); ; names = names[1:] {
		stat, err := lookupName(ctx, location)
		isKnown := stat.PermissionSource == model.PermissionsOwn || stat.PermissionSource == model.PermissionsInherited
		if err != nil || stat.Kind != model.KindDirectory || !isKnown {
			return false, IgnoreStale(err)
		}
		restrictToDirectory(file, stat.Attributes)
		if len(names) == 0 {
			return stat.Inode == id, nil
		}
		location = model.Location{Directory: stat.Inode, Name: names[0]}
	}
}

// restrictToDirectory removes from file the access of each class of users that cannot all search directory.
func restrictToDirectory(file *model.Attributes, directory model.Attributes) {
	canGroupSearch := directory.Mode>>3&model.AccessSearch != 0
	canOthersSearch := directory.Mode&model.AccessSearch != 0
	if canGroupSearch && canOthersSearch {
		return
	}
	file.Mode &^= 0o007
	if !canGroupSearch || file.GID != directory.GID {
		file.Mode &^= 0o070
	}
	if !canGroupSearch && !canOthersSearch && file.UID != directory.UID {
		file.UID = 0 // The owner of the file could not reach it.
	}
}
