package remote

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/dirlease"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	directoryCacheCapacity = 32768
	// deadlineGranularity is how long operations share one context, which spares each a timer.
	deadlineGranularity = 500 * time.Millisecond
	// CloseTimeout bounds each step of a shutdown.
	CloseTimeout = 2 * time.Second
	// MaintenanceParallelism bounds the concurrent calls of one periodic task.
	MaintenanceParallelism = 16
)

// ErrNotFound is the result of the lookup of an absent name.
var ErrNotFound = status.Errorf(status.NotFound, "no such file or directory")

// Config holds the settings of a Client.
type Config struct {
	// Subdirectory is the path to serve, from the root of the namespace. The default is the prefix
	// of the host's certificate.
	Subdirectory string
	// Timeout is how long an operation waits for the gateways.
	Timeout    time.Duration
	CacheBytes int64
	// Strict makes each lookup check the bucket, and each open and save wait for its export.
	Strict bool
	// DirectHandover lets the holder of a contended lock ask every replica about its save, and pass the lock on by UDP.
	DirectHandover bool
	// SimulatedRoundTrip delays those datagrams, which bypass the relays of a test cluster.
	SimulatedRoundTrip time.Duration
	// AwaitHost, if not nil, precedes the replacement of an expired lease. It waits while a remote host is silent.
	AwaitHost func(context.Context) error
	// Claim, if not nil, adopts the lease that the host has through another Client. Close then leaves it for the next.
	Claim *protocol.HostClaim
	// LocalGateway, if not nil, reaches a gateway in this process as this host. It serves only reads and lookups.
	LocalGateway *rpc.Conn
}

// Observer is the owner of a Client's open files and locks.
type Observer interface {
	// OnLeaseExpired runs once for a lease, which is already fenced and gets no successor until it returns.
	// It reports whether the host held a lock under that lease. It must not call NoteFencing.
	OnLeaseExpired(*Lease) (heldLock bool)
	// OnLeaseReplaced follows the installation of the successor of expired.
	OnLeaseReplaced(expired *Lease)
	// GetLockState reports whether a gateway can have a lock of the lease on the inode, and whether a program holds
	// or requests one. It runs under the mutex that Lease.RecordLockRequest and Lease.RecordLockGrant take.
	GetLockState(*Lease, model.InodeID) (hasHolder, isActive bool)
	// ListUsedChunks returns the chunks that open files refer to. Repetitions are permitted.
	ListUsedChunks() []chunkref.Ref
	// MaintainFiles runs once per protocol.Lease.PinInterval, within which each open file must be located.
	MaintainFiles(context.Context) error
	// DescribeOverwrite answers mountrpc.DescribeOverwrite. It does no I/O.
	DescribeOverwrite(model.InodeID) *protocol.OverwriteReply
}

// Client is one host. It is safe for concurrent use.
type Client struct {
	config   Config
	router   *membership.Router
	observer Observer
	// terms is that of the first lease, whose epoch names the holder of chunks for the life of the Client.
	terms protocol.Lease

	ctx      context.Context
	cancel   context.CancelFunc
	tasks    sync.WaitGroup
	deadline atomic.Pointer[callContext]

	// background is read-locked by the work that changes the gateways' state without a turn of the observer, and locked
	// by Suspend.
	background sync.RWMutex

	lease          atomic.Pointer[Lease]
	renewalRequest chan struct{}

	isSuperseded atomic.Bool

	// expiryMutex is held while the observer records the expiry of a lease.
	expiryMutex          sync.Mutex
	lockDeadlineObserver atomic.Pointer[func(time.Duration)]
	clocks               shardClocks
	roundTrip            roundTripEstimator
	shardProbes          sync.Map // statemachine.ShardID: *shardProbe

	root              atomic.Pointer[model.FileRef]
	initialRootStat   model.Stat
	subdirectory      string
	directories       *dirlease.Cache
	directoryObserver atomic.Pointer[DirectoryObserver]
	directoryRenewals directoryRenewals
	pages             pageTable
	pageCalls         errgroup.Group
	walks             walkTable
	mutations         mutationSequence
	usedNames         usedNames
	queuedChecks      queuedChecks
	imports           importObservations
	recent            recentSnapshots

	offers      sync.Map // waiter id: *offeredLock
	handovers   handoverSocket
	waiterCount atomic.Uint64

	cache         *cache
	streams       streamCounter
	prefetchSlots chan struct{}
	// heldChunks maps each unreleased chunkref.Ref to its earliest release time, on clock.Now.
	heldChunks sync.Map
	// chunkReleases maps each chunkref.Ref that the last pin interval released to a channel that the call's end closes.
	chunkReleases sync.Map
}

// NewClient does no I/O. mux must serve the connections of router. The caller must call Connect or Restore, and then
// Start, before which observer is not used.
func NewClient(router *membership.Router, mux *rpc.Mux, config Config, observer Observer) *Client {
	c := &Client{
		config:         config,
		router:         router,
		observer:       observer,
		directories:    dirlease.NewCache(directoryCacheCapacity),
		cache:          newCache(config.CacheBytes),
		renewalRequest: make(chan struct{}, 1),
		prefetchSlots:  make(chan struct{}, maxPrefetchCount),
	}
	c.directoryRenewals.Rounds = dirlease.Rounds{
		Cache: c.directories, GetLeader: router.GetLeader, Send: c.sendRenewals,
	}
	c.pageCalls.SetLimit(maxPageCallCount)
	rpc.Handle(mux, mountrpc.RecallDirectory, pki.RoleNode, c.recallDirectory)
	rpc.Handle(mux, mountrpc.OfferLock, pki.RoleNode, c.receiveOffer)
	rpc.Handle(mux, mountrpc.DescribeOverwrite, pki.RoleNode,
		func(_ context.Context, _ *rpc.Conn, file *model.FileRef) (*protocol.OverwriteReply, error) {
			return c.observer.DescribeOverwrite(file.Inode), nil
		})
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

// Connect acquires a lease and finds the directory to serve.
func (c *Client) Connect(ctx context.Context) error {
	connectCtx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	if err := c.router.Connect(connectCtx); err != nil {
		return fmt.Errorf("connect to the gateways: %w", err)
	}
	terms, err := c.acquireLease(connectCtx)
	if err != nil {
		return fmt.Errorf("acquire a lease: %w", err)
	}
	c.terms = *terms
	defer context.AfterFunc(ctx, c.cancel)()
	if err = c.findRoot(); err != nil {
		c.Close()
	}
	return err
}

// Start begins to renew the lease and to pin chunks.
func (c *Client) Start() {
	c.tasks.Go(c.keepLease)
	c.tasks.Go(c.keepFiles)
}

// Close stops background work and gives up the lease with its locks.
func (c *Client) Close() {
	c.cancel()
	c.tasks.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), CloseTimeout)
	defer cancel()
	if c.config.Claim == nil {
		_, _ = Call(ctx, c, mountrpc.ReleaseLease, c.lease.Load().Name())
	}
	c.reportUsedNames(ctx)
}

// Config returns the settings of c.
func (c *Client) Config() Config { return c.config }

// Terms returns the first lease of c, which has the limits of the host's certificate.
func (c *Client) Terms() protocol.Lease { return c.terms }

// GetShardCount returns the number of shards that allocate inodes. It never changes.
func (c *Client) GetShardCount() int { return c.router.ShardCount() }

// GetAuthorityPEM returns the certificate authorities of the cluster.
func (c *Client) GetAuthorityPEM() []byte { return c.router.Credentials().AuthorityPEM() }

// Context returns a context that Close ends.
func (c *Client) Context() context.Context { return c.ctx }

// Go runs task in a goroutine for which Close waits. task must end with Context.
func (c *Client) Go(task func()) { c.tasks.Go(task) }

// NewCallContext returns a context that ends about Config.Timeout from now. It needs no cancellation.
func (c *Client) NewCallContext() context.Context {
	now := clock.Now()
	current := c.deadline.Load()
	if current == nil || now-current.createTime > deadlineGranularity {
		current = newCallContext(c.ctx, c.config.Timeout+deadlineGranularity)
		c.deadline.Store(current)
	}
	return current
}

// keepFiles keeps the gateways from reclaiming the chunks and forwarding records that open files need.
func (c *Client) keepFiles() {
	defer c.releaseChunks()
	for c.awaitPinRound() == nil {
		c.background.RLock()
		ctx, cancel := context.WithTimeout(c.ctx, c.terms.PinInterval)
		var calls errgroup.Group
		calls.SetLimit(MaintenanceParallelism)
		calls.Go(func() error { return c.observer.MaintainFiles(ctx) })
		c.pinChunks(ctx, &calls, clock.Now(), c.observer.ListUsedChunks)
		if err := calls.Wait(); err != nil && c.ctx.Err() == nil {
			slog.Warn("open files could not be pinned", "error", err)
		}
		cancel()
		c.background.RUnlock()
	}
}

// Call sends a protocol.Routed request to the leader of its shard.
func Call[Request, Response any](
	ctx context.Context, c *Client, method rpc.Method[Request, Response], request *Request,
) (*Response, error) {
	c.releasePages(request)
	response, err := membership.CallShard(ctx, c.router, any(request).(protocol.Routed).GetShard(), method, request)
	if reply, isClocked := any(response).(protocol.Clocked); isClocked && err == nil {
		c.clocks.recordReading(*reply.GetClock())
	}
	return response, err
}

// spreadShard returns the shard whose leader transfers one stripe of a file, so that a large file
// uses several gateways and connections. Stripe 0 stays at home.
func (c *Client) spreadShard(home statemachine.ShardID, stripe uint64) statemachine.ShardID {
	return statemachine.ShardID(1 + (uint64(home)-1+stripe)%uint64(c.router.ShardCount()))
}

// IsOutcomeUnknown reports whether a mutation that failed with err may have been applied. That includes an error
// without a code, so each definite refusal needs one.
func IsOutcomeUnknown(err error) bool {
	code := status.GetCode(err)
	return code == status.Unavailable || code == status.Internal
}

// IsGone reports whether err says that an inode has no name.
func IsGone(err error) bool { return status.Is(err, status.NotFound) || status.Is(err, status.Stale) }

// IgnoreGone returns err unless IsGone accepts it.
func IgnoreGone(err error) error {
	if IsGone(err) {
		return nil
	}
	return err
}

// GetClusterVersion returns the version in which the gateways act.
func (c *Client) GetClusterVersion() int { return c.router.Topology().GetClusterVersion() }
