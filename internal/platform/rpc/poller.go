package rpc

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

// A host's request usually finds its gateway's threads asleep, and waking one to read it and another to serve it costs
// more than a lookup does. So one goroutine, the poller, reads the connections of all hosts and serves their inline
// requests itself. See journal/decisions/host-poller.md.
//
// The poller runs one task at a time: a read of one connection, or one request. A task that waits must not delay the
// other hosts, so another goroutine then becomes the poller, and the task keeps the former one.

const (
	maxEventCount = 256
	// stallInterval is the period of the watchdog, which replaces a poller that it finds twice in one task.
	stallInterval = 2 * time.Millisecond
	// inlineBudget is the time after which the remaining requests of a batch go to workers, and so to other cores.
	inlineBudget = 2 * time.Millisecond
	// pacingInterval is the least time between two polls while pacedConnCount connections are active within
	// activityWindow. Fewer hosts can be waiting for each reply before their next request, so they are never delayed.
	pacingInterval = 350 * time.Microsecond
	pacedConnCount = 48
	activityWindow = 20 * time.Millisecond
	// stopEventID is that of poller.stopEvent. The ids of connections start at 1.
	stopEventID = 0
)

type poller struct {
	// urgentEpoll has the connections whose input ends the pause of a paced poller.
	epoll, urgentEpoll, stopEvent int
	goroutines                    *workqueue.Pool[struct{}]
	stopped                       chan struct{}
	// sequence is odd during a task. Whoever makes it even again is the poller.
	sequence       atomic.Uint64
	isWatched      atomic.Bool
	watchdogSignal chan struct{}

	mutex  sync.Mutex
	conns  map[int32]*polledConn
	lastID int32

	// The poller owns the remaining fields.
	events       [maxEventCount]unix.EpollEvent
	ready        []unix.EpollEvent
	requests     []*servedRequest
	requestIndex int
	pollTime     time.Time
	activity     connActivity
}

// pollerTask identifies a task. The zero value is work that does not run on the poller.
type pollerTask struct {
	poller   *poller
	sequence uint64
}

// isRunning reports whether the task still occupies the poller.
func (t pollerTask) isRunning() bool {
	return t.poller != nil && t.poller.sequence.Load() == t.sequence
}

// finish reports whether the caller is the poller from now on.
func (t pollerTask) finish() bool {
	return t.poller != nil && t.poller.sequence.CompareAndSwap(t.sequence, t.sequence+1)
}

// leavePoller lets the task wait. Any goroutine may call it at any time.
func (t pollerTask) leavePoller() {
	if t.finish() {
		t.poller.goroutines.Submit(struct{}{})
	}
}

func startPoller() (*poller, error) {
	p := &poller{stopped: make(chan struct{}), watchdogSignal: make(chan struct{}, 1), conns: map[int32]*polledConn{}}
	var errs [4]error
	p.epoll, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.urgentEpoll, errs[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.stopEvent, errs[2] = unix.Eventfd(0, unix.EFD_CLOEXEC)
	errs[3] = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, p.stopEvent, &unix.EpollEvent{Events: unix.EPOLLIN})
	err := cmp.Or(errs[:]...)
	if err != nil {
		p.closeDescriptors() // A failed call has returned -1.
		return nil, fmt.Errorf("create the descriptors of the poller: %w", err)
	}
	p.goroutines = workqueue.NewPool(workqueue.Unlimited, maxIdleWorkers, func(struct{}) { p.run() })
	p.goroutines.Submit(struct{}{})
	go p.runWatchdog()
	return p, nil
}

// stop must follow the return of every call of serveConn.
func (p *poller) stop() {
	_, _ = unix.Write(p.stopEvent, []byte{1, 0, 0, 0, 0, 0, 0, 1}) // Any value but 0 is accepted.
	<-p.stopped
	p.goroutines.Close()
	p.closeDescriptors()
}

func (p *poller) closeDescriptors() {
	_ = unix.Close(p.epoll)
	_ = unix.Close(p.urgentEpoll)
	_ = unix.Close(p.stopEvent)
}

// run returns once another goroutine is the poller, or after stop.
func (p *poller) run() {
	for isPoller := true; isPoller; {
		switch {
		case len(p.ready) > 0:
			isPoller = p.readNextConn()
		case p.requestIndex < len(p.requests):
			isPoller = p.serveNextRequest()
		default:
			p.awaitEvents()
		}
	}
}

func (p *poller) beginTask() pollerTask {
	task := pollerTask{p, p.sequence.Add(1)}
	if !p.isWatched.Load() && p.isWatched.CompareAndSwap(false, true) {
		p.watchdogSignal <- struct{}{}
	}
	return task
}

func (p *poller) awaitEvents() {
	p.requests, p.requestIndex = p.requests[:0], 0
	if delay := pacingInterval - time.Since(p.pollTime); delay > 0 && p.activity.isPaced {
		urgent := []unix.PollFd{{Fd: int32(p.urgentEpoll), Events: unix.POLLIN}}
		_, _ = unix.Ppoll(urgent, new(unix.NsecToTimespec(int64(delay))), nil) // A runtime timer can be 1 ms late.
	}
	count, _ := unix.EpollWait(p.epoll, p.events[:], -1) // It fails only with EINTR.
	p.ready, p.pollTime = p.events[:max(count, 0)], time.Now()
	p.activity.advanceWindow(p.pollTime)
}

func (p *poller) readNextConn() (isPoller bool) {
	event := p.ready[0]
	p.ready = p.ready[1:]
	if event.Fd == stopEventID {
		close(p.stopped)
		return false
	}
	p.mutex.Lock()
	polled := p.conns[event.Fd]
	p.mutex.Unlock()
	if polled == nil {
		return true
	}
	p.activity.recordInput(polled)
	polled.expireUrgency()
	if !polled.addEvent(event.Events) {
		return true
	}
	var storage [maxInlineCountPerRead]*servedRequest
	task := p.beginTask()
	requests := polled.readInput(task, storage[:0])
	if !task.finish() {
		submitRequests(requests)
		return false
	}
	p.requests = append(p.requests, requests...)
	return true
}

func (p *poller) serveNextRequest() (isPoller bool) {
	remaining := p.requests[p.requestIndex:]
	if time.Since(p.pollTime) > inlineBudget {
		submitRequests(remaining)
		p.requestIndex = len(p.requests)
		return true
	}
	request := remaining[0]
	remaining[0] = nil
	p.requestIndex++
	request.task = p.beginTask()
	request.conn.serveRequest(request)
	return request.task.finish()
}

// submitRequests passes requests to workers, and clears the slice.
func submitRequests(requests []*servedRequest) {
	for _, request := range requests {
		handlers.Submit(request)
	}
	clear(requests)
}

// runWatchdog covers the waits that no context shows, such as those for a mutex or the disk. It sleeps while the
// poller does.
func (p *poller) runWatchdog() {
	for {
		select {
		case <-p.stopped:
			return
		case <-p.watchdogSignal:
		}
		for p.watchInterval() {
		}
	}
}

// watchInterval reports whether the watchdog must continue without a signal.
func (p *poller) watchInterval() bool {
	sequence := p.sequence.Load()
	time.Sleep(stallInterval)
	if sequence%2 == 1 {
		pollerTask{p, sequence}.leavePoller()
	}
	p.isWatched.Store(false) // A task that begins from here on either changes the next reading or sends a signal.
	return p.sequence.Load() != sequence && p.isWatched.CompareAndSwap(false, true)
}

// connActivity counts the connections that have had input in the current window.
type connActivity struct {
	windowStart time.Time
	window      uint64
	connCount   int
	// isPaced describes the previous window.
	isPaced bool
}

func (a *connActivity) advanceWindow(now time.Time) {
	if elapsed := now.Sub(a.windowStart); elapsed >= activityWindow {
		isPaced := a.connCount >= pacedConnCount && elapsed < 2*activityWindow
		*a = connActivity{windowStart: now, window: a.window + 1, isPaced: isPaced}
	}
}

func (a *connActivity) recordInput(polled *polledConn) {
	if polled.activeWindow != a.window {
		polled.activeWindow = a.window
		a.connCount++
	}
}
