package workqueue

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchIsPacedOnlyUnderLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay, interval = time.Millisecond, time.Second
		batcher := NewBatcher(delay, 1000, func(items []int) ([]int, error) { return items, nil })
		measureBatch := func(length int, finish func()) time.Duration {
			startTime := time.Now()
			var last Future[int]
			for item := range length {
				last = batcher.AddPaced(item, interval)
			}
			finish()
			result, err := last.Wait(t.Context())
			require.NoError(t, err)
			require.Equal(t, length-1, result)
			return time.Since(startTime)
		}
		require.Equal(t, delay, measureBatch(minPacedLength-1, func() {}))
		require.Equal(t, delay, measureBatch(minPacedLength, func() {}))
		require.Equal(t, interval, measureBatch(minPacedLength, func() {}))
		require.Equal(t, delay, measureBatch(maxPacedLength, func() {}))
		require.Equal(t, delay, measureBatch(minPacedLength, batcher.EndPacing))
		require.Equal(t, delay, measureBatch(minPacedLength, func() { batcher.Add(0) }))
	})
}
