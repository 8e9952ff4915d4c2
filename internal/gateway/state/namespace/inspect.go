package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/locks"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const conflictPageSize = 1000

func listLeases(view *statemachine.View, _ *wire.Empty) (*LeaseList, error) {
	list := &LeaseList{}
	start, end := model.MakeLeaseEpoch(view.Shard, 0), model.MakeLeaseEpoch(view.Shard+1, 0)
	view.Scan(kv.MakeKey(tableLease, uint64(start)), kv.MakeKey(tableLease, uint64(end)), func(_, value []byte) bool {
		if lease := kv.DecodeRecord[LeaseRecord](value); !lease.isEnding() {
			list.Leases = append(list.Leases, *lease)
		}
		return true
	})
	return list, nil
}

func listLocks(view *statemachine.View, _ *wire.Empty) (*LockList, error) {
	list := &LockList{}
	for _, lockSet := range locks.LoadAll(view) {
		path := lockSet.File.Location.Name
		if directory, err := LoadDirectory(view, lockSet.File.Location.Directory); err == nil {
			path = directory.Prefix + path
		}
		addLock := func(lock model.Lock, waiting bool) {
			info := LockInfo{
				Path: path, Inode: lockSet.File.Inode, Lock: lock, Waiting: waiting, Directory: lockSet.File.Location.Directory,
			}
			if lease := GetLease(view, lock.Epoch); lease != nil {
				info.Host = lease.Host
			}
			list.Locks = append(list.Locks, info)
		}
		lockSet.VisitLocks(addLock)
	}
	return list, nil
}

func listConflicts(view *statemachine.View, after *model.Location) (*ConflictList, error) {
	list := &ConflictList{}
	view.Scan(append(makeLocationKey(tableConflictIndex, *after), 0), []byte{tableConflictIndex + 1},
		func(key, _ []byte) bool {
			if list.More = len(list.Conflicts) == conflictPageSize; !list.More {
				entry := LoadEntry(view, parseLocationKey(key))
				list.Conflicts = append(list.Conflicts, describeConflict(LoadParent(view, entry), entry))
			}
			return !list.More
		})
	return list, nil
}

// HasLeaseOfHost reports whether the shard has a lease of host that has not been retired.
func HasLeaseOfHost(reader kv.Reader, host string) (hasLease bool) {
	kv.ScanPrefix(reader, []byte{tableLease}, func(_, value []byte) bool {
		hasLease = kv.DecodeRecord[LeaseRecord](value).Host == host
		return !hasLease
	})
	return hasLease
}
