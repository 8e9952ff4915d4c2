package auditlog

import (
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// writeTimeout is how long one blocked write delays its caller.
	writeTimeout   = 3 * time.Second
	maxQueueLength = 16384
)

var errQueueFull = errors.New("the queue of unwritten records is full")

// queuedWriter writes synchronously until one write blocks for writeTimeout. It then only queues records,
// until its output has caught up. Its caller serializes writes.
type queuedWriter struct {
	queue        chan queuedRecord
	countDropped func()
	// pendingCount includes the record that is being written.
	pendingCount atomic.Int64
	isBehind     atomic.Bool
}

type queuedRecord struct {
	data []byte
	done chan struct{}
}

// startQueuedWriter starts a goroutine that lasts as long as the process.
func startQueuedWriter(output io.Writer, countDropped func()) *queuedWriter {
	w := &queuedWriter{queue: make(chan queuedRecord, maxQueueLength), countDropped: countDropped}
	go func() {
		for record := range w.queue {
			_, _ = output.Write(record.data) // A logger has nowhere to report the error.
			w.pendingCount.Add(-1)
			close(record.done)
		}
	}()
	return w
}

// isBlocked reports whether records wait behind a write that has timed out.
func (w *queuedWriter) isBlocked() bool { return w.isBehind.Load() && w.pendingCount.Load() > 0 }

func (w *queuedWriter) Write(data []byte) (int, error) {
	record := queuedRecord{slices.Clone(data), make(chan struct{})}
	w.isBehind.Store(w.isBlocked())
	if w.pendingCount.Load() >= maxQueueLength {
		w.countDropped()
		return 0, errQueueFull
	}
	w.pendingCount.Add(1)
	if w.queue <- record; !w.isBehind.Load() {
		select {
		case <-record.done:
		case <-time.After(writeTimeout):
			w.isBehind.Store(true)
		}
	}
	return len(data), nil
}
