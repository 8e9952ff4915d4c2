package oncrpc

import (
	"context"
	"sync"
)

// runningCalls has the calls that a connection has read and not yet answered, also those that no handler has begun.
type runningCalls struct {
	mutex sync.Mutex
	// waiters has a key for the record of each call, and the channels to close at its end.
	waiters map[*Buffer][]chan struct{}
}

func (r *runningCalls) addCall(record *Buffer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.waiters[record] = nil
}

// removeCall precedes the release of record.
func (r *runningCalls) removeCall(record *Buffer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, waiter := range r.waiters[record] {
		close(waiter)
	}
	delete(r.waiters, record)
}

// AwaitCalls waits for the handlers of the calls that c has read, and whose arguments isSelected accepts. After Call,
// those include each call that the peer has sent before its reply.
func (c *Conn) AwaitCalls(ctx context.Context, isSelected func(arguments Decoder) bool) error {
	var ends []chan struct{}
	c.running.mutex.Lock()
	for record, waiters := range c.running.waiters {
		if isSelected(skipCallHeader(record.Bytes)) {
			ends = append(ends, make(chan struct{}))
			c.running.waiters[record] = append(waiters, ends[len(ends)-1])
		}
	}
	c.running.mutex.Unlock()
	for _, end := range ends {
		select {
		case <-end:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func skipCallHeader(record []byte) Decoder {
	const fixedBytes = 6 * 4 // the call id, the message type, and the numbers up to that of the procedure
	input := Decoder{Bytes: record}
	input.ReadFixed(fixedBytes)
	for range 2 { // the credentials and the verifier
		input.ReadUint32()
		input.ReadOpaque(maxAuthBytes)
	}
	return input
}
