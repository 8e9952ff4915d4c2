package rpc

import (
	"io"
	"net"
	"sync"
	"syscall"
	"time"
	"unsafe"
)

const (
	socketBatchBytes = 256 << 10
	// writeTimeout closes a connection whose peer does not accept one batch.
	writeTimeout = 30 * time.Second
)

// socket is the transport below TLS. After the handshake TLS reads and writes only memory, and the
// connection moves those bytes itself. One system call then carries many TLS records, and a sender
// never blocks on a slow peer.
type socket struct {
	*net.TCPConn
	raw syscall.RawConn
	// buffersInput and buffersOutput are set once, after the handshake.
	buffersInput, buffersOutput bool
	input                       []byte // owned by the read loop

	outputMutex sync.Mutex // TLS also writes from the read loop, for alerts and key updates
	output      *buffer
}

// Read implements net.Conn. crypto/tls resumes after a temporary error such as EAGAIN.
func (s *socket) Read(destination []byte) (int, error) {
	if !s.buffersInput {
		return s.readBlocking(destination)
	}
	if len(s.input) == 0 {
		return 0, syscall.EAGAIN
	}
	count := copy(destination, s.input)
	s.input = s.input[count:]
	return count, nil
}

func (s *socket) readBlocking(destination []byte) (count int, err error) {
	var errno syscall.Errno
	err = s.raw.Read(func(descriptor uintptr) bool {
		count, errno = transferNonblocking(syscall.SYS_READ, descriptor, destination)
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, errno
	case count == 0:
		return 0, io.EOF
	}
	return count, nil
}

// Write implements net.Conn. It fails unless the writer has supplied an output buffer.
func (s *socket) Write(record []byte) (int, error) {
	if !s.buffersOutput {
		return s.TCPConn.Write(record)
	}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if s.output == nil {
		return 0, io.ErrClosedPipe
	}
	s.output.data = append(s.output.data, record...)
	return len(record), nil
}

func (s *socket) setOutput(output *buffer) {
	s.outputMutex.Lock()
	s.output = output
	s.outputMutex.Unlock()
}

// readUntilError calls consume, which must read until EAGAIN, whenever input has arrived.
func (s *socket) readUntilError(consume func() error) error {
	var err error
	// The callback returns false to wait for the next edge. The poller keeps an edge that arrives
	// in between, so a short read needs no second read that returns EAGAIN. If the end of the stream
	// arrives with the last bytes, the next write or TCP keepalive reveals it.
	pollErr := s.raw.Read(func(descriptor uintptr) bool {
		input := acquireBuffer(socketBatchBytes)
		defer input.release()
		for count := socketBatchBytes; count == socketBatchBytes && err == nil; {
			var errno syscall.Errno
			count, errno = transferNonblocking(syscall.SYS_READ, descriptor, input.data[:socketBatchBytes])
			switch {
			case errno == syscall.EAGAIN:
			case errno != 0:
				err = errno
			case count == 0:
				err = io.EOF
			default:
				s.input = input.data[:count]
				err = consume()
				s.input = nil
			}
		}
		return err != nil
	})
	if err != nil {
		return err
	}
	return pollErr
}

// writeAvailable writes as much of data as the kernel accepts at once, and returns the rest. An
// error leaves all of data, for writeAll to report.
func (s *socket) writeAvailable(data []byte) []byte {
	_ = s.raw.Write(func(descriptor uintptr) bool {
		count, _ := transferNonblocking(syscall.SYS_WRITE, descriptor, data)
		data = data[count:]
		return true
	})
	return data
}

// writeAll blocks until the kernel has accepted data.
func (s *socket) writeAll(data []byte) error {
	_ = s.SetWriteDeadline(time.Now().Add(writeTimeout))
	_, err := s.TCPConn.Write(data)
	_ = s.SetWriteDeadline(time.Time{})
	return err
}

// transferNonblocking calls read or write. The descriptor never blocks, so the call bypasses the
// scheduler, which would otherwise wake its monitor thread in an idle process.
func transferNonblocking(trap, descriptor uintptr, data []byte) (int, syscall.Errno) {
	for {
		count, _, errno := syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
		if errno == 0 {
			return int(count), 0
		}
		if errno != syscall.EINTR {
			return 0, errno
		}
	}
}
