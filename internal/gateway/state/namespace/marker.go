package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// The marker object "d/" of a directory is an entry inside it with the empty name, which no scan of
// entries visits. So it is imported, exported and moved like a file, on the shard of its key. A
// directory without a marker is implicit: it exists in the bucket only while it has a key.

// side is the side that removed an entry. It decides what happens to an empty implicit directory.
type side byte

// The sides.
const (
	FileSide   side = iota + 1 // the directory stays, and gets a marker
	ObjectSide                 // the directory is removed
)

// EmptyCheckQueued is the event emitted when ListEmptyChecks gains a directory.
type EmptyCheckQueued struct{}

// LoadMarker returns nil if directory is implicit.
func LoadMarker(reader kv.Reader, directory model.InodeID) *Entry {
	return LoadEntry(reader, model.Location{Directory: directory})
}

// GetOrCreateMarker returns the marker of directory, or a new one that the caller stores.
func GetOrCreateMarker(txn *statemachine.Txn, directory model.InodeID) *Entry {
	if marker := LoadMarker(txn, directory); marker != nil {
		return marker
	}
	return NewEntry(txn, model.Location{Directory: directory}, model.KindFile, 0, model.Attributes{})
}

// SendMarkerChange schedules the export of the attributes of the directory entry.
// hasDirectoryRecord makes that export remove the record of its prefix.
func SendMarkerChange(txn *statemachine.Txn, entry *Entry, hasDirectoryRecord bool) {
	markerChanged.Send(txn, entry.Stat.Inode.Home(), &Metadata{
		File: entry.GetRef(), Attributes: entry.Stat.Attributes, HasDirectoryRecord: hasDirectoryRecord,
	})
}

// ChangeMarker runs on a directory's home, and schedules the export of its attributes.
func ChangeMarker(txn *statemachine.Txn, change *Metadata) {
	if directory, err := LoadDirectory(txn, change.File.Inode); err == nil {
		if directory.Correction != nil && directory.selectCorrection(txn, change.Attributes) == nil {
			directory.Correction = nil
			PutDirectory(txn, directory)
		}
		marker := GetOrCreateMarker(txn, directory.ID)
		if marker.deferChange(txn, change) {
			PutEntry(txn, marker)
			return
		}
		isChanged := marker.NeedsMetadata ||
			marker.Stat.Attributes.GetPermissions() != change.Attributes.GetPermissions()
		if isChanged && (marker.Change > 0 || hasVisibleEntry(txn, directory.ID)) { // Its export checks the entries.
			marker.Sync.PermissionChange = &PermissionChange{Mask: protocol.SetPermissions, Time: txn.Time}
		}
		marker.Stat.Attributes, marker.NeedsMetadata = change.Attributes, false
		CommitChange(txn, directory, marker, Author{})
		if change.HasDirectoryRecord {
			keytable.SendNotices(txn, keytable.Notice{Key: directory.Prefix, HasDirectoryRecord: true})
		}
	}
}

// QueueEmptyCheck defers the check, so that removing many entries costs one scan and `rm -r` exports
// no marker.
func QueueEmptyCheck(txn *statemachine.Txn, directory model.InodeID, remover side) {
	if directory != model.RootDirectory {
		txn.Set(kv.MakeKey(tableEmptyCheck, uint64(directory)), []byte{byte(remover)})
		txn.Emit(EmptyCheckQueued{})
	}
}

// HasEmptyCheck reports whether a check of directory is queued.
func HasEmptyCheck(reader kv.Reader, directory model.InodeID) bool {
	return reader.Get(kv.MakeKey(tableEmptyCheck, uint64(directory))) != nil
}

// AwaitsPrune reports whether the queued check of directory follows the delete of an object client.
func AwaitsPrune(reader kv.Reader, directory model.InodeID) bool {
	remover := reader.Get(kv.MakeKey(tableEmptyCheck, uint64(directory)))
	return remover != nil && side(remover[0]) == ObjectSide
}

func listEmptyChecks(view *statemachine.View, page *DirectoryPage) (*DirectoryList, error) {
	list := &DirectoryList{}
	ScanDirectoryTable(view, tableEmptyCheck, page, func(id model.InodeID, _ []byte) {
		list.Directories = append(list.Directories, id)
	})
	return list, nil
}

func checkEmptyDirectories(txn *statemachine.Txn, list *DirectoryList) (*wire.Empty, error) {
	for _, id := range list.Directories {
		key := kv.MakeKey(tableEmptyCheck, uint64(id))
		remover := txn.Get(key)
		if len(remover) == 1 { // the check takes two passes, so it waits for at least one interval
			txn.Set(key, []byte{remover[0], 1})
			txn.Emit(EmptyCheckQueued{})
			continue
		}
		txn.Delete(key)
		directory, err := LoadDirectory(txn, id)
		if remover != nil && err == nil && !directory.Listed {
			directory.Sync.LastRemover = remover[0]
			PutDirectory(txn, directory)
		}
		if remover == nil || err != nil || !directory.Listed || LoadMarker(txn, id) != nil || hasVisibleEntry(txn, id) {
			continue
		}
		request := pruneRequested
		if side(remover[0]) == FileSide {
			request = markerRequested
		}
		request.Send(txn, directory.Location.Directory.Home(), new(directory.GetRef()))
	}
	return nil, nil
}

func hasVisibleEntry(reader kv.Reader, directory model.InodeID) bool {
	found := false
	ScanEntries(reader, directory, "", func(_ model.Location, value []byte) bool {
		found = kv.DecodeRecord[EntryHeader](value).State != EntryHidden
		return !found
	})
	return found
}

// requestMarker and beginPrune run on the shard of the directory's entry. If that has been renamed,
// its walk repeats the check.
func requestMarker(txn *statemachine.Txn, directory *model.FileRef) {
	if entry := LoadReferencedEntry(txn, *directory); entry != nil {
		SendMarkerChange(txn, entry, false)
	}
}

func beginPrune(txn *statemachine.Txn, directory *model.FileRef) {
	switch entry := LoadReferencedEntry(txn, *directory); {
	case entry == nil:
	case entry.State == EntryLive:
		beginRemoval(txn, entry, &Removal{IsPrune: true})
	default:
		PruneDeferred.Send(txn, directory.Inode.Home(), directory)
	}
}

func queuePrune(txn *statemachine.Txn, directory *model.FileRef) {
	QueueEmptyCheck(txn, directory.Inode, ObjectSide)
}

// onDirectoryPruned runs on the shard of parent after the entry of an implicit directory was removed.
func onDirectoryPruned(txn *statemachine.Txn, parent *Directory, directory model.FileRef) {
	QueueEmptyCheck(txn, parent.ID, ObjectSide)
	queueRecall(txn, directory)
}
