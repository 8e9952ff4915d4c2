package health

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

func TestOnlyABacklogOfManyKeysMakesTheFeedStale(t *testing.T) {
	feed, oldTime := newFeedLag(), time.Now().Add(-96*time.Hour)
	require.True(t, feed.IsStale())
	feed.recordCanary(clock.Now())
	for otherKeyCount := range 3 {
		for range 1000 {
			feed.RecordEvent("old", oldTime)
		}
		for index := range otherKeyCount {
			feed.RecordEvent(fmt.Sprint(index), time.Now())
		}
		feed.finishInterval()
		require.False(t, feed.IsStale())
	}
	for index := range 10 {
		feed.RecordEvent(fmt.Sprint(index), oldTime)
	}
	feed.finishInterval()
	require.True(t, feed.IsStale())
	feed.finishInterval()
	require.False(t, feed.IsStale())
}
