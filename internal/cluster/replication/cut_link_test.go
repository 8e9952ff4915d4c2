package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Node 1 holds an entry of group 2 whose commit it cannot learn, while group 1 fills the shared log.
func TestReplicaWithoutLeaderDoesNotRetainTheLog(t *testing.T) {
	c := startCluster(t, 3, 3, 3)
	c.moveLeader(1, 2)
	runtime := c.getRuntime(1)
	setLinkCut := func(isCut bool) {
		if c.blocked.Clear(); isCut {
			c.blocked.Store(direction{1, 3}, true)
			c.blocked.Store(direction{3, 1}, true)
		}
	}
	var firstSegment, lastSegment uint32
	var hasUncommitted bool
	inspectLog := func() {
		require.NoError(t, runtime.callOnLoop(func() error {
			follower := runtime.getReplicas()[2]
			hasUncommitted = follower.hardState.Commit < follower.log.getLastIndex()
			firstSegment, lastSegment = runtime.storage.log.GetSegmentRange()
			return nil
		}))
	}
	c.waitUntil("node 1 has an uncommitted entry", func() bool {
		setLinkCut(false)
		c.moveLeader(2, 3)
		c.appendRecords(2, 10)
		setLinkCut(true)
		inspectLog()
		return hasUncommitted
	})
	entrySegment := lastSegment
	c.waitUntil("the segment of that entry is dropped", func() bool {
		c.appendRecords(1, 50)
		inspectLog()
		return firstSegment > entrySegment
	})
	c.appendRecords(1, 50)

	diskID := runtime.identity.Disk
	c.stopNodes(1)
	setLinkCut(false)
	c.startNodes(1)
	c.verifyReplicas()
	require.Equal(t, diskID, c.getRuntime(1).identity.Disk, "the restart took the log for corrupted")
}
