// Package locks owns the lock table, as a pure state machine: the held ranges and the queue of waiters
// of each inode. Its caller resolves files and decides when a lease has ended.
package locks

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

const (
	tableLocks    = 0x37 // inode: Record
	tableLockPage = 0x59 // inode, page id: LockPageContent
)

func makeLocksKey(inode model.InodeID) []byte { return kv.MakeKey(tableLocks, uint64(inode)) }

// Load returns nil if inode has no lock and no waiter.
func Load(reader kv.Reader, inode model.InodeID) *Set {
	if set := LoadRecord(reader, inode); set != nil {
		return NewSet(reader, set)
	}
	return nil
}

// LoadAll returns the set of each inode that has a lock on the shard.
func LoadAll(reader kv.Reader) []*Set {
	var sets []*Set
	kv.ScanPrefix(reader, []byte{tableLocks}, func(_, value []byte) bool {
		sets = append(sets, NewSet(reader, kv.DecodeRecord[Record](value)))
		return true
	})
	return sets
}

// Commit grants what it can and stores s, or deletes it if no lock remains. It leaves s unusable.
func (s *Set) Commit(txn *statemachine.Txn) (hasLocks bool) {
	for _, waiter := range s.grantWaiters() {
		txn.Raise(waiter.getSignal())
	}
	s.storeWaiterPages(txn)
	if s.held.storePages(txn, s.Record); len(s.Held)+len(s.Pages) > 0 {
		updateLeaseIndex(txn, s.File.Inode, s.Record)
		kv.SetRecord(txn, makeLocksKey(s.File.Inode), s.Record)
		return true
	}
	Delete(txn, s)
	return false
}

// LoadRecord returns nil if inode has no lock and no waiter.
func LoadRecord(reader kv.Reader, inode model.InodeID) *Record {
	return kv.GetRecord[Record](reader, makeLocksKey(inode))
}

// CopyForRename returns the copy of an inode's locks that a rename takes to destination, or nil.
func CopyForRename(txn *statemachine.Txn, inode, destination model.InodeID) *Record {
	lockSet := Load(txn, inode)
	if lockSet == nil {
		return nil
	}
	lockSet.Destination = destination
	kv.SetRecord(txn, makeLocksKey(inode), lockSet.Record)
	return &Record{
		File: lockSet.File, Held: lockSet.held.listLocks(), Waiters: lockSet.loadQueue(), Separated: lockSet.Separated,
	}
}

// Delete removes lockSet and its pages from the table.
func Delete(txn *statemachine.Txn, lockSet *Set) {
	updateLeaseIndex(txn, lockSet.File.Inode, nil)
	txn.Delete(makeLocksKey(lockSet.File.Inode))
	lockSet.Waiters = lockSet.loadQueue()[:0]
	lockSet.storeWaiterPages(txn)
	for _, page := range lockSet.Pages {
		txn.Delete(makePageKey(lockSet.File.Inode, page.ID))
	}
}
