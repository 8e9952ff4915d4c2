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
func (h *Host) postEvent(event func()) {
	h.events.addEvent(event)
	sendWakeup(h.events.wake)
}

// runEvent is postEvent for a goroutine that holds no lock and that Close waits for. If the loop is
// idle it runs the round itself, which saves a wake-up.
func (h *Host) runEvent(event func()) {
	if h.events.addEvent(event); h.events.roundMutex.TryLock() {
		h.runRound(false)
		h.events.finishRound()
	}
}

// callOnLoop runs event on the loop and returns its error, or errClosed if it never runs.
func (h *Host) callOnLoop(event func() error) error {
	result := make(chan error, 1)
	var once sync.Once
	h.postEvent(func() { once.Do(func() { result <- event() }) })
	select {
	case err := <-result:
		return err
	case <-h.ctx.Done():
		once.Do(func() { result <- errClosed })
		return <-result
	}
}

func (h *Host) runLoop() {
	ticker := time.NewTimer(getTickDelay())
	defer ticker.Stop()
	for h.ctx.Err() == nil {
		tickIsDue := false
		select {
		case <-h.events.wake:
		case <-h.pacer.timer.C:
		case <-ticker.C:
			tickIsDue = true
			ticker.Reset(getTickDelay())
		case <-h.ctx.Done():
		}
		h.events.roundMutex.Lock()
		h.runRound(tickIsDue)
		h.events.finishRound()
	}
	h.events.roundMutex.Lock()
	defer h.events.roundMutex.Unlock()
	for _, replica := range h.getReplicas() {
		replica.stop()
	}
}

// runRound runs the queued events. All groups share the one frame for each peer and the one log batch that it produces.
func (h *Host) runRound(tickIsDue bool) {
	if h.ctx.Err() != nil {
		return
	}
	h.events.mutex.Lock()
	h.roundEvents, h.events.events = h.events.events, h.roundEvents[:0]
	h.events.mutex.Unlock()

	// Invariant: h.now is not earlier than the arrival of any frame of this round.
	h.now = clock.Now()
	for _, event := range h.roundEvents {
		event()
	}
	clear(h.roundEvents)
	h.releaseProposals()
	h.processReadyReplicas()
	if tickIsDue {
		h.runTick()
	}
	for h.processReadyReplicas(); h.flushLog(); {
		h.processReadyReplicas()
	}
	h.flushFrames()
}

// getTickDelay aligns the ticks of all nodes, so that an idle node receives the frames of its peers in
// one wake-up. The wall clock sets only the phase: the result is 0.5 to 1.5 times tickInterval.
func getTickDelay() time.Duration {
	now := time.Now()
	return now.Round(tickInterval).Add(tickInterval).Sub(now)
}

func (h *Host) processReadyReplicas() {
	for index := 0; index < len(h.readyReplicas); index++ {
		h.readyReplicas[index].processReady()
	}
	clear(h.readyReplicas)
	h.readyReplicas = h.readyReplicas[:0]
}

func (h *Host) runTick() {
	h.tickCount++
	h.stalls.recordTick(h.now)
	h.pacer.tick()
	h.tickFounding()
	for _, replica := range h.getReplicas() {
		if !replica.stopped {
			replica.tick()
		}
	}
	h.tickRetired()
	for _, peer := range h.peers {
		peer.tick()
	}
	h.tickCheckpoint()
}
