package chunk

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
)

type renameObserverFS struct {
	vfs.FS
	afterRename func()
}

func (f renameObserverFS) Rename(oldPath, newPath string) error {
	defer f.afterRename()
	return f.FS.Rename(oldPath, newPath)
}

func TestDamageThatIsFoundBeforeTheWriteReturnsIsRemembered(t *testing.T) {
	ref := chunkref.Ref{Shard: 1, ID: chunkref.ID{1}, Size: 1000}
	var c *testCluster
	c = startClusterWith(t, 1, func(store *Store) {
		store.passInterval = 10 * store.gracePeriod // No pass removes the file, which has no record.
		store.files.fs = renameObserverFS{store.files.fs, func() {
			c.corruptCopy(1, ref)
			_, err := store.readLocal(&loadRequest{ref, 0, uint64(ref.Size)})
			require.Error(t, err)
		}}
	})
	require.NoError(t, c.getStore(1).writeLocal(t.Context(), ref, makeRandomBytes(int(ref.Size)), false))
	require.False(t, c.getStore(1).hasIntactFile(ref))
}
