package reconcile

import (
	"context"
	"log/slog"
	"time"

	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	maxFailedRenameCheckCount = 256
	renameCheckRetryDelay     = 250 * time.Millisecond
	// renameCheckLifetime is below that of the record of a deleted key, which identifies the delete of the move.
	renameCheckLifetime = 15 * time.Minute
)

// renameCheck is the search for late imports that follows the rename of a directory.
type renameCheck struct {
	directory *engine.DirectoryCheck
	// expiry is on clock.Now.
	expiry time.Duration
}

// finishRenameCheck runs check, and queues it again if it fails.
func (s *Service) finishRenameCheck(ctx context.Context, check renameCheck) {
	ctx, cancel := context.WithTimeout(ctx, renameCheckTimeout)
	defer cancel()
	err := engine.IgnoreStale(s.engine.DropLateImports(ctx, check.directory))
	if err == nil {
		return
	}
	if clock.Now() < check.expiry {
		select {
		case s.failedRenameChecks <- check:
			return
		default:
		}
	}
	slog.Warn("a renamed directory was not checked for objects that were deleted just before the rename", "error", err)
}

func (s *Service) retryRenameChecks(ctx context.Context) {
	for clock.Sleep(ctx, renameCheckRetryDelay) == nil {
		select {
		case check := <-s.failedRenameChecks:
			s.finishRenameCheck(ctx, check)
		case <-ctx.Done():
		}
	}
}
