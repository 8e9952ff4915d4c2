package claims

import (
	"slices"
	"sync"
	"sync/atomic"
)

// Each kind of action has its own limit and queue, so that a contended lock delays no stat.
const (
	maxRunningFileActions   = 256
	maxRunningObjectActions = 1024
	// minPinnedLimit is the least share of a limit that one core gets.
	minPinnedLimit = 16
)

// kindQueue holds, in order, the actions of one kind that wait because limit of them are running. maxQueueDelay bounds
// its length. Below the limit it takes no mutex, whose holder the kernel could preempt.
type kindQueue struct {
	limit int64
	// actionCount counts the running and the waiting actions. An action joins waiting shortly after it is counted.
	actionCount atomic.Int64

	mutex      sync.Mutex
	hasWaiting sync.Cond
	waiting    []action
}

func newKindQueues() (queues [actionKindCount]*kindQueue) {
	for kind, definition := range actionDefinitions {
		queue := &kindQueue{limit: maxRunningFileActions}
		if definition.putShare > 0 {
			queue.limit = maxRunningObjectActions
		}
		queue.hasWaiting.L, queues[kind] = &queue.mutex, queue
	}
	return queues
}

// divideLimits gives queues the share of one of coreCount cores. Kinds can have the same queue.
func divideLimits(queues [actionKindCount]*kindQueue, coreCount int) {
	for _, queue := range slices.Compact(queues[:]) {
		queue.limit = max(queue.limit/int64(coreCount), minPinnedLimit)
	}
}

// admitAction reports whether next may run now. Otherwise a later finishAction returns it.
func (q *kindQueue) admitAction(next action) bool {
	if q.actionCount.Add(1) <= q.limit {
		return true
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting = append(q.waiting, next)
	q.hasWaiting.Signal()
	return false
}

// finishAction returns the next waiting action, which the caller must run.
func (q *kindQueue) finishAction() (next action, exists bool) {
	if q.actionCount.Add(-1) < q.limit {
		return action{}, false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.waiting) == 0 {
		q.hasWaiting.Wait()
	}
	next, q.waiting = q.waiting[0], q.waiting[1:]
	return next, true
}
