package chunk

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
)

func TestHeldChunkIsChargedOnceForEachGracePeriod(t *testing.T) {
	c := startCluster(t, 1) // With one replica, no election restarts the grace period.
	held, err := c.getStore(1).WriteHeld(t.Context(), 1, makeRandomBytes(1000), 7)
	require.NoError(t, err)
	node, _ := c.WaitForLeader(1)
	store := c.getStore(node.ID())
	c.setIdleTime(held, store.gracePeriod)
	c.waitUntil("the collection starts another grace period", func() bool {
		store.mutex.Lock()
		defer store.mutex.Unlock()
		return store.idle[1].idleTimes[held] < store.gracePeriod
	})
	require.NoError(t, store.Confirm(t.Context(), []chunkref.Ref{held}))

	require.NoError(t, store.ChangeHolds(t.Context(), 7, nil, []chunkref.Ref{held}))
	c.waitUntil("the released chunk is collected", func() bool {
		c.setIdleTime(held, time.Hour)
		return !store.files.hasChunk(held)
	})
}
