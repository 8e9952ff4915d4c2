package load

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// See journal/decisions/host-fairness.md.
const (
	// A host with at most maxUnpacedCount mutations in progress is never delayed.
	maxUnpacedCount = 8
	// minRate is the lowest limit, in mutations per second of one host at one gateway.
	minRate = 200
	// There is no limit unless one host has peerFactor times the mean call rate of the others.
	peerFactor = 10

	controlInterval = 100 * time.Millisecond
	decreaseFactor  = 0.85
	increaseFactor  = 1.05
	// The limit halves instead of a decrease if the wait for a core reaches severeSchedulingDelay.
	severeSchedulingDelay = 10 * time.Millisecond
	// The limit is lifted after maxIdleCount intervals without a paced mutation.
	maxIdleCount = 10

	sampleInterval     = 2 * time.Millisecond
	maxSchedulingDelay = 3 * time.Millisecond
)

var throttleSeconds = promauto.NewCounter(prometheus.CounterOpts{
	Name: "duplexfs_host_throttle_seconds_total",
	Help: "Time for which mutations of busy hosts were delayed in favour of other hosts.",
})

// Throttle keeps hosts that send many mutations in parallel from delaying the others. It lowers
// their rate while the gateway is congested, and raises it otherwise. It is safe for concurrent use.
type Throttle struct {
	meter *Meter
	// measureFactor observes the gateway for controlInterval, and returns the factor of the next limit.
	measureFactor func() float64

	mutex sync.Mutex
	// hosts has those with a mutation in progress.
	hosts map[string]*hostState
	// limit applies to each host. Invariant: it is rate.Inf unless isControlling.
	limit         rate.Limit
	isControlling bool
	// pacedCounts has the mutations of each host in this interval that were subject to limit.
	pacedCounts map[string]int
}

type hostState struct {
	mutationCount int
	limiter       rate.Limiter
}

// NewThrottle returns a Throttle for which the gateway is congested if it is short of CPU or hasLateExports.
func NewThrottle(meter *Meter, hasLateExports func() bool) *Throttle {
	return &Throttle{
		meter: meter, hosts: map[string]*hostState{}, limit: rate.Inf, pacedCounts: map[string]int{},
		measureFactor: func() float64 {
			switch delay := measureSchedulingDelay(); {
			case delay > severeSchedulingDelay:
				return 0.5
			case delay > maxSchedulingDelay || hasLateExports != nil && hasLateExports():
				return decreaseFactor
			}
			return increaseFactor
		},
	}
}

// measureSchedulingDelay returns the longest wait for a core within controlInterval.
func measureSchedulingDelay() (longest time.Duration) {
	for end := clock.Now() + controlInterval; clock.Now() < end; {
		start := clock.Now()
		time.Sleep(sampleInterval)
		runtime.Gosched() // a goroutine that a timer has woken overtakes the run queue
		longest = max(longest, clock.Now()-start-sampleInterval)
	}
	return longest
}

// BeginMutation waits for the turn of host. The caller must call EndMutation, even after an error.
func (t *Throttle) BeginMutation(ctx context.Context, host string) error {
	delay := t.reserveTurn(host)
	if delay == 0 {
		return nil
	}
	throttleSeconds.Add(delay.Seconds())
	return clock.Sleep(ctx, delay)
}

func (t *Throttle) reserveTurn(host string) (delay time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.hosts[host]
	if state == nil {
		state = &hostState{}
		t.hosts[host] = state
	}
	if state.mutationCount++; state.mutationCount <= maxUnpacedCount {
		return 0
	}
	if t.pacedCounts[host]++; !t.isControlling {
		t.isControlling = true
		go t.controlLimit()
	}
	if t.limit == rate.Inf {
		return 0
	}
	state.limiter.SetBurst(maxUnpacedCount)
	state.limiter.SetLimit(t.limit)
	return state.limiter.Reserve().Delay()
}

// EndMutation undoes BeginMutation.
func (t *Throttle) EndMutation(host string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.hosts[host].mutationCount--; t.hosts[host].mutationCount == 0 {
		delete(t.hosts, host)
	}
}

func (t *Throttle) controlLimit() {
	for idleCount := 0; idleCount < maxIdleCount; idleCount++ {
		floor, factor := t.computeFloor(), increaseFactor
		if rate.Limit(floor) == rate.Inf {
			time.Sleep(controlInterval)
		} else {
			factor = t.measureFactor()
		}
		if t.updateLimit(floor, factor) {
			idleCount = 0
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.limit, t.isControlling = rate.Inf, false
}

// computeFloor returns the lowest useful limit. Below a quarter of the calls of all other hosts,
// the busiest one is not the cause of congestion. Without much less busy hosts the floor is infinite.
func (t *Throttle) computeFloor() float64 {
	rates := t.meter.getHostRates(clock.Now())
	highest, total := 0.0, 0.0
	for _, hostRate := range rates {
		highest, total = max(highest, hostRate), total+hostRate
	}
	if highest*float64(len(rates)-1) <= peerFactor*(total-highest) {
		return float64(rate.Inf)
	}
	return max(minRate, (total-highest)/4)
}

// updateLimit ends an interval, and reports whether it had a paced mutation.
func (t *Throttle) updateLimit(floor, factor float64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	highestRate := 0.0
	for _, count := range t.pacedCounts {
		highestRate = max(highestRate, float64(count)/controlInterval.Seconds())
	}
	clear(t.pacedCounts)
	if factor > 1 {
		t.limit = min(t.limit*rate.Limit(factor), rate.Inf)
	} else if highestRate > 0 {
		t.limit = min(t.limit, rate.Limit(highestRate)) * rate.Limit(factor)
	}
	t.limit = max(t.limit, rate.Limit(floor))
	return highestRate > 0
}
