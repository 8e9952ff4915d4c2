package session

import (
	"errors"
	"time"

	"duplexfs.dev/duplexfs/internal/client/handle"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	// appendSaveDelay leaves the save time to publish O_APPEND writes within 250 ms.
	appendSaveDelay = 150 * time.Millisecond
	// truncatedSaveDelay replaces it after a truncation, since the appends are then probably half of a rewrite.
	truncatedSaveDelay = 10 * time.Second

	// A split call can end early, by a signal or a bad address, so it is probed after this many intervals without a
	// part. A pause of the host counts as one.
	partInterval         = 100 * time.Millisecond
	maxPartIntervalCount = 20
)

// appendState is the part of a handle that describes its O_APPEND writes.
type appendState struct {
	// timer saves them, not before saveTime on clock.Now. It is nil while there are none.
	timer    *time.Timer
	saveTime time.Duration
	// isUnsynced means that there have been some since the last Sync, whether or not they are saved.
	isUnsynced bool
	// call is the split call that has the turn, or nil.
	call *appendCall
}

// appendCall is an O_APPEND call of which more parts are expected. It keeps the turn, so no save can split it.
type appendCall struct {
	task TaskID
	// idleCount is the number of intervals since its last part. It is negative while a part is in progress.
	idleCount int
	timer     *time.Timer
	// options are those of the latest part. isProbing means that their ProbeEnd is running.
	options   AppendOptions
	isProbing bool
}

// AppendOptions says whether an O_APPEND write is the end of its call.
type AppendOptions struct {
	// IsPartial means that more of the call can follow. No other write and no save of the handle then happens before
	// EndAppend, or the task's next other call on the handle.
	IsPartial bool
	// HasKnownLength means that more follows unless the call fails.
	HasKnownLength bool
	// ProbeEnd calls EndAppend as soon as the call has ended, and then returns. It runs without the mutex after 2 s
	// without a part, and without HasKnownLength once another call waits for the handle. If it is nil, those 2 s end the
	// call.
	ProbeEnd func()
}

// AppendBytes is an O_APPEND write.
func (f *File) AppendBytes(caller Caller, data []byte, options AppendOptions) error {
	s, h := f.session, f.handle
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ctx, call := s.remote.NewCallContext(), h.writing.call
	var err error
	if call != nil && call.task == caller.Task {
		call.idleCount = -1
		err = h.awaitBufferSpace(ctx, uint64(len(data)))
		call.idleCount = 0
		if err != nil { // The earlier parts must not be saved without this one.
			h.failWrite(err)
		}
	} else {
		call, err = nil, h.beginChange(ctx, caller, span{appendOffset, uint64(len(data))})
		if err != nil {
			return h.finishCall(caller, err)
		}
	}
	err = h.appendPart(caller, data)
	switch {
	case err == nil && options.IsPartial:
		if call == nil {
			h.beginAppendCall(caller)
		}
		h.writing.call.options = options
		if len(h.turn.waiters) > 0 {
			h.probeAppendCall()
		}
	case call != nil:
		h.endAppendCall(caller)
	default:
		h.turn.release()
	}
	return h.finishCall(caller, err)
}

// appendPart requires the turn.
func (h *openHandle) appendPart(caller Caller, data []byte) error {
	if h.Failure() != nil {
		return h.Failure()
	}
	if h.Size()+uint64(len(data)) > MaxFileSize {
		return errFileTooLarge
	}
	return h.applyChange(caller, func() error {
		h.bufferBytes(data, appendOffset)
		h.recordDisplacedAppend(h.Size() - uint64(len(data)))
		h.scheduleAppendSave()
		return h.compactWrites()
	})
}

// EndAppend ends the split call of caller, if it has one.
func (f *File) EndAppend(caller Caller) {
	f.session.mutex.Lock()
	defer f.session.mutex.Unlock()
	f.handle.endAppendCall(caller)
}

func (h *openHandle) beginAppendCall(caller Caller) {
	call := &appendCall{task: caller.Task}
	h.writing.call = call
	call.timer = time.AfterFunc(partInterval, func() {
		h.session.mutex.Lock()
		defer h.session.mutex.Unlock()
		if call.idleCount >= 0 {
			call.idleCount++
		}
		if h.writing.call != call {
			return
		}
		call.timer.Reset(partInterval)
		switch {
		case !call.isOverdue():
		case call.options.ProbeEnd == nil:
			h.endAppendCall(caller)
		default: // The kernel can still be paging in the next part of the buffer.
			h.probeAppendCall()
		}
	})
}

func (c *appendCall) isOverdue() bool { return c.idleCount >= maxPartIntervalCount }

// probeAppendCall precedes a wait for the turn, which a call that has already ended can still have.
func (h *openHandle) probeAppendCall() {
	s, call := h.session, h.writing.call
	if call == nil || call.options.ProbeEnd == nil || call.isProbing || call.options.HasKnownLength && !call.isOverdue() {
		return
	}
	call.isProbing = true
	probeEnd := call.options.ProbeEnd
	s.runInBackground(func() {
		s.runUnlocked(probeEnd)
		call.isProbing = false
		if h.writing.call == call && call.isOverdue() {
			h.endAppendCall(Caller{Task: call.task})
		}
	})
}

func (h *openHandle) endAppendCall(caller Caller) {
	if call := h.writing.call; call != nil && call.task == caller.Task && call.idleCount >= 0 {
		call.timer.Stop()
		h.writing.call = nil
		h.turn.release()
	}
}

// scheduleAppendSave follows an O_APPEND write.
func (h *openHandle) scheduleAppendSave() {
	w := &h.writing
	w.isUnsynced = true
	if w.timer == nil {
		h.startAppendTimer()
	}
}

func (h *openHandle) startAppendTimer() {
	generation := h.saving.generation
	h.writing.timer = time.AfterFunc(appendSaveDelay, func() {
		h.session.mutex.Lock()
		defer h.session.mutex.Unlock()
		h.saveAppends(generation)
	})
}

// postponeAppendSave follows each change. A logger that has emptied its file never stops appending, so only a lock on
// the file lets further changes extend the delay.
func (h *openHandle) postponeAppendSave() {
	w := &h.writing
	if w.timer != nil && h.IsIncomplete() && (w.saveTime == 0 || h.isLockedBy(h.opener)) {
		w.saveTime = clock.Now() + truncatedSaveDelay
	}
}

// saveAppends runs when the timer of the changes with generation fires.
func (h *openHandle) saveAppends(generation uint64) {
	s := h.session
	if h.saving.generation != generation || s.remote.Context().Err() != nil {
		return
	}
	var err error
	isDue := clock.Now() >= h.writing.saveTime
	if isDue {
		err = h.save(s.remote.NewCallContext(), &saveOptions{isImplicit: true})
	}
	switch {
	case h.saving.generation != generation:
	case !isDue || remote.IsOutcomeUnknown(err) || errors.Is(err, remote.ErrLockLost) && h.State() == handle.Dirty:
		h.writing.timer.Reset(appendSaveDelay)
	default: // The next append tries again, and the next fsync or close reports the error.
		h.stopAppendTimer()
	}
}

func (h *openHandle) stopAppendTimer() {
	if h.writing.timer != nil {
		h.writing.timer.Stop()
	}
	h.writing.timer, h.writing.saveTime = nil, 0
}
