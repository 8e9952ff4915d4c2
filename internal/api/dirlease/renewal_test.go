package dirlease

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (f *fixture) renewWithoutLookup() (renewalCount int) {
	tickets := f.cache.BeginRenewals()
	for _, ticket := range tickets {
		f.cache.FinishLookup(ticket, new(f.table.Grant("host", ticket.Version, 0, 0)), nil)
	}
	return len(tickets)
}

func TestRenewalRevivesExpiredLeaseAndDropsChangedDirectory(t *testing.T) {
	f := newFixture()
	f.sendLookup()()
	lease := f.cache.shards[location.Directory.Home()]
	lease.expiry = 0
	f.renewWithoutLookup()
	require.Positive(t, lease.expiry)
	require.True(t, f.isStored())

	f.table.RecordChange(Change{Directory: directory.Inode})
	f.renewWithoutLookup()
	require.False(t, f.isStored())
}

func TestOnlyRecentlyUsedShardsAreRenewed(t *testing.T) {
	f := newFixture()
	f.sendLookup()()
	for range maxUnusedRoundCount {
		require.Equal(t, 1, f.renewWithoutLookup())
	}
	require.Zero(t, f.renewWithoutLookup())
	require.True(t, f.isStored())
	require.Equal(t, 1, f.renewWithoutLookup())
}
