package mountserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/replication"
)

func TestOnlyAStreakWithoutPausesBecomesUrgent(t *testing.T) {
	var streak mutationStreak
	now := time.Hour
	for range 2 {
		now += replication.ForegroundInterval + 1
		for index := range 2 * maxDelayedStreak {
			now += time.Millisecond
			require.Equal(t, index >= maxDelayedStreak, streak.beginMutation(int64(now)), "mutation %d", index)
		}
	}
}
