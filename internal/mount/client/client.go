// Package client owns a host's side of the mount protocol: its lease, open handles with their
// snapshots and unsaved writes, locks and caches. It has no FUSE types.
//
// Mutexes are taken in this order: Handle.operation, Client.mutex, file.mutex. Only
// Handle.operation is held across a call to a gateway.
package client

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/dirlease"
	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/reads"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	directoryCacheCapacity = 16384
	// deadlineGranularity is how long operations share one context, which spares each a timer.
	deadlineGranularity = 500 * time.Millisecond
	closeTimeout        = 2 * time.Second
)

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
	// SharedOpens permits OpenOptions.IsShared.
	SharedOpens bool
	// DirectHandover lets the holder of a contended lock ask every replica about its save, and pass the lock on by UDP.
	DirectHandover bool
	// SimulatedRoundTrip delays those datagrams, which bypass the relays of a test cluster.
	SimulatedRoundTrip time.Duration
}

// Client is one host. It is safe for concurrent use.
type Client struct {
	config          Config
	router          *membership.Router
	terms           protocol.Lease
	root            atomic.Pointer[model.FileRef]
	initialRootStat model.Stat
	subdirectory    string
	startTime       time.Duration // on clock.Now
	directories     *dirlease.Cache
	cache           *cache
	lookups         recentLookups
	reads           reads.Table
	sightings       sightings
	intents         intentTable
	recent          recentSnapshots
	frontEnd        atomic.Pointer[FrontEnd]

	directoryRenewals directoryRenewals
	roundTrip         roundTripEstimator
	pages             pageTable
	pageCalls         errgroup.Group
	usedNames         usedNames
	queuedChecks      queuedChecks

	ctx      context.Context
	cancel   context.CancelFunc
	tasks    sync.WaitGroup
	deadline atomic.Pointer[sharedDeadline]

	lease          atomic.Pointer[lease]
	clocks         shardClocks
	pendingCloses  sync.Map // *Handle: the sequence of the last grant before a close that left it unsaved
	lockRegistry   process.LockRegistry
	renewalRequest chan struct{}
	offers         sync.Map // waiter id: *offeredLock
	handovers      handoverSocket
	shardProbes    sync.Map // statemachine.ShardID: *shardProbe
	readers        readerTable
	draftCount     atomic.Uint64
	waiterCount    atomic.Uint64
	heldChunks     sync.Map // chunkref.Ref of each unreleased chunk to its earliest release time, on clock.Now
	chunkReleases  sync.Map // chunkref.Ref of each release of the last pin interval to a channel that the end of its call closes
	uploadSlots    chan struct{}
	prefetchSlots  chan struct{}
	buffers        bufferAccount
	guards         guardTable
	mappers        mapperTable
	streams        streamCounter

	mutex          sync.Mutex
	files          map[model.InodeID]*file
	lostLocks      []lostLock
	deferredCloses []*deferredClose
}

type sharedDeadline struct {
	ctx        context.Context
	cancel     context.CancelFunc
	createTime time.Duration
}

// Connect acquires a lease and finds the directory to serve. mux must serve the connections of router.
func Connect(ctx context.Context, router *membership.Router, mux *rpc.Mux, config Config) (*Client, error) {
	c := &Client{
		config:         config,
		router:         router,
		startTime:      clock.Now(),
		directories:    dirlease.NewCache(directoryCacheCapacity),
		cache:          newCache(config.CacheBytes),
		renewalRequest: make(chan struct{}, 1),
		uploadSlots:    make(chan struct{}, maxUploadCount),
		prefetchSlots:  make(chan struct{}, maxPrefetchCount),
		files:          map[model.InodeID]*file{},
	}
	c.pageCalls.SetLimit(maxPageCallCount)
	rpc.Handle(mux, mountrpc.RecallDirectory, pki.RoleNode, c.recallDirectory)
	rpc.Handle(mux, mountrpc.OfferLock, pki.RoleNode, c.receiveOffer)
	connectCtx, cancel := context.WithTimeout(ctx, config.Timeout)
	defer cancel()
	if err := router.Connect(connectCtx); err != nil {
		return nil, fmt.Errorf("connect to the gateways: %w", err)
	}
	terms, err := c.acquireLease(connectCtx)
	if err != nil {
		return nil, fmt.Errorf("acquire a lease: %w", err)
	}
	c.terms = *terms
	c.ctx, c.cancel = context.WithCancel(context.Background())
	defer context.AfterFunc(ctx, c.cancel)()
	c.tasks.Go(c.keepLease)
	c.tasks.Go(c.keepFiles)
	c.tasks.Go(func() { c.reportProgress(c.listUnsavedHandles) })
	c.tasks.Go(c.reportStores)
	c.tasks.Go(c.sweepReaders)
	if err = c.findRoot(); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Close finishes deferred closes, stops background work and gives up the lease with its locks.
func (c *Client) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	_ = c.awaitDeferredCloses(ctx, func(*deferredClose) bool { return true })
	c.cancel()
	c.tasks.Wait()
	defer c.reportUsedNames(ctx)
	_, _ = call(ctx, c, mountrpc.ReleaseLease, &protocol.LeaseRequest{Epoch: c.lease.Load().epoch})
}

// Root returns the directory that c serves.
func (c *Client) Root() model.FileRef { return *c.root.Load() }

// GetInitialRootStat returns the attributes that Root had when c connected.
func (c *Client) GetInitialRootStat() model.Stat { return c.initialRootStat }

// Subdirectory returns the path of Root, without a leading or trailing slash.
func (c *Client) Subdirectory() string { return c.subdirectory }

// IsReadOnly reports whether the host's certificate forbids changes.
func (c *Client) IsReadOnly() bool { return c.terms.ReadOnly }

// IsRootSquashed reports whether the host's certificate treats root as an anonymous user.
func (c *Client) IsRootSquashed() bool { return c.terms.RootSquash }

// FrontEnd is the part of a front end that keeps its own state of directories.
type FrontEnd interface {
	// RecallDirectory drops a directory from the front end's caches. The directory changes once it returns.
	RecallDirectory(model.InodeID)
	// DescribeDirectory returns the last known state of a directory below Root.
	DescribeDirectory(model.InodeID) (location model.Location, attributes model.Attributes, isKnown bool)
	// ListOtherHandles returns at least the handles of inode that thread has a descriptor of, besides the
	// descriptor of its current lock request. isComplete is false if the mount may not inspect them all.
	ListOtherHandles(thread process.Thread, inode model.InodeID) (handles []*Handle, isComplete bool)
	// ListHandles is ListOtherHandles for a lock request on another file.
	ListHandles(thread process.Thread, inode model.InodeID) (handles []*Handle, isComplete bool)
	// ListHandlesWithStores returns the handles that isSelected accepts, and whose mappings have stores that were not written back.
	ListHandlesWithStores(isSelected func(*Handle) bool) []*Handle
}

// SetFrontEnd installs frontEnd. A Client also works without one.
func (c *Client) SetFrontEnd(frontEnd FrontEnd) { c.frontEnd.Store(&frontEnd) }

func (c *Client) recallDirectory(_ context.Context, _ *rpc.Conn, recall *dirlease.Recall) (*wire.Empty, error) {
	c.directories.ApplyRecall(recall)
	if frontEnd := c.frontEnd.Load(); frontEnd != nil {
		(*frontEnd).RecallDirectory(recall.Directory)
	}
	return nil, nil
}

func (c *Client) findRoot() error {
	permitted := keymap.EncodePrefix(c.terms.Prefix)
	names := splitPath(c.config.Subdirectory)
	if len(names) == 0 {
		names = permitted
	}
	if len(names) < len(permitted) || !slices.Equal(names[:len(permitted)], permitted) {
		return status.Errorf(status.PermissionDenied,
			"subdirectory %q is outside prefix %q of the host's certificate", c.config.Subdirectory, c.terms.Prefix)
	}
	c.subdirectory = strings.Join(names, "/")
	_, stat, err := c.ResolveRoot(false)
	c.initialRootStat = stat
	return err
}

func splitPath(path string) []string {
	return strings.FieldsFunc(path, func(character rune) bool { return character == '/' })
}

// getContext returns a context that ends about Config.Timeout from now.
func (c *Client) getContext() context.Context {
	now := clock.Now()
	current := c.deadline.Load()
	if current == nil || now-current.createTime > deadlineGranularity {
		current = &sharedDeadline{createTime: now}
		current.ctx, current.cancel = context.WithTimeout(c.ctx, c.config.Timeout+deadlineGranularity)
		c.deadline.Store(current)
	}
	return current.ctx
}

// call sends a protocol.Routed request to the leader of its shard.
func call[Request, Response any](ctx context.Context, c *Client, method rpc.Method[Request, Response], request *Request) (*Response, error) {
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

// isOutcomeUnknown reports whether a mutation that failed with err may have been applied.
func isOutcomeUnknown(err error) bool {
	code := status.GetCode(err)
	return code == status.Unavailable || code == status.Internal
}

// GetAuthorityPEM returns the certificate authorities of the cluster.
func (c *Client) GetAuthorityPEM() []byte { return c.router.Credentials().AuthorityPEM() }
