package workqueue

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPoolBoundsConcurrencyAndEstimatesDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(4)
		go pool.Run(t.Context())
		var finishedCount atomic.Int64
		for range 8000 {
			pool.Submit(func() {
				time.Sleep(time.Second)
				finishedCount.Add(1)
			})
		}
		time.Sleep(1000*time.Second + time.Millisecond)
		require.EqualValues(t, 4000, finishedCount.Load())
		require.InDelta(t, 1000, pool.EstimateDelay().Seconds(), 5)
		time.Sleep(1000 * time.Second)
		require.EqualValues(t, 8000, finishedCount.Load())
		require.Zero(t, pool.EstimateDelay())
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
