package nfs

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/rpcv2"
	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"

	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/nfs/oncrpc"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

const (
	programNumber, programVersion    = 100003, 4
	procedureNull, procedureCompound = 0, 1

	maxConnectionCount = 8192
	// requestMemoryBytes bounds the calls and the replies in progress on all connections.
	requestMemoryBytes = 512 << 20
	// maxRefusedConnectionCount bounds those of unlisted addresses, which last for refusalTimeout.
	maxRefusedConnectionCount = 16
	refusalTimeout            = 2 * time.Second
	// drainTimeout bounds the delay of a shutdown by requests that wait.
	drainTimeout     = 4 * time.Second
	acceptRetryDelay = 100 * time.Millisecond

	// callTimeout is how long an operation waits for the gateways, as on a mount.
	callTimeout = time.Minute
	// connectTimeout keeps a gateway that was cut off from claiming a host long after that has moved on.
	connectTimeout = 5 * time.Second
	// cacheBytesPerClient serves read-ahead. The gateway and the client both have larger caches.
	cacheBytesPerClient = 16 << 20
)

// Gateway is what the server needs of its process.
type Gateway struct {
	// Router has the credentials of a node.
	Router         *membership.Router
	AwaitClusterID func(context.Context) (uint64, error)
	LeaseDuration  time.Duration
	// Mux has the handlers of the gateway.
	Mux *rpc.Mux
	// Shards calls the state machines as a node.
	Shards statemachine.Caller
}

// Server is the NFS service of one gateway.
type Server struct {
	exports  []*export
	listener net.Listener
	Gateway
	// cookieNames has the entries that listings have returned.
	cookieNames *boundedMap[cookieKey, string]
	// refusedCalls has no entry that counts beyond lastRefusalDeadline, which is on clock.Now.
	refusedCalls        *boundedMap[refusedCallKey, struct{}]
	lastRefusalDeadline atomic.Int64
	reservations        reservationCache
	budget              *oncrpc.Budget
	tasks               sync.WaitGroup
	errorLog            rate.Sometimes

	mutex    sync.Mutex
	clients  map[uint64]*client
	sessions map[sessionID]*protocolSession
	// unpublishedFiles is replaced, and never changed.
	unpublishedFiles []UnpublishedFile
}

// connection is one TCP connection of a client.
type connection struct {
	*oncrpc.Conn
	address netip.Addr
	export  *export
	// hasUnknownSession means that the peer has shown state of another gateway since it last created a session here.
	hasUnknownSession atomic.Bool
	// destroyedSession, if not nil, is the last one that the peer has ended. The mutex of the server guards it.
	destroyedSession *sessionID
}

// NewServer listens, and returns nil if config has no export.
func NewServer(config Config, gateway Gateway) (*Server, error) {
	s, err := openServer(config, gateway)
	rpc.Handle(gateway.Mux, checkOpens, pki.RoleNode, s.findConflictingOpen)
	rpc.Handle(gateway.Mux, mountrpc.FlushCloses, pki.RoleNode, s.flushCloses)
	return s, err
}

func openServer(config Config, gateway Gateway) (*Server, error) {
	exports, err := parseExports(config.Exports)
	if len(exports) == 0 {
		return nil, err
	}
	listener, err := net.Listen("tcp", config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("--nfs-listen: %w", err)
	}
	registerMetrics()
	return &Server{
		exports: exports, listener: listener, Gateway: gateway, budget: oncrpc.NewBudget(requestMemoryBytes),
		cookieNames: newBoundedMap[cookieKey, string](maxCookieCount), errorLog: rate.Sometimes{Interval: time.Second},
		refusedCalls: newBoundedMap[refusedCallKey, struct{}](maxRefusedCallCount),
		clients:      map[uint64]*client{}, sessions: map[sessionID]*protocolSession{},
	}, nil
}

// Run serves until ctx ends, and leaves the leases of its clients for another gateway to adopt.
func (s *Server) Run(ctx context.Context) {
	defer s.tasks.Wait()
	defer context.AfterFunc(ctx, func() { s.listener.Close() })()
	// The requests in progress get their replies first, since another gateway could not always tell them from new ones.
	var connections sync.WaitGroup
	clientCtx, removeClients := context.WithCancel(context.WithoutCancel(ctx))
	defer removeClients()
	defer func() {
		defer time.AfterFunc(drainTimeout, removeClients).Stop()
		connections.Wait()
	}()
	s.tasks.Go(func() { s.watchClients(clientCtx) })
	s.tasks.Go(func() { s.sampleDrafts(ctx) })
	acceptedTokens := make(chan struct{}, maxConnectionCount)
	refusedTokens := make(chan struct{}, maxRefusedConnectionCount)
	for ctx.Err() == nil {
		socket, err := s.listener.Accept()
		if err != nil {
			_ = clock.Sleep(ctx, acceptRetryDelay)
			continue
		}
		peer := socket.RemoteAddr().(*net.TCPAddr).AddrPort()
		peer = netip.AddrPortFrom(peer.Addr().Unmap().WithZone(""), peer.Port())
		conn, tokens := &connection{Conn: oncrpc.NewConn(socket), address: peer.Addr()}, acceptedTokens
		conn.export, err = selectExport(s.exports, peer)
		if err != nil {
			// An answer makes mount fail with a clear error. It would retry a closed connection.
			s.logError("refused an NFS connection", peer.String(), err)
			tokens, _ = refusedTokens, socket.SetDeadline(time.Now().Add(refusalTimeout))
		}
		select {
		case tokens <- struct{}{}:
			connections.Go(func() {
				defer context.AfterFunc(ctx, func() { beginDrain(socket) })()
				s.serveConnection(ctx, conn)
				<-tokens
			})
		default:
			socket.Close()
		}
	}
}

// beginDrain ends the reads of socket, and its writes before the removal of its client can fail a request.
func beginDrain(socket net.Conn) {
	_ = socket.SetReadDeadline(time.Now()) // It fails only if the socket is closed.
	time.AfterFunc(drainTimeout/2, func() { socket.Close() })
}

func (s *Server) serveConnection(ctx context.Context, conn *connection) {
	err := conn.Serve(s.newProgram(ctx, conn))
	if errors.Is(err, oncrpc.ErrMalformed) {
		s.logError("closed an NFS connection", conn.address.String(), err)
	}
}

func (s *Server) newProgram(ctx context.Context, conn *connection) *oncrpc.Program {
	program := &oncrpc.Program{Number: programNumber, Version: programVersion, Budget: s.budget}
	if conn.export == nil {
		return program
	}
	program.Serve = func(call *oncrpc.Call, reply *oncrpc.Buffer) rpcv2.AcceptStat {
		switch call.Procedure {
		case procedureNull:
			return rpcv2.SUCCESS
		case procedureCompound:
			user := conn.export.mapUser(call.Credentials)
			return (&compound{ctx: ctx, server: s, conn: conn, call: call, reply: reply, user: user}).run()
		}
		return rpcv2.PROC_UNAVAIL
	}
	return program
}

func (s *Server) logError(message, peer string, err error) {
	s.errorLog.Do(func() { slog.Warn(message, "client", peer, "error", err) })
}

// connectHost gives c its core, which acts as a host with the limits of the export.
func (s *Server) connectHost(ctx context.Context, c *client, hasContinued bool) (err error) {
	connectCtx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	c.clusterID, err = s.AwaitClusterID(connectCtx)
	if err != nil {
		return err
	}
	identity := pki.Identity{
		Role: pki.RoleHost, Name: c.hostName,
		Prefix: c.export.prefix, ReadOnly: c.export.isReadOnly, RootSquash: !c.export.trustsRoot,
	}
	credentials, err := s.Router.Credentials().Delegate(identity)
	if err != nil {
		return err
	}
	mux := rpc.NewMux()
	router := membership.NewRouter(nil, credentials, mux)
	router.OfferTopology(s.Router.Topology())
	config := session.Config{
		Config:     remote.Config{Timeout: callTimeout, CacheBytes: cacheBytesPerClient, AwaitHost: c.awaitPresence},
		KeepsViews: true,
	}
	identity.NodeID = s.Router.Credentials().Identity().NodeID // as on a delegated connection
	config.LocalGateway = rpc.NewLocalConn(s.Mux, identity)
	config.Claim = &protocol.HostClaim{
		Key: xxhash.Sum64String(c.owner.name), Boot: binary.BigEndian.Uint64(c.verifier[:]), Claimant: c.instanceID,
	}
	root := &user{uid: c.export.getRootUID()}
	core, err := session.Connect(connectCtx, router, mux, config, frontEnd{root.getCaller().Actor})
	if err != nil {
		router.Close()
		return err
	}
	inventory, err := fetchTakeover(core.Remote(), router.ShardCount(), hasContinued)
	if err == nil && !hasContinued && core.Remote().Root().Inode == 0 {
		err = fmt.Errorf("prefix %q of the export: %w", c.export.prefix, remote.ErrNotFound)
	}
	if err == nil && inventory.lease.Name().AdoptionCount > 0 {
		ctx := core.Remote().NewCallContext()
		err = cmp.Or(s.loadRefusedCalls(ctx, c.hostName, inventory), c.adoptReservations(ctx, inventory))
	}
	if err != nil {
		core.Close()
		router.Close()
		return err
	}
	core.SetAccessCheck(c.checkOpenerAccess)
	c.takeover.Store(inventory)
	c.appliedCalls = inventory.appliedCalls
	c.core, c.remote, c.router = core, core.Remote(), router
	c.remote.SetDirectoryObserver(c)
	c.viewStore.adoptRecords(inventory)
	c.remote.Go(c.storeViews)
	return nil
}
