package client

import (
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// stallThreshold is the duration beyond which a mutation counts as stalled.
const stallThreshold = time.Second

// activeClock stops while the host has no valid lease or a stalled mutation. Its arguments are on clock.Now.
type activeClock struct {
	mutex sync.Mutex
	// leaseDeadline is 0 until the first setLeaseDeadline.
	leaseDeadline time.Duration
	// stalledTime is the length of the union of all stalls, of which the last ended at stallEnd.
	stalledTime, stallEnd time.Duration
}

func (a *activeClock) getTime() time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.addStall(a.leaseDeadline)
	return clock.Now() - a.stalledTime
}

func (a *activeClock) setLeaseDeadline(deadline time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.addStall(a.leaseDeadline)
	a.leaseDeadline = deadline
}

// recordMutation follows a mutation that began at startTime.
func (a *activeClock) recordMutation(startTime time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.addStall(startTime + stallThreshold)
}

// addStall excludes the time since startTime, unless that is 0. It requires a.mutex.
func (a *activeClock) addStall(startTime time.Duration) {
	if now := clock.Now(); startTime != 0 && startTime < now {
		a.stalledTime += now - max(startTime, a.stallEnd)
		a.stallEnd = now
	}
}
