package rpc

import (
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// A machine cannot see a pause that its hypervisor hides from its clock, but its callers' clocks show it. So a frame
// with the caller's boot clock precedes the requests of a connection. See journal/bugs/frozen-clock.md.

const (
	// Together these two are below the 60 ms by which the support of a leader outlasts its lease.
	clockFrameInterval = 20 * time.Millisecond
	maxClockLead       = 30 * time.Millisecond
	// clockDriftRatio lets a caller's clock be slower by 0.1% without masking a pause.
	clockDriftRatio = 1000
)

// callerClock compares the clock of the other end with the local one.
type callerClock struct {
	isKnown bool
	// milliseconds is the last reading, which wraps around. It arrived at localTime, with a delay of lag above the
	// smallest one so far.
	milliseconds   uint32
	localTime, lag time.Duration
}

// addReading reports whether the local clock can have omitted time since the previous reading, or there is none.
func (c *callerClock) addReading(milliseconds uint32, localTime time.Duration) (isSuspect bool) {
	callerElapsed := time.Duration(int32(milliseconds-c.milliseconds)) * time.Millisecond
	localElapsed := localTime - c.localTime
	lag := c.lag + localElapsed - callerElapsed - localElapsed/clockDriftRatio
	isSuspect = !c.isKnown || lag < -maxClockLead
	if isSuspect || lag < 0 {
		lag = 0
	}
	*c = callerClock{isKnown: true, milliseconds: milliseconds, localTime: localTime, lag: lag}
	return isSuspect
}

// SetClockCheck makes a connection call confirm before its next request, whenever the local clock can have omitted a
// pause. That includes its first request. confirm must return within a second.
func (m *Mux) SetClockCheck(confirm func()) { m.confirmClock.Store(&confirm) }

// appendClockFrame appends the local clock to buffer, unless the peer has a recent reading. sendTime is then 0.
func (c *Conn) appendClockFrame(buffer []byte) (_ []byte, sendTime time.Duration) {
	now := clock.Now()
	if now-time.Duration(c.lastClockTime.Load()) < clockFrameInterval {
		return buffer, 0
	}
	return appendFrame(buffer, frameHeader{kind: kindClock, callID: uint32(now.Milliseconds())}, nil), now
}

func (r *connReader) receiveClock(milliseconds uint32) {
	if r.conn.mux == nil {
		return
	}
	confirm := r.conn.mux.confirmClock.Load()
	if confirm != nil && r.callerClock.addReading(milliseconds, clock.Now()) {
		r.leavePoller()
		(*confirm)()
	}
}
