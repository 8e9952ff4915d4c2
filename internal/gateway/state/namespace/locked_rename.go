package namespace

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/locks"
)

// A program that locks a temporary file and renames it relies on that lock to cover the target name. If the
// rename loses to an object write, the inode therefore takes the name all the same, and only its content
// becomes the conflict copy. An import just after the rename has the same result.

// installLosingRename applies a rename that has lost to winner, the entry at its target.
func installLosingRename(txn *statemachine.Txn, directory *Directory, rename *PendingRename, winner *Entry) {
	source, name := &rename.Entry, winner.location.Name
	source.supersede(nil)
	source.inheritFromReplacedContent(directory, winner)
	if txn.ClusterVersion >= 3 && rename.Locks != nil && len(rename.Locks.Held) > 0 &&
		source.Stat.Kind == model.KindFile && winner.Stat.Kind == model.KindFile && !winner.Unsaved {
		if source.Stat.ExtraLinkCount == 0 {
			installLockedLoser(txn, directory, rename, winner)
			return
		}
		if locks.LoadRecord(txn, winner.Stat.Inode) != nil {
			winner = replaceWinnerInode(txn, directory, rename, winner)
		}
	}
	rename.Command.Request.Target = chooseConflictLocation(txn, directory, name, source.Stat.Inode, rename.Command.Origin.Host)
	installConflictingRename(txn, directory, rename, name)
	if rename.Locks != nil && txn.ClusterVersion >= 3 { // The inode cannot take the name, so its locks cover that from the copy.
		retainFormerLocks(txn, winner, source.Stat.Inode)
		PutEntry(txn, winner)
	}
}

// installLockedLoser gives the renamed inode the name and the content of winner.
func installLockedLoser(txn *statemachine.Txn, directory *Directory, rename *PendingRename, winner *Entry) {
	name := winner.location.Name
	rename.Entry.restrictToWinner(txn, directory, name)
	rename.Entry.inheritFromOriginal(directory, name)
	kept := unlinkWinner(txn, directory, rename, winner, rename.Entry.Stat.Inode)
	rename.Entry.Provisional = nil
	entry := storeRenamedEntry(txn, directory, rename)
	if !entry.Unsaved {
		DisplaceToConflictCopy(txn, directory, entry, CauseObjectWrite)
	}
	entry.takeContent(txn, kept)
	PutEntry(txn, entry)
	decideRename(txn, rename, newResult(protocol.OutcomeConflict, entry))
}

// replaceWinnerInode moves the name and the content of winner to a new inode, and returns its entry. The holders and
// waiters of the old inode then see that the rename has replaced their file.
func replaceWinnerInode(txn *statemachine.Txn, directory *Directory, rename *PendingRename, winner *Entry) *Entry {
	entry := NewEntry(txn, winner.location, model.KindFile, 0, winner.Stat.Attributes)
	entry.takeContent(txn, unlinkWinner(txn, directory, rename, winner, entry.Stat.Inode))
	PutEntry(txn, entry)
	MarkName(txn, directory, entry.location.Name)
	return entry
}

// unlinkWinner returns the donor for the takeContent of the inode replacer.
func unlinkWinner(txn *statemachine.Txn, directory *Directory, rename *PendingRename, winner *Entry, replacer model.InodeID) (donor *Entry) {
	donor = new(*winner)
	winner.Extents, winner.Sync = nil, EntrySync{} // The unlink must release neither the chunks nor the object.
	unlinkEntry(txn, directory, winner, rename.Command.Request.ID.Epoch, replacer)
	return donor
}

// takeContent moves the content and attributes of donor, which is no longer stored, to e. For the handles of e that is an import.
func (e *Entry) takeContent(txn *statemachine.Txn, donor *Entry) {
	addRevision(txn, e, 0, slices.Clone(donor.Extents), donor.Stat.Size)
	setExtents(txn, donor, nil)
	e.ExcludeOlderHandles(txn, donor.Stat.Attributes)
	stat := &e.Stat
	stat.AppendBase, stat.ImportRevision, stat.CopyFloor = stat.Revision, stat.Revision, 0
	stat.Attributes, stat.PermissionSource, stat.ImportIndex = donor.Stat.Attributes, donor.Stat.PermissionSource, donor.Stat.ImportIndex
	e.NeedsMetadata, e.ExtendedAttributes, e.Conflict, e.Writer = donor.NeedsMetadata, donor.ExtendedAttributes, donor.Conflict, donor.Writer
	e.Began, e.Imported, e.Superseded, e.FirstStamp, e.FirstMove = donor.Began, donor.Imported, donor.Superseded, donor.FirstStamp, donor.FirstMove
	e.adoptImportStamps(donor.Stat.Inode)
	e.Change++
	e.Sync = donor.Sync
	e.Sync.Change, e.Sync.Revision = e.Change-1, 0
	if donor.Sync.Change == donor.Change {
		e.Sync.Change = e.Change
	}
	if donor.Sync.Revision == donor.Stat.Revision {
		e.Sync.Revision = stat.Revision
	}
}

// adoptImportStamps makes the imports into the inode former count as imports into e, so that an unlink by a stale reader keeps them.
func (e *Entry) adoptImportStamps(former model.InodeID) {
	for _, field := range []**Stamp{&e.Imported, &e.FirstStamp} {
		if *field != nil && (*field).Inode == former {
			adopted := **field
			adopted.Inode = e.Stat.Inode
			*field = &adopted
		}
	}
	if e.Superseded != nil && e.Superseded.Stamp.Inode == former && e.Superseded.Revision == 0 { // That of a moved write counts in former.
		adopted := *e.Superseded
		adopted.Stamp.Inode = e.Stat.Inode
		e.Superseded = &adopted
	}
}
