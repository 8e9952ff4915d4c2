package disk

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const fullDiskRetryInterval = 100 * time.Millisecond

// waitingWriteCount is the number of RetryWhileFull calls of this process that wait for space.
var waitingWriteCount atomic.Int64

// RetryWhileFull repeats operation while it fails for lack of space, until ctx ends. It returns the last error.
func RetryWhileFull(ctx context.Context, operation func() error) error {
	for attempt := 0; ; attempt++ {
		err := operation()
		if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
			return err
		}
		if attempt == 0 {
			waitingWriteCount.Add(1)
			defer waitingWriteCount.Add(-1)
			slog.Error("the disk is full; a write waits until space is free", "error", err.Error())
		}
		if clock.Sleep(ctx, fullDiskRetryInterval) != nil {
			return err
		}
	}
}
