package replication

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// syncState makes the applied state of group 0 durable, as a checkpoint does. With truncatesLog the
// replica also forgets the entries that the state covers.
func (c *testCluster) syncState(id NodeID, truncatesLog bool) {
	c.waitUntil("the replica has applied every record", func() bool {
		return c.getLocalCount(id, 0) >= c.history[0].getObservedCount()
	})
	runtime := c.getRuntime(id)
	runtime.getReplicas()[0].partition.Flush()
	require.NoError(c.t, runtime.storage.state.Sync(c.t.Context()))
	if truncatesLog {
		isDurable := make(chan struct{})
		runtime.postEvent(func() {
			runtime.appendReset(0)
			runtime.runWhenDurable(func() { close(isDurable) })
		})
		<-isDurable
	}
}

func (c *testCluster) upgradeNodes(ids ...NodeID) {
	c.stopNodes(ids...)
	for _, id := range ids {
		c.nodes[id].upgradeCount++
	}
}

func (c *testCluster) requireEqualStates() {
	c.t.Helper()
	c.verifyReplicas()
	sums := map[uint64][]NodeID{}
	for _, id := range c.targets[0] {
		require.NoError(c.t, c.getRuntime(id).ReadLocal(0, func(reader kv.Reader) {
			sum := kv.GetUint64(reader, upgradeSumKey)
			sums[sum] = append(sums[sum], id)
		}))
	}
	require.Len(c.t, sums, 1, "nodes by state: %v", sums)
}

func TestReplicasWithDifferentCheckpointsAgreeAfterEachUpgrade(t *testing.T) {
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			c := startCluster(t, nodeCount, nodeCount, 1)
			for range 2 {
				for _, id := range c.listNodes() {
					c.syncState(id, false)
					c.appendRecords(0, 3)
				}
				c.upgradeNodes(c.listNodes()...)
				c.startNodes(c.listNodes()...)
				c.appendRecords(0, 1)
				c.stopNodes(c.listNodes()...) // some follower may still have its own lineage
				c.startNodes(c.listNodes()...)
				c.requireEqualStates()
			}
		})
	}
}

func TestReplicaThatMissedAnUpgradeTakesTheStateOfItsGroup(t *testing.T) {
	c := startCluster(t, 3, 3, 1)
	c.appendRecords(0, 3)
	c.syncState(3, false)
	c.upgradeNodes(1, 2, 3)
	c.startNodes(1, 2)
	require.NoError(t, c.getRuntime(1).VouchForDisk())
	require.NoError(t, c.getRuntime(2).VouchForDisk())
	c.appendRecords(0, 3)
	c.startNodes(3)
	c.requireEqualStates()
}

// The stored commit index of node 1 precedes the last entry, which the others have truncated.
func TestUpgradeCompletesUnderALeaderThatIsBehindTheCheckpointsOfItsFollowers(t *testing.T) {
	c := startCluster(t, 3, 3, 1)
	c.appendRecords(0, 3)
	c.syncState(2, true)
	c.syncState(3, true)
	c.upgradeNodes(1, 2, 3)
	c.startWithoutCampaigning(2, 3)
	c.startNodes(1)
	c.requireEqualStates()
}

func TestNodesOfDifferentClusterVersionsFormNoQuorum(t *testing.T) {
	c := startCluster(t, 2, 2, 1)
	c.stopNodes(1)
	c.upgradeNodes(2)
	c.startNodes(1, 2)
	c.requireNoLease()
	c.upgradeNodes(1)
	c.startNodes(1)
	c.requireEqualStates()
}

func TestUpgradesAmidRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			c := startCluster(t, 4, 3, 1)
			stopWorkload := c.startWorkload()
			for range 6 {
				c.upgradeNodes(c.listNodes()...)
				c.startNodes(c.listNodes()...)
				for range random.IntN(5) {
					time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
					c.applyRandomFault(random)
				}
			}
			c.clearFaults()
			stopWorkload()
			c.requireEqualStates()
		})
	}
}
