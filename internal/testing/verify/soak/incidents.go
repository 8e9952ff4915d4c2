package soak

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"syscall"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/verify/check"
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
	recorder     *history.Recorder
	mountTimeout time.Duration
	mutex        sync.Mutex
	incidents    []incident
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
	record := l.recorder.GetHistory()
	record.MountTimeout = l.mountTimeout
	for _, next := range l.incidents {
		if err := next.checkCause(record); err != nil {
			violations = append(violations, err)
		}
	}
	if len(violations) == 0 {
		return nil
	}
	return fmt.Errorf("no fault explains %d failed actions or late writes; the first: %w", len(violations), violations[0])
}

func (i incident) checkCause(record *history.History) error {
	if i.err == nil {
		duration := i.findLongestHealthyDuration(record.Faults)
		if duration > bench.ConvergenceLimit {
			return fmt.Errorf("a write at %v did not reach the other side during %v without a fault", i.start, duration)
		}
	} else if !i.canFaultFail(record) {
		return fmt.Errorf("an action from %v to %v: %w", i.start, i.end, i.err)
	}
	return nil
}

func (i incident) canFaultFail(record *history.History) bool {
	_, isFileCall := errors.AsType[*fs.PathError](i.err)
	switch {
	case errors.Is(i.err, syscall.ENOENT), errors.Is(i.err, syscall.EEXIST), errors.Is(i.err, syscall.ESTALE):
		return false
	case errors.Is(i.err, syscall.EIO), isFileCall:
		return check.CanFaultFail(record, &history.Operation{
			Client: history.AnyHost, Call: i.start, Return: i.end, IsDisconnected: errors.Is(i.err, syscall.ENOTCONN),
		})
	}
	// A request to the bucket has failed, or blocked calls have kept the action from starting.
	return slices.ContainsFunc(record.Faults, func(fault history.Fault) bool {
		return fault.CanBlockCalls() && fault.Overlaps(i.start-recoveryDuration, i.end)
	})
}

// findLongestHealthyDuration needs faults in the order of their start.
func (i incident) findLongestHealthyDuration(faults []history.Fault) (longest time.Duration) {
	healthyStart := i.start
	for _, fault := range faults {
		if fault.Overlaps(i.start, i.end) {
			longest, healthyStart = max(longest, fault.Start-healthyStart), max(healthyStart, fault.End)
		}
	}
	return max(longest, i.end-healthyStart)
}
