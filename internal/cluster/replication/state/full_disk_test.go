package state

import (
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/kv"
)

func TestEveryKindOfFileWaitsOutAFullDisk(t *testing.T) {
	var isFaulty atomic.Bool
	var failed sync.Map
	fs := vfs.NewMem()
	store, _ := openStore(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFaulty.Load() && (operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpFileWrite) {
			if _, hasFailed := failed.LoadOrStore(operation, true); !hasFailed {
				return syscall.ENOSPC
			}
		}
		return nil
	})))
	isFaulty.Store(true)
	partition := store.OpenPartition(1, Metadata{Index: 5})
	partition.Update(func(txn kv.Txn, _ *Metadata) { txn.Set([]byte("key"), make([]byte, largeValueBytes)) })
	partition.Flush()
	require.NoError(t, store.Sync(t.Context()))
	partition.Close()
	require.NoError(t, store.Close())

	store, partitions := openStore(t, fs)
	defer store.Close()
	require.Equal(t, uint64(5), partitions[1].Index)
	partition = store.OpenPartition(1, partitions[1])
	defer partition.Close()
	partition.Read(func(reader kv.Reader) { require.Len(t, reader.Get([]byte("key")), largeValueBytes) })
}
