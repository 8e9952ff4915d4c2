package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestUnreachableLeaderIsReplacedAndServesNoStaleRead(t *testing.T) {
	for name, applyFault := range map[string]func(*testCluster){
		"paused":         func(c *testCluster) { c.pauseLoop(1) },
		"isolated":       func(c *testCluster) { c.blockTraffic(1, true, true) },
		"cannot send":    func(c *testCluster) { c.blockTraffic(1, true, false) },
		"cannot receive": func(c *testCluster) { c.blockTraffic(1, false, true) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, 3, 1)
			oldTerm := c.moveLeader(0, 1)
			applyFault(c)
			c.waitUntil("another node commits", func() bool {
				leader, term := c.findLeader(0)
				return leader != nil && leader.config.NodeID != 1 && c.tryAppend(leader, 0, term) == nil
			})
			require.Error(t, c.tryRead(c.getRuntime(1), 0, oldTerm))
		})
	}
}

func TestFollowerRefusesCandidatesWhileItSupportsALeader(t *testing.T) {
	runtime := &Runtime{now: time.Hour, peers: map[NodeID]*peer{}}
	leader := &peer{runtime: runtime, node: 1, lastHeardTime: runtime.now, isDialing: true}
	runtime.peers[1] = leader
	follower := &replica{runtime: runtime}
	follower.supportLeader(leader, &raftpb.Message{From: new(makeReplicaID(1, 1)), Term: new(uint64(5))})
	request := &raftpb.Message{Type: raftpb.MsgVote.Enum(), Term: new(uint64(6))}

	runtime.now += leaderLeaseDuration
	require.False(t, follower.admitVoteRequest(request), "the lease may still be valid")
	follower.releaseSupport(&raftpb.Message{From: new(makeReplicaID(1, 1)), Term: new(uint64(4))})
	require.False(t, follower.admitVoteRequest(request), "the release was for an earlier term")
	runtime.now += supportDuration
	require.True(t, follower.admitVoteRequest(request))
	runtime.startTime = runtime.now
	require.False(t, follower.admitVoteRequest(request), "a restart loses the record of a promise")
}

func TestIdleGroupsSendNoMessagesAndWriteNothing(t *testing.T) {
	c := startCluster(t, 3, 3, 32)
	sumLogSequences := func() (sum uint64) {
		for id := range c.nodes {
			runtime := c.getRuntime(id)
			require.NoError(t, runtime.callOnLoop(func() error {
				sum += runtime.storage.log.GetOpenSequence()
				return nil
			}))
		}
		return sum
	}
	c.waitUntil("a second passes with only empty frames", func() bool {
		messageCount, sequences := c.messageFrameCount.Load(), sumLogSequences()
		time.Sleep(time.Second)
		leader, term := c.findLeader(0)
		return messageCount == c.messageFrameCount.Load() && sequences == sumLogSequences() &&
			leader != nil && c.tryRead(leader, 0, term) == nil
	})
}
