package bucket

import (
	"context"
	"errors"
	"net"
	"os"
	"time"
)

// watchDelay is the age at which an exchange starts to observe its context and its hedge. Their timers and
// registrations cost as much as the rest of a HEAD, and most responses arrive earlier.
const watchDelay = 50 * time.Millisecond

// watchedSocket is the TCP connection below TLS. Until watchDelay, its deadline is the only timer of an exchange.
// TLS never sees that deadline expire.
type watchedSocket struct {
	*net.TCPConn
	// The remaining fields describe the running exchange. ctx is nil outside of one.
	ctx      context.Context
	hedge    *hedge
	deadline time.Time
	// progressTimeout, if not 0, is the time from each received byte to the deadline.
	progressTimeout time.Duration
	// stopWatch is nil until startWatch.
	stopWatch func() bool
}

// beginExchange limits the calls before endExchange to timeout and ctx. hedge may be nil.
func (s *watchedSocket) beginExchange(ctx context.Context, hedge *hedge, timeout time.Duration) {
	now := time.Now()
	s.ctx, s.hedge, s.deadline = ctx, hedge, now.Add(timeout)
	_ = s.SetDeadline(now.Add(min(watchDelay, timeout)))
}

// startWatch reports false if there is no exchange, or it is already watched.
func (s *watchedSocket) startWatch() bool {
	if s.ctx == nil || s.stopWatch != nil {
		return false
	}
	_ = s.SetDeadline(s.deadline)
	s.stopWatch = context.AfterFunc(s.hedge.startTimer(s.ctx), func() { _ = s.SetDeadline(time.Unix(1, 0)) })
	return true
}

// endExchange reports whether the socket can serve another exchange.
func (s *watchedSocket) endExchange() (isReusable bool) {
	isReusable = s.stopWatch == nil || s.stopWatch()
	s.ctx, s.hedge, s.stopWatch, s.progressTimeout = nil, nil, nil, 0
	_ = s.SetDeadline(time.Time{}) // Its expiry would wake the process.
	return isReusable
}

// Read implements net.Conn.
func (s *watchedSocket) Read(destination []byte) (int, error) {
	count, err := s.TCPConn.Read(destination)
	if errors.Is(err, os.ErrDeadlineExceeded) && s.startWatch() {
		count, err = s.TCPConn.Read(destination)
	}
	if count > 0 && s.progressTimeout > 0 {
		s.extendDeadline()
	}
	return count, err
}

func (s *watchedSocket) extendDeadline() {
	s.startWatch()
	_ = s.SetDeadline(time.Now().Add(s.progressTimeout))
	if s.ctx.Err() != nil { // The watch can have set its deadline first.
		_ = s.SetDeadline(time.Unix(1, 0))
	}
}

// Write implements net.Conn. net.Buffers bypasses it, so its caller must call startWatch first.
func (s *watchedSocket) Write(data []byte) (int, error) {
	count, err := s.TCPConn.Write(data)
	if errors.Is(err, os.ErrDeadlineExceeded) && s.startWatch() {
		furtherCount, err := s.TCPConn.Write(data[count:])
		return count + furtherCount, err
	}
	return count, err
}
