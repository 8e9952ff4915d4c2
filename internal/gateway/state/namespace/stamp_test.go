package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// drawnClock is the boot clock of a shard whose leader changes at electionTime.
type drawnClock struct {
	electionTime int64
	offsets      [2]int64
	ratePercent  int64
}

func drawClock(t *rapid.T) *drawnClock {
	offset := rapid.Int64Range(0, 1e9)
	return &drawnClock{
		rapid.Int64Range(0, 8000).Draw(t, "election"), [2]int64{offset.Draw(t, "offset"), offset.Draw(t, "offset")},
		rapid.Int64Range(95, 104).Draw(t, "rate"),
	}
}

func (c *drawnClock) readAt(realTime int64) *ClockReading {
	term, start := 0, int64(0)
	if realTime >= c.electionTime {
		term, start = 1, c.electionTime
	}
	return &ClockReading{
		Term: uint64(term), TermStart: c.offsets[term] + start*c.ratePercent,
		Uptime: c.offsets[term] + realTime*c.ratePercent,
	}
}

func TestNoClockOrLeaderChangeMakesRacingImportOlder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		objectClock, fileClock := drawClock(t), drawClock(t)
		drawStamp := func(clock *drawnClock) (Stamp, int64) {
			realTime := rapid.Int64Range(0, 4000).Draw(t, "time")
			reading := clock.readAt(realTime)
			return Stamp{Term: reading.Term, Uptime: reading.Uptime, Time: rapid.Int64().Draw(t, "wall clock")}, realTime
		}
		object, importTime := drawStamp(objectClock)
		file, beginTime := drawStamp(fileClock)
		isObjectOlder := (&WritePair{Object: object, File: file}).OrderByAge(objectClock.readAt(4000), fileClock.readAt(4001))
		if importTime >= beginTime {
			require.False(t, isObjectOlder)
		} else if min(objectClock.electionTime, fileClock.electionTime) > 4001 &&
			beginTime-importTime > (4001-beginTime)/4+2 {
			require.True(t, isObjectOlder)
		}
	})
}
