package history

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/verify/payload"
)

// Recorder collects the history from concurrent clients. It is their only clock.
type Recorder struct {
	start       time.Time
	lastWriteID atomic.Int32

	mutex   sync.Mutex
	history History
}

// NewRecorder returns a recorder whose clock starts at zero.
func NewRecorder() *Recorder { return &Recorder{start: time.Now()} }

// Now returns the monotonic time since the start of the run.
func (r *Recorder) Now() time.Duration { return time.Since(r.start) }

// AllocateWriteID returns an id that no other write of the run has.
func (r *Recorder) AllocateWriteID() payload.WriteID { return payload.WriteID(r.lastWriteID.Add(1)) }

// RecordOperation sets the return time and the error of operation, and adds it to the history.
func (r *Recorder) RecordOperation(operation *Operation, err error) {
	operation.Return = r.Now()
	if err != nil {
		operation.Error = err.Error()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Operations = append(r.history.Operations, operation)
}

// minSlowCallDuration is below any useful timeout of a mount.
const minSlowCallDuration = 500 * time.Millisecond

// RecordSystemCall adds a call of client that has just returned to History.SystemCalls, if it belongs there.
func (r *Recorder) RecordSystemCall(client string, duration time.Duration, isIOError bool) {
	if !isIOError && duration < minSlowCallDuration {
		return
	}
	now := r.Now()
	call := &Operation{Client: client, Side: File, Call: now - duration, Return: now, IsIOError: isIOError}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.SystemCalls = append(r.history.SystemCalls, call)
}

// RecordFault adds fault to the history.
func (r *Recorder) RecordFault(fault Fault) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Faults = append(r.history.Faults, fault)
}

// RecordStarvation adds sample to the history.
func (r *Recorder) RecordStarvation(sample Starvation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Starvation = append(r.history.Starvation, sample)
}

// GetHistory returns the operations and faults so far, ordered by their start.
func (r *Recorder) GetHistory() *History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return &History{
		Operations:  slices.SortedFunc(slices.Values(r.history.Operations), CompareCalls),
		SystemCalls: slices.SortedFunc(slices.Values(r.history.SystemCalls), CompareCalls),
		Faults: slices.SortedFunc(slices.Values(r.history.Faults), func(left, right Fault) int {
			return cmp.Compare(left.Start, right.Start)
		}),
		Starvation: slices.SortedFunc(slices.Values(r.history.Starvation), func(left, right Starvation) int {
			return cmp.Compare(left.End, right.End)
		}),
	}
}

// CompareCalls orders operations by their call time.
func CompareCalls(left, right *Operation) int { return cmp.Compare(left.Call, right.Call) }
