package rpc

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// While calls are outstanding, a connection counts the probe intervals in which it received
// nothing. Counting ticks instead of time keeps a pause of this process from being blamed on the peer.
const (
	probeInterval     = 100 * time.Millisecond
	pingTicks         = 2
	suspectTicks      = 3
	unresponsiveTicks = 13
	closeTicks        = 40
)

// Conn is one end of a connection. It is safe for concurrent use.
type Conn struct {
	mux       *Mux
	identity  pki.Identity
	limits    peerLimits
	account   *account
	socket    *socket // nil for an in-process connection
	tls       *tls.Conn
	writer    frameWriter
	done      chan struct{}
	suspected chan struct{}
	// peerVersion is the Peer.ClusterVersion of an accepted connection, and otherwise 0.
	peerVersion int
	// sendLimit is the peer's limit on the size of this end's messages.
	sendLimit int
	// probeInterval is raised by tests that must not depend on the machine's load.
	probeInterval time.Duration
	// isMostlyIdle stops probeTimer after the last reply, because its expiry would have to wake the process.
	isMostlyIdle bool

	// isClosed is set just before done is closed.
	isClosed    atomic.Bool
	silentTicks atomic.Int32
	// polled is nil unless a poller reads the connection.
	polled    atomic.Pointer[polledConn]
	droppedBy atomic.Pointer[Partition]
	// lastClockTime is the reading in a clock frame that has been queued.
	lastClockTime atomic.Int64
	receivedBytes atomic.Int64
	// arrivingUpload has the bytes of an upload whose payload is incomplete. Whoever removes it owns it.
	arrivingUpload atomic.Pointer[byteGrant]

	mutex      sync.Mutex
	closeError error
	lastCallID uint32
	calls      callTable[pendingCall]
	// probeTimer is nil before the first call. It is set while isProbing, or its function is about to set it.
	probeTimer *time.Timer
	isProbing  bool
	// probeStartTime is when isProbing was last set, on clock.Now. isBusy means that it was set shortly before too.
	probeStartTime time.Duration
	isBusy         bool
	served         callTable[servedRequest]
	// reservations has the bytes of the peer's next uploads, oldest first.
	reservations []*byteGrant
}

type callResult struct {
	payload []byte
	err     error
}

// pendingCall is completed once, by whoever removes it from Conn.calls.
type pendingCall struct {
	result    callResult
	completed chan struct{}
}

var pendingCallPool = sync.Pool{New: func() any { return &pendingCall{completed: make(chan struct{}, 1)} }}

func (p *pendingCall) complete(result callResult) {
	p.result = result
	p.completed <- struct{}{}
}

// NewLocalConn returns an in-process connection to mux, whose handlers see identity and run on the
// calling goroutine.
func NewLocalConn(mux *Mux, identity pki.Identity) *Conn {
	return &Conn{mux: mux, identity: identity, done: make(chan struct{})}
}

// Identity returns the verified identity of the other end.
func (c *Conn) Identity() pki.Identity { return c.identity }

// Certificate returns the verified certificate of the other end, or nil if it is anonymous or local.
func (c *Conn) Certificate() *x509.Certificate {
	if c.IsLocal() || c.identity.Role == pki.RoleAnonymous {
		return nil
	}
	return c.tls.ConnectionState().PeerCertificates[0]
}

// IsLocal reports whether both ends are in this process.
func (c *Conn) IsLocal() bool { return c.socket == nil }

// RemoteAddress returns the network address of the other end, for logs.
func (c *Conn) RemoteAddress() string {
	if c.IsLocal() {
		return "local"
	}
	return c.socket.RemoteAddr().String()
}

// Done is closed when the connection closes.
func (c *Conn) Done() <-chan struct{} { return c.done }

// IsClosed reports whether Done is closed.
func (c *Conn) IsClosed() bool { return c.isClosed.Load() }

// IsResponsive is false from when the peer has ignored pings for about a second until it sends
// anything. Calls fail at once in that state.
func (c *Conn) IsResponsive() bool { return c.silentTicks.Load() < unresponsiveTicks }

// IsSuspect reports whether a ping has been unanswered for a probe interval.
func (c *Conn) IsSuspect() bool { return c.silentTicks.Load() >= suspectTicks && !c.IsClosed() }

// Suspected receives a value at each probe of a suspect connection that is still responsive. It is for the one owner of
// the connection.
func (c *Conn) Suspected() <-chan struct{} { return c.suspected }

// ConfirmSuspicion makes a suspect connection unresponsive without the rest of the timeout.
func (c *Conn) ConfirmSuspicion() {
	if ticks := c.silentTicks.Load(); ticks >= suspectTicks &&
		c.silentTicks.CompareAndSwap(ticks, max(ticks, unresponsiveTicks)) {
		c.abandonCalls()
	}
}

// Close fails the outstanding calls and cancels the running handlers. It does not block.
func (c *Conn) Close() { c.closeWithCause(net.ErrClosed) }

func (c *Conn) closeWithCause(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closeError != nil {
		return
	}
	c.closeError = status.Errorf(status.Unavailable, "the connection to %s (%s) is closed: %v", c.identity.Name,
		c.RemoteAddress(), cause)
	c.isClosed.Store(true)
	close(c.done)
	c.failCallsLocked(c.closeError)
	for _, request := range c.served.iterateCalls() {
		request.cancel()
	}
	if c.socket != nil {
		go c.socket.Close() // waits for the read loop, which may be the caller
	}
}

func (c *Conn) failCallsLocked(err error) {
	for _, call := range c.calls.iterateCalls() {
		call.complete(callResult{err: err})
	}
	c.calls = callTable[pendingCall]{}
}

func (c *Conn) callLocal(ctx context.Context, id MethodID, request wire.Message) (wire.Message, error) {
	if c.IsClosed() {
		return nil, c.closeError
	}
	handler, err := c.mux.getHandler(id, c.identity.Role)
	if err != nil {
		return nil, err
	}
	return handler.serve(ctx, c, request)
}

func (c *Conn) callRemote(ctx context.Context, id MethodID, request wire.Message) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	call := pendingCallPool.Get().(*pendingCall)
	callID, err := c.registerCall(call)
	if err != nil {
		return nil, err
	}
	if err = c.writer.waitForSpace(ctx, call.completed); err == nil {
		err = c.sendFrame(frameHeader{kind: kindRequest, method: id, callID: callID}, request)
	}
	if err != nil {
		c.completeCall(callID, callResult{})
		return nil, err
	}
	select {
	case <-call.completed:
		result := call.result
		call.result = callResult{}
		pendingCallPool.Put(call)
		return result.payload, result.err
	case <-ctx.Done():
		c.completeCall(callID, callResult{})
		c.sendControl(kindCancel, callID)
		return nil, ctx.Err()
	}
}

func (c *Conn) registerCall(call *pendingCall) (uint32, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closeError != nil {
		return 0, c.closeError
	}
	if !c.IsResponsive() {
		return 0, c.newUnresponsiveError()
	}
	c.lastCallID++
	for c.calls.findCall(c.lastCallID) != nil {
		c.lastCallID++
	}
	c.calls.addCall(c.lastCallID, call)
	if !c.isProbing {
		c.startProbes()
	}
	return c.lastCallID, nil
}

// startProbes requires c.mutex.
func (c *Conn) startProbes() {
	now := clock.Now()
	c.isProbing, c.isBusy, c.probeStartTime = true, now-c.probeStartTime < c.probeInterval, now
	if c.probeTimer == nil {
		c.probeTimer = time.AfterFunc(c.getProbeDelay(now), c.probePeer)
	} else {
		c.probeTimer.Reset(c.getProbeDelay(now))
	}
}

// stopProbes requires c.mutex. A timer that is only stopped can still wake the process, unless the next call
// resets it before, as on a busy connection.
func (c *Conn) stopProbes() {
	if c.isBusy {
		c.isProbing = !c.probeTimer.Stop()
	} else {
		c.isProbing = !clock.RemoveTimer(c.probeTimer)
	}
}

func (c *Conn) completeCall(callID uint32, result callResult) {
	c.mutex.Lock()
	call := c.calls.removeCall(callID)
	if c.isMostlyIdle && c.isProbing && c.calls.callCount == 0 && result.payload != nil && c.silentTicks.Load() == 0 {
		c.stopProbes()
	}
	c.mutex.Unlock()
	if call != nil {
		call.complete(result)
	}
}

func (c *Conn) newUnresponsiveError() error {
	return status.Errorf(status.Unavailable, "%s (%s) does not answer pings", c.identity.Name, c.RemoteAddress())
}

// probePeer runs every probeInterval while calls are outstanding or a ping is unanswered.
func (c *Conn) probePeer() {
	c.mutex.Lock()
	if c.closeError != nil || (c.calls.callCount == 0 && c.silentTicks.Load() == 0) {
		c.isProbing = false
		c.mutex.Unlock()
		return
	}
	c.probeTimer.Reset(c.getProbeDelay(clock.Now()))
	ticks := c.silentTicks.Add(1)
	c.mutex.Unlock()

	if ticks >= unresponsiveTicks {
		c.abandonCalls()
	} else if ticks >= suspectTicks {
		select {
		case c.suspected <- struct{}{}:
		default:
		}
	}
	if ticks >= closeTicks {
		c.closeWithCause(errors.New("ping timeout"))
	} else if ticks >= pingTicks {
		c.sendControl(kindPing, 0)
	}
}

// getProbeDelay aligns the probes of all connections, so that they share one wake-up of the process.
func (c *Conn) getProbeDelay(now time.Duration) time.Duration {
	return now.Round(c.probeInterval) + c.probeInterval - now
}

func (c *Conn) abandonCalls() {
	c.mutex.Lock()
	abandoned := maps.Collect(c.calls.iterateCalls())
	c.failCallsLocked(c.newUnresponsiveError())
	c.mutex.Unlock()
	for callID := range abandoned {
		c.sendControl(kindCancel, callID)
	}
}

// sendControl sends a frame without payload. Such frames are hints, so a full queue drops them.
func (c *Conn) sendControl(kind frameKind, callID uint32) {
	if !c.writer.isFull() {
		_ = c.sendFrame(frameHeader{kind: kind, callID: callID}, nil)
	}
}

// sendFrame encodes and queues a frame without blocking.
func (c *Conn) sendFrame(header frameHeader, message wire.Message) error {
	if c.IsClosed() {
		return c.closeError
	}
	if c.dropsFrame(true) {
		return nil
	}
	capacity := 2 * headerBytes
	if message != nil {
		capacity += message.Msgsize()
	}
	frame := acquireBuffer(capacity)
	var clockTime time.Duration
	if header.kind == kindRequest {
		frame.data, clockTime = c.appendClockFrame(frame.data)
	}
	payloadStart := len(frame.data) + headerBytes
	frame.data = appendFrame(frame.data, header, message)
	if length := len(frame.data) - payloadStart; length > c.sendLimit {
		return status.Errorf(status.TooLarge, "a message of %d bytes exceeds the limit of %d bytes", length, c.sendLimit)
	}
	c.writer.enqueue(frame)
	if clockTime != 0 {
		c.lastClockTime.Store(int64(clockTime))
	}
	return nil
}

func (c *Conn) decodePayload(payload []byte, message wire.Message) error {
	var err error
	if c.limits.valueCount > 0 {
		err = validatePayload(payload, c.limits.valueCount)
	}
	if err == nil {
		_, err = message.UnmarshalMsg(payload)
	}
	if err != nil {
		return status.Errorf(status.InvalidArgument, "malformed %T: %v", message, err)
	}
	return nil
}

func encodeError(err error) *errorMessage {
	code := status.GetCode(err)
	if code == status.Internal && (errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)) {
		code = status.Unavailable // the server's context ended, which leaves the outcome unknown
	}
	return &errorMessage{Code: uint8(code), Message: err.Error(), Detail: status.GetDetail(err)}
}

func decodeError(payload []byte) error {
	message, err := wire.Decode[errorMessage](payload)
	if err != nil {
		return err
	}
	return &status.Error{
		Code: max(status.Code(message.Code), status.Internal), Message: message.Message, Detail: message.Detail,
	}
}
