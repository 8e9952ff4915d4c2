package load

import (
	"container/heap"
	"time"
)

// fairQueue orders waiters by start-time fair queuing: each flow gets an equal share of the cost that leaves the queue,
// and the waiters of one flow keep their order. Its zero value is empty.
type fairQueue struct {
	waiters waiterHeap
	// flows has those with a waiter, and those whose last one has left since the queue was empty.
	flows map[string]*flow
	// virtualTime is the startTag of the last waiter that has left.
	virtualTime  time.Duration
	arrivalCount uint64
}

type flow struct {
	// finishTag is the least startTag of the flow's next waiter.
	finishTag   time.Duration
	waiterCount int
}

type waiter struct {
	flow           *flow
	cost, startTag time.Duration
	arrivalIndex   uint64
	// arrivalTime is on clock.Now.
	arrivalTime time.Duration
	isCancelled bool
	admitted    chan struct{}
}

func (q *fairQueue) isEmpty() bool { return len(q.waiters) == 0 }

// exceedsShare reports whether the queue has limit waiters, of which the flow of name has its share.
func (q *fairQueue) exceedsShare(name string, limit int) bool {
	return len(q.waiters) >= limit && q.flows[name] != nil && q.flows[name].waiterCount >= limit/len(q.flows)
}

func (q *fairQueue) pushWaiter(name string, added *waiter) {
	if q.flows == nil {
		q.flows = map[string]*flow{}
	}
	if q.flows[name] == nil {
		q.flows[name] = &flow{}
	}
	added.flow = q.flows[name]
	added.startTag, added.arrivalIndex = max(q.virtualTime, added.flow.finishTag), q.arrivalCount
	added.flow.finishTag = added.startTag + added.cost
	added.flow.waiterCount++
	q.arrivalCount++
	heap.Push(&q.waiters, added)
}

// popWaiter requires that the queue is not empty.
func (q *fairQueue) popWaiter() *waiter {
	next := heap.Pop(&q.waiters).(*waiter)
	q.virtualTime = next.startTag
	next.flow.waiterCount--
	if q.isEmpty() {
		clear(q.flows)
	}
	return next
}

// waiterHeap implements heap.Interface.
type waiterHeap []*waiter

func (h waiterHeap) Len() int      { return len(h) }
func (h waiterHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *waiterHeap) Push(x any)   { *h = append(*h, x.(*waiter)) }

func (h waiterHeap) Less(i, j int) bool {
	return h[i].startTag < h[j].startTag || h[i].startTag == h[j].startTag && h[i].arrivalIndex < h[j].arrivalIndex
}

func (h *waiterHeap) Pop() any {
	last := len(*h) - 1
	removed := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return removed
}
