package replication

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// A clock that omits a pause leaves each grant with the remaining time that it had before the pause.
func TestConfirmationEndsALeaseThatOutlastedAPause(t *testing.T) {
	c := startCluster(t, 3, 3, 1)
	term, frozen := c.moveLeader(0, 1), c.getRuntime(1)
	c.appendRecords(0, 1)
	c.waitUntilHealthy()
	lease := frozen.getReplicas()[0].leaderLease.Load()
	require.NotNil(t, lease)
	defer c.pauseLoop(1)()
	c.waitUntil("another node leads", func() bool {
		return c.getRuntime(2).HasValidLease() || c.getRuntime(3).HasValidLease()
	})
	for _, supporter := range lease.supporters {
		supporter.peer.grant.Store(&grant{supporter.epoch, clock.Now() + leaderLeaseDuration})
	}
	frozen.ConfirmLeases()
	ctx, cancel := context.WithTimeout(t.Context(), leasePollInterval)
	defer cancel()
	require.Error(t, frozen.Read(ctx, 0, term, func(kv.Reader) {}))
}
