package membership

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// MaxShardCount limits the number of data shards.
	MaxShardCount = 1 << 10

	recentConnCount      = 64
	refreshInterval      = 500 * time.Millisecond
	topologyPollInterval = 15 * time.Second
)

// FetchTopology returns a node's copy of the Topology, or one with version 0 if it has no newer one.
var FetchTopology = rpc.NewMethod[TopologyRequest, Topology](50, "cluster.fetch_topology")

// Router finds nodes and shard leaders, and owns the connections to them. It does nothing while idle.
type Router struct {
	*routerState
	connClass connClass
}

// connClass selects one of the connections to a node.
type connClass uint8

const (
	classSmall connClass = iota
	classBulk
	classUpload
	connClassCount
)

type routerState struct {
	seeds       []string
	credentials *pki.Credentials
	mux         *rpc.Mux
	views       [connClassCount]Router
	localID     NodeID
	localConn   *rpc.Conn

	ctx    context.Context
	cancel context.CancelFunc
	// removed ends when a peer reports that this node was removed.
	removed    context.Context
	setRemoved context.CancelFunc

	topology  atomic.Pointer[Topology]
	leaders   [MaxShardCount + 1]atomic.Uint64
	endpoints [connClassCount]sync.Map // address to *endpoint
	// recentConns spares GetConn its search. It is indexed like endpoints, and then by node id.
	recentConns   [connClassCount][recentConnCount]atomic.Pointer[rpc.Conn]
	announcements sync.Map // NodeID to announcement
	isRefreshing  atomic.Bool
	retryBudgets  [MaxShardCount + 1]atomic.Pointer[retryBudget]

	mutex   sync.Mutex
	changed chan struct{}
}

// NewRouter returns a router that learns the cluster from any of addresses. It does no I/O. mux
// serves the calls that nodes make on the router's connections, and may be nil.
func NewRouter(addresses []string, credentials *pki.Credentials, mux *rpc.Mux) *Router {
	if mux == nil {
		mux = rpc.NewMux()
	}
	state := &routerState{seeds: addresses, credentials: credentials, mux: mux, changed: make(chan struct{})}
	state.ctx, state.cancel = context.WithCancel(context.Background())
	state.removed, state.setRemoved = context.WithCancel(context.Background())
	state.topology.Store(&Topology{})
	for class := range connClassCount {
		state.views[class] = Router{state, class}
	}
	return &state.views[classSmall]
}

// SetLocalNode makes calls to id run in this process. It must precede every other use of r.
func (r *Router) SetLocalNode(id NodeID) {
	r.localID, r.localConn = id, rpc.NewLocalConn(r.mux, r.credentials.Identity())
}

// Credentials returns the credentials with which r connects.
func (r *Router) Credentials() *pki.Credentials { return r.credentials }

// Bulk returns a view of r with its own connections, so that large messages do not delay small ones.
func (r *Router) Bulk() *Router { return &r.views[classBulk] }

// Uploads is Bulk for large requests, behind which the requests for large responses must not wait.
func (r *Router) Uploads() *Router { return &r.views[classUpload] }

// Close closes every connection. Later calls fail with status.Unavailable.
func (r *Router) Close() { r.cancel() }

// Removed is closed when r learns that the local node was removed from the cluster.
func (r *Router) Removed() <-chan struct{} { return r.removed.Done() }

// Topology returns the newest Topology that r has seen. It is empty before Connect.
func (r *Router) Topology() *Topology { return r.topology.Load() }

// ShardCount returns the number of data shards, or 0 before Connect.
func (r *Router) ShardCount() int { return r.Topology().ShardCount() }

// WatchTopology returns Topology and a channel that is closed when r sees a newer one.
func (r *Router) WatchTopology() (*Topology, <-chan struct{}) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.Topology(), r.changed
}

// OfferTopology adopts topology if it is newer than the current one. It does not block.
func (r *Router) OfferTopology(topology *Topology) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.Topology()
	isNewer := topology.Version > previous.Version && topology.Site == previous.Site
	if len(topology.Shards) == 0 || len(previous.Shards) > 0 && !isNewer {
		return
	}
	for shard, placement := range topology.Shards {
		if shard >= len(previous.Shards) || previous.Shards[shard].Leader != placement.Leader {
			r.leaders[shard].Store(placement.Leader)
		}
	}
	if member := topology.GetMember(r.localID); member != nil && member.State == StateRemoved {
		r.setRemoved()
	}
	r.topology.Store(topology)
	close(r.changed)
	r.changed = make(chan struct{})
}

// Connect waits until r knows the topology. It fails when ctx ends, or at once if most addresses
// refuse the certificate or the protocol version.
func (r *Router) Connect(ctx context.Context) error {
	var previousErr error
	for attempt := 0; r.ShardCount() == 0; attempt++ {
		err := r.RefreshTopology(ctx)
		if r.ShardCount() > 0 {
			break
		}
		if ctx.Err() != nil && previousErr != nil { // The interrupted attempt has not asked every node.
			return newTimeoutError(ctx.Err(), previousErr)
		}
		if previousErr = err; !isRetryable(err) {
			return err
		}
		_ = clock.Sleep(ctx, getBackoff(attempt))
		if err := r.checkRetry(ctx, err); err != nil {
			return err
		}
	}
	return nil
}

// RefreshTopology asks the known addresses in random order until one answers. Its error is
// status.Unavailable unless most addresses refused the connection for another reason.
func (r *Router) RefreshTopology(ctx context.Context) error {
	topology := r.Topology()
	addresses := slices.Clone(r.seeds)
	for _, member := range topology.Members {
		if member.State != StateRemoved && member.ID != r.localID && !slices.Contains(addresses, member.Address) {
			addresses = append(addresses, member.Address)
		}
	}
	if len(addresses) == 0 {
		return status.Errorf(status.InvalidArgument, "no node address is configured")
	}
	var transient, permanent []error
	for _, index := range rand.Perm(len(addresses)) {
		conn, err := r.getEndpoint(addresses[index]).getConn(ctx)
		var fetched *Topology
		if err == nil {
			fetched, err = FetchTopology.Call(ctx, conn, &TopologyRequest{topology.Version})
		}
		switch {
		case err == nil:
			if r.OfferTopology(fetched); r.ShardCount() > 0 {
				return nil
			}
			transient = append(transient, status.Errorf(status.Unavailable, "%s has not joined a cluster yet", addresses[index]))
		case ctx.Err() != nil:
			return newTimeoutError(ctx.Err(), errors.Join(append(transient, permanent...)...))
		case isRetryable(err):
			transient = append(transient, err)
		default:
			permanent = append(permanent, err)
		}
	}
	if len(permanent) > len(transient) {
		return permanent[0]
	}
	return errors.Join(append(transient, permanent...)...)
}

// requestRefresh starts RefreshTopology in the background, at most once per refreshInterval.
func (r *Router) requestRefresh() {
	if !r.isRefreshing.CompareAndSwap(false, true) {
		return
	}
	go func() {
		_ = r.RefreshTopology(r.ctx)
		_ = clock.Sleep(r.ctx, refreshInterval)
		r.isRefreshing.Store(false)
	}()
}

// PollTopology keeps the Topology of an idle process current until ctx ends. Otherwise only a failed call fetches it,
// and by then every known node can be gone.
func (r *Router) PollTopology(ctx context.Context) {
	for clock.Sleep(ctx, topologyPollInterval) == nil {
		pollCtx, cancel := context.WithTimeout(ctx, topologyPollInterval)
		_ = r.FetchLeaderTopology(pollCtx) // The next poll repeats it.
		cancel()
	}
}

// FetchLeaderTopology is RefreshTopology from the leader of the system shard.
func (r *Router) FetchLeaderTopology(ctx context.Context) error {
	fetched, err := CallShard(ctx, r, statemachine.SystemShard, FetchTopology, &TopologyRequest{r.Topology().Version})
	if err == nil {
		r.OfferTopology(fetched)
	}
	return err
}
