package namespace

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/locks"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple LockHolderQuery

// LockHolderQuery is the request of FindLockHolder. In Inodes, model.UnlistedGuard stands for every file.
type LockHolderQuery struct {
	Host   string
	Inodes []model.InodeID
}

// FindLockHolder fails with status.NotFound unless the host holds a lock on one of the inodes on the shard.
var FindLockHolder = statemachine.NewQuery[LockHolderQuery, wire.Empty](1444, "namespace.find_lock_holder")

func findLockHolder(view *statemachine.View, query *LockHolderQuery) (*wire.Empty, error) {
	var lockSets []*locks.Set
	if slices.Contains(query.Inodes, model.UnlistedGuard) {
		lockSets = locks.LoadAll(view)
	}
	for _, inode := range query.Inodes {
		if lockSet := locks.Load(view, inode); lockSet != nil {
			lockSets = append(lockSets, lockSet)
		}
	}
	holders := map[model.LeaseEpoch]bool{}
	for _, lockSet := range lockSets {
		lockSet.VisitLocks(func(lock model.Lock, isWaiting bool) { holders[lock.Epoch] = holders[lock.Epoch] || !isWaiting })
	}
	for epoch, isHolder := range holders {
		if lease := GetLease(view, epoch); isHolder && lease != nil && lease.Host == query.Host {
			return nil, nil
		}
	}
	return nil, status.Errorf(status.NotFound, "host %q holds no such lock", query.Host)
}
