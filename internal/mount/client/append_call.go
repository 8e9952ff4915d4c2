package client

import (
	"context"
	"math"
	"time"

	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// The kernel splits a large O_APPEND call into several requests, and each open has its own kernel inode, whose
// lock excludes no other writer. So the first request keeps Handle.operation until the last one, which delays every save.

const (
	// A call can end early, by a signal or a bad address. The timeout is a count of intervals, so that a pause of the mount does not end it.
	pieceWaitInterval = 100 * time.Millisecond
	maxPieceWaitCount = 20
	// maxUnknownCallDuration bounds the delay of saves by consecutive calls that each fill their last request.
	maxUnknownCallDuration = 10 * time.Second
	// UnknownLength is the length of a call that continues as long as each request reports that length.
	UnknownLength = math.MaxUint64
)

// appendCall is an O_APPEND system call of which more requests are expected.
type appendCall struct {
	caller  Caller
	length  uint64
	pieces  chan appendPiece
	results chan appendResult
	done    chan struct{}
}

// appendPiece is one request. The zero value ends a call.
type appendPiece struct {
	data        []byte
	mayContinue bool
}

type appendResult struct {
	isComplete bool
	err        error
}

// Append adds one request of an O_APPEND call, and reports whether it was the last. getCallLength returns the length of
// the whole call, UnknownLength, or at most len(data) if no request follows.
func (h *Handle) Append(caller Caller, data []byte, getCallLength func() uint64) (isComplete bool, err error) {
	if running := h.appendCall.Load(); running != nil && running.caller == caller {
		select {
		case running.pieces <- appendPiece{data, running.length != UnknownLength || getCallLength() == UnknownLength}:
			result := <-running.results
			return result.isComplete, result.err
		case <-running.done:
		}
	}
	length := getCallLength()
	if length <= uint64(len(data)) {
		return true, h.WriteAt(caller, data, AppendOffset)
	}
	started := &appendCall{caller, length, make(chan appendPiece), make(chan appendResult, 1), make(chan struct{})}
	go func() {
		err := h.changeContent(caller, AppendOffset, length, func(context.Context) error { return h.bufferPieces(started, appendPiece{data, true}) })
		close(started.done)
		started.results <- appendResult{true, err}
	}()
	result := <-started.results
	return result.isComplete, result.err
}

// EndAppendCall precedes another system call of thread, which shows that its append has ended.
func (h *Handle) EndAppendCall(thread process.Thread) {
	if running := h.appendCall.Load(); running != nil && running.caller.Thread == thread {
		select {
		case running.pieces <- appendPiece{}:
		case <-running.done:
		}
	}
}

// bufferPieces buffers piece and its successors, up to the length of the call. It requires h.operation.
func (h *Handle) bufferPieces(running *appendCall, piece appendPiece) error {
	h.appendCall.Store(running)
	defer h.appendCall.Store(nil)
	length, deadline := running.length, clock.Now()+maxUnknownCallDuration
	for ; piece.data != nil; piece = running.requestPiece() {
		ctx := h.client.getContext()
		if h.isStalled {
			if err := h.awaitUploads(ctx); err != nil {
				return err
			}
		}
		h.bufferBytes(ctx, piece.data, AppendOffset)
		if !piece.mayContinue || uint64(len(piece.data)) >= length || running.length == UnknownLength && clock.Now() > deadline {
			break
		}
		length -= uint64(len(piece.data))
	}
	return h.compactExtents()
}

// requestPiece answers the previous request. It returns the zero value if the call has ended without another.
func (a *appendCall) requestPiece() appendPiece {
	a.results <- appendResult{}
	for range maxPieceWaitCount {
		select {
		case piece := <-a.pieces:
			return piece
		case <-time.After(pieceWaitInterval):
		}
	}
	return appendPiece{}
}
