package namespace

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/locks"
)

// receiveLocks makes set, which may be nil, the locks of file. The inode can have come back before
// this shard has learned that it left, so the shard can still have an older set.
func receiveLocks(txn *statemachine.Txn, file model.FileRef, set *locks.Record) {
	if older := locks.Load(txn, file.Inode); older != nil {
		locks.Delete(txn, older)
	}
	if set != nil {
		adoptLocks(txn,
			locks.NewSet(txn, &locks.Record{File: file, Held: set.Held, Waiters: set.Waiters, Separated: set.Separated}))
	}
}

// settleSentLocks deletes or restores the set that a rename from source left behind.
func settleSentLocks(txn *statemachine.Txn, source model.FileRef, isRenamed bool) {
	switch lockSet := locks.Load(txn, source.Inode); {
	case lockSet == nil || lockSet.File != source && (isRenamed || txn.ClusterVersion < 3):
		// The set can have another name of the file.
	case isRenamed:
		locks.Delete(txn, lockSet)
	default:
		lockSet.Destination = 0
		adoptLocks(txn, lockSet)
	}
}

// adoptLocks stores locks that their hosts may so far have renewed on another shard.
func adoptLocks(txn *statemachine.Txn, lockSet *locks.Set) {
	dropRetiredLocks(txn, lockSet)
	var epochs []model.LeaseEpoch
	lockSet.VisitLocks(func(lock model.Lock, _ bool) { epochs = append(epochs, lock.Epoch) })
	slices.Sort(epochs)
	for _, epoch := range slices.Compact(epochs) {
		recordLockActivity(txn, epoch)
	}
	commitLocks(txn, lockSet)
}
