package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// RefersTo reports whether the inode's source is version of key.
func (s *EntrySync) RefersTo(key string, version model.VersionID) bool {
	return s.Source != nil && s.Source.Key == key && s.Source.Version == version
}

// HasExported reports whether the inode's changes up to change have been written to key.
func (s *EntrySync) HasExported(key string, change uint64) bool {
	return s.Source != nil && s.Source.Key == key && s.Change >= change
}

func markEntry(txn *statemachine.Txn, directory *Directory, name string) {
	keytable.SendNotices(txn, keytable.Notice{Key: directory.GetKey(name, model.KindFile), Directory: directory.ID})
}

func markLocation(txn *statemachine.Txn, location *model.Location) (*wire.Empty, error) {
	directory, err := getDirectory(txn, location.Directory)
	if err == nil {
		markEntry(txn, directory, location.Name)
	}
	return nil, err
}

func releaseSource(txn *statemachine.Txn, entry *Entry) {
	if source := entry.Sync.Source; source != nil {
		keytable.SendNotices(txn, keytable.Notice{Key: source.Key, Released: source.Version})
		entry.Sync.Source = nil
	}
}

// getPrefixDirectory returns the directory id. It fails with status.Stale unless that has prefix.
func getPrefixDirectory(reader kv.Reader, id model.InodeID, prefix string) (*Directory, error) {
	directory, err := getDirectory(reader, id)
	if err == nil && directory.Prefix != prefix {
		return nil, status.Errorf(status.Stale, "directory %d has prefix %q, not %q", id, directory.Prefix, prefix)
	}
	return directory, err
}

// findComponentEntry returns the location of the file whose key ends in component, and the entry there or nil.
func findComponentEntry(reader kv.Reader, directory model.InodeID, component string) (model.Location, *Entry) {
	location := model.Location{Directory: directory, Name: keymap.EncodeFileName(component)}
	entry := getEntry(reader, location)
	if entry != nil && entry.isDirectory() {
		location.Name = keymap.EncodeAlias(component)
		entry = getEntry(reader, location)
	}
	return location, entry
}

func getExportSource(view *statemachine.View, query *KeyLocation) (*ExportSource, error) {
	prefix, component := keymap.SplitKey(query.Key)
	directory, err := getPrefixDirectory(view, query.Directory, prefix)
	if err != nil {
		return nil, err
	}
	_, entry := findComponentEntry(view, directory.ID, component)
	if entry != nil && entry.State == EntryBusy {
		return nil, newBusyError(entry.Stat.Inode)
	}
	if !entry.isVisible() && query.Key == directory.Prefix {
		if entry = getMarker(view, directory.ID); entry != nil {
			entry.Stat.Kind = model.KindDirectory
		}
	}
	if !entry.isVisible() || entry.Unsaved {
		return &ExportSource{}, nil
	}
	return newExportSource(entry), nil
}

func newExportSource(entry *Entry) *ExportSource {
	return &ExportSource{
		File: entry.getRef(), Change: entry.Change, Snapshot: model.Snapshot{Stat: entry.Stat, Extents: entry.Extents},
		Sync: entry.Sync, NeedsMetadata: entry.NeedsMetadata,
	}
}

func getExportSources(view *statemachine.View, query *KeyLocations) (*ExportSources, error) {
	reply := &ExportSources{Sources: make([]*ExportSource, len(query.Keys))}
	for index := range query.Keys {
		source, err := getExportSource(view, &query.Keys[index])
		if err == nil && len(source.Snapshot.Extents) <= 1 && source.Snapshot.Extents.CountInlineBytes() == 0 {
			reply.Sources[index] = source
		}
	}
	return reply, nil
}

// ApplyExport moves the inode's reference to the exported version. If the inode has left, the
// version is released instead.
func (keyTablePeer) ApplyExport(txn *statemachine.Txn, export *keytable.Export) []keytable.Notice {
	object := &export.Object
	entry := getReferencedEntry(txn, export.File)
	if entry == nil { // the inode may only have moved between its name and its alias
		_, component := keymap.SplitKey(object.Key)
		_, entry = findComponentEntry(txn, export.File.Location.Directory, component)
	}
	if entry == nil || entry.Stat.Inode != export.File.Inode || entry.State != EntryLive {
		return []keytable.Notice{{Key: object.Key, Released: object.Version}}
	}
	var notices []keytable.Notice
	if previous := entry.Sync.Source; previous != nil && previous.Key != object.Key {
		notices = append(notices, keytable.Notice{Key: previous.Key, Released: previous.Version, Class: export.Class})
	}
	if key := getParent(txn, entry).GetKey(entry.location.Name, model.KindFile); key != object.Key {
		notices = append(notices, keytable.Notice{Key: key, Class: export.Class})
	}
	if entry.NeedsMetadata && entry.Sync.HasUnreadPredecessor && entry.Sync.ImportedSource == nil {
		entry.Sync.ImportedSource = entry.Sync.Source
	}
	entry.Sync.Source, entry.Sync.Change, entry.Sync.Revision = object, export.Change, export.Revision
	entry.Sync.Replaced = nil
	entry.ReferToExport(txn, export.Revision, object)
	putEntry(txn, entry)
	return notices
}
