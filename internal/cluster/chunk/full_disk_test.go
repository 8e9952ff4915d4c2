package chunk

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	testShortGracePeriod = 30 * time.Minute
	testReserveBytes     = 1 << 30
)

// fillableFS reports no space beyond the reserve while isFull.
type fillableFS struct {
	vfs.FS
	isFull *atomic.Bool
}

func (f fillableFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if f.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: testReserveBytes}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39}, nil
}

// startFillableCluster has one replica, so that no election restarts a grace period. It returns the leader of shard 1.
func startFillableCluster(t *testing.T) (c *testCluster, leader *Store, isFull *atomic.Bool) {
	isFull = &atomic.Bool{}
	c = startClusterWith(t, 1, func(store *Store) {
		store.files.fs = fillableFS{store.files.fs, isFull}
		store.EnableEarlyCollection(testShortGracePeriod / 2)
	})
	node, _ := c.WaitForLeader(1)
	return c, c.getStore(node.ID()), isFull
}

// writeExported returns a chunk that was saved, and that the leader knows to have lost its reference.
func (c *testCluster) writeExported(leader *Store) chunkref.Ref {
	ref := c.writeReferenced(1, makeRandomBytes(1000))
	_, err := releaseCommand.Call(c.t.Context(), c.Node(1), 1, &ref)
	require.NoError(c.t, err)
	c.waitUntil("the leader has seen the export", func() bool {
		leader.mutex.Lock()
		defer leader.mutex.Unlock()
		return leader.idle[1] != nil && leader.idle[1].usages[ref].WasReferenced
	})
	return ref
}

func TestOnlyUnusedChunksGiveWayWhenTheDiskFills(t *testing.T) {
	c, leader, isFull := startFillableCluster(t)
	unused, pinned, held := c.writeExported(leader), c.writeExported(leader), c.writeExported(leader)
	unsaved, err := leader.Write(t.Context(), 1, makeRandomBytes(1000))
	require.NoError(t, err)
	require.NoError(t, leader.Pin(t.Context(), []chunkref.Ref{pinned}))
	_, err = chunkref.ChangeHolds.Call(t.Context(), leader.node, 1,
		&chunkref.HoldRequest{Held: []chunkref.Ref{held}, Holder: 7})
	require.NoError(t, err)
	for _, ref := range []chunkref.Ref{pinned, held, unsaved, unused} {
		c.setIdleTime(ref, testShortGracePeriod)
	}
	leader.mutex.Lock()
	require.Empty(t, leader.listExpiredLocked())
	leader.mutex.Unlock()

	isFull.Store(true)
	c.waitForCopies(unused, 0)
	require.NoError(t, leader.Confirm(t.Context(), []chunkref.Ref{pinned, held, unsaved}))
}

func TestWriteWaitsForSpaceOnlyIfChunksCanBeReclaimed(t *testing.T) {
	c, leader, isFull := startFillableCluster(t)
	_, err := leader.WriteHeld(t.Context(), 1, makeRandomBytes(1000), 7)
	require.NoError(t, err)
	c.waitUntil("a pass has found the unsaved chunk", func() bool {
		return leader.GetStatus().FileCount == 1 && !leader.space.canReclaim.Load()
	})
	isFull.Store(true)
	_, err = leader.WriteHeld(t.Context(), 1, makeRandomBytes(1000), 7)
	require.Equal(t, status.NoSpace, status.GetCode(err))

	isFull.Store(false)
	c.writeExported(leader)
	c.waitUntil("a pass has found the exported chunk", leader.space.canReclaim.Load)
	isFull.Store(true)
	result := make(chan error, 1)
	go func() {
		_, err := leader.Write(t.Context(), 1, makeRandomBytes(1000))
		result <- err
	}()
	c.waitUntil("the write waits", func() bool { return leader.space.waitEnd.Load() != 0 })
	isFull.Store(false)
	require.NoError(t, <-result)
}
