package namespace

import (
	"encoding/binary"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/locks"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// A host renews its locks on the shard that has them, and its mutations' deadlines end within a lease
// duration of that. So the shard can free the locks of a silent host without asking any other shard.

const tableLockActivity = 0x69 // epoch: LockActivity.Count

func makeActivityKey(epoch model.LeaseEpoch) []byte {
	return kv.MakeKey(tableLockActivity, uint64(epoch))
}

// recordLockActivity makes the locks of epoch on this shard last for a whole lease duration from now.
func recordLockActivity(txn *statemachine.Txn, epoch model.LeaseEpoch) {
	count := kv.Increment(txn, makeActivityKey(epoch))
	if lease := GetLease(txn, epoch); lease != nil {
		txn.Emit(LockActivity{*lease, count})
	}
}

// listLockActivity omits a lease whose locks a rename has brought ahead of its registration.
func listLockActivity(view *statemachine.View, _ *wire.Empty) (*LockActivityList, error) {
	list := &LockActivityList{}
	kv.ScanPrefix(view, []byte{tableLockActivity}, func(key, value []byte) bool {
		if lease := GetLease(view, model.LeaseEpoch(binary.BigEndian.Uint64(key[1:]))); lease != nil {
			list.Activities = append(list.Activities, LockActivity{*lease, binary.BigEndian.Uint64(value)})
		}
		return true
	})
	return list, nil
}

// dropExpiredLocks returns the lock sets that change, without the locks and waiters of epoch. A set in
// an unfinished rename is left to the shard that ends up with it.
func dropExpiredLocks(reader kv.Reader, epoch model.LeaseEpoch) (changed []*locks.Set, heldLock bool) {
	for _, lockSet := range locks.LoadByLease(reader, epoch) {
		hadLock := lockSet.MayHoldLock(epoch)
		if lockSet.Destination == 0 && lockSet.DropLeases(func(other model.LeaseEpoch) bool { return other == epoch }) {
			changed, heldLock = append(changed, lockSet), heldLock || hadLock
		}
	}
	return changed, heldLock
}

// HasLocks reports whether epoch has a lock or a waiter that ExpireLocks would remove.
func HasLocks(reader kv.Reader, epoch model.LeaseEpoch) bool {
	changed, _ := dropExpiredLocks(reader, epoch)
	return len(changed) > 0
}

// HasOnlyUncontendedLocks reports whether epoch holds a lock, and no file with a lock or a waiter of it has a waiter.
func HasOnlyUncontendedLocks(reader kv.Reader, epoch model.LeaseEpoch) (hasLock bool) {
	for _, lockSet := range locks.LoadByLease(reader, epoch) {
		isUsed, hasWaiter := false, false
		lockSet.VisitLocks(func(lock model.Lock, isWaiting bool) {
			isUsed, hasWaiter = isUsed || lock.Epoch == epoch, hasWaiter || isWaiting
		})
		if isUsed && hasWaiter {
			return false
		}
		hasLock = hasLock || isUsed
	}
	return hasLock
}

// ListConflictingLeases returns the lease of each held lock that would refuse request.
func ListConflictingLeases(reader kv.Reader, request *protocol.LockRequest) (epochs []model.LeaseEpoch) {
	lockSets := []*locks.Set{locks.Load(reader, request.File.Inode)}
	if entry := LoadReferencedEntry(reader, request.File); entry != nil {
		lockSets = append(lockSets, loadFormerLocks(reader, entry)...)
	}
	for _, lockSet := range lockSets {
		if lockSet != nil {
			epochs = append(epochs, lockSet.ListConflictingLeases(request.Lock)...)
		}
	}
	return epochs
}

func expireLocks(txn *statemachine.Txn, activity *LockActivity) (*LeaseRecord, error) {
	lease := GetLease(txn, activity.Lease.Epoch)
	if lease == nil || !lease.HasDeadlines || kv.GetUint64(txn, makeActivityKey(lease.Epoch)) != activity.Count {
		return nil, nil
	}
	changed, heldLock := dropExpiredLocks(txn, lease.Epoch)
	if len(changed) == 0 {
		return nil, nil
	}
	for _, lockSet := range changed {
		commitLocks(txn, lockSet)
	}
	lease.HeldLock, lease.IsFenceLocal = lease.HeldLock || heldLock, !lease.isEnding()
	fenceLocally(txn, lease)
	return lease, nil
}
