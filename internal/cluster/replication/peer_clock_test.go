package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestPeerClockBoundIsTightAndNeverAhead(t *testing.T) {
	const frameInterval, maxLatency, frameCount = 9 * time.Millisecond, time.Millisecond, 100
	rapid.Check(t, func(t *rapid.T) {
		drawDuration := func(limit time.Duration) time.Duration {
			return time.Duration(rapid.Int64Range(0, int64(limit)).Draw(t, "duration"))
		}
		offset, ratePercent := drawDuration(time.Hour), 90+drawDuration(20)
		readPeerClock := func(localTime time.Duration) time.Duration { return offset + localTime*ratePercent/100 }
		var clocks peerClocks
		clocks.addSample(1, clockSample{peerTime: 2 * time.Hour}) // before a reboot
		for index := range time.Duration(frameCount) {
			clocks.addSample(1, clockSample{
				readPeerClock(index * frameInterval), index*frameInterval + 2 + drawDuration(maxLatency),
			})
		}
		localTime := drawDuration(frameCount * frameInterval)
		shortfall := readPeerClock(localTime) - clocks.findLowerBound(1, localTime)
		require.GreaterOrEqual(t, shortfall, time.Duration(0))
		require.Less(t, shortfall, 2*maxLatency+frameInterval/4)
	})
}
