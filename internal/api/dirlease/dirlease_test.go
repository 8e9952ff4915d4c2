package dirlease

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
)

type fixture struct {
	table    *Table[string]
	cache    *Cache
	isPaused bool
}

var (
	location  = model.Location{Directory: model.RootDirectory, Name: "claims"}
	directory = model.Stat{Inode: model.MakeInodeID(2, 1, 7), Kind: model.KindDirectory}
)

func newFixture() *fixture {
	f := &fixture{cache: NewCache(10)}
	f.table = NewTable(func(_ context.Context, _ string, id model.InodeID) error {
		if f.isPaused {
			return errors.New("no answer")
		}
		f.cache.ApplyRecall(&Recall{Shard: location.Directory.Home(), Directory: id})
		return nil
	})
	f.table.previousExpiry = 0
	return f
}

// sendLookup answers a lookup of the directory, and returns the function that delivers the reply.
func (f *fixture) sendLookup() func() {
	ticket := f.cache.BeginLookup(location)
	grant := f.table.Grant("host", ticket.Version, directory.Inode, f.table.GetCounter())
	return func() { f.cache.FinishLookup(ticket, &grant, &directory) }
}

func (f *fixture) renewLease() {
	ticket := f.cache.BeginLookup(model.Location{Directory: model.RootDirectory, Name: "file"})
	grant := f.table.Grant("host", ticket.Version, 0, f.table.GetCounter())
	f.cache.FinishLookup(ticket, &grant, &model.Stat{})
}

// isStored ignores the lease's expiry, which depends on the machine's speed.
func (f *fixture) isStored() bool {
	stat, _, _ := f.cache.Get(location)
	return stat.Inode == directory.Inode
}

func TestRenewalKeepsDirectoryUntilRecall(t *testing.T) {
	f := newFixture()
	f.sendLookup()()
	f.renewLease()
	require.True(t, f.isStored())
	require.NoError(t, f.table.BeginChange(t.Context(), directory.Inode))
	f.sendLookup()()
	require.False(t, f.isStored(), "a changing directory is not cacheable")
	f.table.EndChange(directory.Inode)
	f.sendLookup()()
	require.True(t, f.isStored())
}

func TestReplyOvertakenByRecallIsNotTrusted(t *testing.T) {
	f := newFixture()
	deliverReply := f.sendLookup()
	require.NoError(t, f.table.BeginChange(t.Context(), directory.Inode))
	deliverReply()
	_, _, isTrusted := f.cache.Get(location)
	require.False(t, isTrusted)
}

func TestReadOvertakenByChangeIsNotCacheable(t *testing.T) {
	f := newFixture()
	counter := f.table.GetCounter()
	require.NoError(t, f.table.BeginChange(t.Context(), directory.Inode))
	f.table.EndChange(directory.Inode)
	require.False(t, f.table.Grant("host", Version{}, directory.Inode, counter).Cacheable)
}

func TestChangeWaitsOutPausedHolder(t *testing.T) {
	f := newFixture()
	f.sendLookup()()
	f.isPaused = true
	require.NoError(t, f.table.BeginChange(t.Context(), directory.Inode))
	_, _, isTrusted := f.cache.Get(location)
	require.False(t, isTrusted)
	f.table.EndChange(directory.Inode)
	f.renewLease()
	require.False(t, f.isStored())
}

func TestNewLeaderAndLogOverflowResetHolder(t *testing.T) {
	f := newFixture()
	f.sendLookup()()
	f.table = newFixture().table
	f.renewLease()
	require.False(t, f.isStored())

	f.sendLookup()()
	for range maxLogLength + 1 {
		f.table.RecordChange(Change{Directory: 1})
	}
	f.renewLease()
	require.False(t, f.isStored())
}

func TestOnlyTheFirstReplyOfANewLeaderResetsTheHolder(t *testing.T) {
	f := newFixture()
	f.sendLookup()()
	f.table = newFixture().table
	outdated := f.cache.BeginLookup(model.Location{Directory: model.RootDirectory, Name: "file"})
	f.sendLookup()()
	f.table.RecordChange(Change{Directory: directory.Inode})
	grant := f.table.Grant("host", outdated.Version, 0, 0)
	require.True(t, grant.Reset)
	f.cache.FinishLookup(outdated, &grant, nil)
	require.True(t, f.isStored())
	f.renewLease()
	require.False(t, f.isStored(), "the ignored reply must not hide the change")
}

// BenchmarkReset must not depend on the directories of other shards.
func BenchmarkReset(b *testing.B) {
	const otherCount = 250_000
	cache := NewCache(2 * otherCount)
	for index := range uint64(otherCount) {
		other := model.Stat{Inode: model.MakeInodeID(3, 3, index+10), Kind: model.KindDirectory}
		cache.FinishLookup(cache.BeginLookup(model.Location{Directory: other.Inode}), &Grant{Cacheable: true}, &other)
	}
	for b.Loop() {
		cache.FinishLookup(cache.BeginLookup(location), &Grant{Reset: true, Cacheable: true}, &directory)
	}
}
