package namespace

import (
	"cmp"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/locks"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

func removeName(txn *statemachine.Txn, command *RemoveCommand) (*Result, error) {
	request := &command.Request
	directory, entry, err := findExistingName(txn, &command.Origin, request.Location)
	if err == nil {
		err = entry.checkOwner(request.RequiredOwner)
	}
	switch {
	case err != nil:
		return nil, err
	case entry.IsDirectory() && !request.IsDirectory:
		return nil, errIsDirectory
	case !entry.IsDirectory() && request.IsDirectory:
		return nil, errNotDirectory
	case request.RequiresExport && hasUnexportedChange(directory, entry):
		return nil, errNotExported
	case !entry.IsDirectory():
		if !preserveHiddenWrites(txn, directory, entry, request.IncompleteRead) {
			preserveUnreadAppends(txn, directory, entry, command)
			preserveUnlinkedImport(txn, directory, entry, request.LastRead)
		}
		remover := request.ID.Epoch
		if rotated := request.Rotated; request.KeepsOwnSaves && rotated != nil && rotated.Inode == entry.Stat.Inode {
			remover = 0
		}
		unlinkEntry(txn, directory, entry, remover, 0)
		TouchDirectory(txn, directory, entry)
		return newChangeResult(protocol.OutcomeApplied, directory, entry), nil
	}
	if result := requirePreparation(&command.Origin, entry); result != nil {
		return result, nil
	}
	beginRemoval(txn, entry, &Removal{ID: request.ID})
	return &Result{Step: StepInProgress}, nil
}

var errNotExported = status.Errorf(status.WouldBlock, "a program keeps changing the file that would be discarded")

func hasUnexportedChange(directory *Directory, entry *Entry) bool {
	return !entry.Unsaved && !entry.Sync.HasExported(directory.GetKey(entry.location.Name, model.KindFile), entry.Change)
}

// preserveHiddenWrites precedes the removal of entry. It keeps a non-empty revision that is newer than read, which may be nil, and reports whether it did.
func preserveHiddenWrites(txn *statemachine.Txn, directory *Directory, entry *Entry, read *protocol.ReadPosition) bool {
	if read == nil || read.Inode != entry.Stat.Inode || read.Revision >= entry.Stat.Revision || entry.Stat.Size == 0 || entry.Stat.ExtraLinkCount > 0 {
		return false
	}
	content := &model.Snapshot{Stat: entry.Stat, Extents: entry.Extents.Clip(0, entry.Stat.Size)}
	createConflictCopy(txn, directory, entry.location.Name, content, entry.Sync.getAuthor(), CauseFileRemoval)
	return true
}

// preserveUnlinkedImport precedes the unlink of entry by a process with read. Only an object write whose
// bytes entry still has, at least in part, is kept: not an earlier one of the name, nor the copy in place of a file write.
func preserveUnlinkedImport(txn *statemachine.Txn, directory *Directory, entry *Entry, read protocol.LastRead) {
	stat, write := &entry.Stat, entry.getObjectWrite()
	switch {
	case stat.ExtraLinkCount > 0, entry.getImportStamp() == nil, !entry.IsEditOfImport && (stat.AppendBase > stat.ImportRevision || entry.isCopyOfFileWrite()):
	case write != nil && write.Stamp.Inode == stat.Inode:
		preserveImportAfterRead(txn, directory, entry, read)
	default:
		preserveMovedWrite(txn, directory, entry.location, entry, read)
	}
}

// isCopyOfFileWrite reports whether the content of e is the copy in place of a file write that is known not to extend an object write.
func (e *Entry) isCopyOfFileWrite() bool {
	stat := &e.Stat
	return e.Imported != nil && e.Began != nil && stat.CopyFloor != 0 && (stat.AppendBase >= stat.CopyFloor || stat.CopyFloor <= stat.CreationRevision+1)
}

// preserveUnreadAppends keeps the lines that reach a rotated log between its compression and its removal.
func preserveUnreadAppends(txn *statemachine.Txn, directory *Directory, entry *Entry, command *RemoveCommand) {
	read, stat := command.Request.Rotated, entry.Stat
	if earlier := command.Request.EarlierRotated; earlier != nil && earlier.Revision >= stat.AppendBase && earlier.Revision < entry.FormerNameRevision &&
		(read == nil || earlier.Size < read.Size) {
		read = earlier
	}
	if read == nil || read.Inode != stat.Inode || read.Revision < stat.AppendBase || read.Size >= stat.Size || stat.ExtraLinkCount > 0 {
		return
	}
	unread := &model.Snapshot{Stat: stat, Extents: entry.Extents.Clip(read.Size, stat.Size)}
	unread.Stat.Size -= read.Size
	for index := range unread.Extents {
		unread.Extents[index].Offset -= read.Size
	}
	createConflictCopy(txn, directory, entry.location.Name, unread, entry.Sync.getAuthor(), CauseFileRemoval)
}

func beginRemoval(txn *statemachine.Txn, entry *Entry, removal *Removal) {
	entry.State = EntryBusy
	PutEntry(txn, entry)
	removal.Directory = entry.GetRef()
	removalRequested.Send(txn, entry.Stat.Inode.Home(), removal)
}

func (r *Removal) getReplacer() model.InodeID {
	if r.Rename == nil {
		return 0
	}
	return r.Rename.Entry.Stat.Inode
}

// decideRemoval runs on the directory's home.
func decideRemoval(txn *statemachine.Txn, removal *Removal) {
	id := removal.Directory.Inode
	directory, err := LoadDirectory(txn, id)
	removal.Removed = err == nil && directory.Listed && (!removal.IsPrune || LoadMarker(txn, id) == nil)
	if txn.ClusterVersion >= 3 {
		removal.Late = checkDeadline(txn, &removal.ID)
		removal.Removed = removal.Removed && removal.Late == nil
	}
	var hidden []*Entry
	ScanEntries(txn, id, "", func(location model.Location, value []byte) bool {
		entry := DecodeEntry(location, value)
		hidden = append(hidden, entry)
		// A lock stays with its name, so the directory must too.
		blocksPrune := removal.IsPrune && txn.ClusterVersion > 1 && locks.Load(txn, entry.Stat.Inode) != nil
		removal.Removed = removal.Removed && !entry.IsVisible() && !blocksPrune
		return removal.Removed
	})
	if removal.Removed {
		for _, entry := range hidden {
			DeleteEntry(txn, entry)
			putForward(txn, entry.Stat.Inode, &Forward{RemovalReason: RemovalDeleted})
		}
		onDirectoryRemoved(txn, directory, getRemovalCause(removal.getReplacer()))
		txn.Delete(kv.MakeKey(tableDirectory, uint64(id)))
		deleteDirectoryHint(txn, directory)
		txn.RecordChange(statemachine.Scope(id))
	}
	removalDecided.Send(txn, removal.Directory.Location.Directory.Home(), removal)
}

// finishRemoval runs on the shard of the directory's entry.
func finishRemoval(txn *statemachine.Txn, removal *Removal) {
	entry := LoadEntry(txn, removal.Directory.Location)
	parent := LoadParent(txn, entry)
	txn.Raise(statemachine.Signal(entry.Stat.Inode))
	result := cmp.Or(removal.Late, newFailure(errNotEmpty))
	if removal.Removed {
		txn.Emit(DirectoryChanged{Inode: entry.Stat.Inode})
		unlinkEntry(txn, parent, entry, removal.ID.Epoch, removal.getReplacer())
		TouchDirectory(txn, parent, entry)
		result = newChangeResult(protocol.OutcomeApplied, parent, entry)
	} else {
		restoreEntry(txn, parent, entry)
	}
	switch {
	case removal.IsPrune && removal.Removed:
		onDirectoryPruned(txn, parent, entry.GetRef())
	case removal.IsPrune:
	case removal.Rename == nil:
		finishRequest(txn, removal.ID, result)
	case removal.Removed:
		installRename(txn, parent, removal.Rename)
	default:
		decideRename(txn, removal.Rename, result)
	}
}
