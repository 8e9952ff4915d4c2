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

const (
	fileSide   side = iota + 1 // the directory stays, and gets a marker
	objectSide                 // the directory is removed
)

// EmptyCheckQueued is the event emitted when ListEmptyChecks gains a directory.
type EmptyCheckQueued struct{}

func getMarker(reader kv.Reader, directory model.InodeID) *Entry {
	return getEntry(reader, model.Location{Directory: directory})
}

func getOrCreateMarker(txn *statemachine.Txn, directory model.InodeID) *Entry {
	if marker := getMarker(txn, directory); marker != nil {
		return marker
	}
	return newEntry(txn, model.Location{Directory: directory}, model.KindFile, 0, model.Attributes{})
}

func sendMarkerChange(txn *statemachine.Txn, entry *Entry) {
	markerChanged.Send(txn, entry.Stat.Inode.Home(), &Metadata{File: entry.getRef(), Attributes: entry.Stat.Attributes})
}

// changeMarker runs on a directory's home, and schedules the export of its attributes.
func changeMarker(txn *statemachine.Txn, change *Metadata) {
	if directory, err := getDirectory(txn, change.File.Inode); err == nil {
		marker := getOrCreateMarker(txn, directory.ID)
		marker.Stat.Attributes, marker.NeedsMetadata = change.Attributes, false
		commitChange(txn, directory, marker, author{})
	}
}

// importMarker makes no conflict copy, because a marker has no content.
func importMarker(txn *statemachine.Txn, directory *Directory, request *keytable.Import, exists bool) {
	marker := getOrCreateMarker(txn, directory.ID)
	if source := marker.Sync.Source; source != nil && source.Key != request.Key {
		releaseSource(txn, marker)
	}
	if !request.Version.Exists() && request.IsRacing && marker.Change > 0 { // a late delete of the gateway can have removed it
		marker.Sync.Source = nil
		commitChange(txn, directory, marker, author{})
		return
	}
	if !exists {
		deleteEntry(txn, marker)
		queueEmptyCheck(txn, directory.ID, objectSide)
		return
	}
	marker.Change++
	metadata := &Metadata{File: directory.GetRef(), Attributes: request.Attributes, Missing: request.Missing}
	if txn.ClusterVersion != 1 { // version 1 sent no Correction
		metadata.WriteTime = request.WriteTime
	}
	// A marker without permissions is copied as it is when its directory moves.
	marker.Stat.Attributes = request.Attributes
	marker.NeedsMetadata = request.Mode == keytable.ImportListed || request.Missing&protocol.SetPermissions != 0
	marker.Sync = EntrySync{Source: request.Version.MakeRef(request.Key), Change: marker.Change}
	putEntry(txn, marker)
	if request.Mode != keytable.ImportListed && !request.NeedsMetadata {
		markerImported.Send(txn, directory.Location.Directory.Home(), metadata)
	}
}

// GetRef returns the reference to the directory's own entry.
func (d *Directory) GetRef() model.FileRef { return model.FileRef{Location: d.Location, Inode: d.ID} }

// getReferencedEntry returns the entry of file in any state, or nil if the inode is not at its location.
func getReferencedEntry(reader kv.Reader, file model.FileRef) *Entry {
	if entry := getEntry(reader, file.Location); entry != nil && entry.Stat.Inode == file.Inode {
		return entry
	}
	return nil
}

func applyMarkerAttributes(txn *statemachine.Txn, marker *Metadata) {
	if entry := getReferencedEntry(txn, marker.File); entry != nil && entry.State == EntryLive {
		if !entry.NeedsMetadata { // a stored time must not hide later changes of the entries
			marker.Attributes.ModifyTime = max(marker.Attributes.ModifyTime, entry.Stat.Attributes.ModifyTime)
		}
		previous := entry.Stat
		entry.applyMetadata(marker)
		if current := entry.Stat.Attributes; previous.PermissionSource == model.PermissionsInherited && marker.WriteTime != 0 &&
			current.GetPermissions() != previous.Attributes.GetPermissions() {
			permissionsCorrected.Send(txn, previous.Inode.Home(), &Correction{
				Directory: previous.Inode, Previous: previous.Attributes, Current: current, WriteTime: marker.WriteTime,
			})
		}
		entry.Stat.ChangeTime = txn.Time
		putEntry(txn, entry)
		txn.Emit(DirectoryChanged{Inode: entry.Stat.Inode})
	}
}

// queueEmptyCheck defers the check, so that removing many entries costs one scan and `rm -r` exports
// no marker.
func queueEmptyCheck(txn *statemachine.Txn, directory model.InodeID, remover side) {
	if directory != model.RootDirectory {
		txn.Set(kv.MakeKey(tableEmptyCheck, uint64(directory)), []byte{byte(remover)})
		txn.Emit(EmptyCheckQueued{})
	}
}

func listEmptyChecks(view *statemachine.View, page *DirectoryPage) (*DirectoryList, error) {
	list := &DirectoryList{}
	scanDirectoryTable(view, tableEmptyCheck, page, func(id model.InodeID, _ []byte) { list.Directories = append(list.Directories, id) })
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
		directory, err := getDirectory(txn, id)
		if remover != nil && err == nil && !directory.Listed {
			directory.Sync.LastRemover = remover[0]
			putDirectory(txn, directory)
		}
		if remover == nil || err != nil || !directory.Listed || getMarker(txn, id) != nil || hasVisibleEntry(txn, id) {
			continue
		}
		request := pruneRequested
		if side(remover[0]) == fileSide {
			request = markerRequested
		}
		request.Send(txn, directory.Location.Directory.Home(), new(directory.GetRef()))
	}
	return nil, nil
}

func hasVisibleEntry(reader kv.Reader, directory model.InodeID) bool {
	found := false
	scanEntries(reader, directory, "", func(_ model.Location, value []byte) bool {
		found = kv.DecodeRecord[EntryHeader](value).State != EntryHidden
		return !found
	})
	return found
}

// requestMarker and beginPrune run on the shard of the directory's entry. If that has been renamed,
// its walk repeats the check.
func requestMarker(txn *statemachine.Txn, directory *model.FileRef) {
	if entry := getReferencedEntry(txn, *directory); entry != nil {
		sendMarkerChange(txn, entry)
	}
}

func beginPrune(txn *statemachine.Txn, directory *model.FileRef) {
	switch entry := getReferencedEntry(txn, *directory); {
	case entry == nil:
	case entry.State == EntryLive:
		beginRemoval(txn, entry, &Removal{IsPrune: true})
	default:
		pruneDeferred.Send(txn, directory.Inode.Home(), directory)
	}
}

func queuePrune(txn *statemachine.Txn, directory *model.FileRef) {
	queueEmptyCheck(txn, directory.Inode, objectSide)
}

// onDirectoryPruned runs on the shard of parent after the entry of an implicit directory was removed.
func onDirectoryPruned(txn *statemachine.Txn, parent *Directory, directory model.InodeID) {
	queueEmptyCheck(txn, parent.ID, objectSide)
	txn.Emit(DirectoryChanged{Inode: directory})
}
