package soak

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

// recoveryDuration is the default lease. A fault can fail a call that begins this long after it.
const recoveryDuration = 10 * time.Second

// incident is a failed action, or, if err is nil, a write that the other side showed late.
type incident struct {
	start, end time.Duration
	err        error
}

// incidentLog collects incidents on the clock of recorder. It is safe for concurrent use.
type incidentLog struct {
	recorder  *history.Recorder
	mutex     sync.Mutex
	incidents []incident
}

func (l *incidentLog) addIncident(duration time.Duration, err error) {
	end := l.recorder.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.incidents = append(l.incidents, incident{end - duration, end, err})
}

// checkIncidents returns an error unless the recorded faults explain every incident.
func (l *incidentLog) checkIncidents() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var violations []error
	faults := l.recorder.GetHistory().Faults
	for _, next := range l.incidents {
		if err := next.checkCause(faults); err != nil {
			violations = append(violations, err)
		}
	}
	if len(violations) == 0 {
		return nil
	}
	return fmt.Errorf("no fault explains %d failed actions or late writes; the first: %w", len(violations), violations[0])
}

// checkCause needs faults in the order of their start.
func (i incident) checkCause(faults []history.Fault) error {
	canCauseFailure := func(fault history.Fault) bool {
		return fault.CanBlockCalls() && fault.Overlaps(i.start-recoveryDuration, i.end)
	}
	switch {
	case i.err == nil:
		if duration := i.findLongestHealthyDuration(faults); duration > bench.ConvergenceLimit {
			return fmt.Errorf("a write at %v did not reach the other side during %v without a fault", i.start, duration)
		}
	case errors.Is(i.err, syscall.ENOENT), errors.Is(i.err, syscall.EEXIST), errors.Is(i.err, syscall.ESTALE),
		!slices.ContainsFunc(faults, canCauseFailure):
		return fmt.Errorf("an action from %v to %v: %w", i.start, i.end, i.err)
	}
	return nil
}

func (i incident) findLongestHealthyDuration(faults []history.Fault) (longest time.Duration) {
	healthyStart := i.start
	for _, fault := range faults {
		if fault.Overlaps(i.start, i.end) {
			longest, healthyStart = max(longest, fault.Start-healthyStart), max(healthyStart, fault.End)
		}
	}
	return max(longest, i.end-healthyStart)
}
