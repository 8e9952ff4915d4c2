package state

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"duplexfs.dev/duplexfs/internal/platform/kv"
)

func openStore(t require.TestingT, fs vfs.FS) (*Store, map[uint32]Metadata) {
	store, partitions, err := Open(context.Background(), Config{
		FS: fs, Directory: "/", CacheBytes: 1 << 20, OverlayBytes: 8 << 10, OnFatalError: func(err error) { panic(err) },
	})
	require.NoError(t, err)
	return store, partitions
}

func listPairs(reader kv.Reader, start, end []byte, limit int) (pairs [][2]string) {
	reader.Scan(start, end, func(key, value []byte) bool {
		pairs = append(pairs, [2]string{string(key), string(value)})
		return len(pairs) != limit
	})
	return pairs
}

func TestPartitionAgreesWithAnInMemoryModel(t *testing.T) {
	keys := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xff}), 0, 2)
	sizes := rapid.SampledFrom([]int{0, 0, 1, 100, largeValueBytes, maxArenaValueBytes + 1})
	rapid.Check(t, func(t *rapid.T) {
		fs := vfs.NewCrashableMem()
		store, _ := openStore(t, fs)
		for _, id := range []uint32{6, 8} {
			neighbor := store.OpenPartition(id, Metadata{})
			neighbor.Update(func(txn kv.Txn, _ *Metadata) { txn.Set([]byte{1}, []byte("another partition")) })
			neighbor.Flush()
			neighbor.Close()
		}
		partition := store.OpenPartition(7, Metadata{})
		closeStore := func() {
			partition.Close()
			require.NoError(t, store.Close())
		}
		defer closeStore()
		// versions[index] is the expected state at that index.
		versions, durableIndex := []*kv.Memory{kv.NewMemory()}, uint64(0)
		t.Repeat(map[string]func(*rapid.T){
			"update": func(t *rapid.T) {
				model := versions[len(versions)-1].Clone()
				written := rapid.SliceOfN(keys, 1, 6).Draw(t, "keys")
				valueSizes := rapid.SliceOfN(sizes, 6, 6).Draw(t, "sizes")
				start := keys.Draw(t, "start")
				partition.Update(func(txn kv.Txn, metadata *Metadata) {
					metadata.Index++
					for index, key := range written {
						require.Equal(t, listPairs(model, start, nil, 0), listPairs(txn, start, nil, 0))
						require.Equal(t, model.Get(key), txn.Get(key))
						for _, target := range []kv.Txn{txn, model} {
							if valueSizes[index] == 0 {
								target.Delete(key)
							} else {
								value := bytes.Repeat([]byte{byte(metadata.Index)}, valueSizes[index])
								target.Set(key, append(target.AvailableBuffer(), value...))
							}
						}
					}
				})
				versions = append(versions, model)
			},
			"prefetch": func(t *rapid.T) {
				prefetched := rapid.SliceOfN(keys, minPrefetchCount, 12).Draw(t, "keys")
				partition.Read(func(reader kv.Reader) {
					kv.Prefetch(reader, prefetched)
					for _, key := range prefetched {
						require.Equal(t, versions[len(versions)-1].Get(key), reader.Get(key))
					}
				})
			},
			"build filter": func(t *rapid.T) {
				partition.filters.buildMutex.Lock()
				defer partition.filters.buildMutex.Unlock()
				partition.buildFilter(rapid.SampledFrom([]byte{0, 1, 0xff}).Draw(t, "table"))
			},
			"flush": func(*rapid.T) { partition.Flush() },
			"sync": func(t *rapid.T) {
				durableIndex = partition.Flush()
				require.NoError(t, store.Sync(context.Background()))
			},
			"install own snapshot": func(t *rapid.T) {
				snapshot, err := partition.NewSnapshot()
				require.NoError(t, err)
				partition.Update(func(txn kv.Txn, _ *Metadata) { txn.Set([]byte{1}, []byte("after the snapshot")) })
				partition.Flush()
				var stream bytes.Buffer
				require.NoError(t, snapshot.Stream(&stream))
				require.NoError(t, snapshot.Close())
				_, err = store.StageSnapshot(7, snapshot.Metadata, bytes.NewReader(stream.Bytes()[:stream.Len()-1]))
				require.Error(t, err, "the stream is truncated")
				staged, err := store.StageSnapshot(7, snapshot.Metadata, &stream)
				require.NoError(t, err)
				partition.Close()
				require.NoError(t, staged.Install())
				staged.Discard()
				partition, durableIndex = store.OpenPartition(7, snapshot.Metadata), snapshot.Metadata.Index
			},
			"crash": func(t *rapid.T) {
				fs = fs.CrashClone(vfs.CrashCloneCfg{})
				closeStore()
				var partitions map[uint32]Metadata
				store, partitions = openStore(t, fs)
				require.GreaterOrEqual(t, partitions[7].Index, durableIndex)
				partition, versions = store.OpenPartition(7, partitions[7]), versions[:partitions[7].Index+1]
			},
			"": func(t *rapid.T) {
				model := versions[len(versions)-1]
				start, end, limit := keys.Draw(t, "start"), keys.Draw(t, "end"), rapid.IntRange(1, 8).Draw(t, "limit")
				require.True(t, partition.Read(func(reader kv.Reader) {
					require.Equal(t, model.Get(start), reader.Get(start))
					require.Equal(t, listPairs(model, start, end, limit), listPairs(reader, start, end, limit))
					require.Equal(t, listPairs(model, nil, nil, 0), listPairs(reader, nil, nil, 0))
				}))
			},
		})
	})
}

func TestReadsAreConsistentDuringFlushes(t *testing.T) {
	store, _ := openStore(t, vfs.NewMem())
	defer store.Close()
	partition := store.OpenPartition(1, Metadata{})
	defer partition.Close()
	ctx, cancel := context.WithCancel(t.Context())
	var flusher sync.WaitGroup
	flusher.Go(func() {
		for ctx.Err() == nil {
			partition.Flush()
		}
	})
	defer flusher.Wait()
	defer cancel()

	model, random := kv.NewMemory(), rand.New(rand.NewPCG(1, 2))
	for range 400 {
		partition.Update(func(txn kv.Txn, _ *Metadata) {
			for range 10 {
				incremented, deleted := []byte{byte(random.IntN(50))}, []byte{byte(random.IntN(100))}
				assert.Equal(t, kv.Increment(model, incremented), kv.Increment(txn, incremented))
				model.Delete(deleted)
				txn.Delete(deleted)
			}
		})
		partition.Read(func(reader kv.Reader) {
			require.Equal(t, listPairs(model, nil, nil, 0), listPairs(reader, nil, nil, 0))
		})
	}
}

func TestOverlayAndReadCacheStayBounded(t *testing.T) {
	store, _ := openStore(t, vfs.NewMem())
	defer store.Close()
	partition := store.OpenPartition(1, Metadata{})
	defer partition.Close()
	const keyCount = 50_000
	for round := range uint64(2) {
		for index := range uint64(keyCount) {
			partition.Update(func(txn kv.Txn, _ *Metadata) {
				require.Equal(t, round+1, kv.Increment(txn, kv.MakeKey(1, index, index, index)))
			})
			require.LessOrEqual(t, store.overlayBytes.Load(), 3*store.config.OverlayBytes)
		}
	}
	for index := range store.cache {
		require.LessOrEqual(t, len(store.cache[index].blocks), 4)
	}
	require.GreaterOrEqual(t, store.filterBytes.Load(), int64(0))
}

func TestReadDuringAnUpdateSeesThePreviousState(t *testing.T) {
	store, _ := openStore(t, vfs.NewMem())
	defer store.Close()
	partition := store.OpenPartition(1, Metadata{})
	defer partition.Close()
	requireState := func(expectedIndex uint64, expected ...[2]string) {
		partition.Read(func(reader kv.Reader) {
			require.Equal(t, expectedIndex, GetAppliedIndex(reader))
			require.Equal(t, expected, listPairs(reader, nil, nil, 0))
			require.Equal(t, expected[0][1], string(reader.Get([]byte(expected[0][0]))))
		})
	}
	partition.Update(func(txn kv.Txn, _ *Metadata) { txn.Set([]byte("a"), []byte("old")) })
	isRevealed := false
	partition.UpdateEach(2, func(index int, txn kv.Txn, metadata *Metadata) {
		metadata.Index++
		txn.Delete([]byte("a"))
		txn.Set([]byte{'b' + byte(index)}, []byte("new"))
		require.Len(t, listPairs(txn, nil, nil, 0), index+1)
		requireState(0, [2]string{"a", "old"})
	}, func() { isRevealed = !partition.mutex.TryRLock() })
	require.True(t, isRevealed, "reveal must run, and exclude reads")
	requireState(2, [2]string{"b", "new"}, [2]string{"c", "new"})
}
