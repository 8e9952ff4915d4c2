package bucketsync

import (
	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

func markLocation(txn *statemachine.Txn, location *model.Location) (*wire.Empty, error) {
	directory, err := namespace.LoadDirectory(txn, location.Directory)
	if err == nil {
		namespace.MarkName(txn, directory, location.Name)
	}
	return nil, err
}

// getPrefixDirectory returns the directory id. It fails with status.Stale unless that has prefix.
func getPrefixDirectory(reader kv.Reader, id model.InodeID, prefix string) (*namespace.Directory, error) {
	directory, err := namespace.LoadDirectory(reader, id)
	if err == nil && directory.Prefix != prefix {
		return nil, status.Errorf(status.Stale, "directory %d has prefix %q, not %q", id, directory.Prefix, prefix)
	}
	return directory, err
}

// findComponentEntry returns the location of the file whose key ends in component, and the entry there or nil.
func findComponentEntry(
	reader kv.Reader, directory model.InodeID, component string,
) (model.Location, *namespace.Entry) {
	location := model.Location{Directory: directory, Name: keymap.EncodeFileName(component)}
	entry := namespace.LoadEntry(reader, location)
	if entry != nil && entry.IsDirectory() {
		location.Name = keymap.EncodeAlias(component)
		entry = namespace.LoadEntry(reader, location)
	}
	return location, entry
}

func getExportSource(view *statemachine.View, query *KeyLocation) (*namespace.ExportSource, error) {
	prefix, component := keymap.SplitKey(query.Key)
	directory, err := getPrefixDirectory(view, query.Directory, prefix)
	if err != nil {
		return nil, err
	}
	_, entry := findComponentEntry(view, directory.ID, component)
	if entry != nil && entry.State == namespace.EntryBusy {
		return nil, namespace.NewBusyError(entry.Stat.Inode)
	}
	if !entry.IsVisible() && query.Key == directory.Prefix {
		if entry = namespace.LoadMarker(view, directory.ID); entry != nil {
			entry.Stat.Kind = model.KindDirectory
		}
	}
	if !entry.IsVisible() || entry.Unsaved {
		return &namespace.ExportSource{}, nil
	}
	source := directory.MakeExportSource(entry, query.Key)
	entry.StatePendingPermissions(&source.Snapshot.Stat)
	return source, nil
}

func getExportSources(view *statemachine.View, query *KeyLocations) (*ExportSources, error) {
	reply := &ExportSources{Sources: make([]*namespace.ExportSource, len(query.Keys))}
	for index := range query.Keys {
		source, err := getExportSource(view, &query.Keys[index])
		if err == nil && len(source.Snapshot.Extents) <= 1 && source.Snapshot.Extents.CountInlineBytes() == 0 {
			reply.Sources[index] = source
		}
	}
	return reply, nil
}

// acceptsForwardedExport reports whether entry, which was renamed during export, can use it as the source of its own
// export.
func acceptsForwardedExport(txn *statemachine.Txn, entry *namespace.Entry, export *keytable.Export) bool {
	key := namespace.LoadParent(txn, entry).GetKey(entry.GetRef().Location.Name, model.KindFile)
	hasOwnVersion := entry.Sync.Source != nil && entry.Sync.Source.Key == key
	return !hasOwnVersion && !entry.Unsaved && export.Revision > entry.Stat.ImportRevision &&
		export.Change > entry.Sync.Change &&
		(export.Change < entry.Change || export.Change == entry.Change && export.Revision == entry.Stat.Revision)
}

// ApplyExport moves the inode's reference to the exported version, and follows its renames. If the inode is gone, or
// refers to a newer version, the version is released instead.
func (keyTablePeer) ApplyExport(txn *statemachine.Txn, export *keytable.Export) []keytable.Notice {
	object := &export.Object
	entry := namespace.LoadReferencedEntry(txn, export.File)
	if entry == nil { // the inode may only have moved between its name and its alias
		_, component := keymap.SplitKey(object.Key)
		_, entry = findComponentEntry(txn, export.File.Location.Directory, component)
	}
	if entry == nil || entry.Stat.Inode != export.File.Inode {
		location, isRenamed := namespace.FindRenameTarget(txn, export.File.Inode)
		if isRenamed && txn.ClusterVersion >= 3 && keytable.ForwardExport(txn, export, location) {
			return nil
		}
		entry = nil
	} else if export.ForwardCount > 0 && !acceptsForwardedExport(txn, entry, export) {
		entry = nil
	}
	if entry != nil && entry.State == namespace.EntryBusy && txn.ClusterVersion >= 4 {
		keytable.DeferExport(txn, export)
		return nil
	}
	if entry == nil || entry.State != namespace.EntryLive || export.Change < entry.Sync.Change && txn.ClusterVersion >= 3 {
		owner := &keytable.Owner{Inode: export.File.Inode, Change: export.Change, Revision: export.Revision}
		release := keytable.Notice{Key: object.Key, Released: object.Version, Owner: owner}
		namespace.AwaitSuccessor(txn, &release, export.File, object.Size)
		return []keytable.Notice{release}
	}
	var notices []keytable.Notice
	if previous := entry.Sync.Source; previous != nil && previous.Key != object.Key {
		notices = append(notices, keytable.Notice{
			Key: previous.Key, Released: previous.Version, Class: export.Class, Owner: entry.GetSourceOwner(),
		})
	}
	directory := namespace.LoadParent(txn, entry)
	if txn.ClusterVersion >= 5 { // The walk gives no TargetCheck to a file that has been exported to its new key.
		directory.ApplyPendingMove(entry)
	}
	key := directory.GetKey(entry.GetRef().Location.Name, model.KindFile)
	if key != object.Key {
		notices = append(notices, keytable.Notice{Key: key, Class: export.Class})
	}
	if entry.NeedsMetadata && (entry.Sync.HasUnreadPredecessor || entry.Conflict == nil) &&
		entry.Sync.ImportedSource == nil {
		entry.Sync.ImportedSource = entry.Sync.Source
	}
	entry.Sync.Source, entry.Sync.Change, entry.Sync.Revision = object, export.Change, export.Revision
	if export.Change == entry.Change {
		entry.Sync.PermissionChange = nil
	}
	// Otherwise the export to key must still inherit that name's metadata.
	if export.ForwardCount == 0 || key == object.Key {
		entry.Sync.Replaced, entry.Sync.Fallbacks, entry.Sync.OriginalKey, entry.Sync.OriginalBase = nil, nil, "", nil
		entry.Sync.ReplacedPermissions = nil
	}
	entry.Sync.LinkedObject = nil
	entry.Sync.TargetCheck.RecordExport(object.Key, entry.Stat.Revision)
	entry.ReferToExport(txn, export.Revision, object)
	namespace.PutEntry(txn, entry)
	if export.HasOverriddenDelete && key == object.Key {
		dropFileOfDeletedKey(txn, entry, true)
	}
	return notices
}
