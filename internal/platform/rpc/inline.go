package rpc

import (
	"context"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

// Passing a request to another goroutine wakes a second thread, which costs more than a lookup does. So the
// read loop serves a short request itself. Meanwhile its connection is not read, and possibly no thread polls
// the network. If the handler waits, another goroutine takes over the read loop.
const (
	// inlineTimeout covers the waits that do not involve the context, such as those for a mutex or the disk.
	inlineTimeout = 20 * time.Millisecond
	// After a handler that exceeds slowInlineDuration, none runs inline for inlineBackoffFactor times as long.
	slowInlineDuration  = 500 * time.Microsecond
	inlineBackoffFactor = 30
)

// inlineSlot admits one inline request at a time.
type inlineSlot struct {
	readLoops *workqueue.Pool[*Conn]

	mutex                 sync.Mutex
	request               *servedRequest
	startTime, resumeTime time.Time
	hasTimer              bool
}

// ServeInline lets the read loop run the registered methods ids. Their handlers must usually finish
// within microseconds, without a call to the Done method of their context.
func (m *Mux) ServeInline(ids ...MethodID) {
	for _, id := range ids {
		m.handlers[id].Load().runsInline.Store(true)
	}
}

// inlineContext detects that a handler is about to wait.
type inlineContext struct {
	context.Context
	request *servedRequest
}

// Done implements context.Context.
func (c *inlineContext) Done() <-chan struct{} {
	c.request.conn.mux.inline.detachRequest(c.request)
	return c.Context.Done()
}

// serveRequest reports whether the caller still owns the read loop.
func (s *inlineSlot) serveRequest(request *servedRequest) (ownsReadLoop bool) {
	if !s.tryAcquire(request) {
		handlers.Submit(request)
		return true
	}
	request.ctx = &inlineContext{request.ctx, request}
	request.conn.serveRequest(request)
	return s.release(request)
}

func (s *inlineSlot) tryAcquire(request *servedRequest) bool {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.request != nil || now.Before(s.resumeTime) {
		return false
	}
	if s.request, s.startTime = request, now; !s.hasTimer {
		s.hasTimer = true
		time.AfterFunc(inlineTimeout, s.detachCurrent)
	}
	return true
}

// release reports whether request held the slot.
func (s *inlineSlot) release(request *servedRequest) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.request != request {
		return false
	}
	if duration := time.Since(s.startTime); duration > slowInlineDuration {
		s.resumeTime = time.Now().Add(min(duration, inlineTimeout) * inlineBackoffFactor)
	}
	s.request = nil
	return true
}

func (s *inlineSlot) detachRequest(request *servedRequest) {
	if s.release(request) {
		s.readLoops.Submit(request.conn)
	}
}

func (s *inlineSlot) detachCurrent() {
	s.mutex.Lock()
	request := s.request
	s.hasTimer = false
	s.mutex.Unlock()
	if request != nil {
		s.detachRequest(request)
	}
}
