package workqueue

import (
	"sync"
	"time"
)

const (
	growthInterval = 250 * time.Millisecond
	growthDivisor  = 8
	// initialGrowthDivisor applies until the limit is first lowered.
	initialGrowthDivisor = 2
)

// AdaptiveLimit finds the concurrency that a throttling service permits. It halves when a job is
// throttled, and grows by a fraction in each growthInterval in which jobs succeed.
type AdaptiveLimit struct {
	maximum    int
	applyLimit func(int)

	mutex                    sync.Mutex
	limit                    int
	changeTime, decreaseTime time.Time
	// isPastStart means that the limit has been lowered.
	isPastStart bool
}

// NewAdaptiveLimit calls applyLimit with initial, and later with each new limit from 1 to maximum.
func NewAdaptiveLimit(initial, maximum int, applyLimit func(int)) *AdaptiveLimit {
	applyLimit(initial)
	return &AdaptiveLimit{maximum: maximum, applyLimit: applyLimit, limit: initial}
}

// RecordSuccess accounts for a job that the service completed.
func (a *AdaptiveLimit) RecordSuccess() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.limit < a.maximum && time.Since(a.changeTime) >= growthInterval {
		divisor := growthDivisor
		if !a.isPastStart {
			divisor = initialGrowthDivisor
		}
		a.setLimit(min(a.limit+max(a.limit/divisor, 1), a.maximum))
	}
}

// RecordCongestion lowers the limit by a quarter, but not below minimum. It reports whether the limit was above that.
func (a *AdaptiveLimit) RecordCongestion(minimum int) (isLowered bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	isLowered = a.limit > minimum
	a.setLimit(min(a.limit, max(a.limit*3/4, minimum)))
	a.isPastStart = true
	return isLowered
}

// RecordThrottling accounts for a throttled job that began at startTime. One that began before the
// last decrease says nothing about the current limit.
func (a *AdaptiveLimit) RecordThrottling(startTime time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !startTime.Before(a.decreaseTime) {
		a.setLimit(max(a.limit/2, 1))
		a.decreaseTime, a.isPastStart = a.changeTime, true
	}
}

func (a *AdaptiveLimit) setLimit(limit int) {
	a.limit, a.changeTime = limit, time.Now()
	a.applyLimit(limit)
}
