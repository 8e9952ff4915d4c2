package reconcile

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestScanIsFastOnlyWithAReason(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isFeedStale := false
		pacer := &scanPacer{idleLimiter: rate.NewLimiter(idleScanRate, 1), isFeedStale: func() bool { return isFeedStale }}
		requirePassDuration := func(directoryCount int, expected time.Duration) {
			t.Helper()
			startTime := time.Now()
			pacer.beginPass(directoryCount)
			for range directoryCount {
				require.NoError(t, pacer.waitAfterRequest(t.Context()))
				require.NoError(t, pacer.waitAfterDirectory(t.Context(), time.Now()))
			}
			require.InDelta(t, expected.Seconds(), time.Since(startTime).Seconds(), 1)
		}
		requirePassDuration(200, 50*time.Second)
		pacer.noteReason()
		requirePassDuration(200, 0)
		requirePassDuration(200, 50*time.Second)
		pacer.noteReason()
		requirePassDuration(10_000, generationInterval)
		isFeedStale = true
		requirePassDuration(10_000, 0)
	})
}
