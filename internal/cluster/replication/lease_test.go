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
			require.Error(t, c.tryRead(c.getHost(1), 0, oldTerm))
		})
	}
}

func TestFollowerRefusesCandidatesWhileItSupportsALeader(t *testing.T) {
	host := &Host{now: time.Hour, peers: map[NodeID]*peer{}}
	leader := &peer{host: host, node: 1, lastHeardTime: host.now, isDialing: true}
	host.peers[1] = leader
	follower := &replica{host: host}
	follower.supportLeader(leader, &raftpb.Message{From: new(makeReplicaID(1, 1)), Term: new(uint64(5))})
	request := &raftpb.Message{Type: raftpb.MsgVote.Enum(), Term: new(uint64(6))}

	host.now += leaseDuration
	require.False(t, follower.admitVoteRequest(request), "the lease may still be valid")
	follower.releaseSupport(&raftpb.Message{From: new(makeReplicaID(1, 1)), Term: new(uint64(4))})
	require.False(t, follower.admitVoteRequest(request), "the release was for an earlier term")
	host.now += supportDuration
	require.True(t, follower.admitVoteRequest(request))
	host.startTime = host.now
	require.False(t, follower.admitVoteRequest(request), "a restart loses the record of a promise")
}

func TestIdleGroupsSendNoMessagesAndWriteNothing(t *testing.T) {
	c := startCluster(t, 3, 3, 32)
	sumLogSequences := func() (sum uint64) {
		for id := range c.nodes {
			host := c.getHost(id)
			require.NoError(t, host.callOnLoop(func() error {
				sum += host.storage.log.GetOpenSequence()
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
