package engine

import (
	"context"
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// CheckMovesFrom fails with errKeysRemain unless it finds that no directory move has keys left below prefix. It reads
// no listing, so it serves a prefix of any size. A shard with more pending work than one page counts as having such.
func (e *Engine) CheckMovesFrom(ctx context.Context, prefix string) error {
	return e.runConcurrently(ctx, e.Caller.ShardCount(), resolveConcurrency, func(ctx context.Context, index int) error {
		shard := statemachine.ShardID(index + 1)
		walks, err := bucketsync.ListWalks.Call(ctx, e.Caller, shard, &namespace.DirectoryPage{Limit: markPageLength})
		if err != nil {
			return err
		}
		isWalkBelow := func(walk bucketsync.WalkInfo) bool { return strings.HasPrefix(walk.PreviousPrefix, prefix) }
		if len(walks.Walks) == markPageLength || slices.ContainsFunc(walks.Walks, isWalkBelow) {
			return errKeysRemain
		}
		query := &keytable.MarkQuery{Class: keytable.ClassMove, Limit: markPageLength}
		marks, err := keytable.ListMarks.Call(ctx, e.Caller, shard, query)
		if err != nil || len(marks.Keys) == 0 {
			return err
		}
		sources, err := e.ReadSources(ctx, marks.Keys)
		if err != nil {
			return err
		}
		for index, source := range sources {
			if source == nil || len(sources) == markPageLength || isMoveFrom(prefix, marks.Keys[index], source) {
				return errKeysRemain
			}
		}
		return nil
	})
}

// isMoveFrom reports whether the marked key is below prefix, or its source still has its object there.
func isMoveFrom(prefix, key string, source *namespace.ExportSource) bool {
	object := source.Sync.Source
	return strings.HasPrefix(key, prefix) || object != nil && strings.HasPrefix(object.Key, prefix)
}
