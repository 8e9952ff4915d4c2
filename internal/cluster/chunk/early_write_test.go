package chunk

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

func TestFileWithoutARecordOutlastsTheCommitOfAnEarlyWrite(t *testing.T) {
	c := startCluster(t, 3)
	store, data := c.getStore(1), makeRandomBytes(100)
	c.waitUntil("the files of an earlier process can be removed", func() bool {
		return clock.Now()-store.early.startTime > earlyFileLifetime
	})
	record := newRecordRequest(chunkref.Ref{Shard: 1, Size: uint32(len(data))}, 1)
	ref, startTime := record.Held[0], clock.Now()
	_, err := store.replicate(t.Context(), &storeRequest{Ref: ref, Data: data, IsEarly: true})
	require.NoError(t, err)
	c.waitUntil("a copy is removed", func() bool {
		copyCount := 0
		for _, node := range c.Nodes() {
			if c.getStore(node.ID()).files.hasChunk(ref) {
				copyCount++
			}
		}
		return copyCount < 2
	})
	require.Greater(t, clock.Now()-startTime, earlyFileLifetime)
}

func TestHeldChunkHasItsRecordAndItsCopies(t *testing.T) {
	c := startCluster(t, 3)
	for _, node := range c.Nodes() { // Only one of them leads the shard.
		data := makeRandomBytes(100)
		ref, err := c.getStore(node.ID()).WriteHeld(t.Context(), 1, data, 1)
		require.NoError(t, err)
		require.NoError(t, c.getStore(1).Confirm(t.Context(), []chunkref.Ref{ref}))
		c.waitForCopies(ref, 3)
		c.requireContent(1, ref, 0, data)
	}
}
