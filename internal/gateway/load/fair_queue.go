package load

import (
	"container/heap"
	"container/list"
	"time"
)

// fairQueue orders waiters by start-time fair queuing: each flow gets an equal share of the cost that leaves the queue,
// and the waiters of one flow keep their order. A flow is charged only when a waiter leaves through popWaiter, so work
// that has expired costs it no share. Its zero value is empty.
type fairQueue struct {
	// activeFlows has the flows with a waiter.
	activeFlows flowHeap
	// flows also has those whose last waiter has left since the queue was empty.
	flows       map[string]*flow
	waiterCount int
	// virtualTime is the startTag of the last waiter that has left.
	virtualTime  time.Duration
	arrivalCount uint64
}

type flow struct {
	// startTag is that of the first waiter. Without one, it is the least startTag of the next.
	startTag time.Duration
	// waiters holds *waiter. heapIndex is valid while it is not empty.
	waiters   list.List
	heapIndex int
}

type waiter struct {
	flow *flow
	// element is nil once the waiter has left the queue.
	element      *list.Element
	cost         time.Duration
	arrivalIndex uint64
	// arrivalTime is on clock.Now.
	arrivalTime time.Duration
	admitted    chan struct{}
}

func (f *flow) getFirstWaiter() *waiter { return f.waiters.Front().Value.(*waiter) }

func (q *fairQueue) isEmpty() bool { return q.waiterCount == 0 }

// exceedsShare reports whether the queue has limit waiters, of which the flow of name has its share.
func (q *fairQueue) exceedsShare(name string, limit int) bool {
	return q.waiterCount >= limit && q.flows[name] != nil && q.flows[name].waiters.Len() >= limit/len(q.flows)
}

func (q *fairQueue) pushWaiter(name string, added *waiter) {
	if q.flows == nil {
		q.flows = map[string]*flow{}
	}
	if q.flows[name] == nil {
		q.flows[name] = &flow{}
	}
	f := q.flows[name]
	added.flow, added.element, added.arrivalIndex = f, f.waiters.PushBack(added), q.arrivalCount
	q.arrivalCount++
	q.waiterCount++
	if f.waiters.Len() == 1 {
		f.startTag = max(q.virtualTime, f.startTag)
		heap.Push(&q.activeFlows, f)
	}
}

// popWaiter requires that the queue is not empty.
func (q *fairQueue) popWaiter() *waiter {
	next := q.activeFlows[0].getFirstWaiter()
	q.virtualTime = next.flow.startTag
	next.flow.startTag += next.cost
	q.removeWaiter(next)
	return next
}

// removeWaiter does nothing if removed has left the queue.
func (q *fairQueue) removeWaiter(removed *waiter) {
	if removed.element == nil {
		return
	}
	f := removed.flow
	f.waiters.Remove(removed.element)
	removed.element = nil
	q.waiterCount--
	if f.waiters.Len() == 0 {
		heap.Remove(&q.activeFlows, f.heapIndex)
	} else {
		heap.Fix(&q.activeFlows, f.heapIndex)
	}
	if q.isEmpty() {
		clear(q.flows)
	}
}

// flowHeap implements heap.Interface.
type flowHeap []*flow

func (h flowHeap) Len() int { return len(h) }

func (h flowHeap) Less(i, j int) bool {
	if h[i].startTag != h[j].startTag {
		return h[i].startTag < h[j].startTag
	}
	return h[i].getFirstWaiter().arrivalIndex < h[j].getFirstWaiter().arrivalIndex
}

func (h flowHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *flowHeap) Push(x any) {
	added := x.(*flow)
	added.heapIndex, *h = len(*h), append(*h, added)
}

func (h *flowHeap) Pop() any {
	last := len(*h) - 1
	removed := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return removed
}
