package workqueue

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestPoolFollowsItsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var finishedCount atomic.Int64
		pool := NewPool(4, 2, func(duration time.Duration) {
			time.Sleep(duration)
			finishedCount.Add(1)
		})
		for range 8000 {
			pool.Submit(time.Second)
		}
		time.Sleep(1000*time.Second + time.Millisecond)
		require.EqualValues(t, 4000, finishedCount.Load())
		pool.SetLimit(1)
		time.Sleep(1000 * time.Second)
		require.EqualValues(t, 4000+4+999, finishedCount.Load())
		pool.SetLimit(Unlimited)
		time.Sleep(2 * time.Second)
		require.EqualValues(t, 8000, finishedCount.Load())
		pool.Close()
		pool.Submit(0)
		pool.Wait()
		require.EqualValues(t, 8000, finishedCount.Load())
	})
}

func TestAdaptiveLimitUsesTheRateWithLittleThrottling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestsPerSecond, jobCount = 3500, 100_000
		service := rate.NewLimiter(requestsPerSecond, requestsPerSecond)
		var throttledCount atomic.Int64
		var jobs sync.WaitGroup
		var limit *AdaptiveLimit
		var pool *Pool[int]
		pool = NewPool(0, 2048, func(job int) {
			startTime := time.Now()
			if time.Sleep(30 * time.Millisecond); service.Allow() {
				limit.RecordSuccess()
				jobs.Done()
				return
			}
			throttledCount.Add(1)
			limit.RecordThrottling(startTime)
			pool.Submit(job)
		})
		defer pool.Close()
		limit = NewAdaptiveLimit(256, 2048, pool.SetLimit)
		startTime := time.Now()
		jobs.Add(jobCount)
		for job := range jobCount {
			pool.Submit(job)
		}
		jobs.Wait()
		require.Less(t, throttledCount.Load(), int64(jobCount/20))
		require.Greater(t, jobCount/time.Since(startTime).Seconds(), 0.9*requestsPerSecond, "on the simulated clock")
	})
}

func TestBatcherFlushesAtLengthOrDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errShort := errors.New("short batch")
		batcher := NewBatcher(time.Second, 2, func(items []int) ([]int, error) {
			if len(items) < 2 {
				return nil, errShort
			}
			return []int{-items[0], -items[1]}, nil
		})
		start := time.Now()
		_, second, third := batcher.Add(1), batcher.Add(2), batcher.Add(3)
		result, err := second.Wait(t.Context())
		require.NoError(t, err)
		require.Equal(t, -2, result)
		require.Zero(t, time.Since(start))
		_, err = third.Wait(t.Context())
		require.ErrorIs(t, err, errShort)
		require.Equal(t, time.Second, time.Since(start))
	})
}

func TestCoalescerSharesOnlyCallsThatStartLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var coalescer Coalescer[string]
		callResults, results := make(chan error), make(chan error, 4)
		startCall := func(ctx context.Context) {
			go func() { results <- coalescer.Do(ctx, "key", func() error { return <-callResults }) }()
			synctest.Wait()
		}
		for range 4 {
			startCall(t.Context())
		}
		errFirst, errSecond := errors.New("first"), errors.New("second")
		callResults <- errFirst
		require.Equal(t, errFirst, <-results)
		synctest.Wait()
		callResults <- errSecond
		for range 3 {
			require.Equal(t, errSecond, <-results)
		}
	})
}
