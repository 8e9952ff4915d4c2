package reconcile

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/admission"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// throttleState is the part of a task that admission.Throttle paces.
type throttleState struct {
	// backlogShare is that of a save, from its first wait for a permit until it is exported or stuck.
	backlogShare admission.Export
	// refusalCount counts the consecutive attempts that got SlowDown, other than in a burst before pacing began.
	refusalCount int
	// isWaiting is set while the export waits for a permit with priority. It then occupies no worker.
	isWaiting bool
	priority  admission.Priority
	hasPermit bool
}

// postponeForPermit reports whether the export of t, which a worker has taken, must wait for a permit.
// An export that a caller waits for does not, because its caller paces it.
func (s *scheduler) postponeForPermit(t *task) bool {
	state := &t.throttle
	if state.hasPermit || !t.hints.IsEmpty() || len(t.waiters) > 0 || !s.workers.throttle.IsPaced(t.key.Name) {
		state.hasPermit = false
		return false
	}
	t.pool, t.needsExport, t.isExportNext = nil, false, false
	t.export.backlogShare.Remove(false) // Saves under other prefixes do not wait for this one.
	isSave := t.markTime != 0 && !t.failure.isStuck(clock.Now())
	priority := admission.GetPriority(isSave, state.refusalCount)
	if isSave {
		s.workers.backlog.AddThrottledExport(&state.backlogShare, priority != admission.PriorityBackground)
	}
	if !state.isWaiting || priority < state.priority {
		state.isWaiting, state.priority = true, priority
		s.workers.throttle.AwaitPermit(priority, func() bool { return s.usePermit(t) })
	}
	return true
}

func (s *scheduler) usePermit(t *task) (isUsed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !t.throttle.isWaiting || s.ctx.Err() != nil {
		return false
	}
	t.throttle.isWaiting, t.throttle.hasPermit, t.needsExport = false, true, true
	t.throttle.backlogShare.EndQueueTime()
	s.dispatchTask(t)
	return true
}

// recordThrottling accounts for an export of t that returned err.
func (s *scheduler) recordThrottling(t *task, err error) {
	state, throttle := &t.throttle, s.workers.throttle
	isRefused := status.Is(err, status.Overloaded)
	switch {
	case isRefused:
		if throttle.IsPaced(t.key.Name) || t.failure.isStuck(clock.Now()) {
			state.refusalCount++
		}
		throttle.RecordRefusal(t.key.Name, state.refusalCount)
	case err == nil:
		state.refusalCount = 0
		throttle.RecordAcceptance(t.key.Name)
	}
	if !isRefused || t.failure.isStuck(clock.Now()) {
		state.backlogShare.Remove(err == nil)
	}
}

// awaitThrottledBacklog waits while the files of directory are paced and the saves there would be exported late.
func (s *Service) awaitThrottledBacklog(ctx context.Context, host string, directory model.InodeID) error {
	record, err := s.engine.GetCurrentDirectory(ctx, directory)
	if err == nil && !s.workers.throttle.IsPaced(record.Prefix) {
		return nil
	}
	return s.workers.backlog.AwaitThrottledCapacity(ctx, host)
}
