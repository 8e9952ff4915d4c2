package locks_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/locks"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

func TestWaitersAreGrantedInOrderAsLeasesEnd(t *testing.T) {
	const inode, leaseCount = 7, model.LeaseEpoch(50)
	txn := statemachine.NewRegistry().NewTxn(kv.NewMemory(), statemachine.LogPosition{Shard: 1, ShardCount: 1})
	makeRequest := func(epoch model.LeaseEpoch) *protocol.LockRequest {
		return &protocol.LockRequest{
			ID: model.RequestID{Epoch: epoch}, WaiterID: 1,
			Lock: model.Lock{Epoch: epoch, Mode: model.LockExclusive, End: model.LockEnd},
		}
	}
	set := locks.NewSet(txn, &locks.Record{File: model.FileRef{Inode: inode}})
	for epoch := model.LeaseEpoch(1); epoch <= leaseCount; epoch++ {
		isQueued, err := set.ApplyRequest(txn, makeRequest(epoch))
		require.NoError(t, err)
		require.Equal(t, epoch > 1, isQueued)
		require.True(t, set.Commit(txn))
		set = locks.Load(txn, inode)
	}
	require.Equal(t, status.Pending, status.GetCode(locks.Load(txn, inode).NewWaitError(makeRequest(leaseCount))))
	require.Equal(t, status.WouldBlock, status.GetCode(locks.Load(txn, inode).NewWaitError(makeRequest(leaseCount+1))))
	for epoch := model.LeaseEpoch(1); epoch <= leaseCount; epoch++ {
		require.True(t, set.IsGranted(makeRequest(epoch).Lock))
		require.Equal(t, epoch < leaseCount, set.MayHoldLock(epoch+1), "the successor can have an early grant")
		require.False(t, set.MayHoldLock(epoch+2))
		require.True(t, set.DropLeases(func(other model.LeaseEpoch) bool { return other == epoch }))
		require.Equal(t, epoch < leaseCount, set.Commit(txn))
		set = locks.Load(txn, inode)
	}
	txn.Scan([]byte{0}, []byte{0xff}, func(key, _ []byte) bool {
		t.Errorf("key %x remains in the empty table", key)
		return true
	})
}
