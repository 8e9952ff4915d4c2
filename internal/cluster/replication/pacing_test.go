package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUrgentCommandEndsThePacingInterval(t *testing.T) {
	c := startCluster(t, 1, 1, 1)
	leader, term := c.findLeader(0)
	require.NoError(t, leader.callOnLoop(func() error {
		leader.pacer.releaseTime = leader.now + time.Hour
		return nil
	}))
	countBefore := c.getLocalCount(1, 0)
	paced := leader.SubmitPaced(0, term, make([]byte, 8))
	require.Never(t, func() bool { return c.getLocalCount(1, 0) > countBefore }, 3*tickInterval, testPollInterval)

	c.appendRecords(0, 1)
	result, err := paced.Wait(t.Context())
	require.NoError(t, err)
	require.Equal(t, countBefore+1, result)
}
