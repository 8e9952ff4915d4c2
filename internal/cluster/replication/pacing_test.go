package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

func TestUrgentCommandEndsThePacingInterval(t *testing.T) {
	c := startCluster(t, 1, 1, 1)
	leader, term := c.findLeader(0)
	require.NoError(t, leader.callOnLoop(func() error {
		leader.pacer.mutex.Lock()
		defer leader.pacer.mutex.Unlock()
		leader.pacer.roundTime = leader.now + time.Hour
		return nil
	}))
	countBefore := c.getLocalCount(1, 0)
	paced := leader.Submit(0, term, make([]byte, 8), PriorityBackground)
	leader.Submit(0, term, make([]byte, 8), PriorityForeground)
	require.Never(t, func() bool { return c.getLocalCount(1, 0) > countBefore }, 3*tickInterval, testPollInterval)

	c.appendRecords(0, 1)
	result, err := paced.Wait(t.Context())
	require.NoError(t, err)
	require.Equal(t, countBefore+1, result)
}

func TestPacedCommandCommitsWithoutFurtherProposals(t *testing.T) {
	c := startCluster(t, 1, 1, 1)
	leader, term := c.findLeader(0)
	for _, priority := range []Priority{PriorityForeground, PriorityBackground} {
		leader.pacer.mutex.Lock()
		roundTime := clock.Now()
		leader.pacer.roundTime = roundTime
		leader.pacer.mutex.Unlock()
		_, err := leader.Submit(0, term, make([]byte, 8), priority).Wait(t.Context())
		require.NoError(t, err)
		require.GreaterOrEqual(t, clock.Now()-roundTime, pacingIntervals[priority]/2)
	}
}
