package workqueue

import (
	"sync"
	"time"
)

const (
	growthInterval = 250 * time.Millisecond
	growthDivisor  = 8
	// initialGrowthDivisor applies until a job has been throttled.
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
		if a.decreaseTime.IsZero() {
			divisor = initialGrowthDivisor
		}
		a.setLimit(min(a.limit+max(a.limit/divisor, 1), a.maximum))
	}
}

// DelayGrowthFrom keeps a limit of at least threshold as it is for another growthInterval.
func (a *AdaptiveLimit) DelayGrowthFrom(threshold int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.limit >= threshold {
		a.changeTime = time.Now()
	}
}

// RecordThrottling accounts for a throttled job that began at startTime. One that began before the
// last decrease says nothing about the current limit.
func (a *AdaptiveLimit) RecordThrottling(startTime time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !startTime.Before(a.decreaseTime) {
		a.setLimit(max(a.limit/2, 1))
		a.decreaseTime = a.changeTime
	}
}

func (a *AdaptiveLimit) setLimit(limit int) {
	a.limit, a.changeTime = limit, time.Now()
	a.applyLimit(limit)
}
