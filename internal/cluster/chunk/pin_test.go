package chunk

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

func TestConfirmThatRacesWithCollectionFailsOrKeepsTheChunk(t *testing.T) {
	c := startCluster(t, 3)
	expireNewChunk := func() chunkref.Ref {
		ref, err := c.getStore(1).Write(t.Context(), 1, []byte("data"))
		require.NoError(t, err)
		c.waitForCopies(ref, 3)
		c.setIdleTime(ref, time.Hour)
		return ref
	}
	var refs, refused []chunkref.Ref
	for range 40 {
		ref := expireNewChunk()
		refs = append(refs, ref)
		time.Sleep(rand.N(2 * c.getStore(1).passInterval)) // varies the order of the two
		if err := c.getStore(2).Confirm(t.Context(), []chunkref.Ref{ref}); err != nil {
			require.Equal(t, status.DataLoss, status.GetCode(err))
			refused = append(refused, ref)
		}
	}
	last := expireNewChunk()
	c.waitUntil("a later collection has finished", func() bool {
		c.setIdleTime(last, time.Hour)
		return !c.getStore(1).files.hasChunk(last)
	})
	require.Equal(t, status.DataLoss, status.GetCode(c.getStore(2).Confirm(t.Context(), []chunkref.Ref{last})))
	collected, err := chunkref.FindCollected.Call(t.Context(), c.Node(1), 1, &chunkref.RefList{Refs: refs})
	require.NoError(t, err)
	require.ElementsMatch(t, refused, collected.Refs)
}
