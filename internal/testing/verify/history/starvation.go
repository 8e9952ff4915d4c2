package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Interval is a period on the clock of a Recorder.
type Interval struct{ Start, End time.Duration }

// Starvation says that a process of the cluster has waited for the machine during Share of an interval, from 0 to 1.
type Starvation struct {
	Interval
	Share float64
}

func (s Starvation) String() string {
	return fmt.Sprintf("[%9.4f %9.4f] starvation %.2f", s.Start.Seconds(), s.End.Seconds(), s.Share)
}

// GetStarvation returns the highest Share at a time, or 0 if none was measured.
func (h *History) GetStarvation(now time.Duration) (share float64) {
	first, _ := slices.BinarySearchFunc(h.Starvation, now, func(sample Starvation, now time.Duration) int {
		return cmp.Compare(sample.End, now)
	})
	for _, sample := range h.Starvation[first:] {
		if sample.Start <= now {
			share = max(share, sample.Share)
		} else if sample.End > now+time.Minute { // No sample is expected to be longer.
			break
		}
	}
	return share
}
