package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	maxHandshakesPerAddress = 1024
	// MaxConnectionsPerHost limits the connections of one host name to one node.
	MaxConnectionsPerHost = 64
	limitedRoles          = pki.RoleHost | pki.RoleAnonymous
)

// Server accepts connections. Set the exported fields before Serve.
type Server struct {
	TLS *tls.Config
	Mux *Mux
	// Authorize, if set, can refuse a peer whose certificate is otherwise valid.
	Authorize func(pki.Identity) error
	// ServeStream, if set, serves each DialStream of a node. The stream closes when it returns.
	ServeStream func(*Stream)

	mutex           sync.Mutex
	conns           map[*Conn]Peer
	hostAccounts    map[string]*account
	handshakeCounts map[string]int
	refusalLog      rate.Sometimes
	// poller is nil before the first connection of a host.
	poller *poller
}

// Serve accepts TCP connections until ctx ends. It then closes listener and every connection.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	s.mutex.Lock()
	s.conns, s.hostAccounts, s.handshakeCounts = map[*Conn]Peer{}, map[string]*account{}, map[string]int{}
	s.mutex.Unlock()
	s.refusalLog.Interval = time.Second
	defer s.stopPoller()
	var group sync.WaitGroup
	defer group.Wait()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		tcpConn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			slog.Warn("accept failed", "error", err)
			_ = clock.Sleep(ctx, 100*time.Millisecond)
			continue
		}
		group.Go(func() {
			defer tcpConn.Close()
			defer context.AfterFunc(ctx, func() { tcpConn.Close() })()
			if err := s.serveConn(ctx, tcpConn.(*net.TCPConn)); err != nil && ctx.Err() == nil {
				s.refusalLog.Do(func() {
					slog.Warn("refused a connection", "address", tcpConn.RemoteAddr().String(), "error", err)
				})
			}
		})
	}
}

// Reauthorize closes the connections that Authorize now refuses or whose certificate has expired.
func (s *Server) Reauthorize() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for conn := range s.conns {
		if err := s.authorizeConn(conn); err != nil {
			conn.closeWithCause(err)
		}
	}
}

func (s *Server) authorizeConn(conn *Conn) error {
	if certificate := conn.Certificate(); certificate != nil && time.Now().After(certificate.NotAfter) {
		return status.Errorf(status.PermissionDenied, "certificate %s expired at %s", conn.identity.Serial,
			certificate.NotAfter)
	}
	if s.Authorize == nil {
		return nil
	}
	return s.Authorize(conn.identity)
}

// serveConn returns an error if the connection was refused, and otherwise nil once it has closed.
func (s *Server) serveConn(ctx context.Context, tcpConn *net.TCPConn) error {
	_ = tcpConn.SetDeadline(time.Now().Add(handshakeTimeout))
	conn, err := s.acceptHandshake(tcpConn)
	if err != nil {
		return err
	}
	received, err := readHello(conn.tls, conn.identity.Role)
	kind := received.kind
	if kind == kindStream && (conn.identity.Role != pki.RoleNode || s.ServeStream == nil) {
		err = status.Errorf(status.PermissionDenied, "a certificate with role %s may not open a stream", conn.identity.Role)
	}
	if err == nil {
		err = s.addConn(conn, received.peer)
	}
	if err != nil {
		_, _ = conn.tls.Write(appendFrame(nil, frameHeader{kind: kindError}, encodeError(err)))
		return err
	}
	defer s.removeConn(conn)
	if err := writeHello(conn.tls, kindHello, conn.identity.Role); err != nil {
		return err
	}
	if conn.identity.Role != pki.RoleAnonymous {
		_ = tcpConn.SetDeadline(time.Time{})
	}
	conn.socket.buffersOutput = true
	if kind == kindStream {
		s.ServeStream(newStream(conn))
		return nil
	}
	conn.socket.buffersInput = true
	if conn.identity.Role == pki.RoleHost {
		return s.serveHost(ctx, conn)
	}
	conn.runReadLoop()
	return nil
}

func (s *Server) serveHost(ctx context.Context, conn *Conn) error {
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	hostPoller, err := s.detachConn(conn)
	if err != nil {
		return err
	}
	return hostPoller.serveConn(conn)
}

// detachConn returns the poller that must read conn. The mutex keeps Reauthorize from closing conn meanwhile.
func (s *Server) detachConn(conn *Conn) (_ *poller, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if conn.IsClosed() {
		return nil, conn.closeError
	}
	if s.poller == nil {
		s.poller, err = startPoller()
	}
	if err == nil {
		err = conn.socket.detachFromRuntime()
	}
	return s.poller, err
}

func (s *Server) stopPoller() {
	if s.poller != nil {
		s.poller.stop()
		s.poller = nil
	}
}

func (s *Server) acceptHandshake(tcpConn *net.TCPConn) (*Conn, error) {
	address := tcpConn.RemoteAddr().(*net.TCPAddr).IP.String()
	s.mutex.Lock()
	count := addCount(s.handshakeCounts, address, 1)
	s.mutex.Unlock()
	defer func() {
		s.mutex.Lock()
		addCount(s.handshakeCounts, address, -1)
		s.mutex.Unlock()
	}()
	if count > maxHandshakesPerAddress {
		return nil, status.Errorf(status.Overloaded, "%s has more than %d handshakes in progress", address,
			maxHandshakesPerAddress)
	}
	conn, err := performHandshake(tcpConn, tls.Server, s.TLS, s.Mux)
	if err == nil && conn.identity.Role == pki.RoleAnonymous {
		conn.identity.Name = "anonymous peer at " + address
	}
	return conn, err
}

func (s *Server) addConn(conn *Conn, peer Peer) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.authorizeConn(conn); err != nil {
		return err
	}
	if conn.identity.Role&limitedRoles != 0 {
		conn.account = cmp.Or(s.hostAccounts[conn.identity.Name], conn.account)
		if conn.account.connCount >= MaxConnectionsPerHost {
			return status.Errorf(status.Overloaded, "host %s already has %d connections to this node", conn.identity.Name,
				MaxConnectionsPerHost)
		}
		conn.account.connCount++
		s.hostAccounts[conn.identity.Name] = conn.account
	}
	s.conns[conn], conn.peerVersion = peer, peer.ClusterVersion
	return nil
}

func (s *Server) removeConn(conn *Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.conns, conn)
	if conn.identity.Role&limitedRoles != 0 {
		if conn.account.connCount--; conn.account.connCount == 0 {
			delete(s.hostAccounts, conn.identity.Name)
		}
	}
}

// addCount adds delta to the count of key and returns the sum. A zero count is deleted.
func addCount(counts map[string]int, key string, delta int) int {
	counts[key] += delta
	count := counts[key]
	if count == 0 {
		delete(counts, key)
	}
	return count
}
