package remote

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

func TestDeadlineEndsOnTheShardNoLaterThanOnTheHost(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const start = 100 * time.Hour
		ratePercent := rapid.Int64Range(90, 110).Draw(t, "rate of the shard's clock")
		readShardClock := func(local time.Duration) model.ShardTime {
			return model.ShardTime{Shard: 1, Term: 1, Uptime: int64(local) * ratePercent / 100}
		}
		replyDelay := time.Duration(rapid.IntRange(0, 60_000).Draw(t, "delay")) * time.Millisecond
		deadline := start + time.Duration(rapid.IntRange(-60_000, 3_600_000).Draw(t, "deadline"))*time.Millisecond
		clocks := shardClocks{readings: []clockReading{
			1: {readShardClock(start), start + replyDelay},
		}}
		id := model.RequestID{Deadlines: clocks.convertTime(deadline, []statemachine.ShardID{1, 2})}
		require.False(t, id.IsValidAt(readShardClock(deadline)))
		require.False(t, id.IsValidAt(model.ShardTime{Shard: 2, Term: 1}), "a shard without a reading")
		require.Equal(t, deadline > start+replyDelay, id.IsValidAt(readShardClock(start)))
	})
}
