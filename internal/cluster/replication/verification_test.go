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
	c.waitUntil("node 1 does not lead", func() bool { return c.getRuntime(1).machine.getTerm(0) == 0 })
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
	require.NoError(t, c.getRuntime(3).VouchForDisk())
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
	c.waitUntil("node 1 does not lead", func() bool { return c.getRuntime(1).machine.getTerm(0) == 0 })
	c.startNodes(2)
	c.requireNoLease()
	require.True(t, c.getRuntime(2).GetStatus()[0].IsUnverified)
	require.Contains(t, c.getRuntime(2).GetStatus()[0].Awaited, NodeID(3))
	require.NoError(t, c.getRuntime(2).VouchForDisk())
	c.appendRecords(0, 5)
	c.clearFaults()
	c.verifyReplicas()
}

// Node 1 answers with entries that only it has, and loses them before it can be elected.
func TestRestartedReplicasDoNotWaitForALogThatWasWipedAfterItsAnswer(t *testing.T) {
	c := startCluster(t, 3, 3, 1)
	term := c.moveLeader(0, 1)
	c.stopNodes(2, 3)
	require.Error(t, c.tryAppend(c.getRuntime(1), 0, term))
	c.stopNodes(1)
	c.startWithoutCampaigning(1)
	c.startNodes(2, 3)
	for _, runtime := range []*runningNode{c.getRuntime(2), c.getRuntime(3)} {
		c.waitUntil("every member has answered", func() (isVerified bool) {
			require.NoError(t, runtime.callOnLoop(func() error {
				isVerified = runtime.getReplicas()[0].isVerified()
				return nil
			}))
			return isVerified
		})
	}
	c.stopNodes(1)
	c.nodes[1].fs = vfs.NewCrashableMem()
	c.startNodes(1)
	c.verifyReplicas()
}

func (c *testCluster) startWithoutCampaigning(ids ...NodeID) {
	for _, id := range ids {
		c.startNodes(id)
		runtime := c.getRuntime(id)
		runtime.postEvent(func() { runtime.getReplicas()[0].electionTime = runtime.now + testTimeout })
	}
}

func TestReplicaThatWasRemovedDuringItsDowntimeAsksForItsDeletion(t *testing.T) {
	c := startCluster(t, 4, 3, 1)
	c.stopNodes(1)
	c.setReplicas(0, 2, 3, 4)
	c.waitUntilHealthy()
	for _, id := range []NodeID{2, 3, 4} {
		c.syncState(id, false) // a replay of the removal would notify node 1 unasked
	}
	c.stopNodes(2, 3, 4)
	c.startNodes(1, 2, 3, 4)
	c.waitUntil("node 1 has no replica", func() bool { return len(c.getRuntime(1).GetStatus()) == 0 })
	c.verifyReplicas()
}
