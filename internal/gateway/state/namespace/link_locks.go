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
// also stay in force on a separated name, until the inode has none. See journal/locked-hard-link.md.

// retainFormerLocks keeps the locks of former, if it has any, in force on entry. The caller stores entry.
func retainFormerLocks(txn *statemachine.Txn, entry *Entry, former model.InodeID) {
	if lockSet := locks.Load(txn, former); lockSet != nil && txn.ClusterVersion >= 3 {
		entry.FormerInode, lockSet.Separated = former, append(lockSet.Separated, entry.GetRef())
		commitLocks(txn, lockSet)
	}
}

// loadFormerLocks returns the set that retainFormerLocks has kept in force on entry, or nil.
func loadFormerLocks(reader kv.Reader, entry *Entry) *locks.Set {
	if entry.FormerInode == 0 {
		return nil
	}
	lockSet := locks.Load(reader, entry.FormerInode)
	if lockSet == nil || !slices.ContainsFunc(lockSet.Separated, func(file model.FileRef) bool { return file.Inode == entry.Stat.Inode }) {
		return nil
	}
	return lockSet
}

// findFormerConflict returns a lock of loadFormerLocks that conflicts with request, or nil.
func findFormerConflict(reader kv.Reader, request *protocol.LockRequest) *model.Lock {
	if entry := getEntryRecord(reader, request.File.Location); entry != nil && entry.Stat.Inode == request.File.Inode {
		if lockSet := loadFormerLocks(reader, entry); lockSet != nil {
			return lockSet.FindConflict(request.Lock)
		}
	}
	return nil
}
