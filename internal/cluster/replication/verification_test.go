package replication

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// requireNoLease observes group 0 for several election timeouts.
func (c *testCluster) requireNoLease() {
	c.t.Helper()
	require.Never(c.t, func() bool {
		leader, term := c.findLeader(0)
		return leader != nil && c.tryRead(leader, 0, term) == nil
	}, 5*time.Second, 50*time.Millisecond)
}

func TestOldDiskDoesNotVoteWhileItsOnlyWitnessIsUnreachable(t *testing.T) {
	c := startCluster(t, 3, 3, 1)
	c.stopNodes(3)
	oldDisk := c.copyDisk(2)
	c.appendRecords(0, 5)
	c.blockTraffic(1, true, true)
	c.waitUntil("node 1 does not lead", func() bool { return c.getHost(1).machine.getTerm(0) == 0 })
	c.stopNodes(2)
	c.nodes[2].fs = oldDisk
	c.startNodes(2, 3)
	c.requireNoLease()
	c.clearFaults()
	c.verifyReplicas()
}

// Nodes 1, 2 and 3 commit records. Node 3 has not heard from node 2 since the copy, and node 1 is
// wiped, so only the log of node 3 shows that node 2 is behind.
func TestOldDiskWithoutAnyWitnessElectsOnlyACompleteLog(t *testing.T) {
	c := startCluster(t, 5, 5, 8)
	for group := range c.layout {
		c.moveLeader(group, 1)
	}
	c.stopNodes(3, 4, 5)
	c.blocked.Store(direction{2, 3}, true)
	oldDisk := c.copyDisk(2)
	c.startNodes(3)
	require.NoError(t, c.getHost(3).VouchForDisk())
	for group := range c.layout {
		c.appendRecords(group, 5)
	}
	c.stopNodes(1, 2)
	c.nodes[1].fs, c.nodes[2].fs = vfs.NewCrashableMem(), oldDisk
	c.clearFaults()
	c.verifyReplicas()
}

func TestLeaderVerifiesARestartedReplicaWhileAMemberIsDown(t *testing.T) {
	c := startCluster(t, 5, 5, 1)
	c.stopNodes(4, 5)
	c.appendRecords(0, 5)
	c.startNodes(4)
	c.waitUntil("node 4 has caught up", func() bool { return c.getLocalCount(4, 0) >= c.history[0].getObservedCount() })
	c.moveLeader(0, 1)
	c.stopNodes(1)
	c.appendRecords(0, 5)
	c.clearFaults()
	c.verifyReplicas()
}

func TestVouchedDiskVotesWithoutTheMissingMember(t *testing.T) {
	c := startCluster(t, 3, 3, 1)
	c.stopNodes(3)
	c.appendRecords(0, 5)
	c.stopNodes(2)
	c.waitUntil("node 1 does not lead", func() bool { return c.getHost(1).machine.getTerm(0) == 0 })
	c.startNodes(2)
	c.requireNoLease()
	require.True(t, c.getHost(2).GetStatus()[0].IsUnverified)
	require.Contains(t, c.getHost(2).GetStatus()[0].Awaited, NodeID(3))
	require.NoError(t, c.getHost(2).VouchForDisk())
	c.appendRecords(0, 5)
	c.clearFaults()
	c.verifyReplicas()
}
