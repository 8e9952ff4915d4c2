package load

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// Class is a kind of new work. While several wait at a Gate, they share it by classWeights.
type Class uint8

const (
	// ClassLockHolder has the calls that other hosts can be waiting for.
	ClassLockHolder Class = iota
	// ClassImport has the imports of received events.
	ClassImport
	// ClassFeed has the receipt of events.
	ClassFeed
	// ClassHost has all other calls of hosts.
	ClassHost
	// ClassCheck, the search for lost events, and ClassMove are background work.
	ClassCheck
	ClassMove
	classCount
)

var classWeights = [classCount]time.Duration{
	ClassLockHolder: 4, ClassImport: 2, ClassFeed: 2, ClassHost: 1, ClassCheck: 1, ClassMove: 1,
}

const (
	foregroundTarget = 10 * time.Millisecond
	backgroundTarget = 2 * time.Millisecond
	// An open Gate probes the run queue every probeInterval, until it has had no work for maxIdleProbeCount probes.
	probeInterval     = 10 * time.Millisecond
	maxIdleProbeCount = 20
	// A limiting Gate sleeps for passInterval in each pass, and opens after maxCalmPassCount without a queue.
	passInterval     = 2 * time.Millisecond
	maxCalmPassCount = 25
	// initialBudget, for each processor, is more than it can serve. So a single stall does not lower the rate.
	initialBudget = 3 * passInterval
	minBudget     = time.Millisecond / 2
	// With these factors, about one pass in five exceeds the target.
	budgetGrowth = 1.05
	budgetDecay  = 0.8
	// No events are received while maxWaitingImportCount imports wait. They would time out, and be received again.
	maxWaitingImportCount = 128
	// Once a class has maxWaiterCount waiters, each flow that has its share of them is refused.
	maxWaiterCount = 1 << 14
)

var (
	errQueueFull = status.Errorf(status.Overloaded, "the gateway has %d calls waiting for CPU", maxWaiterCount)
	errAborted   = status.Errorf(status.Unavailable, "the call was aborted while it waited for CPU")
)

// Gate keeps the run queue of the process short, by delaying new work. Go's scheduler has no priorities, so this is
// what reserves CPU for everything that passes no Gate: Raft, leases, and the work that is already in progress.
//
// A Gate is open until a pass through the run queue exceeds its target. It then admits a budget of estimated CPU time
// in each pass, so a longer queue lowers the rate at once, and it adapts that budget to the target. It is safe for
// concurrent use, and a nil Gate is always open. See journal/decisions/overload-control.md.
type Gate struct {
	target time.Duration
	// measureDelay returns the time of one pass through the run queue.
	measureDelay func() time.Duration

	isLimiting atomic.Bool
	// hasWork means that work has arrived since the last probe. isProbing means that runProbes is running.
	hasWork, isProbing atomic.Bool

	mutex sync.Mutex
	// credit is what remains of the budget of this pass. Invariant: it is not positive while any work waits.
	budget, credit time.Duration
	calmPassCount  int
	classes        [classCount]classQueue
	// virtualTime is the startTag of the class that was served last.
	virtualTime time.Duration
	hostWaits   WaitMeter
}

type classQueue struct {
	fairQueue
	startTag time.Duration
}

// NewGate returns the Gate for the work that hosts and object clients wait for.
func NewGate() *Gate {
	return &Gate{target: foregroundTarget, measureDelay: measureRunQueue}
}

// NewBackgroundGate returns a Gate with a lower target, whose work therefore yields before that of NewGate is delayed.
func NewBackgroundGate() *Gate {
	return &Gate{target: backgroundTarget, measureDelay: measureRunQueue}
}

func measureRunQueue() time.Duration {
	start := clock.Now()
	runtime.Gosched()
	return clock.Now() - start
}

// IsOpen reports whether new work may start without AwaitTurn.
func (g *Gate) IsOpen() bool {
	if g == nil {
		return true
	}
	if !g.hasWork.Load() {
		g.hasWork.Store(true)
		if g.isProbing.CompareAndSwap(false, true) {
			go g.runProbes()
		}
	}
	return !g.isLimiting.Load()
}

// IsLimiting reports whether the run queue has just exceeded the target. Unlike IsOpen, it announces no work.
func (g *Gate) IsLimiting() bool { return g.isLimiting.Load() }

// GetOverloadWait is WaitMeter.GetOverloadWait for the calls of hosts.
func (g *Gate) GetOverloadWait() time.Duration {
	if g == nil {
		return 0
	}
	return g.hostWaits.GetOverloadWait(clock.Now())
}

// AwaitTurn returns nil once work with an estimated CPU time of cost may start. The flows of a class, such as hosts,
// get equal shares. It fails with status.Overloaded if too many wait, or with the error of ctx.
func (g *Gate) AwaitTurn(ctx context.Context, class Class, flowName string, cost time.Duration) error {
	return g.AwaitAbortableTurn(ctx, nil, class, flowName, cost)
}

// AwaitAbortableTurn is AwaitTurn, but also fails with status.Unavailable when abort is closed. Work that fails
// leaves the queue at once, and uses neither the budget nor the share of its flow.
func (g *Gate) AwaitAbortableTurn(
	ctx context.Context, abort <-chan struct{}, class Class, flowName string, cost time.Duration,
) error {
	if g.IsOpen() {
		return nil
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	queued, err := g.queueWork(class, flowName, cost)
	if queued == nil {
		return err
	}
	select {
	case <-queued.admitted:
		return ctx.Err()
	case <-ctx.Done():
	case <-abort:
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.classes[class].removeWaiter(queued)
	return cmp.Or(ctx.Err(), errAborted)
}

// queueWork returns nil if the work need not wait, or may not.
func (g *Gate) queueWork(class Class, flowName string, cost time.Duration) (*waiter, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.credit > 0 || !g.isLimiting.Load() {
		g.credit -= cost
		return nil, nil
	}
	queue := &g.classes[class]
	if queue.exceedsShare(flowName, maxWaiterCount) {
		return nil, errQueueFull
	}
	if queue.isEmpty() {
		queue.startTag = max(queue.startTag, g.virtualTime)
	}
	queued := &waiter{cost: cost, arrivalTime: clock.Now(), admitted: make(chan struct{})}
	queue.pushWaiter(flowName, queued)
	return queued, nil
}

func (g *Gate) runProbes() {
	for idleCount := 0; ; {
		g.runProbe()
		idleCount++
		if g.hasWork.Swap(false) || g.isLimiting.Load() {
			idleCount = 0
		}
		if idleCount == maxIdleProbeCount {
			g.isProbing.Store(false)
			// IsOpen can have seen the former value.
			if !g.hasWork.Load() || !g.isProbing.CompareAndSwap(false, true) {
				return
			}
		}
	}
}

// runProbe does not count the delay of its sleep, which other processes cause too. No limit here would shorten that.
func (g *Gate) runProbe() {
	if g.isLimiting.Load() {
		time.Sleep(passInterval)
		g.finishPass(g.measureDelay())
		return
	}
	time.Sleep(probeInterval)
	// A timer overtakes the run queue, so a burst is limited before this pass has ended.
	timer := time.AfterFunc(g.target, func() { g.finishPass(g.target + 1) })
	delay := g.measureDelay()
	timer.Stop()
	g.finishPass(delay)
}

// finishPass adapts the budget to the delay of the run queue, and admits the work of the next pass.
func (g *Gate) finishPass(delay time.Duration) {
	isLate := delay > g.target
	if !isLate && !g.isLimiting.Load() {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.calmPassCount++
	switch {
	case !g.isLimiting.Load():
		g.budget, g.calmPassCount = initialBudget*time.Duration(runtime.GOMAXPROCS(0)), 0
	case isLate:
		g.budget, g.calmPassCount = max(time.Duration(float64(g.budget)*budgetDecay), minBudget), 0
	case g.credit <= 0:
		g.budget, g.calmPassCount = time.Duration(float64(g.budget)*budgetGrowth), 0
	}
	g.isLimiting.Store(g.calmPassCount < maxCalmPassCount)
	g.credit = min(g.credit, 0) + g.budget
	g.admitWaiters()
}

func (g *Gate) admitWaiters() {
	for now := clock.Now(); g.credit > 0; {
		class, exists := g.selectClass()
		if !exists {
			return
		}
		queue := &g.classes[class]
		next := queue.popWaiter()
		g.virtualTime = queue.startTag
		queue.startTag += next.cost / classWeights[class]
		g.credit -= next.cost
		classWaitSeconds[class].Add((now - next.arrivalTime).Seconds())
		if class == ClassHost {
			g.hostWaits.RecordWait(now-next.arrivalTime, now)
		}
		close(next.admitted)
	}
}

func (g *Gate) selectClass() (selected Class, exists bool) {
	for class := range classCount {
		queue := &g.classes[class]
		if class == ClassFeed && g.classes[ClassImport].waiterCount >= maxWaitingImportCount {
			queue.startTag = max(queue.startTag, g.virtualTime) // It saves no share for later.
			continue
		}
		if !queue.isEmpty() && (!exists || queue.startTag < g.classes[selected].startTag) {
			selected, exists = class, true
		}
	}
	return selected, exists
}
