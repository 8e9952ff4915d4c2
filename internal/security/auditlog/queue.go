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
	queue chan queuedRecord
	// lostCount counts the records that were dropped or have failed, and that no gap record reports yet.
	lostCount atomic.Int64
	countLost func()
	// pendingCount includes the record that is being written.
	pendingCount atomic.Int64
	isBehind     atomic.Bool
}

type queuedRecord struct {
	data []byte
	done chan struct{}
}

// startQueuedWriter starts a goroutine that lasts as long as the process. Once output accepts a record again after
// losses, it also gets the result of formatGap, unless that is nil.
func startQueuedWriter(output io.Writer, countLost func(), formatGap func(lostCount int64) []byte) *queuedWriter {
	w := &queuedWriter{queue: make(chan queuedRecord, maxQueueLength), countLost: countLost}
	go func() {
		for record := range w.queue {
			_, err := output.Write(record.data)
			if err != nil {
				w.recordLoss()
			} else if lostCount := w.lostCount.Load(); lostCount > 0 && formatGap != nil {
				_, err = output.Write(formatGap(lostCount))
				if err == nil {
					w.lostCount.Add(-lostCount)
				}
			}
			w.pendingCount.Add(-1)
			close(record.done)
		}
	}()
	return w
}

func (w *queuedWriter) recordLoss() {
	w.lostCount.Add(1)
	w.countLost()
}

// isBlocked reports whether records wait behind a write that has timed out.
func (w *queuedWriter) isBlocked() bool { return w.isBehind.Load() && w.pendingCount.Load() > 0 }

func (w *queuedWriter) Write(data []byte) (int, error) {
	record := queuedRecord{slices.Clone(data), make(chan struct{})}
	w.isBehind.Store(w.isBlocked())
	if w.pendingCount.Load() >= maxQueueLength {
		w.recordLoss()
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
