package rpc

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallerClockIsSuspectOnlyIfItLeadsTheLocalOne(t *testing.T) {
	var caller callerClock
	const callerStart = math.MaxUint32 - 1500 // The readings wrap around.
	for _, step := range []struct {
		name                  string
		callerTime, localTime int64
		isSuspect             bool
	}{
		{"first reading", 0, 0, true},
		{"equal rates", 1000, 1000, false},
		{"delayed frame", 2000, 2500, false},
		{"prompt frame after a delayed one", 3000, 3000, false},
		{"pause of 70 ms", 4070, 4000, true},
		{"after the pause", 5070, 5000, false},
		{"pause that a delay does not mask", 7070, 6100, true},
	} {
		localTime := time.Hour + time.Duration(step.localTime)*time.Millisecond
		require.Equal(t, step.isSuspect, caller.addReading(uint32(callerStart+step.callerTime), localTime), step.name)
	}
}
