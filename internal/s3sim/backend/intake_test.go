package backend

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoundWaitsOnlyWhileRequestsArrive(t *testing.T) {
	for requestCount, expectedWait := range map[int]time.Duration{
		1: quietInterval, 3: 2 * quietInterval, 100: maxWriteDelay,
	} {
		synctest.Test(t, func(t *testing.T) {
			writes, start := newIntake[int](maxWriteDelay), time.Now()
			var wait time.Duration
			go func() {
				writes.waitForRequests(maxWriteDelay)
				wait = time.Since(start)
			}()
			for index := range requestCount {
				require.NoError(t, writes.addRequest(index, 1, 0))
				time.Sleep(time.Millisecond)
			}
			time.Sleep(maxWriteDelay)
			synctest.Wait()
			require.Equal(t, expectedWait, wait)
		})
	}
}
