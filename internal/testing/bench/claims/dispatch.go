package claims

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/testing/bench"
)

const (
	// batchDuration is the part of the schedule that a dispatcher gets at a time, up to maxBatchCount in advance.
	batchDuration = 100 * time.Millisecond
	maxBatchCount = 8
	// minLookahead is the part of the schedule that has its workers, besides minWaitingCount of them. It covers the
	// time to wake another worker.
	minLookahead    = time.Millisecond
	minWaitingCount = 2
	// A worker parks if waitingRange times the minimum already wait, and spareWaitingCount more without pinning.
	// The range absorbs bursts, and its end keeps the waiting threads below the number of processors.
	waitingRange      = 4
	spareWaitingCount = 64
	anyCore           = -1
)

// dispatcher starts actions on time, without a handoff between threads: each idle worker claims the next action and
// sleeps until its offset. The load stays open loop, because a worker that starts an action first ensures that
// others wait for the following ones.
type dispatcher struct {
	*generator
	// core is that of all workers, or anyCore.
	core    int
	batches chan *batch
	current atomic.Pointer[batch]
	// A worker also runs the actions that have waited for it. If cores shared these queues, a core that is late would
	// collect the workers that are admitted, and then run the calls of all hosts.
	kindQueues [actionKindCount]*kindQueue

	// waitingCount counts the workers that have claimed an action that has not started, or are about to.
	waitingCount        atomic.Int32
	minCount, maxCount  int32
	wakeUps, isFinished chan struct{}
	finish              func()
	workers             sync.WaitGroup
}

type batch struct {
	actions      []action
	claimedCount atomic.Int64
	// getNext returns nil after the last batch.
	getNext func() *batch
}

// newDispatcher returns a dispatcher for about rate actions per second.
func newDispatcher(g *generator, core int, rate float64) *dispatcher {
	d := &dispatcher{
		generator: g, core: core, batches: make(chan *batch, maxBatchCount), kindQueues: newKindQueues(),
		minCount: minWaitingCount + int32(rate*minLookahead.Seconds()),
		wakeUps:  make(chan struct{}), isFinished: make(chan struct{}),
	}
	d.maxCount, d.finish = waitingRange*d.minCount, sync.OnceFunc(func() { close(d.isFinished) })
	if core == anyCore {
		d.maxCount += spareWaitingCount
	}
	g.config.Surge.shareQueue(&d.kindQueues)
	d.current.Store(d.newBatch(nil))
	return d
}

// startSpareWorkers returns once the usual number of workers have their threads, whose creation would delay the first
// actions.
func (d *dispatcher) startSpareWorkers(ctx context.Context) {
	var starts sync.WaitGroup
	starts.Add(int(2 * d.maxCount))
	for range 2 * d.maxCount {
		d.workers.Go(func() {
			runtime.LockOSThread()
			d.pinWorker()
			starts.Done()
			starts.Wait()
			runtime.UnlockOSThread() // The runtime keeps the thread, and pinWorker has locked it once more.
			if d.awaitWakeUp() {
				d.runWorker(ctx)
			}
		})
	}
	starts.Wait()
}

func (d *dispatcher) newBatch(actions []action) *batch {
	return &batch{actions: actions, getNext: sync.OnceValue(func() *batch { return <-d.batches })}
}

// runSchedule returns once all actions have finished. selectIndex assigns each to one of dispatchers.
func (g *generator) runSchedule(ctx context.Context, dispatchers []*dispatcher, selectIndex func(action) int) {
	pending := make([][]action, len(dispatchers))
	sendBatches := func() {
		for index, d := range dispatchers {
			select {
			case d.batches <- d.newBatch(pending[index]):
			case <-ctx.Done():
			}
			pending[index] = make([]action, 0, len(pending[index])*5/4)
		}
	}
	for _, d := range dispatchers {
		for range d.minCount {
			d.addWorker(ctx)
		}
	}
	batchEnd := batchDuration
	for next := range generateSchedule(&g.config) {
		for ; next.offset >= batchEnd; batchEnd += batchDuration {
			sendBatches()
		}
		if ctx.Err() != nil {
			break
		}
		index := selectIndex(next)
		pending[index] = append(pending[index], next)
	}
	sendBatches()
	for _, d := range dispatchers {
		close(d.batches)
	}
	for _, d := range dispatchers {
		d.workers.Wait()
	}
}

func (d *dispatcher) addWorker(ctx context.Context) {
	d.waitingCount.Add(1)
	select {
	case d.wakeUps <- struct{}{}:
	default:
		d.workers.Go(func() {
			d.pinWorker()
			d.runWorker(ctx)
		})
	}
}

func (d *dispatcher) pinWorker() {
	if d.core != anyCore {
		runtime.LockOSThread() // The thread ends with the worker, and no other goroutine inherits its core.
		d.results.Problems.AddFailure(bench.SetThreadCores(0, []int{d.core}))
	}
}

// awaitWakeUp reports false if the schedule has ended instead.
func (d *dispatcher) awaitWakeUp() bool {
	select {
	case <-d.wakeUps:
		return true
	case <-d.isFinished:
		return false
	}
}

func (d *dispatcher) runWorker(ctx context.Context) {
	defer d.finish()
	for {
		next, exists := d.claimAction()
		if !exists || d.sleepUntil(ctx, next.offset) != nil {
			return
		}
		// Two at a time keep up with the schedule even if every action blocks.
		if d.waitingCount.Add(-1) < d.minCount {
			d.addWorker(ctx)
			d.addWorker(ctx)
		}
		d.serveAction(ctx, next)
		if d.waitingCount.Add(1) > d.maxCount {
			d.waitingCount.Add(-1)
			if !d.awaitWakeUp() {
				return
			}
		}
	}
}

func (d *dispatcher) claimAction() (next action, exists bool) {
	for {
		current := d.current.Load()
		if current == nil {
			return action{}, false
		}
		index := current.claimedCount.Add(1) - 1
		if index < int64(len(current.actions)) {
			return current.actions[index], true
		}
		d.current.CompareAndSwap(current, current.getNext())
	}
}

// sleepUntil fails within a second of the end of ctx. For actions that block in system calls it blocks the thread too,
// so that the kernel's timer wakes the thread that makes them.
func (g *generator) sleepUntil(ctx context.Context, offset time.Duration) error {
	for ctx.Err() == nil {
		delay := min(offset-g.getElapsed(), time.Second)
		switch {
		case delay <= 0:
			return nil
		case g.config.InProcessHostCount > 0:
			time.Sleep(delay)
		default:
			interval := unix.NsecToTimespec(delay.Nanoseconds())
			_ = unix.Nanosleep(&interval, nil) // After EINTR the loop continues.
		}
	}
	return ctx.Err()
}
