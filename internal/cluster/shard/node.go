package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/placement"
	"duplexfs.dev/duplexfs/internal/cluster/replication"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/debugserver"
	"duplexfs.dev/duplexfs/internal/platform/disk"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

// Node is one member of a cluster, and a statemachine.Caller for all of its shards.
//
// Use it in this order: NewNode; register handlers, OnLeader, AddDrainCheck and AddHealthCheck; Run; Close.
type Node struct {
	config      Config
	credentials *pki.Credentials
	fs          *disk.FS
	listener    net.Listener
	server      *rpc.Server
	router      *membership.Router
	debugMux    *http.ServeMux

	// pages is nil without a Config.PageStore.
	pages *pageCache

	leaderWorkers []func(context.Context, *Leader)
	drainChecks   []func() int
	healthChecks  []func(context.Context, bool) error

	viewerQueries []statemachine.OperationID
	// witnesses and laterVoters are fields of replication.Config.
	witnesses   []membership.NodeID
	laterVoters map[statemachine.ShardID][]membership.NodeID
	copyWarning sync.Once

	// opened is closed once host is set.
	opened  chan struct{}
	runtime *replication.Runtime

	leaders     [membership.MaxShardCount + 1]atomic.Pointer[Leader]
	leaderTasks sync.WaitGroup
	// deliveryBatchers maps a membership.NodeID to its *deliveryBatcher.
	deliveryBatchers sync.Map
	isImpaired       atomic.Bool
	isDegraded       atomic.Bool
	isStopping       atomic.Bool
	// lastPollTime is the clock.Now() of the controller's last poll, or of the start of Run.
	lastPollTime     atomic.Int64
	revocations      revocationCheck
	unreachablePeers atomic.Pointer[[]membership.NodeID]
}

// NewNode opens the data directory and the listener. A node that joins for the first time waits
// here until it reaches the cluster, so ShardCount is valid as soon as NewNode returns.
func NewNode(ctx context.Context, config Config) (*Node, error) {
	if err := config.checkRequired(); err != nil {
		return nil, err
	}
	credentials, err := pki.LoadCredentials(config.TLSDirectory)
	if err != nil {
		return nil, err
	}
	if err := config.resolveDefaults(credentials.Identity()); err != nil {
		return nil, err
	}
	n := &Node{config: config, credentials: credentials, opened: make(chan struct{})}
	if config.PageStore != nil {
		n.pages = newPageCache(config.PageStore, config.CacheBytes/4)
		n.OnLeader(n.runEviction)
	}
	n.server = &rpc.Server{
		TLS:         credentials.ServerConfig(),
		Mux:         rpc.NewMux(),
		Authorize:   func(identity pki.Identity) error { return n.router.Topology().AuthorizePeer(identity) },
		ServeStream: func(stream *rpc.Stream) { n.runtime.ServePeer(stream.Identity().NodeID, stream) },
	}
	if n.fs, err = disk.Open(config.DataDirectory, config.FaultInjection); err != nil {
		return nil, err
	}
	if n.listener, err = net.Listen("tcp", config.Listen); err != nil {
		return nil, errors.Join(fmt.Errorf("--listen: %w", err), n.fs.Close())
	}
	if err = n.initializeRouter(ctx); err == nil {
		err = n.acceptTopology(n.router.Topology())
	}
	if err != nil {
		return nil, errors.Join(err, n.Close())
	}
	n.Mux().SetCallerCheck(n.checkRevocation)
	membership.Register(config.Registry)
	pingShard.Handle(config.Registry, servePing)
	rpc.Handle(n.Mux(), executeMethod, readerRoles, n.serveExecute)
	rpc.Handle(n.Mux(), deliverMethod, pki.RoleNode, n.serveDeliveries)
	rpc.Handle(n.Mux(), membership.FetchTopology, readerRoles|pki.RoleHost, n.serveFetchTopology)
	rpc.Handle(n.Mux(), membership.FetchLeaders, readerRoles|pki.RoleHost, n.serveFetchLeaders)
	rpc.Handle(n.Mux(), placement.PollNode, pki.RoleNode, n.servePoll)
	rpc.Handle(n.Mux(), fetchReportMethod, readerRoles, n.serveFetchReport)
	rpc.Handle(n.Mux(), checkHealthMethod, readerRoles, n.serveCheckHealth)
	rpc.Handle(n.Mux(), vouchMethod, pki.RoleNode|pki.RoleAdmin, n.serveVouch)
	rpc.Handle(n.Mux(), announceAddressMethod, pki.RoleNode, n.serveAnnouncement)
	n.registerQuorumRecovery()
	n.Mux().ExemptFromRefusal(membership.FetchTopology.ID, membership.FetchLeaders.ID, placement.PollNode.ID,
		fetchReportMethod.ID, checkHealthMethod.ID, announceAddressMethod.ID, listSurvivorsMethod.ID)
	n.debugMux = debugserver.NewHandler(n.Mux(), config.FaultInjection)
	n.debugMux.HandleFunc("GET /readyz", n.serveReadiness)
	if config.FaultInjection {
		n.debugMux.Handle("PUT "+ReplicaDumpPath, debugserver.RequireLoopback(n.serveReplicaDump))
	}
	return n, nil
}

// initializeRouter gives the router its first Topology: the newest saved one, else the layout of --peers,
// else the one of the cluster to join.
func (n *Node) initializeRouter(ctx context.Context) error {
	config := &n.config
	layout, err := config.parseLayout()
	if err != nil {
		return err
	}
	founder := layout.GetMember(config.ID)
	if config.Advertise == "" {
		if config.Advertise = n.listener.Addr().String(); founder != nil {
			config.Advertise = founder.Address
		}
	}
	err = ValidateAddress("--advertise", config.Advertise)
	for _, address := range config.Join {
		err = errors.Join(err, ValidateAddress("--join", address))
	}
	if err != nil {
		return err
	}
	seeds := slices.Clone(config.Join)
	for _, member := range layout.Members {
		seeds = append(seeds, member.Address)
	}
	seeds = slices.DeleteFunc(seeds, func(address string) bool { return address == config.Advertise })
	n.router = membership.NewRouter(seeds, n.credentials, n.Mux())
	n.router.SetLocalNode(config.ID)

	topology, err := loadTopology(config.DataDirectory, config.ID)
	if err != nil {
		return err
	}
	if topology.ShardCount() == 0 && founder != nil {
		topology = layout
	}
	// Several founders need no such check: they found a cluster only once each has answered that it is empty.
	if topology.Version > 0 || len(topology.Members) <= 1 {
		newer, err := n.findNewerTopology(ctx, topology)
		if err != nil {
			return err
		}
		if newer != nil {
			if topology.Version > 0 { // A missing topology file does not prove that the replicas are old.
				n.laterVoters = listVoters(newer)
			}
			topology, n.witnesses = newer, listOtherNodes(newer, config.ID)
			slog.Warn("--data-dir is empty or older than the cluster's last known topology", "other_nodes", n.witnesses)
		}
	}
	if topology.Version == 0 {
		topology.Scope = config.Scope
	}
	switch {
	case topology.ShardCount() > 0:
		n.router.OfferTopology(topology)
	case len(seeds) == 0:
		return fmt.Errorf("--data-dir %s belongs to no cluster: run duplexfs init or duplexfs join, or set --join or --peers",
			config.DataDirectory)
	default:
		slog.Info("joining the cluster", "addresses", seeds)
		return n.router.Connect(ctx)
	}
	return nil
}

// ID returns the id of this node.
func (n *Node) ID() membership.NodeID { return n.config.ID }

// Address returns the address at which others reach this node.
func (n *Node) Address() string { return n.config.Advertise }

// Config returns the configuration with its defaults resolved.
func (n *Node) Config() Config { return n.config }

// DataDirectory returns the directory under which all data of this node lives.
func (n *Node) DataDirectory() string { return n.config.DataDirectory }

// FS returns the file system through which all data of this node is written.
func (n *Node) FS() vfs.FS { return n.fs }

// Credentials returns the TLS credentials of this node.
func (n *Node) Credentials() *pki.Credentials { return n.credentials }

// Mux returns the RPC handlers of this node.
func (n *Node) Mux() *rpc.Mux { return n.server.Mux }

// DebugMux returns the HTTP routes of --debug-listen, which has no authentication.
func (n *Node) DebugMux() *http.ServeMux { return n.debugMux }

// Router returns the router of this node. The controller keeps its Topology current.
func (n *Node) Router() *membership.Router { return n.router }

// ShardCount implements statemachine.Caller.
func (n *Node) ShardCount() int { return n.router.ShardCount() }

// OnLeader runs work in its own goroutine for each term in which this node leads a data shard. ctx
// ends with the term. Workers of consecutive terms can overlap.
func (n *Node) OnLeader(work func(ctx context.Context, leader *Leader)) {
	n.leaderWorkers = append(n.leaderWorkers, work)
}

// AddDrainCheck keeps a draining node from being reported as drained until countRemaining returns
// 0. It is called about once a second, from when the Topology gives this node no replica.
func (n *Node) AddDrainCheck(countRemaining func() int) {
	n.drainChecks = append(n.drainChecks, countRemaining)
}

// readerRoles may ask about the cluster.
const readerRoles = pki.RoleNode | pki.RoleAdmin | pki.RoleViewer

// AllowViewers lets pki.RoleViewer run queries, which must reveal no content. It precedes Run.
func (n *Node) AllowViewers(queries ...statemachine.OperationID) {
	n.viewerQueries = append(n.viewerQueries, queries...)
}

// SetImpaired asks the cluster to give the leadership of this node's shards to other replicas, for
// example because this node cannot reach the bucket.
func (n *Node) SetImpaired(isImpaired bool) { n.isImpaired.Store(isImpaired) }

// SetDegraded is SetImpaired for a fault under which saves still work. This node then leads in preference to an
// impaired one.
func (n *Node) SetDegraded(isDegraded bool) { n.isDegraded.Store(isDegraded) }

// Run serves until ctx ends, hands the leadership of its shards to other nodes, and returns nil
// once every OnLeader worker has returned. It fails if the node cannot start or is removed.
func (n *Node) Run(ctx context.Context) error {
	stopDebugServer, err := debugserver.Start(n.config.DebugListen, n.debugMux)
	if err != nil {
		return err
	}
	defer stopDebugServer()
	initial := n.router.Topology()
	n.runtime, err = replication.Open(replication.Config{
		NodeID:       n.config.ID,
		Directory:    n.config.DataDirectory,
		FS:           n.fs,
		CacheBytes:   n.config.CacheBytes,
		OverlayBytes: cmp.Or(n.config.OverlayBytes, min(n.config.CacheBytes*3/8, maxOverlayBytes)),
		Dial:         n.router.DialStream,
		StateMachine: (*stateMachine)(n),
		Witnesses:    n.witnesses,
		LaterVoters:  n.laterVoters,
		PollOldReads: n.fs.PollOldReads,
		IsShortOfCPU: n.config.IsShortOfCPU,
		WriteCheck:   replication.Comparison(os.Getenv(replication.WriteCheckVariable)),
		FindSuccessor: func(group replication.GroupID) membership.NodeID {
			return placement.FindSuccessor(n.router.Topology(), group)
		},
	})
	if err != nil {
		return err
	}
	n.lastPollTime.Store(int64(clock.Now()))
	n.Mux().SetClockCheck(n.runtime.ConfirmLeases)
	n.fs.ReclaimBallast()
	close(n.opened)

	// The node keeps serving during the hand-off, so its tasks outlive ctx.
	serveCtx, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	tasks, serveCtx := errgroup.WithContext(serveCtx)
	tasks.Go(func() error {
		n.server.Serve(serveCtx, n.listener)
		return nil
	})
	tasks.Go(func() error {
		n.fs.PublishMetrics(serveCtx)
		return nil
	})
	tasks.Go(func() error {
		n.fs.MaintainBallast(serveCtx)
		return nil
	})
	tasks.Go(func() error { return n.foundCluster(serveCtx, initial) })
	tasks.Go(func() error { return n.followTopology(serveCtx, initial) })
	tasks.Go(func() error { return n.maintainRegistration(serveCtx) })
	tasks.Go(func() error { return n.announceAddress(serveCtx) })
	tasks.Go(func() error { return n.monitorLinks(serveCtx) })
	tasks.Go(func() error { return n.handOverAroundCutLinks(serveCtx) })
	tasks.Go(func() error { return n.abortBlockedCalls(serveCtx) })
	select {
	case <-ctx.Done():
		n.handOffLeadership()
	case <-serveCtx.Done():
	}
	stopServing()
	n.router.Close()
	err = n.runtime.Close()
	err = errors.Join(tasks.Wait(), err)
	for shard := range n.leaders {
		n.replaceLeader(statemachine.ShardID(shard), nil)
	}
	n.leaderTasks.Wait()
	return err
}

// Close releases the listener and the file system. Call it after Run and every user of FS have returned.
func (n *Node) Close() error {
	if n.router != nil {
		n.router.Close()
	}
	n.listener.Close()
	return n.fs.Close()
}

func (n *Node) isOpen() bool {
	select {
	case <-n.opened:
		return true
	default:
		return false
	}
}
