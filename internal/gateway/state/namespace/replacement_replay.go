package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/locks"
)

// Commands of cluster versions 1 to 3 were acknowledged under the rules in this file. Their replay must make the same
// conflict copies in the same order, because later entries refer to their inode numbers. No new command uses them.

// renameVerdict says what a rename does about the last object write of its target.
type renameVerdict uint8

const (
	renameReplaces renameVerdict = iota
	renameCopiesFile
	renameCopiesObject
	// renameIsUnordered needs WritePair.OrderByAge.
	renameIsUnordered
)

// replayRenameRace applies the rule to the rename of a file onto target, which may be nil. It reports
// whether it has decided the rename; otherwise the file takes the name.
func replayRenameRace(
	txn *statemachine.Txn, directory *Directory, rename *PendingRename, target *Entry,
) (isDecided bool) {
	source, request := &rename.Entry, &rename.Command.Request
	write := getLastObjectWrite(txn, directory, request.Target, target)
	source.ApplyFormerPath(directory.GetKey(request.Target.Name, model.KindFile))
	verdict, unordered := judgeRename(txn, rename, target, write)
	name := request.Target.Name
	if verdict == renameIsUnordered {
		requestOrder(txn, rename, unordered)
		return true
	}
	if verdict != renameReplaces && write.preserveVacated(txn, directory, name, request.LastRead, source) &&
		target.IsVisible() {
		PutEntry(txn, target)
	}
	source.Sync.PathImportIndex = request.LastRead.PathImportIndex
	if source.Creator = 0; !HasRounds(txn) {
		source.Began, write = nil, nil
	} else if source.Conflict != nil {
		source.Began, source.FirstMove, source.Writer = makeStamp(txn), nil, keytable.WriterObjectClient
	}
	source.stampFirstMove(txn)
	switch verdict {
	case renameCopiesFile:
		replayLosingRename(txn, directory, rename, target)
		return true
	case renameCopiesObject:
		write.preserve(txn, directory, name)
	}
	if request.LastRead.Inode != source.Stat.Inode {
		preserveMovedWrite(txn, directory, request.Target, target, request.LastRead)
	}
	if source.supersede(write); target != nil {
		target.supersede(nil)
	}
	return false
}

// judgeRename returns the verdict on rename. write and target, which may be nil, are those of its target name.
// unordered is set for renameIsUnordered.
func judgeRename(
	txn *statemachine.Txn, rename *PendingRename, target *Entry, write *ObjectWrite,
) (_ renameVerdict, unordered *WritePair) {
	source, request := &rename.Entry, &rename.Command.Request
	isOwnImport := write != nil && source.Began != nil && write.Stamp.Inode != 0 && txn.ClusterVersion >= 3 &&
		source.getImportStamp() != nil && *source.getImportStamp() == write.Stamp
	switch {
	case write == nil, source.Began == nil && write.Object != nil &&
		source.Sync.RefersTo(write.Object.Key, write.Object.Version),
		isOwnImport && source.Stat.Revision == source.Stat.ImportRevision:
		return renameReplaces, nil
	case !HasRounds(txn):
		return judgeReplayedRename(txn, rename, target), new(source.makeWritePair(write))
	}
	// To rename a conflict copy is to resolve it.
	isObjectOlder := source.Conflict != nil || isOwnImport
	if source.Began != nil {
		isObjectOlder = isObjectOlder || precedesWithoutRounds(txn, &write.Stamp, source.Began) ||
			request.EarlierImport.Inode == source.Stat.Inode && request.EarlierImport.ImportIndex == write.Stamp.Index
	} else {
		// Only an object that the rename itself removes, and that its host has not seen earlier, can have landed during it.
		isObjectOlder = isObjectOlder || txn.ClusterVersion < 3 || source.FirstMove != nil || !target.IsVisible() ||
			target.Imported == nil || write.Object == nil ||
			request.EarlierImport.IndexBeforeCall == write.Stamp.Index ||
			request.LastRead.Exists && !write.followsRead(request.LastRead)
	}
	if !isObjectOlder {
		var isKnown bool
		pair := source.makeWritePair(write)
		if isObjectOlder, isKnown = rename.orderPair(pair); !isKnown {
			return renameIsUnordered, &pair
		}
	}
	switch {
	case !isObjectOlder && target.IsVisible() && source.Began != nil:
		return renameCopiesFile, nil
	case !isObjectOlder, write.followsRead(request.LastRead), source.lacksOrder(write, request.LastRead):
		return renameCopiesObject, nil
	case source.needsMoveOrder(write, request.LastRead):
		pair := WritePair{Object: write.Stamp, File: *source.FirstMove}
		if precedesMove, isKnown := rename.orderPair(pair); !isKnown {
			return renameIsUnordered, &pair
		} else if !precedesMove {
			return renameCopiesObject, nil
		}
	}
	return renameReplaces, nil
}

// makeWritePair returns the pair that orders write against the rename of e.
func (e *Entry) makeWritePair(write *ObjectWrite) WritePair {
	if e.Began != nil {
		return WritePair{Object: write.Stamp, File: *e.Began}
	}
	pair := WritePair{Object: write.Stamp, File: write.Stamp, IsFileImported: true}
	if imported := e.getImportStamp(); imported != nil {
		pair.File = *imported
	} else { // Cluster version 2 dropped the stamp at a rename, so only the age of write can decide.
		pair.File.Index, pair.File.Term = 0, 0
	}
	return pair
}

// preserveUnreadObject runs before a save applies to entry.
func preserveUnreadObject(txn *statemachine.Txn, directory *Directory, entry *Entry, request *protocol.SaveRequest) {
	isAppend := request.BaseSize > 0 && request.Retained == request.BaseSize &&
		(len(request.Writes) == 0 || request.Writes[0].Offset >= request.BaseSize)
	if !isAppend {
		preserveImportAfterRead(txn, directory, entry, request.LastRead)
	}
}

// preserveImportAfterRead runs before a process with read replaces or removes the content of entry.
func preserveImportAfterRead(txn *statemachine.Txn, directory *Directory, entry *Entry, read protocol.LastRead) {
	write := entry.getObjectWrite()
	isCopyInPlace := write != nil && write.Stamp.Inode == entry.Stat.Inode && entry.Stat.CopyFloor != 0
	if !read.Exists || isCopyInPlace && read.Inode == entry.Stat.Inode && read.Revision > 0 &&
		!entry.Stat.HasImportedBytesAfter(read.Revision) {
		return
	}
	preserveMovedWrite(txn, directory, entry.location, entry, read)
	if read.ImportIndex < entry.Stat.ImportIndex && write.followsRead(read) {
		hasVacatedCopy := write.preserveVacated(txn, directory, entry.location.Name, read, nil)
		if write.preserve(txn, directory, entry.location.Name) || hasVacatedCopy {
			entry.supersede(write)
			PutEntry(txn, entry)
		}
	}
}

func replayCreationRace(txn *statemachine.Txn, directory *Directory, entry *Entry, read protocol.LastRead) {
	preserveMovedWrite(txn, directory, entry.location, nil, read)
	if entry.Superseded.followsRead(read) {
		entry.Superseded.preserve(txn, directory, entry.location.Name)
		entry.Superseded.preserveVacated(txn, directory, entry.location.Name, read, nil)
	}
}

func replayLinkRace(
	txn *statemachine.Txn, directory *Directory, added *Entry, write *ObjectWrite, read protocol.LastRead,
) {
	rename := &PendingRename{Entry: *added, Command: RenameCommand{Request: protocol.RenameRequest{LastRead: read}}}
	verdict, _ := judgeRename(txn, rename, nil, write)
	if verdict != renameReplaces {
		write.preserve(txn, directory, added.location.Name)
		write.preserveVacated(txn, directory, added.location.Name, read, added)
	}
	if read.Inode != added.Stat.Inode {
		preserveMovedWrite(txn, directory, added.location, nil, read)
	}
}

func replaySaveRace(txn *statemachine.Txn, directory *Directory, entry *Entry, request *protocol.SaveRequest) {
	preserveUnreadObject(txn, directory, entry, request)
	if request.Retained < request.BaseSize {
		preserveHiddenWrites(txn, directory, entry, request.IncompleteRead)
	}
}

// replayUnlinkRace returns the Forward.Remover of entry.
func replayUnlinkRace(
	txn *statemachine.Txn, directory *Directory, entry *Entry, command *RemoveCommand,
) model.LeaseEpoch {
	request := &command.Request
	if !preserveHiddenWrites(txn, directory, entry, request.IncompleteRead) {
		preserveUnreadAppends(txn, directory, entry, command)
		preserveUnlinkedImport(txn, directory, entry, request.LastRead)
	}
	if request.KeepsOwnSaves && request.Rotated != nil && request.Rotated.Inode == entry.Stat.Inode {
		return 0
	}
	return request.ID.Epoch
}

// preserveHiddenWrites precedes the removal of entry. It keeps a non-empty revision that is newer than read, which may
// be nil, and reports whether it did.
func preserveHiddenWrites(txn *statemachine.Txn, directory *Directory, entry *Entry, read *protocol.ReadPosition) bool {
	if read == nil || read.Inode != entry.Stat.Inode || read.Revision >= entry.Stat.Revision || entry.Stat.Size == 0 ||
		entry.Stat.ExtraLinkCount > 0 {
		return false
	}
	content := &model.Snapshot{Stat: entry.Stat, Extents: entry.Extents.Clip(0, entry.Stat.Size)}
	createConflictCopy(txn, directory, entry.location.Name, content, entry.Sync.getAuthor(), CauseFileRemoval)
	return true
}

// preserveUnlinkedImport precedes the unlink of entry by a process with read. Only an object write whose
// bytes entry still has, at least in part, is kept: not an earlier one of the name, nor the copy in place of a file
// write.
func preserveUnlinkedImport(txn *statemachine.Txn, directory *Directory, entry *Entry, read protocol.LastRead) {
	stat, write := &entry.Stat, entry.getObjectWrite()
	switch {
	case stat.ExtraLinkCount > 0, entry.getImportStamp() == nil, !entry.IsEditOfImport &&
		(stat.AppendBase > stat.ImportRevision || entry.isCopyOfFileWrite()):
	case write != nil && write.Stamp.Inode == stat.Inode:
		preserveImportAfterRead(txn, directory, entry, read)
	default:
		preserveMovedWrite(txn, directory, entry.location, entry, read)
	}
}

// preserveUnreadAppends keeps the lines that reach a rotated log between its compression and its removal.
func preserveUnreadAppends(txn *statemachine.Txn, directory *Directory, entry *Entry, command *RemoveCommand) {
	read, stat := command.Request.Rotated, entry.Stat
	if earlier := command.Request.EarlierRotated; earlier != nil && earlier.Revision >= stat.AppendBase &&
		earlier.Revision < entry.FormerNameRevision &&
		(read == nil || earlier.Size < read.Size) {
		read = earlier
	}
	if read == nil || read.Inode != stat.Inode || read.Revision < stat.AppendBase || read.Size >= stat.Size ||
		stat.ExtraLinkCount > 0 {
		return
	}
	unread := &model.Snapshot{Stat: stat, Extents: entry.Extents.Clip(read.Size, stat.Size)}
	unread.Stat.Size -= read.Size
	for index := range unread.Extents {
		unread.Extents[index].Offset -= read.Size
	}
	createConflictCopy(txn, directory, entry.location.Name, unread, entry.Sync.getAuthor(), CauseFileRemoval)
}

// getReplayedMovedWrite is getMovedWrite, but nil after an edit in place, or a return from an import at another name.
func (e *Entry) getReplayedMovedWrite() *ObjectWrite {
	if e.Superseded != nil && e.Superseded.Stamp.Inode == e.Stat.Inode || e.Stat.AppendBase > e.Stat.ImportRevision {
		return nil
	}
	return e.getMovedWrite()
}

// preserveIfUnread makes the moved write w, which may be nil, a conflict copy if read precedes it, and reports whether
// it did.
func (w *ObjectWrite) preserveIfUnread(
	txn *statemachine.Txn, directory *Directory, name string, read protocol.LastRead,
) bool {
	return w != nil && read.Inode == w.Stamp.Inode && read.Revision < w.Revision && w.preserve(txn, directory, name)
}

// preserveMovedWrite runs before a process with read replaces what is at location. replaced may be nil.
func preserveMovedWrite(
	txn *statemachine.Txn, directory *Directory, location model.Location, replaced *Entry, read protocol.LastRead,
) {
	switch name := location.Name; {
	case read.Inode == 0:
	case replaced.IsVisible():
		if replaced.getReplayedMovedWrite().preserveIfUnread(txn, directory, name, read) {
			replaced.Sync.HasImportCopy = true
			PutEntry(txn, replaced)
		}
	default:
		location.Name += movedWriteSuffix
		if write := getVacantWrite(txn, directory, location); write.preserveIfUnread(txn, directory, name, read) {
			putVacantWrite(txn, directory, location.Name, write)
		}
	}
}

// preserveVacated makes a conflict copy of each write in w.Vacated that the replacement of name can drop unseen, and
// reports whether it made any. w may be nil. read is that of the replacing process, and source is the file that it
// renames or links, or nil.
func (w *ObjectWrite) preserveVacated(
	txn *statemachine.Txn, directory *Directory, name string, read protocol.LastRead, source *Entry,
) (hasCopy bool) {
	for ; w != nil && w.Vacated != nil; w = w.Vacated {
		isUnseen := w.Vacated.followsRead(read)
		if source != nil {
			isUnseen = source.canDropUnseen(w.Vacated, read) && (isUnseen || source.canPrecede(w.Vacated))
		}
		hasCopy = isUnseen && txn.Time < w.Vacated.VacatedExpiry && w.Vacated.preserve(txn, directory, name) || hasCopy
	}
	return hasCopy
}

// needsMoveOrder reports whether write must be kept unless it preceded e.FirstMove. read is that of the renaming
// process.
func (e *Entry) needsMoveOrder(write *ObjectWrite, read protocol.LastRead) bool {
	return e.FirstMove != nil && e.canDropUnseen(write, read)
}

// lacksOrder reports whether write must be kept because e can be a temporary file whose creation a recovery has
// forgotten.
func (e *Entry) lacksOrder(write *ObjectWrite, read protocol.LastRead) bool {
	return e.Writer != keytable.WriterObjectClient && e.canDropUnseen(write, read)
}

// canDropUnseen reports whether write has bytes of an object client that neither e nor the process with read has had.
func (e *Entry) canDropUnseen(write *ObjectWrite, read protocol.LastRead) bool {
	if e.Conflict != nil || write.IsExport || write.Object == nil || read.Exists && !write.followsRead(read) {
		return false
	}
	imported := e.getImportStamp()
	return imported == nil || *imported != write.Stamp
}

// orderPair reports whether the object write of pair is the older one. isKnown is false if r must ask for a WriteOrder.
func (r *PendingRename) orderPair(pair WritePair) (isObjectOlder, isKnown bool) {
	if isObjectOlder, isKnown = pair.OrderLogically(); isKnown {
		return isObjectOlder, true
	}
	latest := r.Command.Origin.Order
	for order := latest; order != nil; order = order.Previous {
		if order.Pair == pair {
			return order.IsObjectOlder, true
		}
	}
	// Imports can change the pair at each attempt, so the number of questions is bounded.
	return false, latest != nil && (r.Entry.FirstMove == nil || latest.Previous != nil)
}

// replayLosingRename applies a rename that has lost to winner, the entry at its target.
func replayLosingRename(txn *statemachine.Txn, directory *Directory, rename *PendingRename, winner *Entry) {
	source, name := &rename.Entry, winner.location.Name
	source.supersede(nil)
	source.inheritFromReplacedContent(directory, winner)
	if txn.ClusterVersion >= 3 && rename.Locks != nil && len(rename.Locks.Held) > 0 &&
		source.Stat.Kind == model.KindFile && winner.Stat.Kind == model.KindFile && !winner.Unsaved {
		if source.Stat.ExtraLinkCount == 0 {
			installLosingFile(txn, directory, rename, winner)
			return
		}
		if locks.LoadRecord(txn, winner.Stat.Inode) != nil {
			winner = replaceWinnerInode(txn, directory, rename, winner)
		}
	}
	rename.Command.Request.Target = chooseConflictLocation(txn, directory, name, source.Stat.Inode,
		rename.Command.Origin.Host)
	installConflictingRename(txn, directory, rename, name)
	// The inode cannot take the name, so its locks cover that from the copy.
	if rename.Locks != nil && txn.ClusterVersion >= 3 {
		retainFormerLocks(txn, winner, source.Stat.Inode)
		PutEntry(txn, winner)
	}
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
