package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

func TestActiveClockExcludesOverlappingStallsOnce(t *testing.T) {
	var active activeClock
	now := clock.Now()
	stallStart := now - 5*time.Second
	active.recordMutation(stallStart - stallThreshold)
	active.recordMutation(stallStart)
	activeTime := active.getTime()
	require.GreaterOrEqual(t, activeTime, stallStart)
	require.LessOrEqual(t, activeTime, stallStart+clock.Now()-now)
}
