package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// A replica that is installing the previous leader's snapshot answers the next leader like an empty log.
func TestIdleGroupRegainsAFollowerThatNeedsNoSnapshot(t *testing.T) {
	const leaderID, followerID = 4, 3
	c := startCluster(t, 4, 3, 1)
	c.appendRecords(0, 3)
	c.setReplicas(0, 1, 2, followerID, leaderID) // The log of the new replica starts at its snapshot.
	c.waitUntilHealthy()
	c.moveLeader(0, 1)
	c.blockTraffic(followerID, true, false)
	term := c.moveLeader(0, leaderID)
	leader, follower := c.getRuntime(leaderID), c.getRuntime(followerID)
	visitProgress := func(visit func(r *replica, id uint64, progress tracker.Progress)) {
		require.NoError(t, leader.callOnLoop(func() error {
			r := leader.getReplicas()[0]
			for id, progress := range r.raft.Status().Progress {
				if getNodeID(id) == followerID {
					visit(r, id, progress)
				}
			}
			return nil
		}))
	}
	c.waitUntil("the follower has the leader's first entry", func() (hasEntry bool) {
		require.NoError(t, follower.callOnLoop(func() error {
			log := follower.getReplicas()[0].log
			hasEntry = log.hasEntry(log.getLastIndex(), term)
			return nil
		}))
		return hasEntry
	})
	visitProgress(func(r *replica, id uint64, progress tracker.Progress) {
		r.stepRaft(&raftpb.Message{
			Type: raftpb.MsgAppResp.Enum(), From: &id, To: &r.id, Term: &term, Index: new(progress.Next - 1),
			Reject: new(true),
		})
	})
	isDurable := make(chan struct{})
	follower.postEvent(func() { follower.runWhenDurable(func() { close(isDurable) }) })
	<-isDurable
	c.stopNodes(followerID) // Its acknowledgement is lost.
	c.blocked.Clear()
	c.startNodes(followerID)
	c.waitUntil("the leader replicates to the follower", func() (isReplicating bool) {
		visitProgress(func(_ *replica, _ uint64, progress tracker.Progress) {
			isReplicating = progress.State == tracker.StateReplicate
		})
		return isReplicating
	})
}
