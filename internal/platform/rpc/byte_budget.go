package rpc

import (
	"container/list"
	"context"
	"sync"
)

// byteBudget bounds the request bytes that all peers together hold in this process. Its waiters are served by
// self-clocked fair queuing: peers get equal shares, and a small request of an idle peer goes first.
type byteBudget struct {
	limit int

	mutex     sync.Mutex
	usedBytes int
	// waiters holds *byteGrant by ascending finishTag. Invariant: the first one does not fit.
	waiters list.List
	// waitingBytes has the sum of each peer's waiters.
	waitingBytes map[*account]int
	// virtualTime is the finishTag of the last waiter that was served.
	virtualTime int
}

// byteGrant is a share of a byteBudget, whose mutex guards it. A nil byteGrant holds nothing.
type byteGrant struct {
	budget    *byteBudget
	byteCount int
	isHeld    bool

	// The remaining fields are those of a waiter. element is nil once it has left the queue.
	peer      *account
	finishTag int
	element   *list.Element
	granted   chan struct{}
}

func newByteBudget(limit int) *byteBudget {
	return &byteBudget{limit: limit, waitingBytes: map[*account]int{}}
}

// tryAcquire returns nil if byteCount does not fit, or would overtake a waiter.
func (b *byteBudget) tryAcquire(byteCount int) *byteGrant {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.waiters.Len() > 0 || b.usedBytes+byteCount > b.limit {
		return nil
	}
	b.usedBytes += byteCount
	return &byteGrant{budget: b, byteCount: byteCount, isHeld: true}
}

// acquire waits for byteCount, which must not exceed the limit. It fails only with the error of ctx.
func (b *byteBudget) acquire(ctx context.Context, peer *account, byteCount int) (*byteGrant, error) {
	grant := b.addWaiter(peer, byteCount)
	select {
	case <-grant.granted:
		return grant, nil
	case <-ctx.Done():
		grant.release()
		return nil, ctx.Err()
	}
}

func (b *byteBudget) addWaiter(peer *account, byteCount int) *byteGrant {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.waitingBytes[peer] += byteCount
	added := &byteGrant{
		budget: b, byteCount: byteCount, peer: peer, finishTag: b.virtualTime + b.waitingBytes[peer],
		granted: make(chan struct{}),
	}
	added.element = b.waiters.PushFront(added)
	for other := b.waiters.Back(); other != added.element; other = other.Prev() {
		if other.Value.(*byteGrant).finishTag <= added.finishTag {
			b.waiters.MoveAfter(added.element, other)
			break
		}
	}
	b.serveWaiters()
	return added
}

func (b *byteBudget) hasWaiters() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.waiters.Len() > 0
}

// serveWaiters requires b.mutex.
func (b *byteBudget) serveWaiters() {
	for b.waiters.Len() > 0 {
		next := b.waiters.Front().Value.(*byteGrant)
		if b.usedBytes+next.byteCount > b.limit {
			return
		}
		b.removeWaiter(next)
		b.usedBytes, b.virtualTime, next.isHeld = b.usedBytes+next.byteCount, next.finishTag, true
		close(next.granted)
	}
}

// removeWaiter requires b.mutex.
func (b *byteBudget) removeWaiter(removed *byteGrant) {
	b.waiters.Remove(removed.element)
	removed.element = nil
	if b.waitingBytes[removed.peer] -= removed.byteCount; b.waitingBytes[removed.peer] == 0 {
		delete(b.waitingBytes, removed.peer)
	}
}

// release returns the bytes of g, or ends its wait. It is idempotent.
func (g *byteGrant) release() {
	if g == nil {
		return
	}
	b := g.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if g.element != nil {
		b.removeWaiter(g)
	}
	if g.isHeld {
		b.usedBytes, g.isHeld = b.usedBytes-g.byteCount, false
	}
	b.serveWaiters()
}
