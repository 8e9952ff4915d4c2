package rpc

import (
	"cmp"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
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
	// detached replaces the descriptor of TCPConn after detachFromRuntime.
	detached *os.File
	// buffersInput and buffersOutput are set once, after the handshake.
	buffersInput, buffersOutput bool
	input                       []byte // owned by the connReader

	outputMutex sync.Mutex // TLS also writes from the read loop, for alerts and key updates
	output      *buffer

	// writeUnsent is a field so that writeAvailable allocates no closure. That call owns unsent.
	writeUnsent func(descriptor uintptr) (isFinished bool)
	unsent      []byte
}

func newSocket(tcpConn *net.TCPConn, raw syscall.RawConn) *socket {
	s := &socket{TCPConn: tcpConn, raw: raw}
	s.writeUnsent = func(descriptor uintptr) bool {
		count, _ := transferNonblocking(syscall.SYS_WRITE, descriptor, s.unsent)
		s.unsent = s.unsent[count:]
		return true
	}
	return s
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

// detachFromRuntime takes the socket out of the runtime's poller, whose thread would otherwise wake for each input.
// It must precede any concurrent use. Deadlines then have no effect.
func (s *socket) detachFromRuntime() error {
	descriptor, err := s.duplicateDescriptor()
	if err != nil {
		return err
	}
	// os.NewFile polls a descriptor only if it finds it non-blocking. These calls fail only for an invalid one.
	_ = syscall.SetNonblock(descriptor, false)
	s.detached = os.NewFile(uintptr(descriptor), "socket")
	_ = syscall.SetNonblock(descriptor, true)
	s.raw, _ = s.detached.SyscallConn()
	return s.TCPConn.Close()
}

func (s *socket) duplicateDescriptor() (duplicate int, err error) {
	controlErr := s.raw.Control(func(descriptor uintptr) {
		duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	return duplicate, os.NewSyscallError("fcntl", cmp.Or(controlErr, err))
}

// Close implements net.Conn.
func (s *socket) Close() error {
	if s.detached == nil {
		return s.TCPConn.Close()
	}
	_ = s.raw.Control(func(descriptor uintptr) {
		_ = unix.Shutdown(int(descriptor), unix.SHUT_RDWR) // ends writeAll, which has its own descriptor
	})
	return s.detached.Close()
}

// writeAvailable writes as much of data as the kernel accepts at once, and returns the rest. An
// error leaves all of data, for writeAll to report. One goroutine at a time may call it.
func (s *socket) writeAvailable(data []byte) []byte {
	s.unsent = data
	_ = s.raw.Write(s.writeUnsent)
	data, s.unsent = s.unsent, nil
	return data
}

// writeAll blocks until the kernel has accepted data.
func (s *socket) writeAll(data []byte) error {
	var destination interface {
		io.Writer
		SetWriteDeadline(time.Time) error
	} = s.TCPConn
	if s.detached != nil {
		descriptor, err := s.duplicateDescriptor()
		if err != nil {
			return err
		}
		polled := os.NewFile(uintptr(descriptor), "socket")
		defer polled.Close()
		destination = polled
	}
	_ = destination.SetWriteDeadline(time.Now().Add(writeTimeout))
	_, err := destination.Write(data)
	_ = destination.SetWriteDeadline(time.Time{})
	return err
}

// transferNonblocking calls read or write. The descriptor never blocks, so the call bypasses the
// scheduler, which would otherwise wake its monitor thread in an idle process.
func transferNonblocking(trap, descriptor uintptr, data []byte) (int, syscall.Errno) {
	for {
		count, _, errno := syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))),
			uintptr(len(data)))
		if errno == 0 {
			return int(count), 0
		}
		if errno != syscall.EINTR {
			return 0, errno
		}
	}
}
