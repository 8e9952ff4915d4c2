package reconcile

import (
	"errors"
	"time"

	"duplexfs.dev/duplexfs/internal/gateway/reconcile/admission"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// versionBytesPerSecond is the rate at which a busy file may add versions, each billed at its full size.
	versionBytesPerSecond = 1 << 20
	// maxExportInterval leaves half of the 60 s of convergence for the export itself.
	maxExportInterval = 30 * time.Second
	// A file that has grown in more than freeGrowthCount exports without a pause is a log. Each further export adds
	// growthIntervalStep to its interval, because Amazon S3 advises under 100,000 versions for one key.
	freeGrowthCount    = 20
	growthIntervalStep = time.Second
	// maxGrowthPause is the longest delay beyond its interval after which an export continues such a series.
	maxGrowthPause = 5 * time.Second
)

var (
	errDeferred     = errors.New("the export waits for the interval after the previous one")
	errReclassified = errors.New("the export needs a worker of a larger size class")
)

// bucketWrite describes a write that admitWrite permitted. The zero value means none.
type bucketWrite struct {
	startTime time.Duration
	size      uint64
	// growthCount is the number of consecutive writes, up to this one, that were larger than their predecessor.
	growthCount int
}

// getInterval returns the least time from the start of w to that of the next write of its key, which has size bytes.
func (w bucketWrite) getInterval(size uint64) time.Duration {
	interval := getExportInterval(min(size, w.size))
	if size > w.size {
		growthInterval := time.Duration(w.growthCount-freeGrowthCount) * growthIntervalStep
		interval = max(interval, min(growthInterval, maxExportInterval))
	}
	return interval
}

// makeSuccessor describes the write of size bytes that follows w, which may be the zero value, at now.
func (w bucketWrite) makeSuccessor(now time.Duration, size uint64) bucketWrite {
	if size > w.size && now < w.startTime+w.getInterval(size)+maxGrowthPause {
		return bucketWrite{now, size, w.growthCount + 1}
	}
	return bucketWrite{now, size, 0}
}

// exportState is the part of a task that depends on the size of its file. Only an attempt to export
// reads that size, so an export starts as a small one, and is queued again if it is not.
type exportState struct {
	backlogShare admission.Export
	// size is that of the file at the last attempt, and 0 once the export has succeeded or is deferred.
	size uint64
	// isPaced says that the running export serves a save, not a move or a caller that waits.
	isPaced bool
	write   bucketWrite
	// plannedTime is the end of the last deferral. deferTimer is set until then.
	plannedTime time.Duration
	deferTimer  *time.Timer
}

// getExportInterval returns the least time between the starts of two exports of size bytes to one key.
func getExportInterval(size uint64) time.Duration {
	return time.Duration(min(float64(size)/versionBytesPerSecond, maxExportInterval.Seconds()) * float64(time.Second))
}

// admitWrite is engine.Engine.AdmitWrite.
func (s *scheduler) admitWrite(key string, size uint64) error {
	now := clock.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	export := &s.tasks[key].export
	previous, _ := s.workers.lastWrites.GetIfPresent(key)
	if export.isPaced {
		interval := previous.getInterval(size)
		if interval > max(s.exportDelay, exportTick) && now < previous.startTime+interval {
			export.plannedTime = previous.startTime + interval
			return errDeferred
		}
		isLarger := admission.Classify(size) > admission.Classify(export.size)
		if export.size = size; isLarger {
			return errReclassified
		}
		s.workers.backlog.StartExport(&export.backlogShare, size)
	}
	export.write = previous.makeSuccessor(now, size)
	return nil
}

func (s *scheduler) beginExport(t *task, isAwaited bool) {
	t.needsExport, t.nextMarkTime = false, 0
	if t.export.isPaced, t.export.write = t.markTime != 0 && !isAwaited, (bucketWrite{}); t.markTime != 0 {
		s.workers.backlog.StartExport(&t.export.backlogShare, t.export.size)
	}
}

// finishExport accounts for an attempt that returned err. It reports whether admitWrite postponed it.
func (s *scheduler) finishExport(t *task, err error) (isPostponed bool) {
	s.recordThrottling(t, err)
	export := &t.export
	isWritten := err == nil && export.write != bucketWrite{}
	if isWritten && export.write.size > 0 {
		s.workers.lastWrites.Set(t.key.Name, export.write)
	}
	// A key that the store refuses, or that is stuck, must not delay the saves of other keys.
	isTransient := status.Is(err, status.Overloaded) || status.Is(err, status.Unavailable)
	if !isTransient || t.failure.isStuck(clock.Now()) {
		export.backlogShare.Remove(isWritten)
	}
	switch {
	case err == nil:
		export.size = 0
	case errors.Is(err, errReclassified):
		t.needsExport = true
		return true
	case errors.Is(err, errDeferred):
		export.size = 0
		s.deferExport(t)
		s.recordSuccess(t, false)
		return true
	}
	return false
}

func (s *scheduler) deferExport(t *task) {
	export := &t.export
	if export.deferTimer != nil && !export.deferTimer.Stop() {
		return // its function waits for the mutex
	}
	export.deferTimer = time.AfterFunc(export.plannedTime-clock.Now(), func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		export.deferTimer, t.needsExport = nil, t.needsExport || t.markTime != 0
		s.dispatchTask(t)
	})
}
