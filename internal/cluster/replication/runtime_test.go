package replication

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

func TestEveryReplicaAppliesEveryCommand(t *testing.T) {
	c := startCluster(t, 3, 3, 4)
	for group := range c.layout {
		c.appendRecords(group, 50)
	}
	c.verifyReplicas()
}

func TestSingleNodeClusterSurvivesARestart(t *testing.T) {
	c := startCluster(t, 1, 1, 2)
	c.appendRecords(1, 100)
	c.stopNodes(1)
	c.startNodes(1)
	c.verifyReplicas()
}

func TestSubmittedCommandsKeepTheirOrder(t *testing.T) {
	c := startCluster(t, 1, 1, 1)
	leader, term := c.findLeader(0)
	countBefore := c.getLocalCount(1, 0)
	var proposals []*Proposal
	for range 2000 {
		proposals = append(proposals, leader.Submit(0, term, make([]byte, 1000), PriorityUrgent))
	}
	for index, proposal := range proposals {
		result, err := proposal.Wait(t.Context())
		require.NoError(t, err)
		require.Equal(t, countBefore+uint64(index)+1, result)
	}
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	c := startCluster(t, 1, 1, 1)
	leader, term := c.findLeader(0)
	require.Equal(t, status.NotLeader, status.GetCode(c.tryAppend(leader, 0, term+1)))
	require.Equal(t, status.NotLeader, status.GetCode(c.tryRead(leader, 0, term-1)))
	_, err := leader.Submit(7, term, []byte("unknown group"), PriorityUrgent).Wait(t.Context())
	require.Equal(t, status.NotLeader, status.GetCode(err))
	_, err = leader.Submit(0, term, make([]byte, MaxCommandBytes+1), PriorityUrgent).Wait(t.Context())
	require.Equal(t, status.TooLarge, status.GetCode(err))
	for _, nodes := range [][]NodeID{nil, {0}, {1, 1}, {1 << 32}} {
		require.Equal(t, status.InvalidArgument, status.GetCode(leader.SetReplicas(t.Context(), 0, nodes)))
	}
	require.Equal(t, status.Unavailable, status.GetCode(leader.TransferLeader(0, 2)))

	_, err = Open(leader.config)
	require.ErrorContains(t, err, "only one process")
}

func TestFollowerNamesTheLeader(t *testing.T) {
	c := startCluster(t, 3, 3, 1)
	c.waitUntil("the follower names the leader", func() bool {
		err := c.tryAppend(c.getRuntime(3), 0, c.moveLeader(0, 2))
		return status.Is(err, status.NotLeader) && status.GetDetail(err) == 2
	})
}

func TestGroupMovesToOtherNodesUnderLoad(t *testing.T) {
	c := startCluster(t, 6, 3, 2)
	stopWorkload := c.startWorkload()
	for _, target := range [][]NodeID{{4, 5, 6}, {1, 2, 6}} {
		c.setReplicas(0, target...)
		c.waitUntilHealthy()
		for _, id := range target {
			require.NotZero(t, c.getLocalCount(id, 0))
		}
	}
	stopWorkload()
	c.verifyReplicas()
	c.stopNodes(c.listNodes()...)
	c.startNodes(c.listNodes()...)
	c.verifyReplicas()
}

func TestDeadVoterIsReplacedAndDeletesItsDataOnReturn(t *testing.T) {
	c := startCluster(t, 4, 3, 1)
	c.stopNodes(1)
	c.setReplicas(0, 2, 3, 4)
	c.waitUntilHealthy()
	c.startNodes(1)
	c.verifyReplicas()
}

func TestLogIsTruncatedAndALaggingFollowerGetsASnapshot(t *testing.T) {
	c := startCluster(t, 3, 3, 2)
	c.stopNodes(3)
	c.waitUntil("the log is truncated", func() bool {
		c.appendRecords(0, 10)
		isTruncated := true
		for _, runtime := range []*runningNode{c.getRuntime(1), c.getRuntime(2)} {
			require.NoError(t, runtime.callOnLoop(func() error {
				first, _ := runtime.storage.log.GetSegmentRange()
				isTruncated = isTruncated && first > 20
				return nil
			}))
		}
		return isTruncated
	})
	c.startNodes(3)
	c.verifyReplicas()
}

func TestLaggingFollowerCatchesUpFromTheLogOnDisk(t *testing.T) {
	c := startCluster(t, 3, 3, 1)
	c.stopNodes(3)
	c.appendRecords(0, 3)
	c.stopNodes(1, 2)
	c.startNodes(1, 2, 3)
	c.verifyReplicas()
}

func TestReplicaWithAnApplyBacklogCanBeElected(t *testing.T) {
	c := startCluster(t, 3, 3, 1)
	unblocked := make(chan struct{})
	unblock := sync.OnceFunc(func() { close(unblocked) })
	defer unblock()
	for id := range c.nodes {
		blocked := make(chan struct{})
		go func() { _ = c.getRuntime(id).ReadLocal(0, func(kv.Reader) { close(blocked); <-unblocked }) }()
		<-blocked
	}
	var leader *runningNode
	var term uint64
	c.waitUntil("every applier has a backlog", func() bool {
		// A blocked applier announces no term, so the status names the leader.
		group := c.getRuntime(1).GetStatus()[0]
		if group.Leader == 0 {
			return false
		}
		leader, term = c.getRuntime(group.Leader), group.Term
		leader.Submit(0, term, make([]byte, maxApplyQueueBytes/16), PriorityUrgent)
		return !slices.ContainsFunc(c.listNodes(), func(id NodeID) bool {
			return c.getRuntime(id).getReplicas()[0].applier.queuedBytes.Load() < maxApplyQueueBytes
		})
	})
	c.blockTraffic(leader.config.NodeID, true, true)
	follower := c.getRuntime(leader.config.NodeID%3 + 1)
	c.waitUntil("a follower has campaigned", func() bool { return follower.GetStatus()[0].Term > term })
	unblock()
	c.clearFaults()
	c.verifyReplicas()
}

func TestWipedFounderDoesNotFoundASecondCluster(t *testing.T) {
	c := startCluster(t, 3, 3, 1)
	c.stopNodes(1, 2, 3)
	c.nodes[1].fs = vfs.NewCrashableMem()
	c.startNodes(1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.ErrorIs(t, c.getRuntime(1).Bootstrap(ctx, c.layout), context.DeadlineExceeded)
	c.startNodes(2, 3)
	require.NoError(t, c.getRuntime(1).Bootstrap(t.Context(), c.layout))
	c.verifyReplicas()
}
