package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"duplexfs.dev/duplexfs/internal/pki"
	"duplexfs.dev/duplexfs/internal/status"
)

const (
	handshakeTimeout = 10 * time.Second
	maxHelloBytes    = 4096
)

// Dial connects to the node at address and serves its calls with mux. It fails with
// status.PermissionDenied if either end refuses the other's certificate, status.Unsupported for
// another protocol version, and otherwise status.Unavailable.
func Dial(ctx context.Context, address string, credentials *pki.Credentials, mux *Mux) (*Conn, error) {
	return DialConfig(ctx, address, credentials.ClientConfig(), credentials.Identity().Role, mux)
}

// DialConfig is Dial with an explicit TLS configuration, under which the server sees role.
func DialConfig(ctx context.Context, address string, config *tls.Config, role pki.Role, mux *Mux) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	tcpConn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, classifyDialError(address, err)
	}
	stopWatching := context.AfterFunc(ctx, func() { tcpConn.Close() })
	conn, err := performHandshake(tcpConn.(*net.TCPConn), tls.Client, config, mux)
	if err == nil {
		err = readHello(conn.tls)
	}
	if !stopWatching() {
		err = ctx.Err()
	}
	if err != nil {
		tcpConn.Close()
		return nil, classifyDialError(address, err)
	}
	conn.sendLimit = getPeerLimits(role).messageBytes
	conn.socket.isBuffered = true
	go conn.runReadLoop()
	return conn, nil
}

func classifyDialError(address string, err error) error {
	code := status.GetCode(err)
	_, isUnverified := errors.AsType[*tls.CertificateVerificationError](err)
	operation, isOperation := errors.AsType[*net.OpError](err)
	if isUnverified || (isOperation && operation.Op == "remote error") { // the latter is a TLS alert
		code = status.PermissionDenied
	} else if code == status.Internal {
		code = status.Unavailable
	}
	return status.Errorf(code, "connect to %s: %v", address, err)
}

func performHandshake(tcpConn *net.TCPConn, wrap func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config, mux *Mux) (*Conn, error) {
	raw, err := tcpConn.SyscallConn()
	if err != nil {
		return nil, err
	}
	conn := &Conn{
		mux:       mux,
		socket:    &socket{TCPConn: tcpConn, raw: raw},
		done:      make(chan struct{}),
		sendLimit: MaxMessageBytes,
		calls:     map[uint32]*pendingCall{},
		served:    map[uint32]*servedRequest{},
	}
	conn.writer.conn = conn
	conn.tls = wrap(conn.socket, config)
	if err := conn.tls.Handshake(); err != nil {
		return nil, err
	}
	if conn.identity, err = pki.GetPeerIdentity(conn.tls.ConnectionState()); err != nil {
		return nil, err
	}
	conn.limits = getPeerLimits(conn.identity.Role)
	return conn, nil
}

// readHello waits for the server's verdict, which TLS 1.3 does not give a client in the handshake.
func readHello(source io.Reader) error {
	var encoded [headerBytes]byte
	if _, err := io.ReadFull(source, encoded[:]); err != nil {
		return err
	}
	header := parseHeader(&encoded)
	payload := make([]byte, min(header.length, maxHelloBytes))
	if _, err := io.ReadFull(source, payload); err != nil {
		return err
	}
	if header.kind == kindError {
		return decodeError(payload)
	}
	if header.kind != kindHello || header.method != protocolVersion {
		return status.Errorf(status.Unsupported, "the server uses protocol version %d, expected %d", header.method, protocolVersion)
	}
	return nil
}
