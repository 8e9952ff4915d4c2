package reconcile

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	// walkMarkLimit is divided among the shards that a batch marks. Each gets at least minShardMarkLimit.
	walkMarkLimit     = 8192
	minShardMarkLimit = 1024
	walkPollInterval  = 10 * time.Millisecond
	stalledPollCount  = 200
)

// advanceWalks stays only a little ahead of the exports, so that most marks are cleared before they
// reach the storage engine, and what the walk prefetches is still cached.
func (t *term) advanceWalks(ctx context.Context) error {
	stuckCounts := map[uint32]uint64{}
	for position := (bucketsync.WalkPosition{}); ; {
		next, err := bucketsync.AdvanceWalks.Call(ctx, t.leader, t.leader.Shard, &position)
		if err != nil || next.Directory == 0 {
			return err
		}
		position.Directory = next.Directory
		for _, shard := range next.MarkedShards {
			limit := uint64(max(minShardMarkLimit, walkMarkLimit/len(next.MarkedShards)))
			if stuckCounts[shard], err = t.waitForMoveCapacity(ctx, statemachine.ShardID(shard), limit, stuckCounts[shard]); err != nil {
				return err
			}
		}
	}
}

// waitForMoveCapacity waits until shard has at most limit marks of ClassMove beyond stuckCount. If
// their number stops changing, it counts them all as stuck. It returns the new stuckCount.
func (t *term) waitForMoveCapacity(ctx context.Context, shard statemachine.ShardID, limit, stuckCount uint64) (uint64, error) {
	var previousCount uint64
	for unchangedCount := 0; unchangedCount < stalledPollCount; unchangedCount++ {
		statistics, err := keytable.GetStatistics.Call(ctx, t.leader, shard, &wire.Empty{})
		if err != nil {
			return 0, err
		}
		markCount := statistics.MarkCounts[keytable.ClassMove]
		if markCount <= stuckCount+limit {
			return min(stuckCount, markCount), nil
		}
		if markCount != previousCount {
			previousCount, unchangedCount = markCount, 0
		}
		if err := clock.Sleep(ctx, walkPollInterval); err != nil {
			return 0, err
		}
	}
	return previousCount, nil
}
