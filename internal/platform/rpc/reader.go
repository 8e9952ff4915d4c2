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

func (c *Conn) runReadLoop() {
	reader := frameReader{source: c.tls, maxBytes: c.limits.messageBytes, dispatch: c.dispatchFrame}
	var lastPong time.Time
	unreportedBytes := 0
	err := reader.readAvailable() // TLS may have read ahead during the handshake
	if err == nil {
		err = c.socket.readUntilError(func() error {
			if !c.dropsFrame(false) {
				c.silentTicks.Store(0)
			}
			// On a slow link the peer's pings queue behind its bulk data, so progress is reported unasked.
			if unreportedBytes += len(c.socket.input); unreportedBytes > 32<<10 && time.Since(lastPong) > probeInterval {
				unreportedBytes, lastPong = 0, time.Now()
				c.sendControl(kindPong, 0)
			}
			return reader.readAvailable()
		})
	}
	c.closeWithCause(err)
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
	case kindClock:
		c.receiveClock(header.callID)
	case kindPong:
	default:
		return fmt.Errorf("unknown frame kind %d", header.kind)
	}
	return nil
}
