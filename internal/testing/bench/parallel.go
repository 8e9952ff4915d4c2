package bench

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/progress"
)

// ConvergenceLimit is the time within which P3 promises that both sides agree.
const ConvergenceLimit = time.Minute

const minPollInterval = 10 * time.Millisecond

// RunParallel calls task for each index below count from workerCount goroutines, with a progress
// bar. It stops at the first error.
func RunParallel(
	ctx context.Context, description string, workerCount, count int, task func(worker, index int) error,
) error {
	bar := progress.NewBar(description, int64(count))
	defer bar.Finish()
	group, ctx := errgroup.WithContext(ctx)
	var startedCount atomic.Int64
	for worker := range workerCount {
		group.Go(func() error {
			for ctx.Err() == nil {
				index := int(startedCount.Add(1)) - 1
				if index >= count {
					return nil
				}
				if index%(count/200+1) == 0 {
					bar.Set(int64(index))
				}
				if err := task(worker, index); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// WaitUntil polls check until it returns nil. It returns the error of the first call that starts
// after deadline and fails. The poll interval is a tenth of the time waited, which bounds the
// error of a measured delay.
func WaitUntil(ctx context.Context, deadline time.Time, check func() error) error {
	return PollUntil(deadline, func(interval time.Duration) error { return clock.Sleep(ctx, interval) }, check)
}

// PollUntil is WaitUntil with the caller's sleep function. An error of sleep ends the wait.
func PollUntil(deadline time.Time, sleep func(time.Duration) error, check func() error) error {
	for start := time.Now(); ; {
		isLastAttempt := time.Now().After(deadline)
		err := check()
		if err == nil || isLastAttempt {
			return err
		}
		sleepErr := sleep(min(max(time.Since(start)/10, minPollInterval), time.Second))
		if sleepErr != nil {
			return errors.Join(sleepErr, err)
		}
	}
}
