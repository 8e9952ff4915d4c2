package rpc

import (
	"errors"
	"fmt"
	"io"
	"syscall"
	"time"
)

// frameReader assembles frames from a source that returns EAGAIN when it has no more bytes.
type frameReader struct {
	source   io.Reader
	maxBytes int
	dispatch func(frameHeader, []byte) error

	header  [headerBytes]byte
	payload []byte // nil while the header is incomplete
	filled  int
}

// readAvailable dispatches every frame that has arrived completely.
func (r *frameReader) readAvailable() error {
	for {
		destination := r.payload
		if destination == nil {
			destination = r.header[:]
		}
		for r.filled < len(destination) {
			count, err := r.source.Read(destination[r.filled:])
			if r.filled += count; count > 0 {
				continue
			}
			if errors.Is(err, syscall.EAGAIN) {
				return nil
			}
			if err != nil {
				return err
			}
		}
		r.filled = 0
		header := parseHeader(&r.header)
		if r.payload == nil {
			if header.length > r.maxBytes {
				return fmt.Errorf("a frame of %d bytes exceeds the limit of %d bytes", header.length, r.maxBytes)
			}
			r.payload = make([]byte, header.length)
			continue
		}
		r.payload = nil
		if err := r.dispatch(header, destination); err != nil {
			return err
		}
	}
}

// readLoopState belongs to the goroutine that runs the read loop.
type readLoopState struct {
	frameReader
	lastPong        time.Time
	unreportedBytes int
	// inlineRequest is served once the input that arrived with it has been dispatched.
	inlineRequest *servedRequest
}

// errInlineRequest interrupts reading, because the socket admits one reader at a time.
var errInlineRequest = errors.New("a request waits for the read loop")

// runReadLoop returns when the connection is closed.
func (c *Conn) runReadLoop() {
	c.readLoop.frameReader = frameReader{source: c.tls, maxBytes: c.limits.messageBytes, dispatch: c.dispatchFrame}
	if err := c.consumeInput(); err == nil || c.handleReadResult(err) { // TLS may have read ahead during the handshake
		c.resumeReadLoop()
	}
	<-c.done
}

// resumeReadLoop returns when the connection is closed, or another goroutine has taken over.
func (c *Conn) resumeReadLoop() {
	for ownsReadLoop := true; ownsReadLoop; {
		ownsReadLoop = c.handleReadResult(c.socket.readUntilError(c.consumeInput))
	}
}

func (c *Conn) handleReadResult(err error) (ownsReadLoop bool) {
	request := c.readLoop.inlineRequest
	if c.readLoop.inlineRequest = nil; errors.Is(err, errInlineRequest) {
		return c.mux.inline.serveRequest(request)
	}
	if c.closeWithCause(err); request != nil {
		handlers.Submit(request)
	}
	return false
}

func (c *Conn) consumeInput() error {
	loop := &c.readLoop
	if !c.dropsFrame(false) {
		c.silentTicks.Store(0)
	}
	// On a slow link the peer's pings queue behind its bulk data, so progress is reported unasked.
	if loop.unreportedBytes += len(c.socket.input); loop.unreportedBytes > 32<<10 && time.Since(loop.lastPong) > probeInterval {
		loop.unreportedBytes, loop.lastPong = 0, time.Now()
		c.sendControl(kindPong, 0)
	}
	if err := loop.readAvailable(); err != nil || loop.inlineRequest == nil {
		return err
	}
	return errInlineRequest
}

func (c *Conn) dispatchFrame(header frameHeader, payload []byte) error {
	if c.dropsFrame(false) {
		return nil
	}
	switch header.kind {
	case kindRequest:
		return c.admitRequest(header, payload)
	case kindResponse:
		c.completeCall(header.callID, callResult{payload: payload})
	case kindError:
		c.completeCall(header.callID, callResult{err: decodeError(payload)})
	case kindCancel:
		c.cancelRequest(header.callID)
	case kindPing:
		c.sendControl(kindPong, 0)
	case kindPong:
	default:
		return fmt.Errorf("unknown frame kind %d", header.kind)
	}
	return nil
}
