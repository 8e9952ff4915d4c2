package engine

import (
	"context"
	"slices"
	"strings"
	"sync"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// Defaults are the permissions of new keys and prefixes that store none.
type Defaults struct{ File, Directory model.Attributes }

// InheritFrom returns the defaults below a directory that has attributes of its own.
func (d Defaults) InheritFrom(attributes model.Attributes) Defaults {
	if attributes.GetPermissions() == d.Directory {
		return d
	}
	return Defaults{
		File:      attributes.GetInheritedPermissions(model.KindFile),
		Directory: attributes.GetInheritedPermissions(model.KindDirectory),
	}
}

func isMarker(object *bucket.Object) bool {
	return strings.HasSuffix(object.Key, "/") && object.Size == 0
}

func (d Defaults) getAttributes(object *bucket.Object) (model.Kind, model.Attributes) {
	if isMarker(object) {
		return object.GetAttributes(d.Directory)
	}
	kind, attributes := object.GetAttributes(d.File)
	if kind == model.KindDirectory {
		kind = model.KindFile
	}
	return kind, attributes
}

// findDefaults returns the defaults under prefix, which come from the nearest directory that has its
// own permissions. They are not final if lookupName reports a nearer one as unknown.
func (e *Engine) findDefaults(
	ctx context.Context, prefix string, lookupName NameLookup,
) (defaults Defaults, isFinal bool, err error) {
	defaults, isFinal = e.Defaults, true
	if e.LookupName == nil {
		return defaults, isFinal, nil
	}
	for location, names := model.RootRef.Location, keymap.EncodePrefix(prefix); ; names = names[1:] {
		stat, err := lookupName(ctx, location)
		switch {
		case err != nil || stat.Kind != model.KindDirectory:
			return defaults, isFinal, IgnoreStale(err)
		case stat.PermissionSource == model.PermissionsOwn:
			defaults, isFinal = e.Defaults.InheritFrom(stat.Attributes), true
		case stat.PermissionSource == model.PermissionsUnknown || stat.PermissionSource == model.PermissionsUnreadable:
			isFinal = false
		}
		if len(names) == 0 {
			return defaults, isFinal, nil
		}
		location = model.Location{Directory: stat.Inode, Name: names[0]}
	}
}

// NameLookup returns the entry at a location, or the zero Stat.
type NameLookup func(context.Context, model.Location) (model.Stat, error)

// lookupWithMetadata is a NameLookup that reads the marker of a directory if necessary. That waits for
// the worker of the marker's key, so no procedure that takes a Key may use it.
func (e *Engine) lookupWithMetadata(ctx context.Context, location model.Location) (model.Stat, error) {
	stat, err := e.LookupName(ctx, location)
	if err != nil ||
		stat.PermissionSource != model.PermissionsUnknown && stat.PermissionSource != model.PermissionsUnreadable {
		return stat, err
	}
	for hasTried := false; ; hasTried = true {
		entry, err := e.GetSummary(ctx, location)
		if entry == nil {
			return model.Stat{}, err
		}
		if !entry.NeedsMetadata {
			return entry.Stat, nil
		}
		if hasTried && entry.Sync.IsUnreadable {
			entry.Stat.PermissionSource = model.PermissionsUnreadable
			return entry.Stat, nil
		}
		if err := e.fillMetadata(ctx, []bucketsync.EntrySummary{*entry}); err != nil {
			return model.Stat{}, err
		}
	}
}

// inheritance is what the unread entries of one directory inherit.
type inheritance struct {
	defaults Defaults
	// isFinal is false if the store withholds a marker.
	isFinal bool
	// getHistory makes a query at its first call.
	getHistory func() (permissionHistory, error)
}

// findUnreadInheritance returns the inheritance of directory id.
func (e *Engine) findUnreadInheritance(ctx context.Context, id model.InodeID) (*inheritance, error) {
	var prefix string
	found := &inheritance{defaults: e.Defaults, isFinal: true}
	found.getHistory = sync.OnceValues(func() (permissionHistory, error) { return e.readPermissionHistory(ctx, prefix) })
	if e.LookupName == nil {
		return found, nil
	}
	directory, err := e.GetCurrentDirectory(ctx, id)
	if err != nil {
		return nil, err
	}
	prefix, lookupName := directory.Prefix, e.lookupWithMetadata
	found.defaults, found.isFinal, err = e.findDefaults(ctx, prefix,
		func(ctx context.Context, location model.Location) (model.Stat, error) {
			stat, err := lookupName(ctx, location)
			if stat.PermissionSource == model.PermissionsUnreadable { // each directory below it would read that marker again
				lookupName = e.LookupName
			}
			return stat, err
		})
	return found, err
}

// setImportAttributes sets the kind and the attributes of the import of object. isCurrent means that this attempt has
// found it to be the current version.
func (e *Engine) setImportAttributes(
	ctx context.Context, request *keytable.Import, object *bucket.Object, isCurrent bool,
) (err error) {
	defaults, isFinal := e.Defaults, true
	var directory model.Stat
	if request.Missing = object.Metadata.FindMissingAttributes(); request.Missing&protocol.SetPermissions != 0 {
		prefix, _ := keymap.SplitKey(object.Key)
		defaults, isFinal, err = e.findDefaults(ctx, prefix,
			func(ctx context.Context, location model.Location) (_ model.Stat, err error) {
				directory, err = e.LookupName(ctx, location)
				return directory, err
			})
	}
	request.Kind, request.Attributes = defaults.getAttributes(object)
	if err == nil && isMarker(object) && object.Refusal == nil &&
		directory.PermissionSource == model.PermissionsInherited {
		var metadata *namespace.Metadata
		metadata, err = e.readMarkerAttributes(ctx, object, defaults)
		request.HasSkippedPermissions = request.Missing != metadata.Missing
		request.Attributes, request.Missing = metadata.Attributes, metadata.Missing
	}
	if err == nil && isMarker(object) && isCurrent && directory.PermissionSource == model.PermissionsOwn {
		err = e.checkNewerMarker(ctx, object)
	}
	request.NeedsMetadata, request.IsUnreadable = !isFinal, object.Refusal != nil
	if request.IsUnreadable && request.Mode.IsRecovery() { // a conflict copy does not read its metadata again
		request.Attributes.Mode, request.Missing, request.IsUnreadable = 0, request.Missing&^protocol.SetMode, false
	}
	return err
}

// checkNewerMarker fails with errChanged if a marker that states permissions has replaced object, which lacks some. The
// directory can have been created with those of the newer marker, but a move of object would copy those of older ones.
func (e *Engine) checkNewerMarker(ctx context.Context, object *bucket.Object) error {
	current, err := e.headListedObject(ctx, object.Key, "")
	if current != nil && current.Version != object.Version &&
		^current.Metadata.FindMissingAttributes()&protocol.SetPermissions != 0 {
		return errChanged
	}
	return err
}

// describeMarker completes request, the import of object, with what only the import of a marker needs.
func (e *Engine) describeMarker(ctx context.Context, request *keytable.Import, object *bucket.Object) error {
	switch {
	case !isMarker(object) || request.IsUnreadable:
		return nil
	case request.Mode == keytable.ImportShadowed:
		return e.describeShadowedMarker(ctx, request, object)
	case request.Mode.IsRecovery():
		return nil
	}
	metadata := &namespace.Metadata{Attributes: request.Attributes, Missing: request.Missing}
	err := e.applyFormerRecord(ctx, object.Key, metadata)
	if metadata.HasDirectoryRecord {
		request.Attributes, request.Missing, request.HasDirectoryRecord = metadata.Attributes, metadata.Missing, true
		request.NeedsMetadata, request.Skipped = false, nil
	}
	return err
}

// makeMetadata returns what completes entry. object stores its attributes, or is nil.
func (d Defaults) makeMetadata(entry *bucketsync.EntrySummary, object *bucket.Object) namespace.Metadata {
	metadata := namespace.Metadata{
		File: model.FileRef{Location: entry.Location, Inode: entry.Stat.Inode}, Revision: entry.Stat.Revision,
		Kind: entry.Stat.Kind, Attributes: d.File, Missing: ^protocol.AttributeMask(0),
	}
	isDirectory := entry.Stat.Kind == model.KindDirectory
	if object != nil && isMarker(object) == isDirectory {
		metadata.Kind, metadata.Attributes = d.getAttributes(object)
		metadata.Missing, metadata.IsReplica = object.Metadata.FindMissingAttributes(), object.IsReplica
	} else if isDirectory {
		metadata.Attributes = d.Directory
	}
	if entry.Sync.KeepsPermissions {
		(metadata.Missing & protocol.SetPermissions).Copy(&metadata.Attributes, &entry.Stat.Attributes)
	}
	return metadata
}

// setMetadata completes entries, which are in one directory. objects has an element for each of them.
func (e *Engine) setMetadata(ctx context.Context, entries []bucketsync.EntrySummary, objects []*bucket.Object) error {
	directory := entries[0].Location.Directory
	var inherited *inheritance
	var err error
	if slices.ContainsFunc(entries, func(entry bucketsync.EntrySummary) bool { return !IsUnverified(&entry) }) {
		inherited, err = e.findUnreadInheritance(ctx, directory)
	}
	if err != nil {
		return err
	}
	batch := &bucketsync.MetadataBatch{Entries: make([]namespace.Metadata, len(entries))}
	err = e.runConcurrently(ctx, len(entries), metadataConcurrency, func(ctx context.Context, index int) (err error) {
		metadata := &batch.Entries[index]
		if entries[index].Sync.HasUnreadPredecessor {
			_, err = e.adoptFormerSave(ctx, objects[index])
		}
		if err != nil {
			return err
		}
		if IsUnverified(&entries[index]) {
			*metadata, err = e.describeUnverified(ctx, &entries[index], objects[index])
			return err
		}
		*metadata, err = e.describeEntry(ctx, &entries[index], objects[index], inherited)
		if err != nil || metadata.IsUnreadable || entries[index].Stat.Kind != model.KindDirectory || e.Permissions == nil {
			return err
		}
		subdirectory, err := e.getDirectory(ctx, entries[index].Stat.Inode)
		if err != nil {
			return IgnoreStale(err)
		}
		if objects[index] == nil && !entries[index].Sync.KeepsPermissions {
			err = e.applyDeletedMarker(ctx, subdirectory, metadata)
		}
		if err != nil {
			return err
		}
		return e.applyFormerRecord(ctx, subdirectory.Prefix, metadata)
	})
	hasNews := false
	for index := range entries {
		hasNews = hasNews || !batch.Entries[index].IsUnreadable || !entries[index].Sync.IsUnreadable
	}
	if err == nil && hasNews {
		_, err = bucketsync.SetMetadata.Call(ctx, e.Caller, directory.Home(), batch)
	}
	return err
}

// describeEntry is makeMetadata, with the writer of object and the permissions that it has kept or inherited earlier.
func (e *Engine) describeEntry(
	ctx context.Context, entry *bucketsync.EntrySummary, object *bucket.Object, inherited *inheritance,
) (metadata namespace.Metadata, err error) {
	metadata = inherited.defaults.makeMetadata(entry, object)
	needsDefaults := metadata.Missing&protocol.SetPermissions != 0 && !entry.Sync.KeepsPermissions
	metadata.IsUnreadable = object != nil && object.Refusal != nil || needsDefaults && !inherited.isFinal
	if metadata.IsUnreadable {
		return metadata, nil
	}
	stored := metadata.Attributes
	if object != nil {
		metadata.Writer = e.identifyImportWriter(ctx, &entry.Sync, object)
	}
	hasPredecessor := object != nil && (needsDefaults && isMarker(object) || entry.Sync.HasUnreadPredecessor)
	if hasPredecessor {
		var repeated protocol.AttributeMask
		repeated, err = e.findRepeatedPermissions(ctx, object)
		metadata.Missing |= repeated
	}
	if hasPredecessor && err == nil {
		err = e.inheritUnreadPermissions(ctx, &metadata, &entry.Sync, &object.ObjectRef)
	}
	if err == nil && needsDefaults && metadata.Missing&protocol.SetPermissions != 0 {
		err = e.inheritFormerPermissions(ctx, inherited, &metadata, entry, object)
	}
	if err == nil && object != nil && (hasPredecessor || metadata.Attributes != stored) {
		e.storeUnreadPermissions(ctx, &metadata, object, inherited.defaults)
	}
	return metadata, err
}
