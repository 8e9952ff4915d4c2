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
	// walkMarkLimit is divided among the other shards that a batch marks. Each gets at least minShardMarkLimit.
	walkMarkLimit     = 12288
	minShardMarkLimit = 1024
	walkPollInterval  = 10 * time.Millisecond
	stalledPollCount  = 200
	// largeEntryLimit is the batch length within a large directory, whose commands cannot run in parallel on many shards.
	largeEntryLimit = 4096
	// minLargeMoveCount is the number of queued moves from which a shard shares its copies with other gateways.
	minLargeMoveCount = 2048
	// markerTimeout exceeds the usual export of a marker, so that the exports which wait for one need no retry.
	markerTimeout = 500 * time.Millisecond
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
		if position.EntryLimit = 0; next.Directory == position.Directory && len(next.MarkedShards) > 0 {
			position.EntryLimit = largeEntryLimit
		}
		position.Directory = next.Directory
		for _, shard := range next.MarkedShards {
			limit := uint64(max(minShardMarkLimit, walkMarkLimit/max(len(next.MarkedShards)-1, 1)))
			if stuckCounts[shard], err = t.waitForMoveCapacity(ctx, statemachine.ShardID(shard), limit,
				stuckCounts[shard]); err != nil {
				return err
			}
		}
	}
}

// isInLargeMove reports whether the running export of key belongs to a move that has a backlog on this shard.
func (s *scheduler) isInLargeMove(key string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.moveCount >= minLargeMoveCount && s.tasks[key].runningPool == s.workers.movePool
}

// waitForMoveCapacity waits until shard has at most limit marks of ClassMove beyond stuckCount. If
// their number stops changing, it counts them all as stuck. It returns the new stuckCount.
func (t *term) waitForMoveCapacity(
	ctx context.Context, shard statemachine.ShardID, limit, stuckCount uint64,
) (uint64, error) {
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
