package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNowFollowsTheBootClockThroughASuspension(t *testing.T) {
	requireBootTime := func() {
		before, now, after := readBootTime(), Now(), readBootTime()
		require.LessOrEqual(t, now, after)
		require.Greater(t, now, before-time.Second)
	}
	requireBootTime()
	// A suspension leaves both stored differences too small by its length.
	bootOffset.Add(-int64(time.Hour))
	wallSkew.Add(-int64(time.Hour))
	requireBootTime()
}
