package bucket

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	// maxIdleTime is below the idle timeout of any known store, so that a write rarely meets a
	// closing connection, which would leave its outcome unknown.
	maxIdleTime = 4 * time.Second
	// maxIdleCount exceeds the concurrency of a gateway. Below that, each burst of requests would
	// close connections and open new ones, until no ephemeral port is left.
	maxIdleCount = 8192
	// maxResponseBytes bounds a response body without request.expectedBytes.
	maxResponseBytes = 256 << 20
	// maxCoalescedBytes is the largest request body that is copied, to share a TLS record with the head.
	maxCoalescedBytes = 16 << 10
)

// connectionPool is an HTTP/1.1 client that does all I/O in the calling goroutine. Unlike
// http.Transport it has no goroutines per connection, and it tells whether a request was sent.
type connectionPool struct {
	dialer

	mutex sync.Mutex
	idle  []*connection // least recently used first
}

type connection struct {
	net.Conn
	socket     *watchedSocket
	rawSocket  syscall.RawConn
	reader     *bufio.Reader
	head       []byte // request line and headers of the next request
	idleSince  time.Time
	isReusable bool
	// serverTime is kept per connection because the servers behind one address can disagree.
	serverTime *timeSample
}

// acquire returns a connection that the caller must release. hedge may be nil.
func (p *connectionPool) acquire(ctx context.Context, hedge *hedge) (*connection, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	for idle := p.popIdle(); idle != nil; idle = p.popIdle() {
		if time.Since(idle.idleSince) < maxIdleTime && idle.isOpen() {
			return idle, nil
		}
		idle.Close()
	}
	return p.dial(hedge.startTimer(ctx))
}

func (p *connectionPool) popIdle() *connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 0 {
		return nil
	}
	last := p.idle[len(p.idle)-1]
	p.idle[len(p.idle)-1] = nil // The array would retain the buffers of a closed connection.
	p.idle = p.idle[:len(p.idle)-1]
	return last
}

func (p *connectionPool) release(released *connection) {
	if !released.isReusable {
		released.Close()
		return
	}
	released.idleSince = time.Now()
	var evicted *connection
	p.mutex.Lock()
	p.idle = append(p.idle, released)
	if len(p.idle) > maxIdleCount || released.idleSince.Sub(p.idle[0].idleSince) > maxIdleTime {
		evicted, p.idle[0] = p.idle[0], nil
		p.idle = p.idle[1:]
	}
	p.mutex.Unlock()
	if evicted != nil {
		evicted.Close()
	}
}

func (p *connectionPool) closeIdle() {
	for idle := p.popIdle(); idle != nil; idle = p.popIdle() {
		idle.Close()
	}
}

// isOpen reports whether the server has neither closed the idle connection nor written to it.
func (c *connection) isOpen() bool {
	var peekErr error
	err := c.rawSocket.Control(func(descriptor uintptr) {
		var buffer [1]byte
		_, peekErr = unix.Read(int(descriptor), buffer[:])
	})
	return err == nil && errors.Is(peekErr, unix.EAGAIN) && c.reader.Buffered() == 0
}

// exchange sends c.head and the body of request, and reads the response.
func (c *connection) exchange(
	ctx context.Context, request *request, timeout time.Duration, hedge *hedge,
) (*response, error) {
	c.socket.beginExchange(ctx, hedge, timeout)
	if request.operation.canReportProgress() {
		c.socket.progressTimeout = timeout
	}
	// A server may refuse a request and close before it has read the body, so a response is
	// read even after a write error.
	writeErr := c.writeRequest(request)
	response, isReusable, err := c.readResponse(request)
	c.isReusable = c.socket.endExchange() && isReusable && writeErr == nil
	if err != nil {
		return nil, cmp.Or(ctx.Err(), writeErr, err)
	}
	return response, nil
}

func (c *connection) writeRequest(request *request) error {
	if request.countBodyBytes() > maxCoalescedBytes {
		c.socket.startWatch()
		buffers := append(net.Buffers{c.head}, request.body...)
		_, err := buffers.WriteTo(c.Conn)
		return err
	}
	for _, segment := range request.body {
		c.head = append(c.head, segment...)
	}
	_, err := c.Write(c.head)
	return err
}

// headRequest tells http.ReadResponse that the response has no body.
var headRequest = &http.Request{Method: http.MethodHead}

func (c *connection) readResponse(request *request) (result *response, isReusable bool, err error) {
	_, err = c.reader.Peek(1)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return nil, false, err
	}
	var body io.Reader = c.reader
	head, isReusable := readPlainHead(c.reader)
	if !isReusable {
		parsed, err := c.readOtherHead(request)
		if err != nil {
			return nil, false, err
		}
		head = plainHead{parsed.StatusCode, newHeaderList(parsed.Header), parsed.ContentLength}
		body, isReusable = parsed.Body, !parsed.Close
	}
	result = &response{httpStatus: head.httpStatus, header: head.header, headerTime: clock.Now()}
	if request.operation.method != http.MethodHead {
		result.body, err = readBody(&head, body, request)
	}
	if err != nil {
		return nil, false, err
	}
	// MinIO closes the connection without notice after it has refused a request with a body.
	isRefusedUpload := head.httpStatus >= http.StatusMultipleChoices && len(request.body) > 0
	return result, isReusable && !isRefusedUpload, nil
}

// readOtherHead reads a head that is no plainHead, and skips informational ones.
func (c *connection) readOtherHead(request *request) (*http.Response, error) {
	var original *http.Request
	if request.operation.method == http.MethodHead {
		original = headRequest
	}
	parsed, err := http.ReadResponse(c.reader, original)
	for err == nil && parsed.StatusCode < http.StatusOK {
		parsed, err = http.ReadResponse(c.reader, original)
	}
	return parsed, err
}

func readBody(head *plainHead, body io.Reader, request *request) ([]byte, error) {
	switch {
	case request.expectedBytes != 0 && head.httpStatus < http.StatusMultipleChoices:
		if head.contentLength != int64(request.expectedBytes) {
			return nil, fmt.Errorf("response has %d bytes, expected %d", head.contentLength, request.expectedBytes)
		}
		if request.reserveBuffer != nil {
			request.reserveBuffer()
		}
	case body == http.NoBody || head.contentLength == 0:
		return nil, nil
	case head.contentLength > maxResponseBytes:
		return nil, fmt.Errorf("response has %d bytes, the limit is %d", head.contentLength, maxResponseBytes)
	case head.contentLength < 0:
		return io.ReadAll(http.MaxBytesReader(nil, io.NopCloser(body), maxResponseBytes))
	}
	destination := make([]byte, head.contentLength)
	_, err := io.ReadFull(body, destination)
	return destination, err
}
