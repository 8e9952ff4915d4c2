package rpc

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	handshakeTimeout = 10 * time.Second
	// connectTimeout ends a dial before the backoff of TCP would delay the contact with a restarted node.
	connectTimeout = 2 * time.Second
)

// Dial connects to the node at address and serves its calls with mux. It fails with
// status.PermissionDenied if either end refuses the other's certificate, status.Unsupported for
// an incompatible cluster version, and otherwise status.Unavailable.
func Dial(ctx context.Context, address string, credentials *pki.Credentials, mux *Mux) (*Conn, error) {
	return DialConfig(ctx, address, credentials.ClientConfig(), credentials.Identity().Role, mux)
}

// DialConfig is Dial with an explicit TLS configuration, under which the server sees role.
func DialConfig(ctx context.Context, address string, config *tls.Config, role pki.Role, mux *Mux) (*Conn, error) {
	conn, err := dialServer(ctx, address, config, role, kindHello, mux)
	if err != nil {
		return nil, err
	}
	conn.sendLimit = getPeerLimits(role).messageBytes
	conn.isMostlyIdle = role == pki.RoleHost
	conn.socket.buffersInput = true
	go conn.runReadLoop()
	return conn, nil
}

func dialServer(
	ctx context.Context, address string, config *tls.Config, role pki.Role, kind frameKind, mux *Mux,
) (*Conn, error) {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return nil, status.Errorf(status.InvalidArgument, "address %q is not of the form host:port", address)
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	tcpConn, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, classifyDialError(address, err)
	}
	stopWatching := context.AfterFunc(ctx, func() { tcpConn.Close() })
	conn, err := performHandshake(tcpConn.(*net.TCPConn), tls.Client, config, mux)
	if err == nil {
		err = writeHello(conn.tls, kind, role)
		// A refusal by the server is more informative than the failed write that it causes.
		if _, readErr := readHello(conn.tls, role); readErr != nil {
			err = readErr
		}
	}
	if !stopWatching() {
		err = ctx.Err()
	}
	if err != nil {
		tcpConn.Close()
		return nil, classifyDialError(address, err)
	}
	conn.socket.buffersOutput = true
	return conn, nil
}

// expiredCertificateAlert is compared as text, because crypto/tls does not export the type of a received alert.
const expiredCertificateAlert tls.AlertError = 45

func classifyDialError(address string, err error) error {
	code := status.GetCode(err)
	_, isUnverified := errors.AsType[*tls.CertificateVerificationError](err)
	operation, isOperation := errors.AsType[*net.OpError](err)
	isAlert := isOperation && operation.Op == "remote error"
	invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err)
	var detail uint64
	if isInvalid && invalid.Reason == x509.Expired || isAlert && operation.Err.Error() == expiredCertificateAlert.Error() {
		detail = detailValidityPeriod
	}
	if isUnverified || isAlert {
		code = status.PermissionDenied
	} else if code == status.Internal {
		code = status.Unavailable
	}
	return &status.Error{Code: code, Message: fmt.Sprintf("connect to %s: %v", address, err), Detail: detail}
}

const detailValidityPeriod = 1

// IsClockRefusal reports whether Dial failed because a certificate is outside its validity period by
// the wall clock of either end.
func IsClockRefusal(err error) bool {
	return status.Is(err, status.PermissionDenied) && status.GetDetail(err) == detailValidityPeriod
}

func performHandshake(
	tcpConn *net.TCPConn, wrap func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config, mux *Mux,
) (*Conn, error) {
	raw, err := tcpConn.SyscallConn()
	if err != nil {
		return nil, err
	}
	conn := &Conn{
		mux:           mux,
		socket:        newSocket(tcpConn, raw),
		done:          make(chan struct{}),
		suspected:     make(chan struct{}, 1),
		account:       &account{},
		probeInterval: probeInterval,
		sendLimit:     MaxMessageBytes,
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
