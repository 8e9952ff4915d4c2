package replication

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"duplexfs.dev/duplexfs/internal/cluster/replication/wal"
	"duplexfs.dev/duplexfs/internal/platform/disk"
)

const (
	// A node refuses entries while its unwritten batch exceeds one of these limits.
	maxOpenBatchBytes = 64 << 20
	maxOpenResponses  = 1 << 16
	// degradedWriteDuration is slow if it persists while other nodes are faster.
	degradedWriteDuration = 30 * time.Millisecond
	// A write of slowWriteDuration marks the disk as slow for slowDiskPenalty.
	slowWriteDuration = 400 * time.Millisecond
	slowDiskPenalty   = 10 * time.Second
)

// deferredResponses are Raft messages, or a callback, that wait until all earlier writes are durable.
type deferredResponses struct {
	replica  *replica
	messages []*raftpb.Message
	callback func()
}

// logWriter is the loop's side of group commit: one batch is written while the next one fills.
type logWriter struct {
	batches   chan *wal.Batch
	isWriting bool
	startTime time.Duration

	openResponses, writingResponses []deferredResponses
	// raftSequence is the last batch that holds Raft state, and durableSequence the last such batch
	// that is durable. Other batches are not reported, so that idle nodes stop witnessing each other.
	raftSequence, durableSequence uint64
	writingHasRaftState           bool

	lastDuration time.Duration
	slowUntil    time.Duration
	isBacklogged bool
}

func newLogWriter() logWriter { return logWriter{batches: make(chan *wal.Batch, 1)} }

func (h *Host) runWhenDurable(callback func()) {
	h.writer.openResponses = append(h.writer.openResponses, deferredResponses{callback: callback})
}

// flushLog starts the next write. It reports whether it instead delivered responses that needed none.
func (h *Host) flushLog() (delivered bool) {
	writer, log := &h.writer, h.storage.log
	writer.isBacklogged = writer.isWriting && (log.GetOpenBytes() > maxOpenBatchBytes || len(writer.openResponses) > maxOpenResponses)
	if writer.isWriting || log.GetOpenBytes() == 0 && len(writer.openResponses) == 0 {
		return false
	}
	writer.openResponses, writer.writingResponses = writer.writingResponses[:0], writer.openResponses
	if log.GetOpenBytes() == 0 {
		h.deliverResponses()
		return true
	}
	logByteCount.Add(float64(log.GetOpenBytes()))
	writer.isWriting, writer.startTime = true, h.now
	writer.writingHasRaftState = writer.raftSequence == log.GetOpenSequence()
	writer.batches <- log.Seal()
	return false
}

func (h *Host) runLogWriter() {
	for {
		select {
		case batch := <-h.writer.batches:
			if err := disk.RetryWhileFull(h.ctx, batch.Write); h.ctx.Err() == nil {
				h.storage.exitOnError(err)
				h.runEvent(func() { h.finishWrite(batch) })
			}
		case <-h.ctx.Done():
			return
		}
	}
}

func (h *Host) finishWrite(batch *wal.Batch) {
	writer := &h.writer
	writer.lastDuration = h.now - writer.startTime
	logSyncSeconds.Observe(writer.lastDuration.Seconds())
	if h.isWriteStalled() {
		writer.slowUntil = h.now + slowDiskPenalty
	}
	if writer.writingHasRaftState {
		writer.durableSequence = batch.GetSequence()
	}
	writer.isWriting = false
	h.storage.log.Release(batch)
	h.deliverResponses()
}

func (h *Host) deliverResponses() {
	for _, deferred := range h.writer.writingResponses {
		if deferred.callback != nil {
			deferred.callback()
		} else {
			deferred.replica.deliverResponses(deferred.messages)
		}
	}
	clear(h.writer.writingResponses)
}

func (h *Host) isWriteStalled() bool {
	return h.writer.isWriting && h.now-h.writer.startTime >= slowWriteDuration
}

func (h *Host) isDiskSlow() bool { return h.isWriteStalled() || h.now < h.writer.slowUntil }
