package dirlease

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// beginRound begins the renewals of the next periodic round.
func beginRound(cache *Cache) []Ticket {
	for _, lease := range cache.shards {
		if lease != nil {
			lease.renewalTime -= minRenewalInterval
		}
	}
	cache.EndRound()
	return cache.BeginRenewals(SelectAll)
}

func (f *fixture) renewWithoutLookup() (renewalCount int) {
	tickets := beginRound(f.cache)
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
	cache := NewCache(1000)
	useDirectory := func(parent, directory model.InodeID) {
		location := model.Location{Directory: parent, Name: fmt.Sprint(directory)}
		cache.FinishLookup(cache.BeginLookup(location), &Grant{Cacheable: true}, &model.Stat{
			Inode: directory, Kind: model.KindDirectory,
		})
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
	require.Len(t, beginRound(cache), maxRenewalCount)
	usePaths(200)
	var shards []statemachine.ShardID
	for _, ticket := range beginRound(cache) {
		shards = append(shards, ticket.Shard)
	}
	require.ElementsMatch(t, []statemachine.ShardID{model.RootDirectory.Home(), directory.Inode.Home()}, shards)
}

func TestRoundReportsOnlyTheLastDirectoryOfAPath(t *testing.T) {
	f := newFixture()
	f.sendLookup()()
	f.cache.Lookup(location)
	f.cache.Lookup(model.Location{Directory: directory.Inode, Name: "file"})
	require.Empty(t, f.cache.EndRound())
	f.cache.Lookup(location)
	require.Equal(t, []model.Location{location}, f.cache.EndRound())
	f.cache.Lookup(location)
	require.Empty(t, f.cache.EndRound(), "the directory was reported within reportInterval")
}

func TestFullCacheEvictsTheLeastRecentlyUsedDirectory(t *testing.T) {
	cache := NewCache(evictionSampleCount)
	locate := func(index int) model.Location {
		return model.Location{Directory: model.RootDirectory, Name: fmt.Sprint(index)}
	}
	for index := range 100 {
		stat := &model.Stat{Inode: model.MakeInodeID(2, 1, uint64(10+index)), Kind: model.KindDirectory}
		cache.FinishLookup(cache.BeginLookup(locate(index)), &Grant{Cacheable: true}, stat)
		first, _, _ := cache.Get(locate(0))
		require.NotZero(t, first.Inode)
	}
	require.Len(t, cache.byInode, evictionSampleCount)
	require.Len(t, cache.byLocation, evictionSampleCount)
}
