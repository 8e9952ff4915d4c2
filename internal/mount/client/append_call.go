package client

import (
	"context"
	"time"
)

// The kernel splits a large O_APPEND call into several requests, and each open has its own kernel inode, whose
// lock excludes no other writer. So the first request keeps Handle.operation until the last one, which delays every save.

const (
	// A call can end early, by a signal or a bad address. The timeout is a count of intervals, so that a pause of the mount does not end it.
	pieceWaitInterval = 100 * time.Millisecond
	maxPieceWaitCount = 20
)

// appendCall is an O_APPEND system call of which more requests are expected.
type appendCall struct {
	caller  Caller
	pieces  chan []byte
	results chan appendResult
	done    chan struct{}
}

type appendResult struct {
	isComplete bool
	err        error
}

// Append adds one request of an O_APPEND call, and reports whether it was the last. getCallLength returns the length of
// the whole call, or at most len(data) if it is unknown.
func (h *Handle) Append(caller Caller, data []byte, getCallLength func() uint64) (isComplete bool, err error) {
	if running := h.appendCall.Load(); running != nil && running.caller == caller {
		select {
		case running.pieces <- data:
			result := <-running.results
			return result.isComplete, result.err
		case <-running.done:
		}
	}
	length := getCallLength()
	if length <= uint64(len(data)) {
		return true, h.WriteAt(caller, data, AppendOffset)
	}
	started := &appendCall{caller, make(chan []byte), make(chan appendResult, 1), make(chan struct{})}
	go func() {
		err := h.changeContent(caller, AppendOffset, length, func(context.Context) error { return h.bufferPieces(started, data, length) })
		close(started.done)
		started.results <- appendResult{true, err}
	}()
	result := <-started.results
	return result.isComplete, result.err
}

// bufferPieces buffers piece and its successors, up to length bytes. It requires h.operation.
func (h *Handle) bufferPieces(running *appendCall, piece []byte, length uint64) error {
	h.appendCall.Store(running)
	defer h.appendCall.Store(nil)
	for ; piece != nil; piece = running.requestPiece() {
		ctx := h.client.getContext()
		if h.isStalled {
			if err := h.awaitUploads(ctx); err != nil {
				return err
			}
		}
		if h.bufferBytes(ctx, piece, AppendOffset); uint64(len(piece)) >= length {
			break
		}
		length -= uint64(len(piece))
	}
	return h.compactExtents()
}

// requestPiece answers the previous request. It returns nil if the call has ended without another.
func (a *appendCall) requestPiece() []byte {
	a.results <- appendResult{}
	for range maxPieceWaitCount {
		select {
		case piece := <-a.pieces:
			return piece
		case <-time.After(pieceWaitInterval):
		}
	}
	return nil
}
