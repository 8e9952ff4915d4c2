package membership

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// dialWaitTimeout is how long callers wait for one dial. The dial itself continues.
	dialWaitTimeout    = time.Second
	dialSuspicionDelay = 300 * time.Millisecond
	redialInterval     = 100 * time.Millisecond
)

// endpoint holds the connection to one address.
type endpoint struct {
	router  *Router
	address string
	conn    atomic.Pointer[rpc.Conn]

	mutex sync.Mutex
	dial  *dialAttempt
}

type dialAttempt struct {
	start time.Time
	done  chan struct{}
	// replaced is closed if the node loses its leadership during the dial. Callers then stop waiting.
	replaced chan struct{}
	// The result, valid once done is closed.
	conn *rpc.Conn
	err  error
}

// GetConn returns a connection to node. It waits about a second at most.
func (r *Router) GetConn(ctx context.Context, node NodeID) (*rpc.Conn, error) {
	if node == r.localID && r.localConn != nil {
		return r.localConn, nil
	}
	recent := &r.recentConns[r.connClass][node%recentConnCount]
	// A node that has left its address does not answer there, and the connection to a removed one is closed.
	if conn := recent.Load(); conn != nil && conn.Identity().NodeID == node && !conn.IsSuspect() && !conn.IsClosed() {
		return conn, nil
	}
	address, err := r.getAddress(node)
	if err != nil {
		return nil, err
	}
	conn, err := r.getEndpoint(address).getConn(ctx)
	if err != nil {
		return nil, err
	}
	if actual := conn.Identity().NodeID; actual != node {
		return nil, newWrongNodeError(address, actual, node)
	}
	recent.Store(conn)
	return conn, nil
}

// FindConn returns the latest connection to node, which can be closed, or nil. It does not dial.
func (r *Router) FindConn(node NodeID) *rpc.Conn {
	if node == r.localID && r.localConn != nil {
		return r.localConn
	}
	address, err := r.getAddress(node)
	if err != nil {
		return nil
	}
	return r.getEndpoint(address).conn.Load()
}

// DialStream opens a byte stream to node.
func (r *Router) DialStream(ctx context.Context, node NodeID) (net.Conn, error) {
	address, err := r.getAddress(node)
	if err != nil {
		return nil, err
	}
	stream, err := rpc.DialStream(ctx, address, r.credentials, r.mux)
	if err != nil {
		return nil, r.inspectDialError(err)
	}
	if err = r.authorizeServer(stream.Identity()); stream.Identity().NodeID != node {
		err = newWrongNodeError(address, stream.Identity().NodeID, node)
	}
	if err != nil {
		stream.Close()
		return nil, err
	}
	return stream, nil
}

func newWrongNodeError(address string, actual, expected NodeID) error {
	return status.Errorf(status.Unavailable, "%s is node %d, expected node %d", address, actual, expected)
}

func (r *Router) getAddress(node NodeID) (string, error) {
	member := r.Topology().GetMember(node)
	if member == nil {
		r.requestRefresh()
	}
	if member == nil || member.State == StateRemoved {
		return "", status.Errorf(status.Unavailable, "node %d is not a member of the cluster", node)
	}
	return r.getMemberAddress(member), nil
}

func (r *Router) authorizeServer(identity pki.Identity) error {
	if err := r.Topology().AuthorizePeer(identity); err != nil {
		return status.Errorf(status.Unavailable, "refused the server: %v", err)
	}
	return nil
}

// inspectDialError keeps the removal of the local node from reaching callers as an expired lease.
func (r *Router) inspectDialError(err error) error {
	if status.Is(err, status.Fenced) {
		r.setRemoved()
		return status.Errorf(status.Unavailable, "%v", err)
	}
	return err
}

func (r *Router) getEndpoint(address string) *endpoint {
	endpoints := &r.endpoints[r.connClass]
	found, ok := endpoints.Load(address)
	if !ok {
		found, _ = endpoints.LoadOrStore(address, &endpoint{router: r, address: address})
	}
	return found.(*endpoint)
}

func (e *endpoint) getConn(ctx context.Context) (*rpc.Conn, error) {
	if conn := e.conn.Load(); conn != nil && !conn.IsClosed() {
		return conn, nil
	}
	attempt := e.startDial()
	timeout := time.NewTimer(time.Until(attempt.start.Add(dialWaitTimeout)))
	defer timeout.Stop()
	select {
	case <-attempt.done:
		return attempt.conn, attempt.err
	case <-timeout.C:
		return nil, status.Errorf(status.Unavailable, "connect to %s: no answer within %s", e.address, dialWaitTimeout)
	case <-attempt.replaced:
		return nil, status.Errorf(status.Unavailable, "connect to %s: no answer, and another node has taken over", e.address)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// startDial returns the attempt that is running or recent, or else starts one.
func (e *endpoint) startDial() *dialAttempt {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if attempt := e.dial; attempt != nil {
		select {
		case <-attempt.done:
			if time.Since(attempt.start) < redialInterval || (attempt.err == nil && !attempt.conn.IsClosed()) {
				return attempt
			}
		default:
			return attempt
		}
	}
	e.dial = &dialAttempt{start: time.Now(), done: make(chan struct{}), replaced: make(chan struct{})}
	go e.runConn(e.dial)
	return e.dial
}

func (e *endpoint) dialConn(attempt *dialAttempt) (*rpc.Conn, error) {
	router := e.router
	waiting, cancel := context.WithTimeout(router.ctx, dialWaitTimeout)
	defer cancel()
	defer time.AfterFunc(dialSuspicionDelay, func() {
		if router.awaitReplacement(e.address, func() bool { return waiting.Err() == nil }) {
			close(attempt.replaced)
		}
	}).Stop()
	return rpc.Dial(router.ctx, e.address, router.credentials, router.mux)
}

// runConn dials, and closes the connection when the router closes or the server loses its authorization.
func (e *endpoint) runConn(attempt *dialAttempt) {
	router := e.router
	conn, err := e.dialConn(attempt)
	if err == nil {
		defer conn.Close()
		err = router.authorizeServer(conn.Identity())
	}
	if err != nil {
		attempt.err = router.inspectDialError(err)
		close(attempt.done)
		return
	}
	attempt.conn = conn
	e.conn.Store(conn)
	close(attempt.done)
	for {
		topology, changed := router.WatchTopology()
		if topology.AuthorizePeer(conn.Identity()) != nil {
			return
		}
		select {
		case <-changed:
		case <-conn.Suspected():
			if router.awaitReplacement(e.address, func() bool { return conn.IsSuspect() && conn.IsResponsive() }) {
				conn.ConfirmSuspicion()
			}
		case <-conn.Done():
			return
		case <-router.ctx.Done():
			return
		}
	}
}
