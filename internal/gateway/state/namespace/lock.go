package namespace

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const maxLocksPerFile = 16384

func makeLocksKey(inode model.InodeID) []byte { return kv.MakeKey(tableLocks, uint64(inode)) }

// getLocks returns nil if inode has no lock and no waiter.
func getLocks(reader kv.Reader, inode model.InodeID) *LockSet {
	return kv.GetRecord[LockSet](reader, makeLocksKey(inode))
}

func getAllLocks(reader kv.Reader) []*LockSet {
	var sets []*LockSet
	kv.ScanPrefix(reader, []byte{tableLocks}, func(_, value []byte) bool {
		sets = append(sets, kv.DecodeRecord[LockSet](value))
		return true
	})
	return sets
}

// commitLocks grants what it can and stores the set.
func commitLocks(txn *statemachine.Txn, locks *LockSet) {
	for _, waiter := range locks.grantWaiters() {
		txn.Raise(waiter.getSignal())
	}
	if len(locks.Held) > 0 {
		kv.SetRecord(txn, makeLocksKey(locks.File.Inode), locks)
		return
	}
	txn.Delete(makeLocksKey(locks.File.Inode))
	if entry := getEntry(txn, locks.File.Location); entry != nil && entry.State == EntryHidden && entry.Stat.Inode == locks.File.Inode {
		dropDeletedEntry(txn, entry)
	}
}

// resolveLocks returns the lock set of a request's file and the result of a grant. The set is nil
// if the result is a redirect.
func resolveLocks(reader kv.Reader, command *LockCommand) (*LockSet, *Result, error) {
	ref := command.Request.File
	file, err := resolveFile(reader, &command.Origin, ref)
	if redirect := file.getRedirect(); err != nil || redirect != nil {
		return nil, redirect, err
	}
	locks := getLocks(reader, ref.Inode)
	if locks == nil {
		locks = &LockSet{File: ref}
	}
	if file.entry != nil {
		locks.File = ref
		return locks, newResult(protocol.OutcomeApplied, file.entry), nil
	}
	// resolveFile checks the prefix only for an inode that it finds.
	if _, err := openDirectory(reader, &command.Origin, locks.File.Location.Directory); status.Is(err, status.PermissionDenied) {
		return nil, nil, err
	}
	return locks, newResult(protocol.OutcomeUnlinked, nil), nil
}

func setLock(txn *statemachine.Txn, command *LockCommand) (*Result, error) {
	locks, granted, err := resolveLocks(txn, command)
	if locks == nil {
		return granted, err
	}
	request := &command.Request
	queued := newResult(protocol.OutcomeQueued, nil)
	queued.Reply.Location = request.File.Location
	result := granted
	switch {
	case request.Cancel:
		if index := locks.getQueue().findWaiter(request.ID.Epoch, request.WaiterID); index >= 0 {
			locks.Waiters = locks.getQueue().removeWaiter(index)
			result = queued
		}
	case request.Lock.Mode != model.LockNone && len(locks.Held)+locks.getQueue().getLength() >= maxLocksPerFile:
		return nil, status.Errorf(status.NoSpace, "the file has %d locks, which is the limit", maxLocksPerFile)
	case request.WaiterID == 0 && locks.findConflict(request.Lock) != nil:
		return nil, status.Errorf(status.WouldBlock, "another owner holds the lock")
	case request.WaiterID != 0 && locks.mustWait(request.Lock, locks.Waiters):
		if unlock := request.Lock; unlock.Flock {
			// As in Linux, a conversion that waits gives up the old lock, or two upgrades would deadlock.
			unlock.Mode = model.LockNone
			locks.setRange(unlock)
		}
		locks.Waiters = locks.getQueue().addWaiter(waiter{request.WaiterID, request.Lock})
		result = queued
	default:
		locks.setRange(request.Lock)
	}
	commitLocks(txn, locks)
	return result, nil
}

// weakenLock applies the unlock or downgrade that accompanies a save.
func weakenLock(txn *statemachine.Txn, inode model.InodeID, request model.Lock) {
	locks := getLocks(txn, inode)
	if locks != nil && locks.findConflict(request) == nil &&
		slices.ContainsFunc(locks.Held, func(held model.Lock) bool { return hasSameOwner(held, request) }) {
		locks.setRange(request)
		commitLocks(txn, locks)
	}
}

func awaitLock(view *statemachine.View, command *LockCommand) (*Result, error) {
	request := &command.Request
	if err := CheckLease(view, request.ID.Epoch, command.Origin.Host); err != nil {
		return nil, err
	}
	locks, granted, err := resolveLocks(view, command)
	if locks != nil {
		if index := locks.getQueue().findWaiter(request.ID.Epoch, request.WaiterID); index >= 0 {
			return nil, statemachine.NewPending(locks.getQueue().getWaiter(index).getSignal(), "the lock request is queued")
		}
	}
	return granted, err
}

func testLock(view *statemachine.View, command *LockCommand) (*Result, error) {
	locks, result, err := resolveLocks(view, command)
	if locks != nil {
		result.Lock = locks.findConflict(command.Request.Lock)
	}
	return result, err
}
