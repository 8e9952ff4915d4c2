package http1

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// From minBatchedRate events per second, the poller looks for events once in each batchInterval. A client's
	// write then wakes no thread, and one wake-up serves several requests. See journal/decisions/store-front-end.md.
	minBatchedRate = 1500
	batchInterval  = time.Millisecond
	rateWindow     = 100 * time.Millisecond

	// timeoutResolution is the time by which a timeout can be late.
	timeoutResolution = 500 * time.Millisecond
	maxEventCount     = 512
)

// poller wakes the goroutines of sockets. It replaces the Go runtime's poller, which wakes a thread for each event.
type poller struct {
	epoll int
	// stopSignal is an eventfd that becomes readable when the server stops.
	stopSignal int
	startTime  time.Time

	mutex sync.Mutex
	// sockets is indexed by descriptor.
	sockets map[int32]*socket
}

func newPoller() (*poller, error) {
	p := &poller{startTime: time.Now(), sockets: map[int32]*socket{}}
	var epollError, signalError error
	p.epoll, epollError = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.stopSignal, signalError = unix.Eventfd(0, unix.EFD_CLOEXEC)
	err := errors.Join(epollError, signalError, p.watchDescriptor(p.stopSignal, unix.EPOLLIN))
	if err != nil {
		p.close()
		return nil, fmt.Errorf("create an epoll instance: %w", err)
	}
	return p, nil
}

func (p *poller) close() {
	unix.Close(p.epoll)
	unix.Close(p.stopSignal)
}

func (p *poller) getUptime() time.Duration { return time.Since(p.startTime) }

func (p *poller) watchDescriptor(descriptor int, events uint32) error {
	event := &unix.EpollEvent{Events: events, Fd: int32(descriptor)}
	return unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, descriptor, event)
}

func (p *poller) addSocket(s *socket) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sockets[int32(s.descriptor)] = s
	return p.watchDescriptor(s.descriptor, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP|unix.EPOLLET)
}

// closeSocket holds the mutex, because a new socket can get the same descriptor at once.
func (p *poller) closeSocket(s *socket) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.sockets, int32(s.descriptor))
	unix.Close(s.descriptor)
}

// run delivers events and timeouts until ctx ends.
func (p *poller) run(ctx context.Context) {
	var signalling sync.WaitGroup
	defer signalling.Wait()
	signalling.Go(func() {
		<-ctx.Done()
		_, _ = unix.Write(p.stopSignal, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // Without it, the wait ends at its timeout.
	})
	events := make([]unix.EpollEvent, maxEventCount)
	var windowStart, lastTimeoutCheck time.Duration
	for eventCount, isBatching := 0, false; ctx.Err() == nil; {
		count := p.waitForEvents(events, isBatching)
		p.deliverEvents(events[:count])
		eventCount += count
		now := p.getUptime()
		if now-windowStart >= rateWindow {
			isBatching = float64(eventCount) >= minBatchedRate*(now-windowStart).Seconds()
			windowStart, eventCount = now, 0
		}
		if now-lastTimeoutCheck >= timeoutResolution {
			p.wakeExpiredSockets(now)
			lastTimeoutCheck = now
		}
	}
}

func (p *poller) waitForEvents(events []unix.EpollEvent, isBatching bool) int {
	if isBatching {
		time.Sleep(batchInterval)
		return pollEvents(p.epoll, events)
	}
	runtime.Gosched() // The woken goroutines would otherwise wait for the processor of this blocked thread.
	count, _ := unix.EpollWait(p.epoll, events, int(timeoutResolution.Milliseconds()))
	return max(count, 0) // The only possible error is EINTR.
}

func (p *poller) deliverEvents(events []unix.EpollEvent) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, event := range events {
		s := p.sockets[event.Fd]
		if s == nil {
			continue
		}
		if event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
			s.isHungUp.Store(true)
		}
		s.wakeOwner()
	}
}

func (p *poller) wakeExpiredSockets(now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, s := range p.sockets {
		deadline := time.Duration(s.deadline.Load())
		if deadline != 0 && now > deadline {
			s.wakeOwner()
		}
	}
}

// stopSockets makes every current and later read and write of the existing sockets fail.
func (p *poller) stopSockets() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, s := range p.sockets {
		s.isStopped.Store(true)
		s.wakeOwner()
	}
}
