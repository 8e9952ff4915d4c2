package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

func TestNoWallClockJumpMakesRacingImportOlder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		maxJump := int64(1000)
		drawStamp := func(shard statemachine.ShardID, realTime int64) *Stamp {
			return &Stamp{Shard: shard, Uptime: int64(shard)*5000 + realTime, Time: realTime + rapid.Int64Range(-maxJump, maxJump).Draw(t, "jump")}
		}
		require.False(t, isImportOlder(drawStamp(2, 20), drawStamp(1, 10), drawStamp(1, 30), drawStamp(2, 31)))
		maxJump = 0
		require.True(t, isImportOlder(drawStamp(2, 5), drawStamp(1, 10), drawStamp(1, 30), drawStamp(2, 31)))
	})
}
