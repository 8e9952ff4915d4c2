package rpc

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	// maxInlineCountPerRead lets the parallel calls of one host use several cores.
	maxInlineCountPerRead = 4
	// maxPolledBytes is the input of one connection beyond which its decryption leaves the poller.
	maxPolledBytes = 32 << 10
)

// polledConn is a connection that a poller reads.
type polledConn struct {
	poller *poller
	reader *connReader
	// urgentUntil is on clock.Now. It is 0 unless poller.urgentEpoll has the connection.
	// It changes under poller.mutex.
	urgentUntil atomic.Int64
	// eventCount counts the events whose input can be unread. Whoever raises it from 0 reads until it is 0 again.
	eventCount atomic.Int32
	// hasEnded means that the stream ends after the available input.
	hasEnded atomic.Bool
	// activeWindow is the last connActivity.window with input. The poller owns it.
	activeWindow uint64
}

// serveConn reads conn until it closes. It fails if it cannot start.
func (p *poller) serveConn(conn *Conn) error {
	polled := &polledConn{poller: p, reader: newConnReader(conn)}
	err := polled.reader.frames.readAvailable() // TLS may have read ahead during the handshake
	if err != nil {
		return err
	}
	id := p.addConn(polled)
	defer p.removeConn(id)
	conn.polled.Store(polled)
	// Closing the socket ends the registration.
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: id}
	err = polled.controlEpoll(p.epoll, unix.EPOLL_CTL_ADD, event)
	if err != nil {
		return fmt.Errorf("add the connection to the poller: %w", err)
	}
	<-conn.Done()
	return nil
}

func (p *poller) addConn(polled *polledConn) (id int32) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.lastID++; p.lastID == stopEventID || p.conns[p.lastID] != nil; {
		p.lastID++
	}
	p.conns[p.lastID] = polled
	return p.lastID
}

func (p *poller) removeConn(id int32) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.conns, id)
}

func (c *polledConn) controlEpoll(epoll, operation int, event unix.EpollEvent) (err error) {
	controlErr := c.reader.conn.socket.raw.Control(func(descriptor uintptr) {
		err = unix.EpollCtl(epoll, operation, int(descriptor), &event)
	})
	return cmp.Or(controlErr, err)
}

// Expedite exempts the input of c from the pacing of its poller for duration, because other hosts wait for its calls.
func (c *Conn) Expedite(duration time.Duration) {
	polled := c.polled.Load()
	if polled == nil {
		return
	}
	p := polled.poller
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// The poller of an open connection has not stopped. A failure only leaves the input paced.
	if polled.urgentUntil.Swap(int64(clock.Now()+duration)) == 0 && !c.IsClosed() {
		_ = polled.controlEpoll(p.urgentEpoll, unix.EPOLL_CTL_ADD, unix.EpollEvent{Events: unix.EPOLLIN})
	}
}

// expireUrgency undoes Expedite once its duration has passed.
func (c *polledConn) expireUrgency() {
	expiry := c.urgentUntil.Load()
	if expiry == 0 || expiry > int64(clock.Now()) {
		return
	}
	c.poller.mutex.Lock()
	defer c.poller.mutex.Unlock()
	if c.urgentUntil.CompareAndSwap(expiry, 0) {
		_ = c.controlEpoll(c.poller.urgentEpoll, unix.EPOLL_CTL_DEL, unix.EpollEvent{}) // fails only once closed
	}
}

// addEvent reports whether the caller must call readInput. Otherwise a goroutine that is reading does so again.
func (c *polledConn) addEvent(events uint32) bool {
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		c.hasEnded.Store(true)
	}
	return c.eventCount.Add(1) == 1
}

// readInput dispatches the available frames, and appends the requests that the caller must serve to requests.
func (c *polledConn) readInput(task pollerTask, requests []*servedRequest) []*servedRequest {
	reader := c.reader
	for {
		eventCount := c.eventCount.Load()
		reader.task = task
		var err error
		controlErr := reader.conn.socket.raw.Control(func(descriptor uintptr) {
			err = reader.readSocket(descriptor, c.hasEnded.Load())
		})
		requests = reader.takeInlineRequests(requests)
		err = cmp.Or(controlErr, err)
		if err != nil {
			reader.conn.closeWithCause(err)
			return requests
		}
		if c.eventCount.Add(-eventCount) == 0 {
			return requests
		}
		submitRequests(requests) // Only a goroutine that has left the poller gets here, and it can stay for long.
		requests = requests[:0]
	}
}
