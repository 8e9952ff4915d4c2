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
	lease := table.grantLease(1, future, time.Millisecond, leaseCooldown)
	table.recordChanges([]statemachine.Scope{2})
	require.Zero(t, table.getDelay(0))

	table.recordChanges([]statemachine.Scope{1, 2})
	table.recordChanges([]statemachine.Scope{2, 3})
	table.releaseLease(lease)
	for scope := range statemachine.Scope(4) {
		require.Positive(t, table.getDelay(scope))
	}
	require.Zero(t, table.getDelay(4))
	require.Zero(t, table.grantLease(2, future+leaseCooldown, time.Millisecond, leaseCooldown))
	require.NotZero(t, table.grantLease(2, future+leaseCooldown+time.Millisecond, time.Millisecond, leaseCooldown))
}

func TestReleaseEndsOnlyItsOwnLease(t *testing.T) {
	table, future := newReadLeaseTable(0), clock.Now()+time.Hour
	table.releaseLease(table.grantLease(1, future, time.Millisecond, leaseCooldown))
	table.recordChanges([]statemachine.Scope{1})
	require.Zero(t, table.getDelay(0))

	table.grantLease(1, future, time.Millisecond, leaseCooldown)
	table.releaseLease(table.grantLease(1, future, time.Millisecond, leaseCooldown))
	table.recordChanges([]statemachine.Scope{1})
	require.Positive(t, table.getDelay(1))
}

func TestNewTermWaitsOutEarlierLeases(t *testing.T) {
	table := newReadLeaseTable(clock.Now() + time.Hour)
	require.Positive(t, table.getDelay(1))
	require.Zero(t, table.grantLease(1, clock.Now(), time.Millisecond, leaseCooldown))
}

func TestExpiredLeasesAreDropped(t *testing.T) {
	table := newReadLeaseTable(0)
	for index := range 10_000 {
		table.grantLease(statemachine.Scope(1+index), time.Duration(index)*time.Millisecond, time.Millisecond, leaseCooldown)
	}
	require.LessOrEqual(t, len(table.scopes), minSweepCount)
}
