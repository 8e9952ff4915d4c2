package locks_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/locks"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// listUsedInodes returns the inodes of those sets in which epoch has a lock or a waiter.
func listUsedInodes(sets []*locks.Set, epoch model.LeaseEpoch) (inodes []model.InodeID) {
	for _, set := range sets {
		set.VisitLocks(func(lock model.Lock, _ bool) {
			if lock.Epoch == epoch {
				inodes = append(inodes, set.File.Inode)
			}
		})
	}
	return slices.Compact(inodes)
}

func TestIndexFindsEverySetOfALeaseAndLeavesNoRow(t *testing.T) {
	const leaseCount, stepCount = 4, 1500
	random := rand.New(rand.NewPCG(1, 0))
	position := statemachine.LogPosition{Shard: 1, ShardCount: 1, ClusterVersion: 5}
	txn := statemachine.NewRegistry().NewTxn(kv.NewMemory(), position)
	var hadLockPages, hadWaiterPages bool
	for step := range uint64(stepCount) {
		if step == stepCount/10 {
			locks.CreateLeaseIndex(txn)
		}
		// Inode 1 gets pages of held locks, inode 2 pages of waiters, and the others few locks.
		inode, epoch := model.InodeID(1+random.IntN(3)), model.LeaseEpoch(1+random.IntN(leaseCount))
		lock := model.Lock{Epoch: epoch, Owner: step, Mode: model.LockExclusive, End: model.LockEnd}
		switch inode {
		case 1:
			lock.Start, lock.End = 2*step, 2*step+1
		case 3:
			inode, lock.Owner, lock.Mode = inode+model.InodeID(random.IntN(20)), 0, model.LockMode(random.IntN(3))
		}
		set := locks.Load(txn, inode)
		if set == nil {
			set = locks.NewSet(txn, &locks.Record{File: model.FileRef{Inode: inode}})
		}
		request := &protocol.LockRequest{ID: model.RequestID{Epoch: epoch}, WaiterID: step + 1, Lock: lock}
		_, err := set.ApplyRequest(txn, request)
		require.NoError(t, err)
		if inode > 2 && random.IntN(4) == 0 || inode == 2 && random.IntN(20) == 0 {
			set.DropLeases(func(other model.LeaseEpoch) bool { return other == epoch })
		}
		set.Commit(txn)
		hadLockPages, hadWaiterPages = hadLockPages || len(set.Pages) > 0, hadWaiterPages || set.Backlog.WaiterCount > 0
		require.Equal(t, listUsedInodes(locks.LoadAll(txn), epoch), listUsedInodes(locks.LoadByLease(txn, epoch), epoch))
	}
	require.True(t, hadLockPages && hadWaiterPages)
	for epoch := model.LeaseEpoch(1); epoch <= leaseCount; epoch++ {
		for _, set := range locks.LoadByLease(txn, epoch) {
			set.DropLeases(func(other model.LeaseEpoch) bool { return other == epoch })
			set.Commit(txn)
		}
	}
	txn.Scan([]byte{0}, []byte{0xff}, func(key, _ []byte) bool {
		require.Len(t, key, 1, "a row other than the marker of the index remains")
		return true
	})
}
