package dirlease

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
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

func TestRenewalsOfLargeClusterCoverOnlyParentDirectories(t *testing.T) {
	cache := NewCache(1000, nil)
	useDirectory := func(parent, directory model.InodeID) {
		location := model.Location{Directory: parent, Name: fmt.Sprint(directory)}
		cache.FinishLookup(cache.BeginLookup(location), &Grant{Cacheable: true}, &model.Stat{Inode: directory, Kind: model.KindDirectory})
		cache.Get(location)
	}
	usePaths := func(shardCount int) {
		for range 2 {
			for index := range shardCount {
				year := model.MakeInodeID(statemachine.ShardID(3+index), 1, 8)
				useDirectory(model.RootDirectory, directory.Inode)
				useDirectory(directory.Inode, year)
				useDirectory(year, model.MakeInodeID(2, year.Home(), 9))
			}
		}
	}
	usePaths(maxRenewalCount - 2)
	require.Len(t, cache.BeginRenewals(), maxRenewalCount)
	usePaths(200)
	var shards []statemachine.ShardID
	for _, ticket := range cache.BeginRenewals() {
		shards = append(shards, ticket.Shard)
	}
	require.ElementsMatch(t, []statemachine.ShardID{model.RootDirectory.Home(), directory.Inode.Home()}, shards)
}
