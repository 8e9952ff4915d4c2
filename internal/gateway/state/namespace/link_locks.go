package namespace

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/locks"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// A lock belongs to an inode, and no host knows which of its names the holder relies on. So the locks
// also stay in force on a separated name, until the inode has none. See journal/bugs/locked-hard-link.md.

// retainFormerLocks keeps the locks of former, if it has any, in force on entry. The caller stores entry.
func retainFormerLocks(txn *statemachine.Txn, entry *Entry, former model.InodeID) {
	if locks.LoadRecord(txn, former) == nil || txn.ClusterVersion < 3 {
		return
	}
	entry.EarlierInodes = slices.DeleteFunc(listFormerInodes(txn, entry), func(inode model.InodeID) bool {
		return inode == former
	})
	lockSet := locks.Load(txn, former)
	otherNames := slices.DeleteFunc(lockSet.Separated, func(file model.FileRef) bool {
		return file.Location == entry.location
	})
	entry.FormerInode, lockSet.Separated = former, append(otherNames, entry.GetRef())
	commitLocks(txn, lockSet)
}

// loadFormerLocks returns the sets that retainFormerLocks has kept in force on entry.
func loadFormerLocks(reader kv.Reader, entry *Entry) (lockSets []*locks.Set) {
	if entry.FormerInode == 0 {
		return nil
	}
	for _, former := range append(slices.Clone(entry.EarlierInodes), entry.FormerInode) {
		lockSet := locks.Load(reader, former)
		if lockSet != nil &&
			slices.ContainsFunc(lockSet.Separated, func(file model.FileRef) bool { return file.Inode == entry.Stat.Inode }) {
			lockSets = append(lockSets, lockSet)
		}
	}
	return lockSets
}

// listFormerInodes returns the inode of each set of loadFormerLocks.
func listFormerInodes(reader kv.Reader, entry *Entry) (inodes []model.InodeID) {
	for _, lockSet := range loadFormerLocks(reader, entry) {
		inodes = append(inodes, lockSet.File.Inode)
	}
	return inodes
}

// findFormerConflict returns a lock of loadFormerLocks that conflicts with request, or nil.
func findFormerConflict(reader kv.Reader, request *protocol.LockRequest) *model.Lock {
	var entry Entry
	if entry.loadRecord(reader, request.File.Location) && entry.Stat.Inode == request.File.Inode {
		for _, lockSet := range loadFormerLocks(reader, &entry) {
			if conflict := lockSet.FindConflict(request.Lock); conflict != nil {
				return conflict
			}
		}
	}
	return nil
}
