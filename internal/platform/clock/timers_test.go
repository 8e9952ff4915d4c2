package clock

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRepeatEndsWhenRunReturnsFalse(t *testing.T) {
	runCount, startTime := 0, time.Now()
	Repeat(t.Context(), time.Millisecond, func() bool {
		if runCount++; runCount == 1 {
			time.Sleep(3 * time.Millisecond) // An expiry during run must not end the wake-ups.
		}
		return runCount < 10
	})
	require.Equal(t, 10, runCount)
	require.GreaterOrEqual(t, time.Since(startTime), 10*time.Millisecond)
}

func TestRepeatEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	Repeat(ctx, time.Hour, func() bool {
		t.Error("run was called before the interval had passed")
		return false
	})
	require.Error(t, ctx.Err())
}

func TestRemoveTimerReportsWhetherTheTimerWasActive(t *testing.T) {
	timer := time.NewTimer(time.Hour)
	require.True(t, RemoveTimer(timer))
	require.False(t, RemoveTimer(timer))
}
