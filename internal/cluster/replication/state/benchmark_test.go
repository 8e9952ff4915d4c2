package state

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// BenchmarkImports reports the CPU time of an import on one node, with its share of lookups, listings,
// checkpoints and compactions. The node leads a third of its partitions. Run it with -benchtime 1000000x.
func BenchmarkImports(b *testing.B) {
	const partitionCount, directoryCount, importsPerCheckpoint = 12, 30_000, 30_000
	store, _, err := Open(b.Context(), Config{
		FS: vfs.Default, Directory: b.TempDir(), CacheBytes: 256 << 20, OverlayBytes: 32 << 20,
		OnFatalError: func(err error) { panic(err) },
	})
	require.NoError(b, err)
	defer store.Close()
	var partitions [partitionCount]*Partition
	for index := range partitions {
		partitions[index] = store.OpenPartition(uint32(index), Metadata{})
		defer partitions[index].Close()
	}
	var before, after syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	for index := range b.N {
		directory, name := rand.Uint64N(directoryCount), rand.Uint64()
		partitions[directory%partitionCount].Update(func(txn kv.Txn, _ *Metadata) {
			entryKey, recordKey := kv.MakeKey(1, directory, name), kv.MakeKey(2, directory, name)
			if directory%3 == 0 {
				txn.Get(entryKey)
				txn.Get(recordKey)
				txn.Get(kv.MakeKey(1, directory, rand.Uint64()))
				if index%16 == 0 {
					txn.Scan(kv.MakeKey(1, directory), kv.MakeKey(1, directory+1), func(_, _ []byte) bool { return true })
				}
			}
			txn.Set(entryKey, make([]byte, 300))
			txn.Set(recordKey, make([]byte, 150))
		})
		if index%importsPerCheckpoint == 0 {
			for _, partition := range partitions {
				partition.Flush()
			}
			require.NoError(b, store.Sync(b.Context()))
			for store.database.Metrics().Compact.NumInProgress > 0 { // On a gateway, compactions keep up.
				time.Sleep(10 * time.Millisecond)
			}
		}
	}
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	b.ReportMetric(float64(after.Utime.Nano()-before.Utime.Nano())/float64(b.N), "user-ns/op")
	b.ReportMetric(float64(after.Stime.Nano()-before.Stime.Nano())/float64(b.N), "system-ns/op")
	b.ReportMetric(float64(store.database.Metrics().Total().TableBytesCompacted)/float64(b.N), "compacted-B/op")
}
