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

// commitLocks commits a set, and drops a hidden entry that only those locks kept.
func commitLocks(txn *statemachine.Txn, lockSet *locks.Set) {
	if lockSet.Commit(txn) {
		return
	}
	for _, file := range append(lockSet.Separated, lockSet.File) {
		if entry := LoadReferencedEntry(txn, file); entry != nil && entry.State == EntryHidden {
			DropDeletedEntry(txn, entry)
		}
	}
}

// resolveLocks returns the lock set of a request's file and the result of a grant. The set is nil
// if the result is a redirect.
func resolveLocks(reader kv.Reader, command *LockCommand) (*locks.Set, *Result, error) {
	ref := command.Request.File
	file, err := resolveFile(reader, &command.Origin, ref)
	if redirect := file.getRedirect(); err != nil || redirect != nil {
		return nil, redirect, err
	}
	lockSet := locks.Load(reader, ref.Inode)
	if lockSet == nil {
		lockSet = locks.NewSet(reader, &locks.Record{File: ref})
	}
	if file.entry != nil {
		lockSet.File = ref
		return lockSet, newResult(protocol.OutcomeApplied, file.entry), nil
	}
	// resolveFile checks the prefix only for an inode that it finds.
	if _, err := openDirectory(reader, &command.Origin, lockSet.File.Location.Directory); status.Is(err,
		status.PermissionDenied) {
		return nil, nil, err
	}
	result := newResult(protocol.OutcomeUnlinked, nil)
	hidden := LoadReferencedEntry(reader, ref)
	result.Reply.IsNameLost = file.forward.RemovalReason != RemovalUnlinked && hidden == nil
	if result.Reply.Snapshot.Stat.SeparationCount = file.forward.SeparationCount; hidden != nil {
		result.Reply.Snapshot.Stat.SeparationCount = hidden.Stat.SeparationCount
	}
	return lockSet, result, nil
}

// resolveRelease is resolveLocks for an unlock or a cancellation of a file that has left the caller's prefix. The
// result reveals nothing of the file.
func resolveRelease(reader kv.Reader, command *LockCommand) (*locks.Set, *Result, error) {
	lockSet, result, err := resolveLocks(reader, &LockCommand{Request: command.Request})
	if lockSet != nil {
		result = newResult(protocol.OutcomeUnlinked, nil)
		result.Reply.IsNameLost = true
	}
	return lockSet, result, err
}

func setLock(txn *statemachine.Txn, command *LockCommand) (*Result, error) {
	request := &command.Request
	lockSet, granted, err := resolveLocks(txn, command)
	if status.Is(err, status.PermissionDenied) && (request.Lock.Mode == model.LockNone || request.Cancel) &&
		txn.ClusterVersion >= 3 {
		lockSet, granted, err = resolveRelease(txn, command)
	}
	if lockSet == nil {
		return granted, err
	}
	if !request.Cancel && findFormerConflict(txn, request) != nil {
		return nil, status.Errorf(status.WouldBlock,
			"another owner holds the lock on the hard link from which inode %d was separated", request.File.Inode)
	}
	isQueued, err := lockSet.ApplyRequest(txn, request)
	if err != nil {
		return nil, err
	}
	result := granted
	if isQueued {
		result = newResult(protocol.OutcomeQueued, nil)
		result.Reply.Location = request.File.Location
	}
	if commitLocks(txn, lockSet); request.Lock.Mode != model.LockNone {
		recordLockActivity(txn, request.ID.Epoch)
	}
	return result, nil
}

// weakenLock applies the unlock or downgrade that accompanies a save.
func weakenLock(txn *statemachine.Txn, inode model.InodeID, request model.Lock, grantedWaiterID uint64) {
	if lockSet := locks.Load(txn, inode); lockSet != nil && lockSet.WeakenLock(request, grantedWaiterID) {
		commitLocks(txn, lockSet)
	}
}

// completeHandover makes the sender of a save that has overtaken the previous holder's unlock the holder,
// so that it can pass the lock on.
func completeHandover(txn *statemachine.Txn, request *protocol.SaveRequest) {
	owner := request.Handover.Lock
	owner.Epoch = request.ID.Epoch
	if lockSet := locks.Load(txn, request.File.Inode); lockSet != nil &&
		lockSet.CompleteHandover(owner, request.GrantedWaiterID) {
		commitLocks(txn, lockSet)
	}
}

func awaitLock(view *statemachine.View, command *LockCommand) (*Result, error) {
	request := &command.Request
	if err := CheckLease(view, request.ID.Epoch, command.Origin.Host); err != nil {
		return nil, err
	}
	lockSet, granted, err := resolveLocks(view, command)
	if lockSet != nil && !lockSet.IsGranted(request.Lock) {
		return nil, lockSet.NewWaitError(request)
	}
	return granted, err
}

func testLock(view *statemachine.View, command *LockCommand) (*Result, error) {
	lockSet, result, err := resolveLocks(view, command)
	if lockSet != nil {
		lockSet.CompleteHandover(command.Request.Lock, command.Request.GrantedWaiterID)
		result.Lock = cmp.Or(lockSet.FindConflict(command.Request.Lock), findFormerConflict(view, &command.Request))
	}
	return result, err
}
