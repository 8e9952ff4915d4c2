package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateExports returns the last export of a file that is saved continuously for duration, and their number.
func simulateExports(duration time.Duration, getSize func(index int) uint64) (last bucketWrite, exportCount int) {
	for now := time.Hour; now < time.Hour+duration; exportCount++ {
		last = last.makeSuccessor(now, getSize(exportCount))
		now += max(last.getInterval(getSize(exportCount+1)), 400*time.Millisecond)
	}
	return last, exportCount
}

func TestLogMakesFewVersionsAndOtherFilesAreNotDelayed(t *testing.T) {
	last, exportCount := simulateExports(24*time.Hour, func(index int) uint64 { return uint64(10 + index) })
	require.Less(t, exportCount, 3000)
	require.Equal(t, maxExportInterval, last.getInterval(last.size+1))
	require.Less(t, last.getInterval(1), time.Millisecond, "a rotated log is exported at once")
	afterPause := last.makeSuccessor(last.startTime+time.Minute, last.size+1)
	require.Less(t, afterPause.getInterval(last.size+2), 10*time.Millisecond)

	_, exportCount = simulateExports(time.Minute, func(index int) uint64 { return uint64(10 + index%3) })
	require.Equal(t, 150, exportCount)
}
