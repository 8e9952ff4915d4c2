package state

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/kv"
)

func TestOpenFindsCorruptionInDataThatNothingReads(t *testing.T) {
	for pattern, valueBytes := range map[string]int{"*.sst": 500, "*.blob": largeValueBytes} {
		t.Run(pattern, func(t *testing.T) {
			config := Config{FS: vfs.Default, Directory: t.TempDir(), OnFatalError: func(err error) { panic(err) }}
			store, _, err := Open(t.Context(), config)
			require.NoError(t, err)
			partition := store.OpenPartition(1, Metadata{})
			partition.Update(func(txn kv.Txn, _ *Metadata) {
				for index := range uint64(1000) {
					txn.Set(kv.MakeKey(1, index), make([]byte, valueBytes))
				}
			})
			partition.Flush()
			require.NoError(t, store.Sync(t.Context()))
			partition.Close()
			require.NoError(t, store.Close())

			paths, err := filepath.Glob(filepath.Join(config.Directory, pattern))
			require.NoError(t, err)
			require.Len(t, paths, 1)
			content, err := os.ReadFile(paths[0])
			require.NoError(t, err)
			content[len(content)/2] ^= 1
			require.NoError(t, os.WriteFile(paths[0], content, 0o600))

			_, _, err = Open(t.Context(), config)
			require.ErrorIs(t, err, ErrCorrupted)

			require.NoError(t, os.Truncate(paths[0], int64(len(content)/2)))
			_, _, err = Open(t.Context(), config)
			require.ErrorIs(t, err, ErrCorrupted)

			require.NoError(t, os.Remove(paths[0]))
			_, _, err = Open(t.Context(), config)
			require.True(t, errors.Is(err, ErrCorrupted) || errors.Is(err, os.ErrNotExist), "%v", err)
		})
	}
}
