package health

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

func TestOnlyABacklogOfManyKeysMakesTheFeedStale(t *testing.T) {
	feed, oldAge := newFeedLag(), 96*time.Hour
	require.True(t, feed.IsStale())
	feed.recordCanary(clock.Now())
	for otherKeyCount := range 3 {
		for range 1000 {
			feed.RecordEvent("old", oldAge)
		}
		for index := range otherKeyCount {
			feed.RecordEvent(fmt.Sprint(index), 0)
		}
		feed.finishInterval()
		require.False(t, feed.IsStale())
	}
	for index := range 10 {
		feed.RecordEvent(fmt.Sprint(index), oldAge)
	}
	feed.finishInterval()
	require.True(t, feed.IsStale())
	feed.finishInterval()
	require.False(t, feed.IsStale())
}

// The events of one directory are one sample of the whole feed. Those that DirectoryLags refuses count for their shard.
func TestLateEventsOfOneShardMakeOnlyThatShardStale(t *testing.T) {
	const age = maxFeedLag + time.Second
	feed, shards := newFeedLag(), newShardLags(2)
	feed.recordCanary(clock.Now())
	for _, key := range []string{"busy/a", "busy/b", "busy/c"} {
		feed.RecordEvent("busy/", age)
		feed.RecordShardEvent(1, key, age)
	}
	feed.RecordShardEvent(2, "other/a", 0)
	feed.RecordShardEvent(2, "other/b", 0)
	feed.finishInterval()
	shards.addReport(&canaryReport{ServedShards: []uint32{1, 2}, LateShards: feed.getLateShards()})
	require.False(t, feed.IsStale())
	require.True(t, shards.IsAnyStale())
	require.True(t, shards.IsStale(1))
	require.False(t, shards.IsStale(2))
	require.False(t, shards.HasAnyOutage(), "the directories below those of the shard do not wait for its events")
}

func TestEndedOutageCountsOnlyForThePathsThroughItsShard(t *testing.T) {
	shards := newShardLags(2)
	shards.lags[1].ServiceTime -= 2 * maxFeedLag
	for range 2 { // The first report ends the outage.
		shards.addReport(&canaryReport{ServedShards: []uint32{1, 2}})
		require.True(t, shards.IsStale(1) && shards.HasOutage(1) && shards.HasAnyOutage())
		require.False(t, shards.IsStale(2) || shards.HasOutage(2))
	}
}

func TestOneBatchOfOldEventsDoesNotMakeABusyFeedStale(t *testing.T) {
	feed := newFeedLag()
	feed.recordCanary(clock.Now())
	for index := range 2 * maxSampledKeyCount {
		feed.RecordEvent(fmt.Sprint("old", index), 2*maxFeedLag)
	}
	for index := range 20 * maxSampledKeyCount {
		feed.RecordEvent(fmt.Sprint("new", index), 0)
	}
	require.LessOrEqual(t, len(feed.eventAges), maxSampledKeyCount)
	feed.finishInterval()
	require.False(t, feed.IsStale())
}
