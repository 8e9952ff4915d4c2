package reconcile

import (
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

// A move passes through the same queues as all other work: those of the store, of Raft and of the appliers. Once one
// of them is saturated, more concurrent moves only take longer, and so does everything else. So the duration of moves
// limits their number, as the round trip limits the window of TCP Vegas. See journal/decisions/move-pacing.md.

const (
	moveWindowLength = 250 * time.Millisecond
	// A window has at least minMoveSampleCount moves, of which the first maxMoveSampleCount count.
	minMoveSampleCount = 32
	maxMoveSampleCount = 1024
	// The median of a window may exceed the lowest one by half, and by maxMoveQueueTime.
	maxMoveQueueTime = 50 * time.Millisecond
	// After floorWindowCount slow windows at the least concurrency, the moves are not the cause, as with larger files.
	floorWindowCount = 8
)

// moveDurations is safe for concurrent use.
type moveDurations struct {
	mutex       sync.Mutex
	windowStart time.Time
	samples     []time.Duration
	// baseline is the lowest median of a window, or 0.
	baseline time.Duration
	// isCongested describes the last window, and floorCount counts such windows in sequence that lowered no limit.
	isCongested bool
	floorCount  int
}

// recordMove reports whether moves are congested. It calls lowerLimit once for each such window.
func (d *moveDurations) recordMove(duration time.Duration, now time.Time, lowerLimit func() bool) (isCongested bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.samples) < maxMoveSampleCount {
		d.samples = append(d.samples, duration)
	}
	if len(d.samples) < minMoveSampleCount || now.Sub(d.windowStart) < moveWindowLength {
		return d.isCongested
	}
	slices.Sort(d.samples)
	median := d.samples[len(d.samples)/2]
	d.samples, d.windowStart = d.samples[:0], now
	if d.baseline == 0 || median < d.baseline || d.floorCount == floorWindowCount {
		d.baseline = median
	}
	d.isCongested = median > d.baseline*3/2+maxMoveQueueTime
	if d.isCongested && !lowerLimit() {
		d.floorCount++
	} else {
		d.floorCount = 0
	}
	return d.isCongested
}

func (w *workers) recordMoveResult(startTime time.Time, err error) {
	if status.Is(err, status.Overloaded) {
		w.moveLimit.RecordThrottling(startTime)
	}
	if err != nil {
		return
	}
	now := time.Now()
	lowerLimit := func() bool { return w.moveLimit.RecordCongestion(initialMoveConcurrency) }
	if !w.moveDurations.recordMove(now.Sub(startTime), now, lowerLimit) && w.movePool.HasQueue() {
		w.moveLimit.RecordSuccess()
	}
}
