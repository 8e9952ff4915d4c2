package namespace

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// A rename always moves the inode, with its handles and locks, since its program relies on those to cover the target
// name. If it loses to an object write, only its content becomes the conflict copy. An import just after the rename has
// the same result.

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple LostRename

// LostRename has the content that File, a hard link that a rename has just given its name, must give way to.
type LostRename struct {
	File   model.FileRef
	Winner Entry
}

// renameLost stays on its shard, where it applies after the rename has removed the link's former name.
var renameLost = statemachine.NewMessage[LostRename](1003, "namespace.rename_lost")

// installLosingRename applies a rename that has lost to winner, the saved entry at its target.
func installLosingRename(txn *statemachine.Txn, directory *Directory, rename *PendingRename, winner *Entry) {
	source, name := &rename.Entry, winner.location.Name
	source.supersede(nil)
	source.inheritFromReplacedContent(directory, winner)
	if source.Stat.Kind == model.KindFile && winner.Stat.Kind == model.KindFile {
		installLosingFile(txn, directory, rename, winner)
		return
	}
	// An inode never changes its kind, and no program locks a symlink.
	host := rename.Command.Origin.Host
	rename.Command.Request.Target = chooseConflictLocation(txn, directory, name, source.Stat.Inode, host)
	installConflictingRename(txn, directory, rename, name)
}

// installLosingFile gives the renamed inode the name and the content of winner.
func installLosingFile(txn *statemachine.Txn, directory *Directory, rename *PendingRename, winner *Entry) {
	name := winner.location.Name
	rename.Entry.restrictToWinner(txn, directory, name)
	rename.Entry.inheritFromOriginal(directory, name)
	donor := unlinkWinner(txn, directory, rename, winner, rename.Entry.Stat.Inode)
	rename.Entry.Provisional = nil
	entry := storeRenamedEntry(txn, directory, rename)
	isLink := entry.Stat.ExtraLinkCount > 0
	if !isLink {
		entry.yieldToWinner(txn, directory, donor)
	}
	decideRename(txn, rename, newResult(protocol.OutcomeConflict, entry))
	if isLink {
		renameLost.Send(txn, txn.Shard, &LostRename{File: entry.GetRef(), Winner: *donor})
	}
}

// separateLosingLink gives the winner an inode of its own, since the other names of the link keep their content.
func separateLosingLink(txn *statemachine.Txn, lost *LostRename) {
	entry := LoadReferencedEntry(txn, lost.File)
	lost.Winner.location = entry.location
	SeparateName(txn, entry)
	entry.Stat.Attributes.Mode = restrictCopyMode(txn, entry.Stat.Attributes, &lost.Winner)
	entry.yieldToWinner(txn, LoadParent(txn, entry), &lost.Winner)
}

// yieldToWinner moves the content of e to a conflict copy, and stores e with that of donor.
func (e *Entry) yieldToWinner(txn *statemachine.Txn, directory *Directory, donor *Entry) {
	if !e.Unsaved {
		DisplaceToConflictCopy(txn, directory, e, CauseObjectWrite)
	}
	e.takeContent(txn, donor)
	PutEntry(txn, e)
}

// unlinkWinner returns the donor for the takeContent of the inode replacer.
func unlinkWinner(
	txn *statemachine.Txn, directory *Directory, rename *PendingRename, winner *Entry, replacer model.InodeID,
) (donor *Entry) {
	donor = new(*winner)
	winner.Extents, winner.Sync = nil, EntrySync{} // The unlink must release neither the chunks nor the object.
	unlinkEntry(txn, directory, winner, rename.Command.Request.ID.Epoch, replacer)
	return donor
}

// takeContent moves the content and attributes of donor, which is no longer stored, to e. For the handles of e that is
// an import.
func (e *Entry) takeContent(txn *statemachine.Txn, donor *Entry) {
	addRevision(txn, e, 0, slices.Clone(donor.Extents), donor.Stat.Size)
	setExtents(txn, donor, nil)
	stat := &e.Stat
	stat.AppendBase, stat.ImportRevision, stat.CopyFloor = stat.Revision, stat.Revision, 0
	stat.Attributes = donor.Stat.Attributes
	if e.hasActivePermissions() { // They were meant for the content that has lost.
		e.PendingPermissions = nil
	}
	stat.PermissionSource = donor.Stat.PermissionSource
	stat.ImportIndex = donor.Stat.ImportIndex
	e.NeedsMetadata = donor.NeedsMetadata
	e.ExtendedAttributes = donor.ExtendedAttributes
	e.Conflict = donor.Conflict
	e.Writer = donor.Writer
	e.Began = donor.Began
	e.Imported = donor.Imported
	e.Superseded = donor.Superseded
	e.FirstStamp = donor.FirstStamp
	e.FirstMove, e.CopyStamp = donor.FirstMove, donor.CopyStamp
	e.SaveTime, e.MovedImport = donor.SaveTime, nil
	e.adoptImportStamps(txn, donor.Stat.Inode)
	if donor.isLastImport(donor.Superseded) {
		e.Superseded.ImportRevision = stat.ImportRevision
	}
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

// adoptImportStamps makes the imports into the inode former count as imports into e, so that an unlink by a stale
// reader keeps them.
func (e *Entry) adoptImportStamps(txn *statemachine.Txn, former model.InodeID) {
	for _, field := range []**Stamp{&e.Imported, &e.FirstStamp} {
		if *field != nil && (*field).Inode == former {
			*field = new((*field).transferTo(txn, e.Stat.Inode))
		}
	}
	// That of a moved write counts in former.
	if e.Superseded != nil && e.Superseded.Stamp.Inode == former && e.Superseded.Revision == 0 {
		adopted := *e.Superseded
		adopted.Stamp = adopted.Stamp.transferTo(txn, e.Stat.Inode)
		e.Superseded = &adopted
	}
}
