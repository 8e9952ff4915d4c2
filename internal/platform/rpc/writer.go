package rpc

import (
	"context"
	"sync"
	"sync/atomic"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	maxQueuedBytes = 32 << 20
	// inlineBatchCount bounds the time that one sender spends on the frames of others.
	inlineBatchCount = 2
	// tlsOverheadBytes covers the record headers and tags of one batch.
	tlsOverheadBytes = 512
)

var errSendQueueFull = status.Errorf(status.Overloaded, "the send queue of the connection exceeds %d bytes",
	maxQueuedBytes)

// frameWriter sends frames in order. A sender that finds it idle writes from its own goroutine;
// frames that arrive meanwhile share the next system call.
type frameWriter struct {
	conn        *Conn
	queuedBytes atomic.Int64

	mutex      sync.Mutex
	queue      []*buffer
	isFlushing bool
	hasSpace   chan struct{} // non-nil while senders wait

	// Owned by the goroutine that set isFlushing.
	batch       []*buffer
	batchIndex  int
	batchOffset int
}

func (w *frameWriter) isFull() bool { return w.queuedBytes.Load() > maxQueuedBytes }

// waitForSpace blocks while the queue is full.
func (w *frameWriter) waitForSpace(ctx context.Context, abort <-chan struct{}) error {
	for w.isFull() {
		w.mutex.Lock()
		if w.hasSpace == nil {
			w.hasSpace = make(chan struct{})
		}
		hasSpace := w.hasSpace
		w.mutex.Unlock()
		if !w.isFull() {
			break
		}
		select {
		case <-hasSpace:
		case <-abort:
			return errSendQueueFull
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// enqueue takes ownership of frame. It never blocks.
func (w *frameWriter) enqueue(frame *buffer) {
	w.mutex.Lock()
	if !w.isFlushing && 2*len(frame.data)+tlsOverheadBytes <= min(cap(frame.data), socketBatchBytes) {
		w.isFlushing = true
		w.mutex.Unlock()
		w.flushSingleFrame(frame)
		return
	}
	w.queuedBytes.Add(int64(len(frame.data)))
	if last := len(w.queue) - 1; last >= 0 && len(w.queue[last].data)+len(frame.data) <= 1<<minBufferBits {
		w.queue[last].data = append(w.queue[last].data, frame.data...) // shares a TLS record
		frame.release()
	} else {
		w.queue = append(w.queue, frame)
	}
	wasFlushing := w.isFlushing
	w.isFlushing = true
	w.mutex.Unlock()
	if !wasFlushing {
		w.flushInline()
	}
}

// flushSingleFrame is flushInline for a frame that has found the queue empty, and has room for its own TLS records.
func (w *frameWriter) flushSingleFrame(frame *buffer) {
	plaintext := frame.data
	w.conn.socket.setOutput(frame)
	_, err := w.conn.tls.Write(plaintext)
	w.conn.socket.setOutput(nil)
	if err != nil {
		w.conn.closeWithCause(err)
	}
	remainder := w.conn.socket.writeAvailable(frame.data[len(plaintext):])
	if len(remainder) > 0 {
		go w.flushBlocking(frame, remainder)
		return
	}
	frame.release()
	w.flushInline()
}

func (w *frameWriter) flushInline() {
	for count := 0; w.refillBatch(); count++ {
		if count == inlineBatchCount {
			go w.flushBlocking(nil, nil)
			return
		}
		output := w.encryptBatch()
		if remainder := w.conn.socket.writeAvailable(output.data); len(remainder) > 0 {
			go w.flushBlocking(output, remainder)
			return
		}
		output.release()
	}
}

// flushBlocking writes remainder, which is the tail of output, and then the rest of the queue.
func (w *frameWriter) flushBlocking(output *buffer, remainder []byte) {
	for {
		if len(remainder) > 0 {
			if err := w.conn.socket.writeAll(remainder); err != nil {
				w.conn.closeWithCause(err)
				return
			}
		}
		if output != nil {
			output.release()
		}
		if !w.refillBatch() {
			return
		}
		output = w.encryptBatch()
		remainder = w.conn.socket.writeAvailable(output.data)
	}
}

// refillBatch reports whether frames remain. If none does, the caller no longer owns the writer.
func (w *frameWriter) refillBatch() bool {
	if w.batchIndex < len(w.batch) {
		return true
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.batch, w.queue, w.batchIndex = w.queue, w.batch[:0], 0
	if w.hasSpace != nil {
		close(w.hasSpace)
		w.hasSpace = nil
	}
	w.isFlushing = len(w.batch) > 0
	return w.isFlushing
}

// encryptBatch returns the TLS records of the next bytes of the batch.
func (w *frameWriter) encryptBatch() *buffer {
	budget := min(int(w.queuedBytes.Load()), socketBatchBytes-tlsOverheadBytes)
	output := acquireBuffer(budget + tlsOverheadBytes)
	w.conn.socket.setOutput(output)
	for budget > 0 && w.batchIndex < len(w.batch) {
		frame := w.batch[w.batchIndex]
		count := min(budget, len(frame.data)-w.batchOffset)
		if _, err := w.conn.tls.Write(frame.data[w.batchOffset:][:count]); err != nil {
			w.conn.closeWithCause(err)
		}
		budget -= count
		w.queuedBytes.Add(-int64(count))
		if w.batchOffset += count; w.batchOffset == len(frame.data) {
			frame.release()
			w.batch[w.batchIndex], w.batchOffset = nil, 0
			w.batchIndex++
		}
	}
	w.conn.socket.setOutput(nil)
	return output
}
