package load

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// newManualThrottle returns a Throttle without a control loop, whose hosts have made callCounts calls.
func newManualThrottle(callCounts ...int) *Throttle {
	throttle := NewThrottle(&Meter{}, nil)
	throttle.isControlling = true
	for host, count := range callCounts {
		for range count {
			throttle.meter.RecordCall(Call{Host: fmt.Sprint(host)}, clock.Now()+time.Hour)
		}
	}
	return throttle
}

func TestCongestionDelaysOnlyTheHostWithManyMutations(t *testing.T) {
	throttle := newManualThrottle(1000, 1)
	for range 1000 {
		require.Zero(t, throttle.reserveTurn("0"))
	}
	throttle.updateLimit(throttle.computeFloor(), increaseFactor)
	require.Equal(t, rate.Inf, throttle.limit)

	throttle.reserveTurn("0")
	throttle.updateLimit(throttle.computeFloor(), decreaseFactor)
	require.EqualValues(t, minRate, throttle.limit)
	for range 100 * minRate {
		throttle.reserveTurn("0")
	}
	require.Positive(t, throttle.reserveTurn("0"))
	for range maxUnpacedCount {
		require.Zero(t, throttle.reserveTurn("1"))
	}

	throttle.updateLimit(throttle.computeFloor(), increaseFactor)
	require.Greater(t, throttle.limit, rate.Limit(minRate))
}

func TestNoHostIsLimitedAmongSimilarlyBusyOnes(t *testing.T) {
	for _, callCounts := range [][]int{{}, {1000}, {1000, 500, 700, 1}} {
		require.EqualValues(t, rate.Inf, newManualThrottle(callCounts...).computeFloor())
	}
}

func TestThrottleForgetsAHostThatStops(t *testing.T) {
	throttle := newManualThrottle(1000, 1)
	throttle.measureFactor = func() float64 { return decreaseFactor }
	for range 100 {
		throttle.reserveTurn("0")
	}
	for range 100 {
		throttle.EndMutation("0")
	}
	throttle.controlLimit()
	require.Equal(t, rate.Inf, throttle.limit)
	require.Empty(t, throttle.hosts)
}
