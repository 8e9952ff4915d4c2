package chunk

import (
	"context"
	"crypto/rand"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/shard/shardtest"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const testShardCount = 4

var (
	retainCommand  = statemachine.NewCommand[chunkref.Ref, wire.Empty](148, "test.retain")
	releaseCommand = statemachine.NewCommand[chunkref.Ref, wire.Empty](149, "test.release")
)

type testCluster struct {
	*shardtest.Cluster
	t      *testing.T
	stores sync.Map // membership.NodeID to *Store
}

// startCluster starts 3 nodes. Their grace period never ends by itself; see setIdleTime.
func startCluster(t *testing.T, replicaCount int) *testCluster {
	return startClusterWith(t, replicaCount, func(*Store) {})
}

func startClusterWith(t *testing.T, replicaCount int, configure func(*Store)) *testCluster {
	t.Parallel()
	c := &testCluster{t: t}
	c.Cluster = shardtest.Start(t, shardtest.Options{
		ShardCount:   testShardCount,
		ReplicaCount: replicaCount,
		Register: func(registry *statemachine.Registry) {
			chunkref.Register(registry)
			retainCommand.Handle(registry, makeIdempotent(chunkref.Retain, 1))
			releaseCommand.Handle(registry, makeIdempotent(chunkref.Release, 2))
		},
		Setup: func(node *shard.Node) func(context.Context) {
			store, err := Open(node)
			require.NoError(t, err)
			store.passInterval, store.gracePeriod, store.recordTimeout = 20*time.Millisecond, time.Hour, time.Hour
			configure(store)
			c.stores.Store(node.ID(), store)
			return store.Run
		},
	})
	return c
}

// makeIdempotent returns a handler that runs apply once for each chunk, although commands can be repeated.
func makeIdempotent(
	apply func(*statemachine.Txn, chunkref.Ref), tag byte,
) func(*statemachine.Txn, *chunkref.Ref) (*wire.Empty, error) {
	return func(txn *statemachine.Txn, ref *chunkref.Ref) (*wire.Empty, error) {
		if key := append([]byte{0x2f, tag}, ref.ID[:]...); txn.Get(key) == nil {
			txn.Set(key, []byte{1})
			apply(txn, *ref)
		}
		return nil, nil
	}
}

func (c *testCluster) getStore(id membership.NodeID) *Store {
	store, _ := c.stores.Load(id)
	return store.(*Store)
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, 90*time.Second, 10*time.Millisecond, description)
}

func makeRandomBytes(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func (c *testCluster) writeReferenced(shardID statemachine.ShardID, data []byte) chunkref.Ref {
	ref, err := c.getStore(1).Write(c.t.Context(), shardID, data)
	require.NoError(c.t, err)
	_, err = retainCommand.Call(c.t.Context(), c.Node(1), shardID, &ref)
	require.NoError(c.t, err)
	return ref
}

// readChunk repeats Read while a node is unavailable, as its callers do.
func (c *testCluster) readChunk(id membership.NodeID, ref chunkref.Ref, offset, length int) (data []byte, err error) {
	c.waitUntil("every node answers", func() bool {
		data, err = c.getStore(id).Read(c.t.Context(), ref, uint64(offset), uint64(length))
		return !status.Is(err, status.Unavailable)
	})
	return data, err
}

func (c *testCluster) requireContent(id membership.NodeID, ref chunkref.Ref, offset int, expected []byte) {
	c.t.Helper()
	actual, err := c.readChunk(id, ref, offset, len(expected))
	require.NoError(c.t, err)
	require.Equal(c.t, expected, actual)
}

func (c *testCluster) waitForCopies(ref chunkref.Ref, expectedCount int) {
	c.t.Helper()
	c.waitUntil("the chunk has the expected number of intact copies", func() bool {
		copyCount := 0
		for _, node := range c.Nodes() {
			if _, err := c.getStore(node.ID()).files.readRange(ref, 0, uint64(ref.Size)); err == nil {
				copyCount++
			}
		}
		return copyCount == expectedCount
	})
}

func (c *testCluster) corruptCopy(id membership.NodeID, ref chunkref.Ref) {
	file, err := os.OpenFile(c.getStore(id).files.getPath(ref), os.O_WRONLY, 0)
	require.NoError(c.t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte("corruption"), int64(ref.Size/2))
	require.NoError(c.t, err)
}

// setIdleTime waits until the leader tracks ref as unreferenced, and sets its idle time.
func (c *testCluster) setIdleTime(ref chunkref.Ref, idleTime time.Duration) (previous time.Duration) {
	c.waitUntil("the leader tracks the chunk", func() (isTracked bool) {
		node, _ := c.WaitForLeader(ref.Shard)
		store := c.getStore(node.ID())
		store.mutex.Lock()
		defer store.mutex.Unlock()
		if idle := store.idle[ref.Shard]; idle != nil {
			if previous, isTracked = idle.idleTimes[ref]; isTracked {
				idle.idleTimes[ref] = idleTime
			}
		}
		return isTracked || !store.files.hasChunk(ref)
	})
	return previous
}

func TestReadRangesFromAnyNode(t *testing.T) {
	c := startCluster(t, 1)
	for _, size := range []int{3, blockBytes, blockBytes + 1, chunkref.MaxSize} {
		data := makeRandomBytes(size)
		ref := c.writeReferenced(1, data)
		for _, node := range c.Nodes() {
			c.requireContent(node.ID(), ref, 0, data)
			c.requireContent(node.ID(), ref, size/3, data[size/3:size-1])
		}
		_, err := c.readChunk(1, ref, 1, size)
		require.Equal(t, status.InvalidArgument, status.GetCode(err))
	}
	for _, size := range []int{0, chunkref.MaxSize + 1} {
		_, err := c.getStore(1).Write(t.Context(), 1, make([]byte, size))
		require.Equal(t, status.InvalidArgument, status.GetCode(err))
	}
}

func TestWriteNeedsMajority(t *testing.T) {
	c := startCluster(t, 3)
	for _, id := range []membership.NodeID{2, 3} {
		require.NoError(t, os.Remove(c.getStore(id).files.getTemporaryDirectory()))
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := c.getStore(1).Write(ctx, 1, []byte("one copy"))
	require.Equal(t, status.Unavailable, status.GetCode(err))

	require.NoError(t, os.Mkdir(c.getStore(2).files.getTemporaryDirectory(), 0o700))
	c.waitForCopies(c.writeReferenced(1, []byte("two copies")), 2)
	c.waitUntil("node 3 reports its missing copy", func() bool { return c.getStore(3).GetStatus().MissingCount == 1 })
}

func TestWipedNodeRebuildsItsCopies(t *testing.T) {
	c := startCluster(t, 3)
	before := c.writeReferenced(1, makeRandomBytes(1000))
	c.WaitUntilHealthy()
	c.StopNode(3)
	c.WipeNode(3)
	during := c.writeReferenced(2, makeRandomBytes(1000))
	c.StartNode(3)
	c.waitForCopies(before, 3)
	c.waitForCopies(during, 3)
}

func TestCorruptCopyIsNeverReturnedAndIsRepaired(t *testing.T) {
	c := startCluster(t, 3)
	data := makeRandomBytes(minDirectBytes + 100)
	ref := c.writeReferenced(1, data)
	c.waitForCopies(ref, 3)

	c.corruptCopy(1, ref)
	c.requireContent(1, ref, 0, data)
	c.waitForCopies(ref, 3)

	c.corruptCopy(2, ref)
	require.NoError(t, c.getStore(2).scrubFiles(t.Context()))
	c.waitForCopies(ref, 3)
}

func TestLossOfTheOnlyCopyIsReported(t *testing.T) {
	c := startCluster(t, 1)
	ref := c.writeReferenced(1, makeRandomBytes(1000))
	holder, _ := c.WaitForLeader(1)
	c.corruptCopy(holder.ID(), ref)
	_, err := c.readChunk(1, ref, 0, 1000)
	require.Equal(t, status.DataLoss, status.GetCode(err))
}

func TestOnlyUnreferencedAndUnpinnedChunksAreReclaimed(t *testing.T) {
	c := startCluster(t, 3)
	data := makeRandomBytes(1000)
	kept, released := c.writeReferenced(1, data), c.writeReferenced(1, data)
	c.waitForCopies(released, 3)
	_, err := releaseCommand.Call(t.Context(), c.Node(1), 1, &released)
	require.NoError(t, err)

	c.setIdleTime(released, 30*time.Minute)
	require.NoError(t, c.getStore(2).Pin(t.Context(), []chunkref.Ref{released}))
	require.Less(t, c.setIdleTime(released, 0), 30*time.Minute, "a pin must restart the grace period")
	c.requireContent(3, released, 0, data)

	c.waitUntil("the record is collected", func() bool {
		c.setIdleTime(released, time.Hour)
		return !c.getStore(1).files.hasChunk(released)
	})
	c.waitForCopies(released, 0)
	c.waitForCopies(kept, 3)
}

func TestDrainedNodeHandsOverItsOnlyCopies(t *testing.T) {
	c := startCluster(t, 1)
	data := makeRandomBytes(1000)
	ref := c.writeReferenced(1, data)
	holder, _ := c.WaitForLeader(1)
	_, err := membership.SetNodeState.Call(t.Context(), holder, statemachine.SystemShard, &membership.NodeStateRequest{
		ID: holder.ID(), State: membership.StateDraining,
	})
	require.NoError(t, err)
	c.waitUntil("the node is drained", func() bool { return holder.Router().Topology().GetMember(holder.ID()).IsDrained })
	c.StopNode(holder.ID())
	c.requireContent(c.Nodes()[0].ID(), ref, 0, data)
}

type almostFullFS struct{ vfs.FS }

func (almostFullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1<<30 + 3}, nil
}

func TestChunksLeaveReserveOnDisk(t *testing.T) {
	files, err := openFileStore(almostFullFS{vfs.NewMem()}, "/")
	require.NoError(t, err)
	require.NoError(t, files.writeChunk(chunkref.Ref{Shard: 1, Size: 3}, make([]byte, 3), false))
	require.ErrorIs(t, files.writeChunk(chunkref.Ref{Shard: 1, Size: 4}, make([]byte, 4), false), syscall.ENOSPC)
}

func TestWrittenChunkSurvivesPowerLoss(t *testing.T) {
	memory := vfs.NewCrashableMem()
	files, err := openFileStore(memory, "/")
	require.NoError(t, err)
	ref := chunkref.Ref{Shard: 1, ID: chunkref.ID{1}, Size: 4}
	require.NoError(t, files.writeChunk(ref, []byte("data"), false))

	files, err = openFileStore(memory.CrashClone(vfs.CrashCloneCfg{}), "/")
	require.NoError(t, err)
	actual, err := files.readRange(ref, 0, 4)
	require.NoError(t, err)
	require.Equal(t, "data", string(actual))
}
