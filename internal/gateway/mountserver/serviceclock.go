package mountserver

import (
	"context"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	serviceTickInterval = 100 * time.Millisecond
	// maxServiceStep is the most that one tick counts. A longer tick means that the process did not run.
	maxServiceStep = 3 * serviceTickInterval
)

// serviceClock measures the time during which one leader could have answered a renewal: its process
// ran, and it had its quorum. It never runs faster than clock.Now, so its timers never fire early.
type serviceClock struct {
	mutex     sync.Mutex
	elapsed   time.Duration
	deadlines map[*serviceTimer]time.Duration
}

// serviceTimer is the counterpart of a time.AfterFunc timer.
type serviceTimer struct {
	clock *serviceClock
	fire  func()
}

func newServiceClock() *serviceClock {
	return &serviceClock{deadlines: map[*serviceTimer]time.Duration{}}
}

// run advances c until ctx ends. awaitQuorum blocks or fails while the leader cannot serve.
func (c *serviceClock) run(ctx context.Context, awaitQuorum func(context.Context) error) {
	previous := time.Now()
	for clock.Sleep(ctx, serviceTickInterval) == nil {
		err, now := awaitQuorum(ctx), time.Now()
		if err == nil {
			c.advanceBy(min(now.Sub(previous), maxServiceStep))
		}
		previous = now
	}
}

func (c *serviceClock) advanceBy(step time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.elapsed += step
	for timer, deadline := range c.deadlines {
		if deadline <= c.elapsed {
			delete(c.deadlines, timer)
			go timer.fire()
		}
	}
}

// AfterFunc is time.AfterFunc on c.
func (c *serviceClock) AfterFunc(duration time.Duration, fire func()) *serviceTimer {
	timer := &serviceTimer{c, fire}
	timer.Reset(duration)
	return timer
}

// Reset makes t fire after duration.
func (t *serviceTimer) Reset(duration time.Duration) {
	t.clock.mutex.Lock()
	defer t.clock.mutex.Unlock()
	// The next step includes time from before this call.
	t.clock.deadlines[t] = t.clock.elapsed + maxServiceStep + duration
}

// Stop reports false if t has already fired or been stopped.
func (t *serviceTimer) Stop() bool {
	t.clock.mutex.Lock()
	defer t.clock.mutex.Unlock()
	_, isRunning := t.clock.deadlines[t]
	delete(t.clock.deadlines, t)
	return isRunning
}
