package http1

import (
	"bytes"
	"errors"
	"io"
	"strconv"
	"sync"
	"time"
)

// bufferBytes holds most requests whole, so that one system call reads them.
const bufferBytes = 64 << 10

// buffers is shared by all connections. One holds a buffer only while it has unread input, so the same few buffers
// stay in the processor's cache.
var buffers = sync.Pool{New: func() any { return new([bufferBytes]byte) }}

var (
	errHeaderTooLarge = errors.New("the header exceeds " + strconv.Itoa(maxHeaderBytes) + " bytes")
	errMalformedChunk = errors.New("the chunked body is malformed")
)

// reader buffers the input of a socket.
type reader struct {
	socket *socket
	buffer *[bufferBytes]byte
	// Invariant: unread is a part of buffer, which is nil while unread is empty.
	unread []byte
}

func (r *reader) discardBytes(count int) {
	r.unread = r.unread[count:]
	if len(r.unread) == 0 && r.buffer != nil {
		buffers.Put(r.buffer)
		r.buffer, r.unread = nil, nil
	}
}

// fillBuffer adds at least one byte to unread, which is shorter than the buffer.
func (r *reader) fillBuffer(deadline time.Duration) error {
	for {
		err := r.socket.waitForInput(deadline)
		if err != nil {
			return err
		}
		if r.buffer == nil {
			r.buffer = buffers.Get().(*[bufferBytes]byte)
		}
		keptCount := copy(r.buffer[:], r.unread)
		count, err := r.socket.readAvailable(r.buffer[keptCount:])
		r.unread = r.buffer[:keptCount+count]
		if count > 0 {
			return nil
		}
		r.discardBytes(0)
		if err != nil {
			return err
		}
	}
}

// readBytes reads at least one byte into destination, which is not empty.
func (r *reader) readBytes(destination []byte) (count int, err error) {
	if len(r.unread) > 0 {
		count = copy(destination, r.unread)
		r.discardBytes(count)
		return count, nil
	}
	for deadline := r.socket.getDeadline(IdleTimeout); count == 0 && err == nil; {
		err = r.socket.waitForInput(deadline)
		if err == nil {
			count, err = r.socket.readAvailable(destination)
		}
	}
	return count, err
}

// readLines returns one line or, if untilEmpty is set, all lines up to and including an empty one.
func (r *reader) readLines(untilEmpty bool) (string, error) {
	var deadline time.Duration
	for end := 0; ; {
		length := bytes.IndexByte(r.unread[end:min(len(r.unread), maxHeaderBytes)], '\n') + 1
		end += length
		if length > 0 && (!untilEmpty || length == 1 || length == 2 && r.unread[end-2] == '\r') {
			text := string(r.unread[:end])
			r.discardBytes(end)
			return text, nil
		}
		if length > 0 {
			continue
		}
		if len(r.unread) >= maxHeaderBytes {
			return "", errHeaderTooLarge
		}
		if deadline == 0 {
			deadline = r.socket.getDeadline(IdleTimeout)
		}
		err := r.fillBuffer(deadline)
		if err != nil {
			return "", convertEOF(err)
		}
	}
}

func convertEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
