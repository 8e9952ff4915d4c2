package chunk

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
)

func TestReservationBecomesAHoldUnlessItIsReleased(t *testing.T) {
	const holder = 7
	c := startCluster(t, 1) // With one replica, no election ends the reservations.
	data := makeRandomBytes(1000)
	reserved, released := c.writeReferenced(1, data), c.writeReferenced(1, data)
	require.NoError(t, c.getStore(2).ReserveHolds(t.Context(), holder, []chunkref.Ref{reserved, released}))
	require.NoError(t, c.getStore(3).ChangeHolds(t.Context(), holder, nil, []chunkref.Ref{released}))
	require.NoError(t, c.getStore(3).ChangeHolds(t.Context(), holder+1, nil, []chunkref.Ref{reserved}))

	node, _ := c.WaitForLeader(1)
	store := c.getStore(node.ID())
	store.mutex.Lock()
	for key, pending := range store.reservations {
		store.reservations[key] = reservation{term: pending.term}
	}
	store.mutex.Unlock()
	waitForCollection := func(ref chunkref.Ref) {
		c.waitUntil("the chunk is collected", func() bool {
			c.setIdleTime(ref, time.Hour)
			return !store.files.hasChunk(ref)
		})
	}
	for _, ref := range []chunkref.Ref{reserved, released} {
		_, err := releaseCommand.Call(t.Context(), c.Node(1), 1, &ref)
		require.NoError(t, err)
		c.setIdleTime(ref, time.Hour)
	}
	waitForCollection(released)
	require.NoError(t, store.Confirm(t.Context(), []chunkref.Ref{reserved}))

	require.NoError(t, store.ChangeHolds(t.Context(), holder, nil, []chunkref.Ref{reserved}))
	waitForCollection(reserved)
}
