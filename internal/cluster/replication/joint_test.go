package replication

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// startReplacement moves group 0 from node 1, its leader, to node 4. Unless the leader changes, it stops once node 4 is
// a voter.
func startReplacement(t *testing.T) *testCluster {
	c := startCluster(t, 4, 3, 1)
	c.moveLeader(0, 1)
	c.targets[0] = []NodeID{2, 3, 4}
	c.waitUntil("node 4 is a voter", func() (isVoter bool) {
		leader, _ := c.findLeader(0)
		if leader == nil {
			return false
		}
		_ = leader.callOnLeader(0, func(r *replica) error {
			next := r.membership
			isVoter = next.findNode(4) != nil && !next.findNode(4).IsLearner
			switch r.leadership.transferTicks = 0; {
			case isVoter:
				r.leadership.isChangingMembership = true
				return nil
			case next.Target[0] == 2:
				r.reconcileMembership()
			case r.canChangeMembership():
				next.Target = c.targets[0]
				r.proposeMembership(raftpb.ConfChangeUpdateNode, r.id, &next)
			}
			r.leadership.transferTicks = math.MaxInt // A tick makes no change during a transfer.
			return nil
		})
		return isVoter
	})
	c.appendRecords(0, 3)
	return c
}

func TestAnyZoneCanFailDuringAReplacement(t *testing.T) {
	for _, zone := range [][]NodeID{{1, 4}, {2}, {3}} {
		t.Run(fmt.Sprint(zone), func(t *testing.T) {
			c := startReplacement(t)
			c.stopNodes(zone...)
			c.appendRecords(0, 3)
			c.stopNodes(c.listNodes()...)
			c.startNodes(c.listNodes()...)
			c.verifyReplicas()
		})
	}
}

func TestHalfOfAJointConfigurationHoldsNoLease(t *testing.T) {
	for _, stopped := range [][]NodeID{{2, 3}, {2, 4}} {
		t.Run(fmt.Sprint(stopped), func(t *testing.T) {
			c := startReplacement(t)
			c.stopNodes(stopped...)
			c.waitUntil("node 1 has no lease", func() bool { return !c.getRuntime(1).HasValidLease() })
		})
	}
}

func TestAnyVoterOfAJointConfigurationCanBecomeTheSoleVoter(t *testing.T) {
	for _, survivor := range []NodeID{1, 2, 4} {
		t.Run(fmt.Sprint(survivor), func(t *testing.T) {
			c := startReplacement(t)
			count := c.history[0].getObservedCount()
			c.waitUntil("the survivor is current", func() bool { return c.getLocalCount(survivor, 0) >= count })
			c.stopNodes(c.listNodes()...)
			c.startNodes(survivor)
			require.NoError(t, c.getRuntime(survivor).ForceSoleVoter(t.Context(), 0, nil))
			c.setReplicas(0, survivor)
			c.waitUntilHealthy()
		})
	}
}
