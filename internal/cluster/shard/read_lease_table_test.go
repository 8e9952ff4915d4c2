package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

func TestChangeOfLeasedScopeDelaysEveryScopeOfItsCommand(t *testing.T) {
	table, future := newReadLeaseTable(0), clock.Now()+time.Hour
	lease := table.grantLease(1, 0, future, time.Millisecond)
	table.recordChanges([]statemachine.Scope{2})
	require.Zero(t, table.getDelay(0))

	table.recordChanges([]statemachine.Scope{1, 2})
	table.recordChanges([]statemachine.Scope{2, 3})
	table.releaseLease(lease)
	for scope := range statemachine.Scope(4) {
		require.Positive(t, table.getDelay(scope))
	}
	require.Zero(t, table.getDelay(4))
	require.Zero(t, table.grantLease(2, 0, future+leaseCooldown, time.Millisecond))
	require.NotZero(t, table.grantLease(2, 0, future+leaseCooldown+time.Millisecond, time.Millisecond))
}

func TestReleaseEndsOnlyItsOwnLease(t *testing.T) {
	table, future := newReadLeaseTable(0), clock.Now()+time.Hour
	table.releaseLease(table.grantLease(1, 0, future, time.Millisecond))
	table.recordChanges([]statemachine.Scope{1})
	require.Zero(t, table.getDelay(0))

	table.grantLease(1, 0, future, time.Millisecond)
	table.releaseLease(table.grantLease(1, 0, future, time.Millisecond))
	table.recordChanges([]statemachine.Scope{1})
	require.Positive(t, table.getDelay(1))
}

func TestNewTermWaitsOutEarlierLeases(t *testing.T) {
	table := newReadLeaseTable(clock.Now() + time.Hour)
	require.Positive(t, table.getDelay(1))
	require.Zero(t, table.grantLease(1, 0, clock.Now(), time.Millisecond))
}

func TestExpiredLeasesAreDropped(t *testing.T) {
	table := newReadLeaseTable(0)
	for index := range 10_000 {
		table.grantLease(statemachine.Scope(1+index), 0, time.Duration(index)*versionLifetime, time.Millisecond)
	}
	require.LessOrEqual(t, len(table.scopes), minSweepCount)
}

func TestPreviewLeaseDelaysOnlyLaterChanges(t *testing.T) {
	table := newReadLeaseTable(0)
	require.NotZero(t, table.grantPreviewLease(1, clock.Now()+time.Hour, []statemachine.Scope{1, 2, 1, 1, 2}))
	table.scopes[1].leases[0].time += time.Hour
	table.recordChanges([]statemachine.Scope{1, 2, 1})
	table.recordChanges([]statemachine.Scope{1, 2})
	require.Zero(t, table.getDelay(0))
	require.False(t, table.addPreviewed(previewedCommand{scopes: []statemachine.Scope{1}}))

	table.recordChanges([]statemachine.Scope{1})
	require.Positive(t, table.getDelay(1))
}

func TestPreviewLeaseOutlastsTheDelayOfAnEarlierChange(t *testing.T) {
	table, now := newReadLeaseTable(0), clock.Now()
	table.grantLease(2, 0, now+time.Hour, time.Millisecond)
	table.addLeaseLocked(1, 1, now+3*time.Hour, time.Millisecond, 1)
	table.recordChanges([]statemachine.Scope{1, 2})
	require.Less(t, table.getDelay(1), 2*time.Hour)
	table.recordChanges([]statemachine.Scope{1})
	require.Greater(t, table.getDelay(1), 2*time.Hour)
}

func TestScopeGetsNoLeaseBetweenPreviewedCommands(t *testing.T) {
	table, now, done := newReadLeaseTable(0), clock.Now(), make(chan struct{})
	require.True(t, table.addPreviewed(previewedCommand{[]statemachine.Scope{1}, done}))
	close(done)
	require.Zero(t, table.grantLease(1, 0, now+leaseCooldown/2, time.Millisecond))
	require.NotZero(t, table.grantLease(2, 0, now, time.Millisecond))
	require.NotZero(t, table.grantLease(1, 0, clock.Now()+leaseCooldown, time.Millisecond))
}

func TestVersionLastsUntilAChangeEvenWithoutALease(t *testing.T) {
	table, past := newReadLeaseTable(0), clock.Now()-time.Second
	first := table.grantLease(1, 0, past, time.Millisecond)
	table.recordChanges([]statemachine.Scope{2})
	second := table.grantLease(1, first.ID, past+time.Millisecond, time.Millisecond)
	require.NotZero(t, first.Version)
	require.Equal(t, first, second)

	table.recordChanges([]statemachine.Scope{1})
	third := table.grantLease(1, first.ID, clock.Now(), time.Millisecond)
	require.NotContains(t, []uint64{0, first.Version}, third.Version)
}
