package namespace

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// A rename takes these steps, all within one command if they fall on one shard:
//
//  1. beginRename, on the source shard, marks the entry busy and sends a copy of it.
//  2. If a directory changes its parent, the root's shard queues the rename and the target's
//     ancestors are checked for a cycle (rename_cycle.go).
//  3. receiveMove, on the target shard, installs the copy. The rename takes effect here.
//  4. relinkDirectory, on a directory's home, records its new location.
//  5. finishRename, on the source shard, deletes or restores the busy entry.

func beginRename(txn *statemachine.Txn, command *RenameCommand) (*Result, error) {
	request := &command.Request
	directory, entry, err := findExistingName(txn, &command.Origin, request.Source)
	if err != nil {
		return nil, err
	}
	isTarget := func(other *Entry) bool { return other.location == request.Target }
	switch isSameInode := isTarget(entry) || slices.ContainsFunc(listOtherNames(txn, entry), isTarget); {
	case isSameInode && request.NoReplace:
		return nil, errExists
	case isSameInode:
		return &Result{Reply: newResult(protocol.OutcomeApplied, entry).Reply, Prefix: directory.Prefix, SourcePrefix: directory.Prefix}, nil
	case entry.Stat.ExtraLinkCount > 0 && request.Source.Directory != request.Target.Directory:
		return nil, errCrossDirectory
	}
	if result := requirePreparation(&command.Origin, entry); result != nil {
		return result, nil
	}
	move := &Move{Command: *command, Entry: *entry, Locks: sendLocks(txn, entry.Stat.Inode, request.Target.Directory), Ancestor: request.Target.Directory}
	stampReplayedDeparture(txn, move)
	dropRemovalRecord(txn, entry)
	entry.State = EntryBusy
	putEntry(txn, entry)
	if move.changesAncestry() {
		moveQueued.Send(txn, model.RootDirectory.Home(), move)
	} else {
		moveArrived.Send(txn, request.Target.Directory.Home(), move)
	}
	return &Result{Step: StepInProgress}, nil
}

func receiveMove(txn *statemachine.Txn, move *Move) {
	directory, target, err := checkMoveTarget(txn, move)
	late := checkDeadline(txn, &move.Command.Request.ID)
	switch {
	case err != nil:
		decideMove(txn, move, newFailure(err))
	case late != nil:
		decideMove(txn, move, late)
	case !move.Entry.isDirectory() && settleRenameRace(txn, directory, move, target):
	case target == nil:
		installMove(txn, directory, move)
	case !target.isVisible():
		putForward(txn, target.Stat.Inode, &Forward{RemovalReason: RemovalDeleted})
		installMove(txn, directory, move)
	case target.isDirectory():
		beginRemoval(txn, target, &Removal{Move: move, ID: move.Command.Request.ID})
	default:
		unlinkEntry(txn, directory, target, move.Command.Request.ID.Epoch)
		installMove(txn, directory, move)
	}
}

func checkMoveTarget(txn *statemachine.Txn, move *Move) (*Directory, *Entry, error) {
	origin, request := &move.Command.Origin, &move.Command.Request
	// The lease can have ended, and its locks have new holders, since the source shard checked it.
	if err := CheckLease(txn, request.ID.Epoch, origin.Host); err != nil {
		return nil, nil, err
	}
	directory, target, err := findName(txn, origin, request.Target)
	switch {
	case err != nil:
	case !target.isVisible():
		err = directory.checkNewName(request.Target.Name, move.Entry.Stat.Kind)
	case request.NoReplace:
		err = errExists
	case target.isDirectory() && !move.Entry.isDirectory():
		err = errIsDirectory
	case !target.isDirectory() && move.Entry.isDirectory():
		err = errNotDirectory
	}
	return directory, target, err
}

func installMove(txn *statemachine.Txn, directory *Directory, move *Move) {
	move.Entry.Conflict = nil // renaming a conflict copy resolves it
	entry := storeMovedEntry(txn, directory, move)
	if entry.isDirectory() {
		directoryRelinked.Send(txn, entry.Stat.Inode.Home(), move)
		return
	}
	decideMove(txn, move, newResult(protocol.OutcomeApplied, entry))
}

func installConflictingMove(txn *statemachine.Txn, directory *Directory, move *Move, originalName string) {
	move.Entry.Conflict = newConflict(txn, directory, originalName, move.Command.Origin.Host, CauseObjectWrite)
	entry := storeMovedEntry(txn, directory, move)
	txn.Emit(describeConflict(directory, entry))
	decideMove(txn, move, newResult(protocol.OutcomeConflict, entry))
}

func storeMovedEntry(txn *statemachine.Txn, directory *Directory, move *Move) *Entry {
	entry := &move.Entry
	entry.location, entry.entryIndexes = move.Command.Request.Target, entryIndexes{}
	entry.RenameCount++
	move.TargetPrefix = directory.Prefix
	entry.Stat.ChangeTime = txn.Time
	onEntryArrived(txn, directory, entry, author{move.Command.Origin.Host, move.Command.Request.User})
	putEntry(txn, entry)
	touchDirectory(txn, directory, entry)
	receiveLocks(txn, entry.getRef(), move.Locks)
	settled := *entry
	settleProvisional(txn, &settled)
	return entry
}

func relinkDirectory(txn *statemachine.Txn, move *Move) {
	entry := &move.Entry
	entry.location = move.Command.Request.Target
	// The gateway read the record while it prepared the rename, so only a later rmdir can fail this.
	if directory, err := getDirectory(txn, entry.Stat.Inode); err == nil && entry.RenameCount > directory.RenameCount {
		deleteDirectoryHint(txn, directory)
		directory.Location, directory.RenameCount = entry.location, entry.RenameCount
		putDirectory(txn, directory)
		putDirectoryHint(txn, directory)
		sendTouch(txn, directory, false)
	}
	decideMove(txn, move, newResult(protocol.OutcomeApplied, entry))
}

func decideMove(txn *statemachine.Txn, move *Move, result *Result) {
	request := &move.Command.Request
	result.Prefix = move.TargetPrefix
	moveDecided.Send(txn, request.Source.Directory.Home(), &MoveDecision{ID: request.ID, Source: request.Source, Result: *result})
	if move.changesAncestry() {
		moveDequeued.Send(txn, model.RootDirectory.Home(), &wire.Empty{})
	}
}

func finishRename(txn *statemachine.Txn, decision *MoveDecision) {
	entry := getEntry(txn, decision.Source)
	directory := getParent(txn, entry)
	hasMoved := decision.Result.Code == status.OK && decision.Result.Step == StepDone
	if settleSentLocks(txn, entry.getRef(), hasMoved); hasMoved {
		onEntryLeft(txn, directory, entry)
		deleteEntry(txn, entry)
		forwardRename(txn, entry, decision.Result.Reply.Location)
		// The host shows the target's time for both directories until their entries have a later one.
		if changeTime := decision.Result.Reply.Snapshot.Stat.ChangeTime; changeTime > txn.Time && txn.ClusterVersion != 1 {
			directory.TouchTime = max(directory.TouchTime, changeTime)
		}
		touchDirectory(txn, directory, entry)
	} else {
		restoreEntry(txn, directory, entry)
	}
	txn.Raise(statemachine.Signal(entry.Stat.Inode))
	decision.Result.SourcePrefix = directory.Prefix
	finishRequest(txn, decision.ID, &decision.Result)
}
