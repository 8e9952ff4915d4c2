package workqueue

import (
	"context"
	"sync/atomic"
	"time"
)

// RunHedged runs primary on the calling goroutine and, if that takes longer than delay, backup beside
// it. A backup that reports isFinal cancels primary and supplies the result. backup can outlive the call.
func RunHedged[T any](ctx context.Context, delay time.Duration,
	primary func(context.Context) T, backup func(context.Context) (result T, isFinal bool)) T {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var backupResult atomic.Pointer[T]
	defer time.AfterFunc(delay, func() {
		if result, isFinal := backup(ctx); isFinal {
			backupResult.Store(&result)
			cancel()
		}
	}).Stop()
	result := primary(ctx)
	if winner := backupResult.Load(); winner != nil {
		return *winner
	}
	return result
}
