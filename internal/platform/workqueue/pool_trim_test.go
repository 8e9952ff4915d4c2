package workqueue

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPoolEndsTheGoroutinesOfABurstAndKeepsThoseInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(Unlimited, 1000, time.Sleep)
		defer pool.Wait()
		defer pool.Close()
		runJobs := func(jobCount int, duration time.Duration) (idleCount int) {
			for range duration / time.Second {
				for range jobCount {
					pool.Submit(time.Millisecond)
				}
				time.Sleep(time.Second)
			}
			pool.mutex.Lock()
			defer pool.mutex.Unlock()
			return len(pool.idleWorkers)
		}
		require.Equal(t, 500, runJobs(500, time.Second))
		require.Equal(t, 50+spareWorkerCount, runJobs(50, 3*trimInterval))
		require.Equal(t, spareWorkerCount, runJobs(0, 3*trimInterval))
	})
}
