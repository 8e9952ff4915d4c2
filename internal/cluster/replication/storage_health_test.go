package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

func TestSyncOf50MillisecondsIsDegradedUnlessTheNodeIsShortOfCPU(t *testing.T) {
	runtime := &Runtime{}
	runtime.writer.lastDuration = 50 * time.Millisecond
	require.True(t, runtime.isWriteDegraded())
	runtime.config.IsShortOfCPU = func() bool { return true }
	require.False(t, runtime.isWriteDegraded())
}

func TestDiskIsSlowAgainOnlyAfterASecondHandover(t *testing.T) {
	runtime, start := &Runtime{}, clock.Now()+time.Hour
	runtime.storageHealth.recordDegradation(start)
	runtime.storageHealth.recordDegradation(start + time.Second) // Another group follows.
	require.False(t, runtime.IsDiskSlowAgain())
	runtime.storageHealth.recordDegradation(start + time.Second + slowDiskPenalty)
	require.True(t, runtime.IsDiskSlowAgain())
}
