package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// K21. A clock that omits a pause leaves each grant with the remaining time that it had before the pause.
func TestKnownBugLeaderWithFrozenClockAnswersStaleRead(t *testing.T) {
	c := startCluster(t, 3, 3, 1)
	term, frozen := c.moveLeader(0, 1), c.getRuntime(1)
	c.appendRecords(0, 1)
	c.waitUntilHealthy()
	defer c.pauseLoop(1)()
	lease := frozen.getReplicas()[0].leaderLease.Load()
	if lease == nil || lease.term != term || !lease.isValid(clock.Now()) {
		t.Log("known bug K21 did not show in this run: the lease ended before the pause")
		return
	}
	c.waitUntil("another node leads", func() bool { return c.getRuntime(2).HasValidLease() || c.getRuntime(3).HasValidLease() })
	for _, supporter := range lease.supporters {
		supporter.peer.grant.Store(&grant{supporter.epoch, clock.Now() + testTimeout})
	}
	require.NoError(t, frozen.Read(t.Context(), 0, term, func(kv.Reader) {}),
		"known bug K21 did not show: if it is fixed, assert the correct behaviour and remove it from the known issues in README.md")
}
