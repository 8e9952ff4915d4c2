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
		remover := request.ID.Epoch
		if txn.ClusterVersion < 4 {
			remover = replayUnlinkRace(txn, directory, entry, command)
		} else {
			preserveFileContent(txn, directory, entry, actionUnlink, request.LastRead)
		}
		unlinkEntry(txn, directory, entry, remover, 0)
		recordVacancy(txn, entry.location, Author{command.Origin.Host, request.User})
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
		queueRecall(txn, entry.GetRef())
		installRename(txn, parent, removal.Rename)
	default:
		decideRename(txn, removal.Rename, result)
	}
}
