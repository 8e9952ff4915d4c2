package backend

import (
	"context"
	"iter"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// A round waits for more requests once a node gets minDelayedRate of them per second. The wait
	// grows with the rate, up to its maximum at maxDelayedRate. See journal/decisions/store-cpu.md.
	minDelayedRate = 300
	maxDelayedRate = 1000
	rateWindow     = 100 * time.Millisecond
	// A round starts after quietInterval without a request, because its clients may all be waiting for it.
	quietInterval = 10 * time.Millisecond

	// A round that reaches either limit starts at once.
	roundBytes = 3 << 20
	roundKeys  = 256

	maxPendingRequests = 16384
)

var errQueueFull = status.Errorf(status.Overloaded, "too many requests are waiting on this node")

// intake groups concurrent requests into rounds.
type intake[Request any] struct {
	maxDelay time.Duration
	// nonEmpty holds the delay of the next round, from its first request.
	nonEmpty chan time.Duration
	// full holds a token once the next round has reached a limit.
	full chan struct{}

	mutex               sync.Mutex
	requests            []Request
	keyCount, byteCount int
	delay               time.Duration
	windowStart         time.Time
	arrivalCount        int
}

func newIntake[Request any](maxDelay time.Duration) *intake[Request] {
	return &intake[Request]{
		maxDelay: maxDelay, nonEmpty: make(chan time.Duration, 1), full: make(chan struct{}, 1), windowStart: time.Now(),
	}
}

func (i *intake[Request]) recordArrivalLocked() {
	i.arrivalCount++
	if elapsed := time.Since(i.windowStart); elapsed >= rateWindow {
		load := (float64(i.arrivalCount)/elapsed.Seconds() - minDelayedRate) / (maxDelayedRate - minDelayedRate)
		i.delay = max(i.delay+time.Duration(float64(i.maxDelay)*min(load, 1)), 0) / 2
		i.windowStart, i.arrivalCount = time.Now(), 0
	}
}

// tryBypass counts a request and returns true if rounds do not wait at the current rate.
func (i *intake[Request]) tryBypass() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.delay > 0 {
		return false
	}
	i.recordArrivalLocked()
	return true
}

func (i *intake[Request]) addRequest(request Request, keyCount, byteCount int) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if len(i.requests) >= maxPendingRequests {
		return errQueueFull
	}
	i.recordArrivalLocked()
	if i.requests = append(i.requests, request); len(i.requests) == 1 {
		i.nonEmpty <- i.delay
	}
	i.keyCount, i.byteCount = i.keyCount+keyCount, i.byteCount+byteCount
	if (i.byteCount >= roundBytes || i.keyCount >= roundKeys) && len(i.full) == 0 {
		i.full <- struct{}{}
	}
	return nil
}

// takeRounds yields each round, until ctx ends.
func (i *intake[Request]) takeRounds(ctx context.Context) iter.Seq[[]Request] {
	return func(yield func([]Request) bool) {
		for {
			select {
			case delay := <-i.nonEmpty:
				if !yield(i.takeRound(delay)) {
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}
}

// waitForRequests returns after delay, or once the round is full or has stopped growing.
func (i *intake[Request]) waitForRequests(delay time.Duration) {
	for previousCount := 1; delay > 0; delay -= quietInterval {
		select {
		case <-i.full:
			return
		case <-time.After(min(delay, quietInterval)):
		}
		i.mutex.Lock()
		count := len(i.requests)
		i.mutex.Unlock()
		if count == previousCount {
			return
		}
		previousCount = count
	}
}

func (i *intake[Request]) takeRound(delay time.Duration) (round []Request) {
	if delay > quietInterval { // From here a pause in the arrivals limits the wait.
		delay = i.maxDelay
	}
	i.waitForRequests(delay)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if len(i.full) > 0 {
		<-i.full
	}
	round, i.requests, i.keyCount, i.byteCount = i.requests, nil, 0, 0
	return round
}
