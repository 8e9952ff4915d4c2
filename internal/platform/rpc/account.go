package rpc

import (
	"context"
	"sync"
)

// account counts what one peer holds in this process. All connections of a host share one, so
// opening more of them gains it nothing.
type account struct {
	connCount int // guarded by Server.mutex

	mutex     sync.Mutex
	callCount int
	callBytes int
	slots     map[*handler]chan struct{}
}

// tryReserve admits a request of byteCount bytes if the peer stays within limits.
func (a *account) tryReserve(byteCount int, limits peerLimits) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.callCount >= limits.callCount || a.callBytes+byteCount > limits.callBytes {
		return false
	}
	a.callCount++
	a.callBytes += byteCount
	return true
}

func (a *account) release(byteCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.callCount--
	a.callBytes -= byteCount
}

// acquireSlot waits until fewer than limit calls of method run for this peer. The caller frees the
// slot by receiving from the result.
func (a *account) acquireSlot(ctx context.Context, method *handler, limit int) (<-chan struct{}, error) {
	a.mutex.Lock()
	if a.slots == nil {
		a.slots = map[*handler]chan struct{}{}
	}
	if a.slots[method] == nil {
		a.slots[method] = make(chan struct{}, limit)
	}
	slots := a.slots[method]
	a.mutex.Unlock()
	select {
	case slots <- struct{}{}:
		return slots, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
