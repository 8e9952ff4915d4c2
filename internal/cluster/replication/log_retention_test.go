package replication

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// measuredFS reports testNode.availableBytes.
type measuredFS struct {
	vfs.FS
	node *testNode
}

func (f measuredFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	availableBytes := f.node.availableBytes.Load()
	if availableBytes == 0 {
		return f.FS.GetDiskUsage(path)
	}
	return vfs.DiskUsage{AvailBytes: availableBytes, TotalBytes: availableBytes}, nil
}

// appendUntil commits records until the segment range of node 1 satisfies isDone, and returns that range.
func (c *testCluster) appendUntil(isDone func(first, last uint32) bool) (first, last uint32) {
	runtime := c.getRuntime(1)
	c.waitUntil("the log has the expected segments", func() bool {
		c.appendRecords(0, 1)
		require.NoError(c.t, runtime.callOnLoop(func() error {
			first, last = runtime.storage.log.GetSegmentRange()
			return nil
		}))
		return isDone(first, last)
	})
	return first, last
}

// startClusterWithOfflineFollower returns the segment of node 1 at the time at which node 3 has stopped.
func startClusterWithOfflineFollower(t *testing.T) (c *testCluster, segment uint32) {
	c = startCluster(t, 3, 3, 1)
	c.moveLeader(0, 1)
	c.stopNodes(3)
	_, segment = c.appendUntil(func(uint32, uint32) bool { return true })
	return c, segment
}

func TestLogKeepsLittleForAFollowerOnASmallDisk(t *testing.T) {
	c, segment := startClusterWithOfflineFollower(t)
	c.nodes[1].availableBytes.Store(16 * uint64(c.getRuntime(1).config.segmentBytes))
	first, last := c.appendUntil(func(first, _ uint32) bool { return first > segment })
	require.Less(t, last-first, uint32(offlineFollowerSegments/2))
	c.startNodes(3)
	c.verifyReplicas()
}

func TestLogIsDroppedWhileACheckpointWaitsForSpace(t *testing.T) {
	c, segment := startClusterWithOfflineFollower(t)
	c.appendUntil(func(_, last uint32) bool { return last > segment+3*maxCheckpointSegments })
	c.nodes[1].isStateFull.Store(true)
	c.appendUntil(func(first, _ uint32) bool { return first > segment })
	c.nodes[1].isStateFull.Store(false)
	c.startNodes(3)
	c.verifyReplicas()
}
