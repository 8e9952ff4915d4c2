package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

var (
	echoMethod  = NewMethod[errorMessage, errorMessage](1, "test.echo")
	blockMethod = NewMethod[wire.Empty, wire.Empty](2, "test.block")
)

type fixture struct {
	t         testing.TB
	authority *pki.Authority
	server    *Server
	address   string
	// blockedCount is the number of running handlers of blockMethod.
	blockedCount atomic.Int32
	isRevoked    atomic.Bool
}

func serveEcho(_ context.Context, _ *Conn, request *errorMessage) (*errorMessage, error) {
	if request.Code != 0 {
		return nil, &status.Error{Code: status.Code(request.Code), Message: request.Message, Detail: request.Detail}
	}
	return request, nil
}

func newFixture(t testing.TB) *fixture {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	f := &fixture{t: t, authority: authority, address: listener.Addr().String()}
	f.server = &Server{TLS: f.issueCredentials(pki.RoleNode, "server").ServerConfig(), Mux: NewMux(),
		Authorize: func(pki.Identity) error {
			if f.isRevoked.Load() {
				return status.Errorf(status.PermissionDenied, "revoked")
			}
			return nil
		}}
	f.server.ServeStream = func(stream *Stream) { _, _ = io.Copy(stream, stream) }
	Handle(f.server.Mux, echoMethod, pki.RoleNode|pki.RoleHost, serveEcho)
	Handle(f.server.Mux, blockMethod, pki.RoleHost,
		func(ctx context.Context, _ *Conn, _ *wire.Empty) (*wire.Empty, error) {
			f.blockedCount.Add(1)
			defer f.blockedCount.Add(-1)
			<-ctx.Done()
			return nil, ctx.Err()
		})
	f.server.Mux.ServeInline(echoMethod.ID, blockMethod.ID)
	var group sync.WaitGroup
	group.Go(func() { f.server.Serve(t.Context(), listener) })
	t.Cleanup(group.Wait)
	return f
}

func (f *fixture) issueCredentials(role pki.Role, name string) *pki.Credentials {
	bundle, err := f.authority.IssueBundle(pki.Identity{Role: role, Name: name}, time.Hour)
	require.NoError(f.t, err)
	credentials, err := pki.NewCredentials(bundle)
	require.NoError(f.t, err)
	return credentials
}

func (f *fixture) dialServer(role pki.Role, name string) *Conn {
	conn, err := Dial(f.t.Context(), f.address, f.issueCredentials(role, name), NewMux())
	require.NoError(f.t, err)
	f.t.Cleanup(conn.Close)
	conn.probeInterval = time.Minute
	return conn
}

func (f *fixture) waitForBlockedCount(expected int) {
	require.Eventually(f.t, func() bool { return int(f.blockedCount.Load()) == expected }, time.Minute, time.Millisecond)
}

func TestConcurrentCallsGetTheirOwnResponses(t *testing.T) {
	conn := newFixture(t).dialServer(pki.RoleNode, "peer")
	var group errgroup.Group
	for worker := range 8 {
		group.Go(func() error {
			for index := range 23 {
				request := &errorMessage{Message: strings.Repeat(string(rune('a'+worker)), 1<<index), Detail: uint64(index)}
				response, err := echoMethod.Call(t.Context(), conn, request)
				if err != nil {
					return err
				}
				if *response != *request {
					return status.Errorf(status.Internal, "worker %d received another response at index %d", worker, index)
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func TestErrorKeepsCodeAndDetail(t *testing.T) {
	f := newFixture(t)
	for _, conn := range []*Conn{
		f.dialServer(pki.RoleHost, "host"), NewLocalConn(f.server.Mux, pki.Identity{Role: pki.RoleNode}),
	} {
		_, err := echoMethod.Call(t.Context(), conn, &errorMessage{Code: uint8(status.NotLeader), Message: "text", Detail: 7})
		require.Equal(t, &status.Error{Code: status.NotLeader, Message: "text", Detail: 7}, err)
	}
}

func TestServerCallsClient(t *testing.T) {
	f := newFixture(t)
	relay := NewMethod[errorMessage, errorMessage](9, "test.relay")
	Handle(f.server.Mux, relay, pki.RoleHost,
		func(ctx context.Context, conn *Conn, _ *errorMessage) (*errorMessage, error) {
			conn.probeInterval = time.Minute
			return echoMethod.Call(ctx, conn, &errorMessage{Message: conn.Identity().Name})
		})
	conn := f.dialServer(pki.RoleHost, "host")
	Handle(conn.mux, echoMethod, pki.RoleNode, serveEcho)
	response, err := relay.Call(t.Context(), conn, &errorMessage{})
	require.NoError(t, err)
	require.Equal(t, "host", response.Message)
}

func TestStreamsAreForNodesOnly(t *testing.T) {
	f := newFixture(t)
	_, err := DialStream(t.Context(), f.address, f.issueCredentials(pki.RoleHost, "host"), NewMux())
	require.Equal(t, status.PermissionDenied, status.GetCode(err))

	stream, err := DialStream(t.Context(), f.address, f.issueCredentials(pki.RoleNode, "peer"), NewMux())
	require.NoError(t, err)
	defer stream.Close()
	sent := bytes.Repeat([]byte("0123456"), 1<<20)
	var group errgroup.Group
	group.Go(func() error {
		for part := range slices.Chunk(sent, 100_000) {
			if !stream.TryWrite(part) {
				if _, err := stream.Write(part); err != nil {
					return err
				}
			}
		}
		return nil
	})
	received := make([]byte, len(sent))
	_, err = io.ReadFull(stream, received)
	require.NoError(t, err)
	require.NoError(t, group.Wait())
	require.True(t, bytes.Equal(sent, received))
}

func TestCancellationAndCloseReachHandler(t *testing.T) {
	f := newFixture(t)
	conn := f.dialServer(pki.RoleHost, "host")
	ctx, cancel := context.WithCancel(t.Context())
	results := make(chan error)
	for _, ctx := range []context.Context{ctx, t.Context()} {
		go func() {
			_, err := blockMethod.Call(ctx, conn, &wire.Empty{})
			results <- err
		}()
	}
	f.waitForBlockedCount(2)
	cancel()
	require.ErrorIs(t, <-results, context.Canceled)
	f.waitForBlockedCount(1)
	conn.Close()
	require.Equal(t, status.Unavailable, status.GetCode(<-results))
	f.waitForBlockedCount(0)
}

func TestInvalidCallsAreRefused(t *testing.T) {
	f := newFixture(t)
	_, err := echoMethod.Call(t.Context(), f.dialServer(pki.RoleAdmin, "admin"), &errorMessage{})
	require.Equal(t, status.PermissionDenied, status.GetCode(err))

	conn := f.dialServer(pki.RoleHost, "host")
	_, err = NewMethod[wire.Empty, wire.Empty](60000, "unknown").Call(t.Context(), conn, &wire.Empty{})
	require.Equal(t, status.Unsupported, status.GetCode(err))
	_, err = echoMethod.Call(t.Context(), conn, &errorMessage{Message: strings.Repeat("x", 17<<20)})
	require.Equal(t, status.TooLarge, status.GetCode(err))
	hugeArray := msgp.Raw(msgp.AppendArrayHeader(nil, 1<<31))
	_, err = NewMethod[msgp.Raw, wire.Empty](echoMethod.ID, "raw").Call(t.Context(), conn, &hugeArray)
	require.Equal(t, status.InvalidArgument, status.GetCode(err))

	conn.sendLimit = MaxMessageBytes
	_, err = echoMethod.Call(t.Context(), conn, &errorMessage{Message: strings.Repeat("x", 17<<20)})
	require.Equal(t, status.Unavailable, status.GetCode(err))
	<-conn.Done()
}

func TestHostOverItsLimitsDoesNotAffectOthers(t *testing.T) {
	f := newFixture(t)
	conn := f.dialServer(pki.RoleHost, "greedy")
	limit := getPeerLimits(pki.RoleHost).callCount
	for index := range limit {
		require.NoError(t,
			conn.sendFrame(frameHeader{kind: kindRequest, method: blockMethod.ID, callID: uint32(1000 + index)}, &wire.Empty{}))
	}
	f.waitForBlockedCount(limit)
	_, err := echoMethod.Call(t.Context(), f.dialServer(pki.RoleHost, "greedy"), &errorMessage{})
	require.Equal(t, status.Overloaded, status.GetCode(err))
	for range MaxConnectionsPerHost - 2 {
		f.dialServer(pki.RoleHost, "greedy")
	}
	_, err = Dial(t.Context(), f.address, f.issueCredentials(pki.RoleHost, "greedy"), NewMux())
	require.Equal(t, status.Overloaded, status.GetCode(err))

	_, err = echoMethod.Call(t.Context(), f.dialServer(pki.RoleHost, "other"), &errorMessage{})
	require.NoError(t, err)
}

func TestConcurrencyLimitIsPerHost(t *testing.T) {
	f := newFixture(t)
	f.server.Mux.LimitHostConcurrency(blockMethod.ID, 2)
	var conns []*Conn
	for index, name := range []string{"first", "first", "second"} {
		conns = append(conns, f.dialServer(pki.RoleHost, name))
		for callID := range uint32(5) {
			require.NoError(t, conns[index].sendFrame(frameHeader{
				kind: kindRequest, method: blockMethod.ID, callID: 1000 + callID,
			}, &wire.Empty{}))
		}
		_, err := echoMethod.Call(t.Context(), conns[index], &errorMessage{})
		require.NoError(t, err, "the reply shows that the server has read the earlier requests")
		f.waitForBlockedCount([]int{2, 2, 4}[index])
	}
	conns[0].Close() // passes its slots to the other connection of its host
	conns[2].Close()
	f.waitForBlockedCount(2)
	conns[1].Close()
	f.waitForBlockedCount(0)
}

func TestRevocationClosesAndRefusesConnections(t *testing.T) {
	f := newFixture(t)
	conn := f.dialServer(pki.RoleHost, "host")
	f.isRevoked.Store(true)
	f.server.Reauthorize()
	<-conn.Done()
	_, err := Dial(t.Context(), f.address, f.issueCredentials(pki.RoleHost, "host"), NewMux())
	require.Equal(t, status.PermissionDenied, status.GetCode(err))
	require.ErrorContains(t, err, "revoked")
}

func TestPartitionFailsCalls(t *testing.T) {
	for _, partition := range []Partition{{DropTo: []string{"host"}}, {DropFrom: []string{"host"}}} {
		f := newFixture(t)
		conn := f.dialServer(pki.RoleHost, "host")
		conn.probeInterval = probeInterval
		f.server.Mux.SetPartition(partition)
		_, err := echoMethod.Call(t.Context(), conn, &errorMessage{})
		require.Equal(t, status.Unavailable, status.GetCode(err))
		require.False(t, conn.IsResponsive())
		f.server.Mux.SetPartition(Partition{})
		<-conn.Done()
		_, err = echoMethod.Call(t.Context(), f.dialServer(pki.RoleHost, "host"), &errorMessage{})
		require.NoError(t, err)
	}
}

func FuzzFrameDecoding(f *testing.F) {
	delivery := &statemachine.Delivery{Envelopes: []statemachine.Envelope{{Sequence: 1, Payload: []byte("payload")}}}
	f.Add(appendFrame(appendFrame(nil, frameHeader{kind: kindPing}, nil), frameHeader{kind: kindRequest}, delivery))
	f.Add([]byte{0, 0, 0, 7, 2, 0, 0, 1, 0, 0, 0, 1, 0x92, 1, 0xdd, 0xff, 0xff, 0xff, 0xff})
	conn := &Conn{limits: getPeerLimits(pki.RoleHost)}
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := frameReader{source: bytes.NewReader(input), maxBytes: 1 << 16,
			dispatch: func(header frameHeader, payload []byte) error {
				require.Len(t, payload, header.length)
				require.NotEqual(t, status.OK, status.GetCode(decodeError(payload)))
				var decoded statemachine.Delivery
				_ = conn.decodePayload(payload, &decoded)
				require.LessOrEqual(t, cap(decoded.Envelopes), len(payload))
				return nil
			}}
		require.Error(t, reader.readAvailable())
	})
}

func TestClockOutsideCertificateValidityIsRecognized(t *testing.T) {
	f := newFixture(t)
	config := f.issueCredentials(pki.RoleHost, "host").ClientConfig()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		_, err := state.PeerCertificates[0].Verify(x509.VerifyOptions{
			Roots: x509.NewCertPool(), CurrentTime: time.Unix(-3600, 0),
		})
		return &tls.CertificateVerificationError{Err: err}
	}
	_, err := DialConfig(t.Context(), f.address, config, pki.RoleHost, NewMux())
	require.ErrorContains(t, err, "not yet valid")
	require.True(t, IsClockRefusal(err), "by the clock of the client")

	bundle, err := f.authority.IssueBundle(pki.Identity{Role: pki.RoleHost, Name: "host"}, 5*time.Second)
	require.NoError(t, err)
	credentials, err := pki.NewCredentials(bundle)
	require.NoError(t, err)
	time.Sleep(time.Until(credentials.Certificate().Leaf.NotAfter))
	_, err = Dial(t.Context(), f.address, credentials, NewMux())
	require.ErrorContains(t, err, "expired certificate")
	require.True(t, IsClockRefusal(err), "by the clock of the server")
}
