package http1

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// inputState is what the last read showed about the kernel's buffer.
type inputState uint8

const (
	inputUnknown inputState = iota
	// inputDrained follows a short read. More bytes cause an event, but the end of the stream may have arrived.
	inputDrained
	// inputEmpty follows EAGAIN. Any change causes an event.
	inputEmpty
)

// socket is a non-blocking connection. One goroutine at a time, its owner, reads or writes it.
type socket struct {
	descriptor int
	poller     *poller
	// wake holds a token after an event. A token can be spurious.
	wake chan struct{}
	// deadline is the poller's uptime at which the owner's wait ends, or 0 while it does not wait.
	deadline            atomic.Int64
	isHungUp, isStopped atomic.Bool
	input               inputState
}

// openSocket moves connection from the Go runtime's poller to p, and closes it.
func openSocket(p *poller, connection *net.TCPConn) (*socket, error) {
	defer connection.Close()
	raw, err := connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{poller: p, wake: make(chan struct{}, 1)}
	controlError := raw.Control(func(descriptor uintptr) {
		s.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err != nil || controlError != nil {
		return nil, errors.Join(err, controlError)
	}
	err = p.addSocket(s)
	if err != nil {
		p.closeSocket(s)
		return nil, err
	}
	return s, nil
}

func (s *socket) wakeOwner() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *socket) getDeadline(timeout time.Duration) time.Duration {
	return s.poller.getUptime() + timeout
}

func (s *socket) waitForEvent(deadline time.Duration) error {
	s.deadline.Store(int64(deadline))
	if !s.isStopped.Load() {
		<-s.wake
	}
	s.deadline.Store(0)
	s.input = inputUnknown
	if s.poller.getUptime() > deadline {
		return os.ErrDeadlineExceeded
	}
	return nil
}

// waitForInput returns once a read can succeed, which spares the read that would fail with EAGAIN.
func (s *socket) waitForInput(deadline time.Duration) error {
	if s.input == inputEmpty || s.input == inputDrained && !s.isHungUp.Load() {
		return s.waitForEvent(deadline)
	}
	return nil
}

// readAvailable returns 0 and no error if the kernel has no input. buffer is not empty.
func (s *socket) readAvailable(buffer []byte) (int, error) {
	if s.isStopped.Load() {
		return 0, net.ErrClosed
	}
	count, errno := receiveBytes(s.descriptor, buffer)
	switch {
	case errno == unix.EAGAIN:
		s.input = inputEmpty
		return 0, nil
	case errno != 0:
		return 0, errno
	case count == 0:
		return 0, io.EOF
	}
	s.input = inputUnknown
	if count < len(buffer) {
		s.input = inputDrained
	}
	return count, nil
}

// sendBuffers sends first and second, and fails after IdleTimeout without progress.
func (s *socket) sendBuffers(first, second []byte) error {
	for deadline := time.Duration(0); len(first)+len(second) > 0; {
		if s.isStopped.Load() {
			return net.ErrClosed
		}
		count, errno := sendBytes(s.descriptor, first, second)
		if errno == 0 {
			firstCount := min(count, len(first))
			first, second, deadline = first[firstCount:], second[count-firstCount:], 0
			continue
		}
		if errno != unix.EAGAIN {
			return errno
		}
		if deadline == 0 {
			deadline = s.getDeadline(IdleTimeout)
		}
		err := s.waitForEvent(deadline)
		if err != nil {
			return err
		}
	}
	return nil
}
