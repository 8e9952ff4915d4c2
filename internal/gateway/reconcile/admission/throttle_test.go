package admission

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// simulateEpisode returns the accepted exports per second and the refused share, in the second of two minutes. The
// store accepts storeRate exports per second, and refuses noiseShare of all others.
func simulateEpisode(seed uint64, storeRate, noiseShare float64) (acceptedRate, refusedShare float64) {
	const intervalCount = int(time.Minute / controlInterval)
	e, random := &episode{rate: 200}, rand.New(rand.NewPCG(seed, 0))
	var acceptedCount, refusedCount float64
	for interval := range 2 * intervalCount {
		for index := range int(e.rate * controlInterval.Seconds()) {
			if float64(index) >= storeRate*controlInterval.Seconds() || random.Float64() < noiseShare {
				e.refusedCount++
			} else {
				e.acceptedCount++
			}
		}
		if e.freshCount = e.refusedCount; interval >= intervalCount {
			acceptedCount, refusedCount = acceptedCount+float64(e.acceptedCount), refusedCount+float64(e.refusedCount)
		}
		e.adjustRate(e.startTime + controlInterval)
	}
	return acceptedCount / time.Minute.Seconds(), refusedCount / (acceptedCount + refusedCount)
}

func TestRefusalsThatALowerRateDoesNotPreventDoNotLowerIt(t *testing.T) {
	for seed := range uint64(20) {
		for _, noiseShare := range []float64{0.06, 0.1, 0.3} {
			acceptedRate, refusedShare := simulateEpisode(seed, 2000, noiseShare)
			require.Greater(t, acceptedRate, 0.5*2000*(1-noiseShare), "seed %d, share %v", seed, noiseShare)
			require.Less(t, refusedShare, noiseShare+0.15, "seed %d, share %v", seed, noiseShare)
		}
	}
}

func TestRateStaysBelowTheLimitOfTheStore(t *testing.T) {
	for _, storeRate := range []float64{20, 2000} {
		acceptedRate, refusedShare := simulateEpisode(0, storeRate, 0)
		require.Greater(t, acceptedRate, 0.7*storeRate)
		require.Less(t, refusedShare, maxRefusedShare)
	}
}

func TestTwoRefusingPrefixesDoNotPaceAThird(t *testing.T) {
	throttle := NewThrottle()
	for range minRefusalCount {
		throttle.RecordRefusal("hot0/d/file", 0)
		throttle.RecordRefusal("hot1/d/file", 0)
	}
	throttle.advanceEpisode(clock.Now() + controlInterval)
	require.True(t, throttle.IsPaced("hot0/other") && throttle.IsPaced("hot1/"))
	require.False(t, throttle.IsPaced("claims/file") || throttle.IsPaced("file"))
	throttle.RecordRefusal("claims/file", 0)
	require.True(t, throttle.IsPaced("claims/other"))
	for index := range maxTopLevelCount {
		throttle.RecordRefusal(fmt.Sprint(index, "/file"), 0)
	}
	require.True(t, throttle.IsPaced("file"))
}
