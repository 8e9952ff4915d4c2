package bench

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// socketTimeout bounds each system call on a connection, and maxIdleTime is below the store's idle timeout.
	socketTimeout = 10 * time.Second
	maxIdleTime   = 4 * time.Second
	// responseBufferBytes holds most responses of the claims workload, which then take one read.
	responseBufferBytes = 32 << 10
	maxBodyBytes        = 256 << 20
)

// blockingPool holds the idle connections to one address. The concurrency of its users bounds their number.
type blockingPool struct {
	address string

	mutex sync.Mutex
	idle  []*blockingConnection
}

// blockingConnection is an HTTP/1.1 connection whose socket the runtime's poller does not watch.
type blockingConnection struct {
	socket blockingSocket
	reader *bufio.Reader
	// head has the request line and the headers of the next request.
	head       []byte
	signingKey signingKey
	isReusable bool
	idleSince  time.Time
}

func (p *blockingPool) acquireConnection() (*blockingConnection, error) {
	for idle := p.popIdle(); idle != nil; idle = p.popIdle() {
		if time.Since(idle.idleSince) < maxIdleTime {
			return idle, nil
		}
		idle.socket.closeSocket()
	}
	socket, err := dialSocket(p.address)
	if err != nil {
		return nil, err
	}
	return &blockingConnection{socket: socket, reader: bufio.NewReaderSize(socket, responseBufferBytes)}, nil
}

func (p *blockingPool) releaseConnection(released *blockingConnection) {
	if !released.isReusable {
		released.socket.closeSocket()
		return
	}
	released.idleSince = time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, released)
}

func (p *blockingPool) popIdle() (last *blockingConnection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) > 0 {
		last, p.idle = p.idle[len(p.idle)-1], p.idle[:len(p.idle)-1]
	}
	return last
}

func (p *blockingPool) closeIdle() {
	for idle := p.popIdle(); idle != nil; idle = p.popIdle() {
		idle.socket.closeSocket()
	}
}

// exchangeRequest sends c.head and body. It returns the response's body in the memory of buffer if it fits.
func (c *blockingConnection) exchangeRequest(body, buffer []byte) (httpStatus int, _ []byte, err error) {
	c.isReusable = false
	err = c.socket.writeBuffers(c.head, body)
	if err != nil {
		return 0, nil, err
	}
	httpStatus, length, isLast, err := c.readHead()
	if err != nil {
		return 0, nil, err
	}
	buffer = slices.Grow(buffer[:0], length)[:length]
	_, err = io.ReadFull(c.reader, buffer)
	c.isReusable = err == nil && !isLast
	return httpStatus, buffer, err
}

// readHead requires a Content-Length. isLast means that the server closes the connection after the response.
func (c *blockingConnection) readHead() (httpStatus, length int, isLast bool, err error) {
	line, err := c.reader.ReadSlice('\n')
	if err != nil {
		return 0, 0, false, err
	}
	_, line, _ = bytes.Cut(line, []byte(" "))
	httpStatus, err = strconv.Atoi(string(line[:min(len(line), len("200"))]))
	for length = -1; err == nil; {
		line, err = c.reader.ReadSlice('\n')
		name, value, isHeader := bytes.Cut(line, []byte(":"))
		if err != nil || !isHeader {
			break
		}
		if bytes.EqualFold(name, []byte("Content-Length")) {
			length, err = strconv.Atoi(string(bytes.TrimSpace(value)))
		}
		isLast = isLast || bytes.EqualFold(name, []byte("Connection")) && bytes.Contains(value, []byte("close"))
	}
	if err == nil && (length < 0 || length > maxBodyBytes) {
		err = fmt.Errorf("the response has Content-Length %d, expected 0 to %d", length, maxBodyBytes)
	}
	return httpStatus, length, isLast, err
}

// blockingSocket is the descriptor of a TCP connection in blocking mode.
type blockingSocket int

func dialSocket(address string) (blockingSocket, error) {
	stream, err := net.DialTimeout("tcp", address, socketTimeout)
	if err != nil {
		return 0, err
	}
	defer stream.Close()
	raw, err := stream.(*net.TCPConn).SyscallConn()
	if err != nil {
		return 0, err
	}
	descriptor := -1
	controlErr := raw.Control(func(original uintptr) {
		descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
	})
	if controlErr != nil || err != nil {
		return 0, errors.Join(controlErr, err)
	}
	timeout := unix.NsecToTimeval(socketTimeout.Nanoseconds())
	err = errors.Join(unix.SetNonblock(descriptor, false),
		unix.SetsockoptTimeval(descriptor, unix.SOL_SOCKET, unix.SO_RCVTIMEO, &timeout),
		unix.SetsockoptTimeval(descriptor, unix.SOL_SOCKET, unix.SO_SNDTIMEO, &timeout))
	if err != nil {
		return 0, errors.Join(err, unix.Close(descriptor))
	}
	return blockingSocket(descriptor), nil
}

// Read implements io.Reader.
func (s blockingSocket) Read(buffer []byte) (int, error) {
	for {
		count, err := unix.Read(int(s), buffer)
		switch {
		case errors.Is(err, unix.EINTR):
		case err == nil && count == 0:
			return 0, io.EOF
		default:
			return max(count, 0), err
		}
	}
}

func (s blockingSocket) writeBuffers(head, body []byte) error {
	for len(head)+len(body) > 0 {
		count, err := unix.Writev(int(s), [][]byte{head, body})
		if err != nil && !errors.Is(err, unix.EINTR) {
			return err
		}
		count = max(count, 0)
		head, body = head[min(count, len(head)):], body[max(count-len(head), 0):]
	}
	return nil
}

func (s blockingSocket) closeSocket() { _ = unix.Close(int(s)) }
