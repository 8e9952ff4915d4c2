package rpc

import (
	"cmp"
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
	// dispatch gets a nil payload for a frame that accept, which may be nil, has refused.
	dispatch func(frameHeader, []byte) error
	accept   func(frameHeader) bool

	header  [headerBytes]byte
	payload []byte // nil while the header is incomplete
	filled  int
	// isDiscarding means that payload takes the parts of a refused frame in turn. discardedBytes precede it.
	isDiscarding   bool
	discardedBytes int
}

// discardBlockBytes is the plaintext of one TLS record.
const discardBlockBytes = 16 << 10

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
			r.isDiscarding, r.discardedBytes = r.accept != nil && !r.accept(header), 0
			if r.isDiscarding {
				r.payload = make([]byte, min(header.length, discardBlockBytes))
			} else {
				r.payload = sparePayloads.takePayload(header.length)
			}
			continue
		}
		if r.isDiscarding {
			r.discardedBytes += len(destination)
			if remainingBytes := header.length - r.discardedBytes; remainingBytes > 0 {
				r.payload = destination[:min(remainingBytes, len(destination))]
				continue
			}
			destination = nil
		}
		r.payload = nil
		if err := r.dispatch(header, destination); err != nil {
			return err
		}
	}
}

// connReader is the receiving half of a connection. One goroutine at a time uses it.
type connReader struct {
	conn            *Conn
	frames          frameReader
	callerClock     callerClock
	lastPong        time.Time
	unreportedBytes int
	// task is that of the current read, and inlineRequests has the requests that it leaves to the poller.
	task           pollerTask
	inlineRequests []*servedRequest
}

func newConnReader(conn *Conn) *connReader {
	r := &connReader{conn: conn}
	r.frames = frameReader{
		source: conn.tls, maxBytes: conn.limits.messageBytes, dispatch: r.dispatchFrame, accept: r.acceptPayload,
	}
	return r
}

func (c *Conn) runReadLoop() {
	reader := newConnReader(c)
	err := reader.frames.readAvailable() // TLS may have read ahead during the handshake
	if err == nil {
		// The callback returns false to wait for the next edge. If the end of the stream arrives with the last bytes,
		// the next write or TCP keepalive reveals it.
		pollErr := c.socket.raw.Read(func(descriptor uintptr) bool {
			err = reader.readSocket(descriptor, false)
			return err != nil
		})
		err = cmp.Or(err, pollErr)
	}
	c.closeWithCause(err)
}

// readSocket dispatches the frames that have arrived. An edge that follows a short read is kept for the caller, so
// only with hasEnded does it go on to the error that ends the stream.
func (r *connReader) readSocket(descriptor uintptr, hasEnded bool) error {
	input := acquireBuffer(socketBatchBytes)
	defer input.release()
	for {
		limit := socketBatchBytes
		if r.task.isRunning() {
			limit = maxPolledBytes
		}
		count, errno := transferNonblocking(syscall.SYS_READ, descriptor, input.data[:limit])
		switch {
		case errno == syscall.EAGAIN:
			return nil
		case errno != 0:
			return errno
		case count == 0:
			return io.EOF
		case count == limit:
			r.leavePoller()
		}
		err := r.consumeInput(input.data[:count])
		if err != nil || count < limit && !hasEnded {
			return err
		}
	}
}

func (r *connReader) consumeInput(input []byte) error {
	c := r.conn
	if !c.dropsFrame(false) {
		c.silentTicks.Store(0)
	}
	// On a slow link the peer's pings queue behind its bulk data, so progress is reported unasked.
	r.unreportedBytes += len(input)
	c.receivedBytes.Add(int64(len(input)))
	if r.unreportedBytes > 32<<10 && time.Since(r.lastPong) > probeInterval {
		r.unreportedBytes, r.lastPong = 0, time.Now()
		c.sendControl(kindPong, 0)
	}
	c.socket.input = input
	defer func() { c.socket.input = nil }()
	return r.frames.readAvailable()
}

// leavePoller precedes a long read or a wait.
func (r *connReader) leavePoller() {
	r.task.leavePoller()
	submitRequests(r.inlineRequests)
	r.inlineRequests = r.inlineRequests[:0]
}

// takeInlineRequests moves the inline requests to the end of requests.
func (r *connReader) takeInlineRequests(requests []*servedRequest) []*servedRequest {
	requests = append(requests, r.inlineRequests...)
	clear(r.inlineRequests)
	r.inlineRequests = r.inlineRequests[:0]
	return requests
}

func (r *connReader) startRequest(header frameHeader, payload []byte, grant *byteGrant) error {
	request, err := r.conn.admitRequest(header, payload, grant)
	switch {
	case request == nil:
		grant.release()
	case r.task.isRunning() && r.conn.mux.isInline(header.method) && len(r.inlineRequests) < maxInlineCountPerRead:
		r.inlineRequests = append(r.inlineRequests, request)
	default:
		handlers.Submit(request)
	}
	return err
}

func (r *connReader) dispatchFrame(header frameHeader, payload []byte) error {
	c := r.conn
	grant := c.arrivingUpload.Swap(nil)
	if c.dropsFrame(false) {
		grant.release()
		return nil
	}
	switch header.kind {
	case kindRequest:
		return r.startRequest(header, payload, grant)
	case kindResponse:
		c.completeCall(header.callID, callResult{payload: payload})
	case kindError:
		c.completeCall(header.callID, callResult{err: decodeError(payload)})
	case kindCancel:
		c.cancelRequest(header.callID)
	case kindPing:
		c.sendControl(kindPong, 0)
	case kindClock:
		r.receiveClock(header.callID)
	case kindPong:
	default:
		return fmt.Errorf("unknown frame kind %d", header.kind)
	}
	return nil
}
