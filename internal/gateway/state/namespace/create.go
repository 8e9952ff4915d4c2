package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

func createEntry(txn *statemachine.Txn, command *CreateCommand) (*Result, error) {
	request := &command.Request
	directory, existing, err := findName(txn, &command.Origin, request.Location)
	if err != nil {
		return nil, err
	}
	if existing.IsVisible() {
		switch {
		case request.Exclusive || request.Kind != model.KindFile:
			return nil, errExists
		case existing.IsDirectory():
			return nil, errIsDirectory
		}
		return newResult(protocol.OutcomeExisted, existing), nil
	}
	if err := directory.checkNewName(request.Location.Name, request.Kind); err != nil {
		return nil, err
	}

	var entry *Entry
	if request.Kind == model.KindDirectory {
		entry = NewDirectoryEntry(txn, directory, request.Location.Name, request.Attributes, true)
	} else {
		entry = NewEntry(txn, request.Location, request.Kind, 0, request.Attributes)
		stampCreation(txn, directory, entry, request.ID.Epoch)
		settleCreationRace(txn, directory, entry, request.LastRead)
	}
	switch request.Kind {
	case model.KindSymlink:
		size := uint64(len(request.SymlinkTarget))
		addRevision(txn, entry, 0, model.Extents{{Length: size, Data: []byte(request.SymlinkTarget)}}, size)
	case model.KindFile:
		entry.Unsaved, entry.Provisional = true, &Provisional{Epoch: request.ID.Epoch, Resumable: request.Resumable}
	}
	if existing != nil {
		replaceHiddenEntry(txn, existing, entry)
	}
	entry.recordTargetCheck(txn, command.TargetCheck)
	inheritObjectMetadata(txn, entry, Author{command.Origin.Host, request.User})
	CommitChange(txn, directory, entry, Author{command.Origin.Host, request.User})
	TouchDirectory(txn, directory, entry)
	return newChangeResult(protocol.OutcomeApplied, directory, entry), nil
}

// replaceHiddenEntry gives a new file the hidden inode, so that its locks stay with the name.
func replaceHiddenEntry(txn *statemachine.Txn, hidden, entry *Entry) {
	if entry.Stat.Kind != model.KindFile {
		putForward(txn, hidden.Stat.Inode, &Forward{RemovalReason: RemovalDeleted})
		return
	}
	revision, isPrivate := hidden.Stat.Revision, txn.ClusterVersion >= 3 && entry.excludesHandlesOf(hidden)
	// A suspended file is empty, so its handles already have the new file's content.
	if !hidden.isSuspended() || isPrivate {
		revision++
	}
	if entry.Stat.CreationRevision, entry.FormerInode = hidden.Stat.CreationRevision, hidden.FormerInode; isPrivate {
		entry.Stat.CreationRevision = revision
	}
	entry.Stat.Inode, entry.Change, entry.RenameCount = hidden.Stat.Inode, hidden.Change, hidden.RenameCount
	entry.Stat.Revision = revision
	entry.Stat.AppendBase = revision
	entry.Stat.ImportRevision = revision
	entry.MergeFloor = revision
	if entry.Stat.CopyFloor = 0; txn.ClusterVersion >= 3 {
		entry.Stat.SeparationCount, entry.EarlierInodes = hidden.Stat.SeparationCount, hidden.EarlierInodes
	}
}

// excludesHandlesOf reports whether the new file e can deny access to a user who has opened hidden, or was created with
// O_EXCL.
func (e *Entry) excludesHandlesOf(hidden *Entry) bool {
	const readWriteBits = 0o666
	created, previous := &e.Stat.Attributes, &hidden.Stat.Attributes
	hasSameAccess := created.UID == previous.UID && created.GID == previous.GID &&
		previous.Mode&^created.Mode&readWriteBits == 0
	return e.isExclusiveName() || !hasSameAccess && created.Mode&readWriteBits != readWriteBits
}
