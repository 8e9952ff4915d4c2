package health

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFeedIsFreshAfterRestartOnlyIfAllSampledEventsAreRecent(t *testing.T) {
	feed := newFeedLag()
	recordRecentEvents := func(count int) {
		for index := range count {
			feed.RecordStartupEvent(fmt.Sprint(index), 5*time.Second)
		}
	}
	feed.RecordStartupEvent("old", 2*maxFeedLag)
	recordRecentEvents(startupKeyCount - 1)
	recordRecentEvents(startupKeyCount - 1)
	require.True(t, feed.IsStale())
	recordRecentEvents(startupKeyCount)
	require.False(t, feed.IsStale())
	require.GreaterOrEqual(t, feed.GetLag(), 5*time.Second)
}
