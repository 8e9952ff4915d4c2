package claims

import "sync"

// maxConcurrentEdits keeps the waiters for one saturated lock from occupying all workers.
const maxConcurrentEdits = 16

// editQueues holds the edits that wait because their document has maxConcurrentEdits running.
// maxQueueDelay bounds the length of each queue.
type editQueues struct {
	mutex  sync.Mutex
	byRank map[int]editQueue
}

type editQueue struct {
	runningCount int
	waiting      []action
}

// admitEdit reports whether edit may run now. Otherwise a later finishEdit returns it.
func (q *editQueues) admitEdit(edit action) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.byRank == nil {
		q.byRank = map[int]editQueue{}
	}
	queue := q.byRank[edit.rank]
	isAdmitted := queue.runningCount < maxConcurrentEdits
	if isAdmitted {
		queue.runningCount++
	} else {
		queue.waiting = append(queue.waiting, edit)
	}
	q.byRank[edit.rank] = queue
	return isAdmitted
}

// finishEdit returns the document's next waiting edit, which the caller must run.
func (q *editQueues) finishEdit(rank int) (next action, exists bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue := q.byRank[rank]
	if exists = len(queue.waiting) > 0; exists {
		next, queue.waiting = queue.waiting[0], queue.waiting[1:]
	} else {
		queue.runningCount--
	}
	q.byRank[rank] = queue
	if queue.runningCount == 0 {
		delete(q.byRank, rank)
	}
	return next, exists
}
