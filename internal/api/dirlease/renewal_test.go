package dirlease

import (
	"context"
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

func selectAll(statemachine.ShardID) bool { return true }

// beginRound begins the renewals of the next periodic round.
func beginRound(cache *Cache) []Ticket {
	for _, lease := range cache.shards {
		lease.renewalTime -= minRenewalInterval
	}
	cache.EndRound()
	return cache.BeginRenewals(selectAll)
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
	require.Len(t, beginRound(cache), maxRenewalCount)
	usePaths(200)
	var shards []statemachine.ShardID
	for _, ticket := range beginRound(cache) {
		shards = append(shards, ticket.Shard)
	}
	require.ElementsMatch(t, []statemachine.ShardID{model.RootDirectory.Home(), directory.Inode.Home()}, shards)
}

func TestPathEndsAtAnExpiredMovedOrUnknownDirectory(t *testing.T) {
	f := newFixture()
	f.sendLookup()()
	cached := model.FileRef{Location: location, Inode: directory.Inode}
	moved := model.FileRef{Location: model.Location{Directory: model.RootDirectory, Name: "b"}, Inode: directory.Inode}
	stats, lease := make([]model.Stat, 2), f.cache.shards[location.Directory.Home()]
	lease.expiry = math.MaxInt64
	for _, last := range []model.FileRef{moved, {Location: location, Inode: 1}} {
		validCount, isExpired := f.cache.GetPath([]model.FileRef{cached, last}, stats)
		require.Equal(t, 1, validCount)
		require.False(t, isExpired)
		require.Equal(t, directory, stats[0])
	}
	lease.expiry = 0
	validCount, isExpired := f.cache.GetPath([]model.FileRef{cached}, stats)
	require.Zero(t, validCount)
	require.True(t, isExpired)
}

func TestRenewalReportsTheInvalidatedDirectories(t *testing.T) {
	for _, invalidate := range []func(*fixture){
		func(f *fixture) { f.table.RecordChange(Change{Directory: directory.Inode}) },
		func(f *fixture) { f.table = newFixture().table },
	} {
		f := newFixture()
		f.sendLookup()()
		invalidate(f)
		ticket := beginRound(f.cache)[0]
		grant := f.table.Grant("host", ticket.Version, 0, 0)
		require.Equal(t, []model.InodeID{directory.Inode}, f.cache.FinishLookup(ticket, &grant, nil))
	}
}

func TestChangeNotifiesAHolderWithoutALeaseAndDoesNotWait(t *testing.T) {
	recalled := make(chan model.InodeID)
	table := NewTable(func(_ context.Context, _ string, id model.InodeID) error {
		recalled <- id
		return nil
	})
	table.Grant("host", Version{}, directory.Inode, 0)
	table.previousExpiry, table.holders["host"].expiry = 0, 0
	require.NoError(t, table.BeginChange(t.Context(), directory.Inode))
	require.Equal(t, directory.Inode, <-recalled)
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
