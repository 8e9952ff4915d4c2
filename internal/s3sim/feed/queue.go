package feed

import (
	"cmp"
	"container/heap"
	"math/rand/v2"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/s3sim/objects"
)

const (
	// maxLoadedMessages bounds the delayed and in-flight messages of a shard. The rest stay on disk.
	maxLoadedMessages = 200_000
	// maxLoadCount bounds the events that one tick loads.
	maxLoadCount = 2000
)

// loadedBatch counts the messages that keep a stored batch from being deleted.
type loadedBatch struct {
	*objects.EventBatch
	messageCount int
}

type delivery struct {
	id    uint64
	batch *loadedBatch
	// visibleAt is on the clock of queue.now.
	visibleAt time.Duration
	// sendTime and firstReceiveTime are those of Message.
	sendTime, firstReceiveTime int64
	receiveCount               int
	heapIndex                  int
}

// queue is the delivery state of one shard, in its leader's memory. Only the deletion of events is
// replicated, so a new leader delivers every stored event again, as at-least-once delivery permits.
type queue struct {
	mutex sync.Mutex
	// now advances once per tick, so that messages become visible in groups and replies are full.
	now        time.Duration
	wallTime   int64
	faults     control.FeedFaults
	schedule   deliveryHeap
	deliveries map[uint64]*delivery
	// finished lists the batches without messages that are still stored.
	finished []uint64
	// Nodes wait on these unbuffered channels for a visible message: the leader's own, and the others.
	localWake, remoteWake chan struct{}
	// isWakeUnanswered says that no receive has followed the last wake-up.
	isWakeUnanswered bool
}

func newQueue() *queue {
	return &queue{deliveries: map[uint64]*delivery{}, localWake: make(chan struct{}), remoteWake: make(chan struct{})}
}

func (q *queue) hasVisibleLocked() bool {
	return !q.faults.Stalled && len(q.schedule) > 0 && q.schedule[0].visibleAt <= q.now
}

// getLoadLimit returns the number of stored events that the next tick can take.
func (q *queue) getLoadLimit() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.faults.Stalled || len(q.schedule) >= maxLoadCount && q.schedule[0].visibleAt < q.now {
		return 0
	}
	return min(maxLoadCount, maxLoadedMessages-len(q.schedule))
}

// advance moves the clock to now and schedules batches. wallTime is now in Unix nanoseconds.
func (q *queue) advance(now time.Duration, wallTime int64, faults control.FeedFaults, batches []*objects.EventBatch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.now, q.wallTime, q.faults = now, wallTime, faults
	for _, stored := range batches {
		batch := &loadedBatch{EventBatch: stored}
		age := max(time.Duration(wallTime-stored.Time), 0)
		for id := 2 * stored.FirstNumber; id < 2*(stored.FirstNumber+uint64(len(stored.Events))); id++ {
			if id%2 == 1 && rand.Float64() >= faults.DuplicateRate {
				continue
			}
			delay := faults.MinDelay + time.Duration(rand.Float64()*float64(faults.MaxDelay-faults.MinDelay))
			scheduled := &delivery{
				id: id, batch: batch, visibleAt: now + max(delay-age, 0), sendTime: stored.Time + int64(delay),
			}
			q.deliveries[id] = scheduled
			batch.messageCount++
			heap.Push(&q.schedule, scheduled)
		}
	}
	if q.hasVisibleLocked() {
		q.wakeNodesLocked()
	}
}

// wakeNodesLocked wakes one more node on each tick, so that the calls do not grow with the product
// of nodes and shards. If that node had no consumer, the next tick wakes all.
func (q *queue) wakeNodesLocked() {
	wakesAll := q.isWakeUnanswered
	q.isWakeUnanswered = true
	for _, wake := range []chan struct{}{q.localWake, q.remoteWake} {
		for hasWaiter := true; hasWaiter; {
			select {
			case wake <- struct{}{}:
				if !wakesAll {
					return
				}
			default:
				hasWaiter = false
			}
		}
	}
}

func (q *queue) receiveMessages(request *receiveRequest) *receiveResponse {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isWakeUnanswered = false
	response := &receiveResponse{Messages: make([]Message, 0, request.Limit)}
	limit := min(request.Limit, cmp.Or(int(q.faults.BatchLimit), request.Limit))
	for len(response.Messages) < limit && q.hasVisibleLocked() {
		next := q.schedule[0]
		next.receiveCount++
		next.firstReceiveTime = cmp.Or(next.firstReceiveTime, q.wallTime)
		q.hideLocked(next, request.Visibility)
		event := next.batch.Events[next.id/2-next.batch.FirstNumber]
		response.Messages = append(response.Messages, Message{
			Handle{request.Shard, next.id}, event, next.batch.Time, next.receiveCount, next.sendTime, next.firstReceiveTime,
		})
	}
	response.HasMore = q.hasVisibleLocked()
	return response
}

func (q *queue) hideLocked(message *delivery, visibility time.Duration) {
	message.visibleAt = q.now + tickInterval + visibility
	heap.Fix(&q.schedule, message.heapIndex)
}

func (q *queue) applyUpdates(updates []Update) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, update := range updates {
		switch message := q.deliveries[update.Handle.ID]; {
		case message == nil:
		case !update.IsDelete:
			q.hideLocked(message, update.Visibility)
		default:
			heap.Remove(&q.schedule, message.heapIndex)
			delete(q.deliveries, message.id)
			if message.batch.messageCount--; message.batch.messageCount == 0 {
				q.finished = append(q.finished, message.batch.FirstNumber)
			}
		}
	}
}

func (q *queue) takeFinished() (numbers []uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	numbers, q.finished = q.finished, nil
	return numbers
}

type deliveryHeap []*delivery

func (h deliveryHeap) Len() int { return len(h) }

func (h deliveryHeap) Less(i, j int) bool {
	return h[i].visibleAt < h[j].visibleAt || h[i].visibleAt == h[j].visibleAt && h[i].id < h[j].id
}

func (h deliveryHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *deliveryHeap) Push(message any) {
	message.(*delivery).heapIndex = len(*h)
	*h = append(*h, message.(*delivery))
}

func (h *deliveryHeap) Pop() any {
	last := len(*h) - 1
	(*h)[last], *h = nil, (*h)[:last]
	return nil
}
