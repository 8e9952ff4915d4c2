package replication

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync/atomic"

	"github.com/tinylib/msgp/msgp"

	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	maxQueuedFrames = 4096
	maxSpareBuffers = 4
	readBufferBytes = 16 << 10
	maxRecordBytes  = 16 << 20
	// maxInlineFrameBytes bounds the time that the loop spends on encryption and copying.
	maxInlineFrameBytes = 64 << 10
)

// nonblockingWriter is optionally implemented by the streams of Config.Dial. It spares small frames
// the hand-off to the writer goroutine.
type nonblockingWriter interface {
	// TryWrite sends all of data and returns true, or sends nothing. It does not retain data.
	TryWrite(data []byte) bool
}

// connection is a stream to a peer. After the hellos it carries frames, or one snapshot from the dialer.
type connection struct {
	stream net.Conn
	reader *bufio.Reader
	ctx    context.Context
	// close does not block, unlike the Close of a TLS stream.
	close  context.CancelFunc
	frames chan []byte
	spare  chan []byte
	// queuedCount includes the frame that writeFrames is writing.
	queuedCount atomic.Int32
}

func newConnection(ctx context.Context, stream net.Conn) *connection {
	c := &connection{stream: stream, reader: bufio.NewReaderSize(stream, readBufferBytes)}
	c.ctx, c.close = context.WithCancel(ctx)
	context.AfterFunc(c.ctx, func() { stream.Close() })
	return c
}

// getBuffer returns an empty frame.
func (c *connection) getBuffer() []byte {
	select {
	case buffer := <-c.spare:
		return buffer[:frameHeaderBytes]
	default:
		return make([]byte, frameHeaderBytes, 1024)
	}
}

func (c *connection) recycleBuffer(frame []byte) {
	if cap(frame) <= 2*maxMessageBytes {
		select {
		case c.spare <- frame:
		default:
		}
	}
}

// sendFrame takes ownership of frame without blocking. It returns false if the queue is full.
func (c *connection) sendFrame(frame []byte) bool {
	writer, canTry := c.stream.(nonblockingWriter)
	if canTry && len(frame) <= maxInlineFrameBytes && c.queuedCount.Load() == 0 && writer.TryWrite(frame) {
		c.recycleBuffer(frame)
		return true
	}
	c.queuedCount.Add(1)
	select {
	case c.frames <- frame:
		return true
	default:
		return false
	}
}

func (c *connection) writeFrames() {
	defer c.close()
	for {
		select {
		case frame := <-c.frames:
			if _, err := c.stream.Write(frame); err != nil {
				return
			}
			c.queuedCount.Add(-1)
			c.recycleBuffer(frame)
		case <-c.ctx.Done():
			return
		}
	}
}

// readBlock reads a length and that many bytes, into a new buffer.
func (c *connection) readBlock(maxBytes uint32) ([]byte, error) {
	prefix, err := c.reader.Peek(lengthBytes)
	if err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(prefix)
	if length > maxBytes {
		return nil, fmt.Errorf("a block of %d bytes exceeds the limit of %d", length, maxBytes)
	}
	block := make([]byte, lengthBytes+length)
	_, err = io.ReadFull(c.reader, block)
	return block[lengthBytes:], err
}

func (c *connection) writeRecord(record wire.Message) error {
	block := wire.Append(make([]byte, lengthBytes), record)
	binary.LittleEndian.PutUint32(block, uint32(len(block)-lengthBytes))
	_, err := c.stream.Write(block)
	return err
}

func readRecord[T any](c *connection) (*T, error) {
	block, err := c.readBlock(maxRecordBytes)
	if err != nil {
		return nil, err
	}
	// Skip proves that every array has the elements that its header claims, before Decode allocates them.
	if _, err := msgp.Skip(block); err != nil {
		return nil, fmt.Errorf("malformed record: %w", err)
	}
	return wire.Decode[T](block)
}
