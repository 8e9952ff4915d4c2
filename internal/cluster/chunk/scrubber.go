package chunk

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	scrubInterval       = 10 * time.Minute
	scrubBytesPerSecond = 16 << 20
)

// runScrubber verifies every local chunk at start and then periodically, so that damage is repaired
// while other copies are still intact.
func (s *Store) runScrubber(ctx context.Context) {
	for {
		if err := s.scrubFiles(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("the chunk scrub is incomplete", "error", err)
		}
		if clock.Sleep(ctx, scrubInterval) != nil {
			return
		}
	}
}

func (s *Store) scrubFiles(ctx context.Context) error {
	limiter := rate.NewLimiter(scrubBytesPerSecond, chunkref.MaxSize)
	shards, err := s.files.listShards()
	if err != nil {
		return err
	}
	for _, shardID := range shards {
		refs, err := s.files.listChunks(shardID)
		if err != nil {
			return err
		}
		for ref := range refs {
			if err := limiter.WaitN(ctx, int(ref.Size)); err != nil {
				return err
			}
			_, _ = s.readLocal(&loadRequest{ref, 0, uint64(ref.Size)}) // marks a damaged chunk for repair
		}
	}
	return nil
}
