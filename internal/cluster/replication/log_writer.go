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

func (rt *Runtime) runWhenDurable(callback func()) {
	rt.writer.openResponses = append(rt.writer.openResponses, deferredResponses{callback: callback})
}

// runWhenBatchIsDurable is runWhenDurable for the writes up to the batch with sequence, so it waits for no later sync.
func (rt *Runtime) runWhenBatchIsDurable(sequence uint64, callback func()) {
	switch writer, openSequence := &rt.writer, rt.storage.log.GetOpenSequence(); {
	case sequence == openSequence:
		rt.runWhenDurable(callback)
	case sequence == openSequence-1 && writer.isWriting:
		writer.writingResponses = append(writer.writingResponses, deferredResponses{callback: callback})
	default:
		callback()
	}
}

// flushLog starts the next write. It reports whether it instead delivered responses that needed none.
func (rt *Runtime) flushLog() (delivered bool) {
	writer, log := &rt.writer, rt.storage.log
	writer.isBacklogged = writer.isWriting &&
		(log.GetOpenBytes() > maxOpenBatchBytes || len(writer.openResponses) > maxOpenResponses)
	if writer.isWriting || log.GetOpenBytes() == 0 && len(writer.openResponses) == 0 {
		return false
	}
	writer.openResponses, writer.writingResponses = writer.writingResponses[:0], writer.openResponses
	if log.GetOpenBytes() == 0 {
		rt.deliverResponses()
		return true
	}
	logByteCount.Add(float64(log.GetOpenBytes()))
	writer.isWriting, writer.startTime = true, rt.now
	writer.writingHasRaftState = writer.raftSequence == log.GetOpenSequence()
	writer.batches <- log.Seal()
	return false
}

func (rt *Runtime) runLogWriter() {
	for {
		select {
		case batch := <-rt.writer.batches:
			if err := disk.RetryWhileFull(rt.ctx, batch.Write); rt.ctx.Err() == nil {
				rt.storage.exitOnError(err)
				rt.runEvent(func() { rt.finishWrite(batch) })
				rt.removeSegments(batch)
			}
		case <-rt.ctx.Done():
			return
		}
	}
}

// removeSegments follows the responses to batch, because each removal syncs the directory. After the first it stops
// for a waiting batch, which then continues.
func (rt *Runtime) removeSegments(batch *wal.Batch) {
	for hasMore := true; hasMore; hasMore = hasMore && len(rt.writer.batches) == 0 {
		err := disk.RetryWhileFull(rt.ctx, func() (err error) {
			hasMore, err = batch.RemoveSegment()
			return err
		})
		if rt.ctx.Err() != nil {
			return
		}
		rt.storage.exitOnError(err)
	}
}

func (rt *Runtime) finishWrite(batch *wal.Batch) {
	writer := &rt.writer
	writer.lastDuration = rt.now - writer.startTime
	logSyncSeconds.Observe(writer.lastDuration.Seconds())
	if rt.isWriteStalled() {
		writer.slowUntil = rt.now + slowDiskPenalty
	}
	if writer.writingHasRaftState {
		writer.durableSequence = batch.GetSequence()
	}
	writer.isWriting = false
	rt.storage.log.Release(batch)
	rt.deliverResponses()
}

func (rt *Runtime) deliverResponses() {
	for _, deferred := range rt.writer.writingResponses {
		if deferred.callback != nil {
			deferred.callback()
		} else {
			deferred.replica.deliverResponses(deferred.messages)
		}
	}
	clear(rt.writer.writingResponses)
}

func (rt *Runtime) isWriteStalled() bool {
	return rt.writer.isWriting && rt.now-rt.writer.startTime >= slowWriteDuration
}

// isWriteDegraded does not blame the disk for a duration that includes long waits for a processor.
func (rt *Runtime) isWriteDegraded() bool {
	isShortOfCPU := rt.config.IsShortOfCPU != nil && rt.config.IsShortOfCPU()
	return rt.writer.lastDuration >= degradedWriteDuration && !isShortOfCPU
}

func (rt *Runtime) isDiskSlow() bool { return rt.isWriteStalled() || rt.now < rt.writer.slowUntil }
