package namespace

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// sendLocks returns the copy of an inode's locks that a rename takes to destination, or nil.
func sendLocks(txn *statemachine.Txn, inode, destination model.InodeID) *LockSet {
	locks := getLocks(txn, inode)
	if locks == nil {
		return nil
	}
	locks.Destination = destination
	kv.SetRecord(txn, makeLocksKey(inode), locks.LockSet)
	return &LockSet{File: locks.File, Held: locks.held.listLocks(), Waiters: locks.loadQueue()}
}

// receiveLocks makes set, which may be nil, the locks of file. The inode can have come back before
// this shard has learned that it left, so the shard can still have an older set.
func receiveLocks(txn *statemachine.Txn, file model.FileRef, set *LockSet) {
	if older := getLocks(txn, file.Inode); older != nil {
		deleteLocks(txn, older)
	}
	if set != nil {
		adoptLocks(txn, newFileLocks(txn, &LockSet{File: file, Held: set.Held, Waiters: set.Waiters}))
	}
}

// settleSentLocks deletes or restores the set that a rename from source left behind.
func settleSentLocks(txn *statemachine.Txn, source model.FileRef, hasMoved bool) {
	switch locks := getLocks(txn, source.Inode); {
	case locks == nil || locks.File != source:
	case hasMoved:
		deleteLocks(txn, locks)
	default:
		locks.Destination = 0
		adoptLocks(txn, locks)
	}
}

// adoptLocks stores locks that their hosts may so far have renewed on another shard.
func adoptLocks(txn *statemachine.Txn, locks *fileLocks) {
	dropReleasedLocks(txn, locks)
	var epochs []model.LeaseEpoch
	for _, lock := range locks.held.listLocks() {
		epochs = append(epochs, lock.Epoch)
	}
	for waiter := range locks.listWaiters() {
		epochs = append(epochs, waiter.lock.Epoch)
	}
	slices.Sort(epochs)
	for _, epoch := range slices.Compact(epochs) {
		recordLockActivity(txn, epoch)
	}
	commitLocks(txn, locks)
}

func deleteLocks(txn *statemachine.Txn, locks *fileLocks) {
	txn.Delete(makeLocksKey(locks.File.Inode))
	locks.Waiters = locks.loadQueue()[:0]
	locks.storeWaiterPages(txn)
	for _, page := range locks.Pages {
		txn.Delete(makePageKey(locks.File.Inode, page.ID))
	}
}
