package namespace

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/locks"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// A rename takes these steps, all within one command if they fall on one shard:
//
//  1. beginRename, on the source shard, marks the entry busy and sends a copy of it.
//  2. If a directory changes its parent, the root's shard queues the rename and the target's
//     ancestors are checked for a cycle (rename_cycle.go).
//  3. receiveRename, on the target shard, installs the copy. The rename takes effect here.
//  4. relinkDirectory, on a directory's home, records its new location.
//  5. finishRename, on the source shard, deletes or restores the busy entry.

func beginRename(txn *statemachine.Txn, command *RenameCommand) (*Result, error) {
	request := &command.Request
	directory, entry, err := findExistingName(txn, &command.Origin, request.Source)
	if err == nil {
		err = entry.checkOwner(request.RequiredSourceOwner)
	}
	if err != nil {
		return nil, err
	}
	isTarget := func(other *Entry) bool { return other.location == request.Target }
	switch isSameInode := isTarget(entry) || slices.ContainsFunc(listOtherNames(txn, entry), isTarget); {
	case isSameInode && request.NoReplace:
		return nil, errExists
	case isSameInode:
		return &Result{
			Reply: newResult(protocol.OutcomeApplied, entry).Reply, Prefix: directory.Prefix, SourcePrefix: directory.Prefix,
		}, nil
	case entry.Stat.ExtraLinkCount > 0 && request.Source.Directory != request.Target.Directory:
		return nil, errCrossDirectory
	case entry.IsDirectory() && request.Source.Directory != request.Target.Directory &&
		entry.excludesWriter(&command.Origin):
		return nil, command.Origin.NewSquashError()
	}
	if result := requirePreparation(&command.Origin, entry); result != nil {
		return result, nil
	}
	rename := &PendingRename{
		Command: *command, Entry: *entry, Locks: locks.CopyForRename(txn, entry.Stat.Inode, request.Target.Directory),
		Ancestor: request.Target.Directory,
	}
	if txn.ClusterVersion < 5 { // An older replica drops both, and the rename can end after the finalization.
		rename.Command.TargetCheck, rename.Command.RenameTime = nil, 0
	}
	rename.Entry.Predecessors = nil // They follow once the source entry is deleted.
	stampReplayedDeparture(txn, rename)
	rename.Entry.recordDeparture(txn, directory, command)
	dropRemovalRecord(txn, entry)
	entry.State = EntryBusy
	PutEntry(txn, entry)
	if rename.changesAncestry() {
		renameQueued.Send(txn, model.RootDirectory.Home(), rename)
	} else {
		renameArrived.Send(txn, request.Target.Directory.Home(), rename)
	}
	return &Result{Step: StepInProgress}, nil
}

func receiveRename(txn *statemachine.Txn, rename *PendingRename) {
	directory, target, err := checkRenameTarget(txn, rename)
	late := checkDeadline(txn, &rename.Command.Request.ID)
	switch {
	case err != nil:
		decideRename(txn, rename, newFailure(err))
	case late != nil:
		decideRename(txn, rename, late)
	case !rename.Entry.IsDirectory() && settleRenameRace(txn, directory, rename, target):
	case target == nil:
		installRename(txn, directory, rename)
	case !target.IsVisible():
		putForward(txn, target.Stat.Inode, &Forward{RemovalReason: RemovalDeleted})
		installRename(txn, directory, rename)
	case target.IsDirectory():
		beginRemoval(txn, target, &Removal{Rename: rename, ID: rename.Command.Request.ID})
	default:
		if txn.ClusterVersion < 4 {
			preserveHiddenWrites(txn, directory, target, rename.Command.Request.IncompleteRead)
		}
		unlinkEntry(txn, directory, target, rename.Command.Request.ID.Epoch, rename.Entry.Stat.Inode)
		installRename(txn, directory, rename)
	}
}

func checkRenameTarget(txn *statemachine.Txn, rename *PendingRename) (*Directory, *Entry, error) {
	origin, request := &rename.Command.Origin, &rename.Command.Request
	// The lease can have ended, and its locks have new holders, since the source shard checked it.
	if err := CheckLease(txn, request.ID.Epoch, origin.Host); err != nil {
		return nil, nil, err
	}
	directory, target, err := findName(txn, origin, request.Target)
	switch {
	case err != nil:
	case !target.IsVisible():
		err = directory.checkNewName(request.Target.Name, rename.Entry.Stat.Kind)
	case request.NoReplace:
		err = errExists
	case target.IsDirectory() && !rename.Entry.IsDirectory():
		err = errIsDirectory
	case !target.IsDirectory() && rename.Entry.IsDirectory():
		err = errNotDirectory
	case request.RequiresExport && hasUnexportedChange(directory, target):
		err = errNotExported
	}
	if err == nil && target.IsVisible() {
		err = target.checkOwner(request.RequiredTargetOwner)
	}
	return directory, target, err
}

func installRename(txn *statemachine.Txn, directory *Directory, rename *PendingRename) {
	rename.Entry.Conflict = nil // renaming a conflict copy resolves it
	entry := storeRenamedEntry(txn, directory, rename)
	if entry.IsDirectory() {
		if entry.Stat.PermissionSource != model.PermissionsOwn {
			txn.Emit(InheritanceChanged{entry.Stat.Inode})
		}
		directoryRelinked.Send(txn, entry.Stat.Inode.Home(), rename)
		return
	}
	decideRename(txn, rename, newResult(protocol.OutcomeApplied, entry))
}

func installConflictingRename(txn *statemachine.Txn, directory *Directory, rename *PendingRename, originalName string) {
	rename.Entry.Conflict = newConflict(txn, directory, originalName, rename.Command.Origin.Host, CauseObjectWrite)
	rename.Entry.restrictToWinner(txn, directory, originalName)
	rename.Entry.inheritFromOriginal(directory, originalName)
	entry := storeRenamedEntry(txn, directory, rename)
	txn.Emit(describeConflict(directory, entry))
	decideRename(txn, rename, newResult(protocol.OutcomeConflict, entry))
}

func storeRenamedEntry(txn *statemachine.Txn, directory *Directory, rename *PendingRename) *Entry {
	entry := &rename.Entry
	entry.location, entry.entryIndexes = rename.Command.Request.Target, entryIndexes{}
	entry.RenameCount++
	entry.recordTargetCheck(txn, rename.Command.TargetCheck)
	rename.TargetPrefix = directory.Prefix
	entry.Stat.ChangeTime = txn.Time
	onEntryArrived(txn, directory, entry, Author{rename.Command.Origin.Host, rename.Command.Request.User})
	PutEntry(txn, entry)
	TouchDirectory(txn, directory, entry)
	receiveLocks(txn, entry.GetRef(), rename.Locks)
	settled := *entry
	settleProvisional(txn, &settled)
	if settled.hasActivePermissions() {
		abandonRetiredOverwrite(txn, settled.location)
	}
	return entry
}

func relinkDirectory(txn *statemachine.Txn, rename *PendingRename) {
	entry := &rename.Entry
	entry.location = rename.Command.Request.Target
	// The gateway read the record while it prepared the rename, so only a later rmdir can fail this.
	if directory, err := LoadDirectory(txn, entry.Stat.Inode); err == nil && entry.RenameCount > directory.RenameCount {
		deleteDirectoryHint(txn, directory)
		directory.Location, directory.RenameCount = entry.location, entry.RenameCount
		PutDirectory(txn, directory)
		putDirectoryHint(txn, directory)
		sendTouch(txn, directory, false)
		repeatMarkerDelivery(txn, directory.GetRef())
	}
	decideRename(txn, rename, newResult(protocol.OutcomeApplied, entry))
}

func decideRename(txn *statemachine.Txn, rename *PendingRename, result *Result) {
	request := &rename.Command.Request
	result.Prefix = rename.TargetPrefix
	decision := &RenameDecision{ID: request.ID, Source: request.Source, Result: *result}
	if txn.ClusterVersion >= 5 {
		decision.Host, decision.User = rename.Command.Origin.Host, request.User
	}
	renameDecided.Send(txn, request.Source.Directory.Home(), decision)
	if rename.changesAncestry() {
		renameDequeued.Send(txn, model.RootDirectory.Home(), &wire.Empty{})
	}
}

func finishRename(txn *statemachine.Txn, decision *RenameDecision) {
	entry := LoadEntry(txn, decision.Source)
	directory := LoadParent(txn, entry)
	isRenamed := decision.Result.Code == status.OK && decision.Result.Step == StepDone
	if settleSentLocks(txn, entry.GetRef(), isRenamed); isRenamed {
		onEntryLeft(txn, directory, entry, byReplacement)
		if decision.Host != "" {
			recordVacancy(txn, entry.location, Author{decision.Host, decision.User})
		}
		DeleteEntry(txn, entry)
		forwardRename(txn, entry, decision.Result.Reply.Location)
		// The host shows the target's time for both directories until their entries have a later one.
		if changeTime := decision.Result.Reply.Snapshot.Stat.ChangeTime; changeTime > txn.Time && txn.ClusterVersion != 1 {
			directory.TouchTime = max(directory.TouchTime, changeTime)
		}
		TouchDirectory(txn, directory, entry)
	} else {
		restoreEntry(txn, directory, entry)
	}
	keytable.ResumeExports(txn, entry.Stat.Inode)
	txn.Raise(statemachine.Signal(entry.Stat.Inode))
	decision.Result.SourcePrefix = directory.Prefix
	finishRequest(txn, decision.ID, &decision.Result)
}
