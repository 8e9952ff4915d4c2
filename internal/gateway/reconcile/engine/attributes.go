package engine

import (
	"cmp"
	"context"
	"strings"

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

// inheritFrom returns the defaults below a directory that has attributes of its own.
func (d Defaults) inheritFrom(attributes model.Attributes) Defaults {
	if attributes.GetPermissions() == d.Directory {
		return d
	}
	return Defaults{File: attributes.GetInheritedPermissions(model.KindFile), Directory: attributes.GetInheritedPermissions(model.KindDirectory)}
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
func (e *Engine) findDefaults(ctx context.Context, prefix string, lookupName NameLookup) (defaults Defaults, isFinal bool, err error) {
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
			defaults, isFinal = e.Defaults.inheritFrom(stat.Attributes), true
		case stat.PermissionSource == model.PermissionsUnknown:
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
	if err != nil || stat.PermissionSource != model.PermissionsUnknown {
		return stat, err
	}
	for {
		entry, err := e.GetSummary(ctx, location)
		if entry == nil {
			return model.Stat{}, err
		}
		if !entry.NeedsMetadata {
			return entry.Stat, nil
		}
		if err := e.fillMetadata(ctx, []bucketsync.EntrySummary{*entry}); err != nil {
			return model.Stat{}, err
		}
	}
}

// findFinalDefaults returns the defaults for the entries of directory id.
func (e *Engine) findFinalDefaults(ctx context.Context, id model.InodeID) (Defaults, error) {
	if e.LookupName == nil {
		return e.Defaults, nil
	}
	directory, err := e.GetCurrentDirectory(ctx, id)
	if err != nil {
		return Defaults{}, err
	}
	defaults, _, err := e.findDefaults(ctx, directory.Prefix, e.lookupWithMetadata)
	return defaults, err
}

// setImportAttributes sets the kind and the attributes of the import of object.
func (e *Engine) setImportAttributes(ctx context.Context, request *keytable.Import, object *bucket.Object) (err error) {
	defaults, isFinal := e.Defaults, true
	if request.Missing = object.Metadata.FindMissingAttributes(); request.Missing&protocol.SetPermissions != 0 {
		prefix, _ := keymap.SplitKey(object.Key)
		defaults, isFinal, err = e.findDefaults(ctx, prefix, e.LookupName)
	}
	request.Kind, request.Attributes = defaults.getAttributes(object)
	request.NeedsMetadata = !isFinal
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
		metadata.Missing = object.Metadata.FindMissingAttributes()
	} else if isDirectory {
		metadata.Attributes = d.Directory
	}
	return metadata
}

// setMetadata completes entries, which are in one directory. objects has an element for each of them.
func (e *Engine) setMetadata(ctx context.Context, entries []bucketsync.EntrySummary, objects []*bucket.Object) error {
	directory := entries[0].Location.Directory
	defaults, err := e.findFinalDefaults(ctx, directory)
	if err != nil {
		return err
	}
	batch := &bucketsync.MetadataBatch{Entries: make([]namespace.Metadata, len(entries))}
	err = e.runConcurrently(ctx, len(entries), metadataConcurrency, func(ctx context.Context, index int) error {
		batch.Entries[index] = defaults.makeMetadata(&entries[index], objects[index])
		if objects[index] == nil || !entries[index].Sync.HasUnreadPredecessor {
			return nil
		}
		return e.inheritFromPredecessors(ctx, &batch.Entries[index], cmp.Or(entries[index].Sync.ImportedSource, &objects[index].ObjectRef))
	})
	if err == nil {
		_, err = bucketsync.SetMetadata.Call(ctx, e.Caller, directory.Home(), batch)
	}
	return err
}
