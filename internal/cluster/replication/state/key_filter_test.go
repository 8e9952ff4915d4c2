package state

import (
	"context"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/kv"
)

func rebuildFilter(partition *Partition, table byte) {
	partition.filters.buildMutex.Lock()
	defer partition.filters.buildMutex.Unlock()
	partition.buildFilter(table)
}

func TestFilterHasTheKeysThatAreFlushedDuringItsBuild(t *testing.T) {
	store, _ := openStore(t, vfs.NewMem())
	defer store.Close()
	partition := store.OpenPartition(1, Metadata{})
	defer partition.Close()
	ctx, cancel := context.WithCancel(t.Context())
	var builder sync.WaitGroup
	builder.Go(func() {
		for ctx.Err() == nil {
			rebuildFilter(partition, 1)
		}
	})
	defer builder.Wait()
	defer cancel()

	const keyCount = 3000
	for index := range uint64(keyCount) {
		partition.Update(func(txn kv.Txn, _ *Metadata) { kv.SetUint64(txn, kv.MakeKey(1, index), 1) })
		partition.Flush()
		partition.Read(func(reader kv.Reader) {
			for earlier := index - min(index, 32); earlier <= index; earlier++ {
				require.NotNil(t, reader.Get(kv.MakeKey(1, earlier)), "key %d", earlier)
			}
		})
	}
	rebuildFilter(partition, 1)
	absentCount := 0
	for index := range uint64(keyCount) {
		key := kv.MakeKey(1, keyCount+index)
		if partition.filters.isAbsent(partition.hashKey(key), key) {
			absentCount++
		}
	}
	require.Greater(t, absentCount, keyCount*95/100)
}

func TestTableBeyondTheMemoryForFiltersHasNone(t *testing.T) {
	store, _ := openStore(t, vfs.NewMem())
	defer store.Close()
	partition, freeBytes := store.OpenPartition(1, Metadata{}), store.filterBytes.Load()
	defer partition.Close()
	rebuildFilter(partition, 1)
	require.Less(t, store.filterBytes.Load(), freeBytes)
	partition.Update(func(txn kv.Txn, _ *Metadata) {
		for index := range uint64(freeBytes) {
			kv.SetUint64(txn, kv.MakeKey(1, index), 1)
		}
	})
	partition.Flush()
	rebuildFilter(partition, 1)
	require.Nil(t, partition.filters.tables[1].filter.Load())
	require.Equal(t, freeBytes, store.filterBytes.Load())
}
