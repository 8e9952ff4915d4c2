package mountserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/replication"
)

func TestOnlyAStreakWithoutPausesBecomesUrgent(t *testing.T) {
	var streak mutationStreak
	for range 2 {
		streak.beginCall() // a wait for a lock
		for index := range 2 * maxDelayedStreak {
			streak.endTime.Add(-2 * int64(replication.ForegroundInterval))
			streak.beginCall()
			require.Equal(t, index >= maxDelayedStreak, streak.countMutation(), "mutation %d", index)
			streak.endCall()
		}
		streak.endCall()
		streak.endTime.Add(-2 * int64(replication.ForegroundInterval)) // a pause
	}
}
