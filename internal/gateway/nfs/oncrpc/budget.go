package oncrpc

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// callOverheadBytes covers the stack of a handler, and the small buffers of its call and its reply.
const callOverheadBytes = 32 << 10

// freeCallCount includes a call whose reply the peer can already have.
const freeCallCount = 2

// Budget bounds the memory of the calls in progress on all connections that share it. Further calls wait in their
// sockets. Each connection can have freeCallCount small ones beyond it, so no peer keeps another from renewing its
// lease.
type Budget struct {
	// These are separate, because a call waits for replies while it holds its part of calls.
	calls, replies *semaphore.Weighted
}

// NewBudget returns a Budget with half of byteCount for calls, and half for replies.
func NewBudget(byteCount int64) *Budget {
	return &Budget{semaphore.NewWeighted(byteCount / 2), semaphore.NewWeighted(byteCount / 2)}
}

// estimateCapacity returns the most that a Buffer of byteCount bytes allocates beyond a small one.
func estimateCapacity(byteCount int) int64 {
	switch {
	case byteCount <= smallBufferBytes:
		return 0
	case byteCount <= maxGrownBytes:
		return 2 * int64(byteCount)
	}
	return MaxRecordBytes
}

// charge is what one call holds of budget, which is nil if there is no limit.
type charge struct {
	budget                *Budget
	callBytes, replyBytes int64
}

// chargeCall waits until b has room for a call of recordBytes. b may be nil.
func (b *Budget) chargeCall(recordBytes int, isAmongFirst bool) charge {
	capacity := estimateCapacity(recordBytes)
	if b == nil || isAmongFirst && capacity == 0 {
		return charge{budget: b}
	}
	_ = b.calls.Acquire(context.Background(), capacity+callOverheadBytes) // Each holder has a timeout.
	return charge{budget: b, callBytes: capacity + callOverheadBytes}
}

func (c *charge) release() {
	if c.callBytes > 0 {
		c.budget.calls.Release(c.callBytes)
	}
	c.releaseReply()
}

func (c *charge) releaseReply() {
	if c.replyBytes > 0 {
		c.budget.replies.Release(c.replyBytes)
		c.replyBytes = 0
	}
}

// ReserveReply waits until the budget of the connection has room for a reply of byteCount bytes in all.
func (c *Call) ReserveReply(byteCount int) {
	held, capacity := c.charge, estimateCapacity(byteCount)
	if held == nil || held.budget == nil || capacity <= held.replyBytes {
		return
	}
	// Calls that waited with a part could block each other.
	held.releaseReply()
	_ = held.budget.replies.Acquire(context.Background(), capacity) // Each holder has a timeout.
	held.replyBytes = capacity
}
