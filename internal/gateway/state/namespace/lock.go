package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	tableLockPage     = 0x59 // inode, page id: LockPageContent
	tableLockActivity = 0x69 // epoch: LockActivity.Count

	maxLocksPerFile = 16384
)

func makeLocksKey(inode model.InodeID) []byte { return kv.MakeKey(tableLocks, uint64(inode)) }

// getLocks returns nil if inode has no lock and no waiter.
func getLocks(reader kv.Reader, inode model.InodeID) *fileLocks {
	if set := kv.GetRecord[LockSet](reader, makeLocksKey(inode)); set != nil {
		return newFileLocks(reader, set)
	}
	return nil
}

func getAllLocks(reader kv.Reader) []*fileLocks {
	var sets []*fileLocks
	kv.ScanPrefix(reader, []byte{tableLocks}, func(_, value []byte) bool {
		sets = append(sets, newFileLocks(reader, kv.DecodeRecord[LockSet](value)))
		return true
	})
	return sets
}

// commitLocks grants what it can and stores the set. It leaves locks unusable.
func commitLocks(txn *statemachine.Txn, locks *fileLocks) {
	for _, waiter := range locks.grantWaiters() {
		txn.Raise(waiter.getSignal())
	}
	locks.storeWaiterPages(txn)
	if locks.held.storePages(txn, locks.LockSet); len(locks.Held)+len(locks.Pages) > 0 {
		kv.SetRecord(txn, makeLocksKey(locks.File.Inode), locks.LockSet)
		return
	}
	deleteLocks(txn, locks)
	if entry := getEntry(txn, locks.File.Location); entry != nil && entry.State == EntryHidden && entry.Stat.Inode == locks.File.Inode {
		dropDeletedEntry(txn, entry)
	}
}

// resolveLocks returns the lock set of a request's file and the result of a grant. The set is nil
// if the result is a redirect.
func resolveLocks(reader kv.Reader, command *LockCommand) (*fileLocks, *Result, error) {
	ref := command.Request.File
	file, err := resolveFile(reader, &command.Origin, ref)
	if redirect := file.getRedirect(); err != nil || redirect != nil {
		return nil, redirect, err
	}
	locks := getLocks(reader, ref.Inode)
	if locks == nil {
		locks = newFileLocks(reader, &LockSet{File: ref})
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
	locks.completeHandover(request.Lock, request.GrantedWaiterID)
	queued := newResult(protocol.OutcomeQueued, nil)
	queued.Reply.Location = request.File.Location
	result := granted
	switch {
	case request.Cancel:
		if index := locks.loadQueue().findWaiter(request.ID.Epoch, request.WaiterID); index >= 0 {
			locks.Waiters = locks.getHead().removeWaiter(index)
			result = queued
		} else if !locks.isGranted(request.Lock) {
			result = queued
		}
	case request.Lock.Mode != model.LockNone && locks.held.countLocks()+locks.countWaiters() >= maxLocksPerFile:
		return nil, status.Errorf(status.NoSpace, "the file has %d locks, which is the limit", maxLocksPerFile)
	case request.WaiterID == 0 && locks.findConflict(request.Lock) != nil:
		return nil, status.Errorf(status.WouldBlock, "another owner holds the lock")
	case request.WaiterID != 0 && locks.mustWait(request.Lock, locks.listWaiters()):
		if unlock := request.Lock; unlock.Flock {
			// As in Linux, a conversion that waits gives up the old lock, or two upgrades would deadlock.
			unlock.Mode = model.LockNone
			locks.setRange(unlock)
		}
		locks.addWaiter(txn, waiter{request.WaiterID, request.Lock})
		result = queued
	default:
		locks.setRange(request.Lock)
	}
	if commitLocks(txn, locks); request.Lock.Mode != model.LockNone {
		recordLockActivity(txn, request.ID.Epoch)
	}
	return result, nil
}

// weakenLock applies the unlock or downgrade that accompanies a save.
func weakenLock(txn *statemachine.Txn, inode model.InodeID, request model.Lock, grantedWaiterID uint64) {
	locks := getLocks(txn, inode)
	if locks == nil {
		return
	}
	if locks.completeHandover(request, grantedWaiterID); locks.findConflict(request) == nil && locks.isHolder(request) {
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
	if locks != nil && !locks.isGranted(request.Lock) {
		if index := locks.loadQueue().findWaiter(request.ID.Epoch, request.WaiterID); index >= 0 {
			return nil, statemachine.NewPending(locks.getHead().getWaiter(index).getSignal(), "the lock request is queued")
		}
		return nil, status.Errorf(status.WouldBlock, "lock request %d is neither queued nor granted", request.WaiterID)
	}
	return granted, err
}

func testLock(view *statemachine.View, command *LockCommand) (*Result, error) {
	locks, result, err := resolveLocks(view, command)
	if locks != nil {
		locks.completeHandover(command.Request.Lock, command.Request.GrantedWaiterID)
		result.Lock = locks.findConflict(command.Request.Lock)
	}
	return result, err
}
