package replication

import (
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const tickInterval = 100 * time.Millisecond

var errClosed = status.Errorf(status.Unavailable, "the replication host is closed")

// eventQueue passes work to the loop. Its sources bound it: a replica queues one event for all of
// its proposals, and Raft's flow control limits the frames of a peer.
type eventQueue struct {
	mutex  sync.Mutex
	events []func()
	wake   chan struct{}
	// roundMutex is held by the goroutine that is "the loop" for one round.
	roundMutex sync.Mutex
}

func (q *eventQueue) addEvent(event func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.events = append(q.events, event)
}

func (q *eventQueue) finishRound() {
	q.roundMutex.Unlock()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.events) > 0 {
		sendWakeup(q.wake)
	}
}

// sendWakeup wakes the receiver of wake, which has capacity 1, without blocking.
func sendWakeup(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// postEvent runs event on the loop, later.
func (rt *Runtime) postEvent(event func()) {
	rt.events.addEvent(event)
	sendWakeup(rt.events.wake)
}

// runEvent is postEvent for a goroutine that holds no lock and that Close waits for. If the loop is
// idle it runs the round itself, which saves a wake-up.
func (rt *Runtime) runEvent(event func()) {
	if rt.events.addEvent(event); rt.events.roundMutex.TryLock() {
		rt.runRound(false)
		rt.events.finishRound()
	}
}

// callOnLoop runs event on the loop and returns its error, or errClosed if it never runs.
func (rt *Runtime) callOnLoop(event func() error) error {
	result := make(chan error, 1)
	var once sync.Once
	rt.postEvent(func() { once.Do(func() { result <- event() }) })
	select {
	case err := <-result:
		return err
	case <-rt.ctx.Done():
		once.Do(func() { result <- errClosed })
		return <-result
	}
}

func (rt *Runtime) runLoop() {
	ticker := time.NewTimer(getTickDelay())
	defer ticker.Stop()
	for rt.ctx.Err() == nil {
		tickIsDue := false
		select {
		case <-rt.events.wake:
		case <-rt.pacer.timer.C:
		case <-ticker.C:
			tickIsDue = true
			ticker.Reset(getTickDelay())
		case <-rt.ctx.Done():
		}
		rt.events.roundMutex.Lock()
		rt.runRound(tickIsDue)
		rt.events.finishRound()
	}
	rt.events.roundMutex.Lock()
	defer rt.events.roundMutex.Unlock()
	for _, replica := range rt.getReplicas() {
		replica.stop()
	}
}

// runRound runs the queued events. All groups share the one frame for each peer and the one log batch that it produces.
func (rt *Runtime) runRound(tickIsDue bool) {
	if rt.ctx.Err() != nil {
		return
	}
	rt.events.mutex.Lock()
	rt.roundEvents, rt.events.events = rt.events.events, rt.roundEvents[:0]
	rt.events.mutex.Unlock()

	// Invariant: h.now is not earlier than the arrival of any frame of this round.
	rt.now = clock.Now()
	for _, event := range rt.roundEvents {
		event()
	}
	clear(rt.roundEvents)
	rt.submitDueProposals()
	rt.processReadyReplicas()
	if tickIsDue {
		rt.runTick()
	}
	for rt.processReadyReplicas(); rt.flushLog(); {
		rt.processReadyReplicas()
	}
	rt.flushFrames()
}

// getTickDelay aligns the ticks of all nodes, so that an idle node receives the frames of its peers in
// one wake-up. The wall clock sets only the phase: the result is 0.5 to 1.5 times tickInterval.
func getTickDelay() time.Duration {
	now := time.Now()
	return now.Round(tickInterval).Add(tickInterval).Sub(now)
}

func (rt *Runtime) processReadyReplicas() {
	for index := 0; index < len(rt.readyReplicas); index++ {
		rt.readyReplicas[index].processReady()
	}
	clear(rt.readyReplicas)
	rt.readyReplicas = rt.readyReplicas[:0]
}

func (rt *Runtime) runTick() {
	rt.tickCount++
	rt.stalls.recordTick(rt.now)
	rt.pacer.tick()
	rt.tickFounding()
	rt.tickStorageHealth()
	for _, replica := range rt.getReplicas() {
		if !replica.stopped {
			replica.tick()
		}
	}
	rt.tickRetired()
	for _, peer := range rt.peers {
		peer.tick()
	}
	rt.tickCheckpoint()
}
