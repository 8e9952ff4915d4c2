package reconcile

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	// walkMarkLimit is divided among the shards that a batch marks. Each gets at least minShardMarkLimit.
	walkMarkLimit     = 8192
	minShardMarkLimit = 1024
	walkPollInterval  = 10 * time.Millisecond
	stalledPollCount  = 200
	// walkPipelineDepth commands share the round trips of a commit and of the wait for capacity.
	walkPipelineDepth = 4
)

// advanceWalks stays only a little ahead of the exports, so that most marks are cleared before they
// reach the storage engine, and what the walk prefetches is still cached.
func (t *term) advanceWalks(ctx context.Context) error {
	stuckCounts := map[uint32]uint64{}
	for position, depth := (namespace.WalkPosition{}), 1; ; {
		next, err := t.proposeWalkSteps(ctx, position, depth)
		if err != nil || next.Directory == 0 {
			return err
		}
		// Small directories need no pipeline, because all shards walk them at once.
		if depth = 1; next.Directory == position.Directory {
			depth = walkPipelineDepth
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

// proposeWalkSteps runs AdvanceWalks count times concurrently, and merges the responses. Each command
// continues where the previous one in the log stopped.
func (t *term) proposeWalkSteps(ctx context.Context, position namespace.WalkPosition, count int) (next namespace.WalkPosition, err error) {
	responses := make([]*namespace.WalkPosition, count)
	var group errgroup.Group
	for index := range responses {
		group.Go(func() (err error) {
			responses[index], err = namespace.AdvanceWalks.Call(ctx, t.leader, t.leader.Shard, &position)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return next, err
	}
	for _, response := range responses {
		next.Directory, next.MarkedShards = max(next.Directory, response.Directory), append(next.MarkedShards, response.MarkedShards...)
	}
	slices.Sort(next.MarkedShards)
	next.MarkedShards = slices.Compact(next.MarkedShards)
	return next, nil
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
