package reconcile

import (
	"context"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

// maxMarkPassCount ends awaitMarks in a tree that always has pending deletes.
const maxMarkPassCount = 4

// awaitMarks waits for the export of each marked key below prefix. That covers the files which a walk
// of the tree has missed, because they moved to a directory that it had passed.
func (s *Service) awaitMarks(ctx context.Context, prefix string) error {
	for range maxMarkPassCount {
		var hasVacantKey atomic.Bool // Its file can have moved to a key that this pass has missed.
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(syncConcurrency)
		listErr := s.visitMarks(ctx, prefix, func(key string) {
			group.Go(func() error {
				file, err := s.engine.FindFileOfKey(ctx, key)
				if engine.IgnoreStale(err) != nil {
					return err
				}
				if file.Inode != 0 {
					return s.AwaitExport(ctx, file)
				}
				hasVacantKey.Store(true)
				return ignoreSkippedKey(s.exportNow(ctx, key))
			})
		})
		if err := group.Wait(); err != nil {
			return err
		}
		if listErr != nil || !hasVacantKey.Load() {
			return listErr
		}
	}
	return nil
}

func (s *Service) visitMarks(ctx context.Context, prefix string, visit func(key string)) error {
	// The copy of a move can be in flight although its file has been removed since.
	err := s.visitMarksOfClass(ctx, keytable.ClassMove, prefix, visit)
	if err != nil {
		return err
	}
	return s.visitMarksOfClass(ctx, keytable.ClassOrdinary, prefix, visit)
}

func (s *Service) visitMarksOfClass(
	ctx context.Context, class keytable.Class, prefix string, visit func(key string),
) error {
	for index := range s.node.ShardCount() {
		query := keytable.MarkQuery{Class: class, After: prefix, Limit: 256}
		for hasMore := true; hasMore; {
			page, err := keytable.ListMarks.Call(ctx, s.node, statemachine.ShardID(index+1), &query)
			if err != nil {
				return err
			}
			for _, query.After = range page.Keys {
				if strings.HasPrefix(query.After, prefix) {
					visit(query.After)
				}
			}
			hasMore = len(page.Keys) == query.Limit && strings.HasPrefix(query.After, prefix)
		}
	}
	return nil
}
