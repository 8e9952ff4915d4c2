package reconcile

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/time/rate"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/content"
	"duplexfs.dev/duplexfs/internal/gateway/load"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/health"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/peercopy"
	"duplexfs.dev/duplexfs/internal/gateway/resolver"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

var (
	submitHints = rpc.NewMethod[HintRequest, HintReply](310, "reconcile.submit_hints")
	pollImport  = rpc.NewMethod[SubtreeRequest, ImportProgress](311, "reconcile.poll_import")
)

// Dependencies are the parts of the gateway that a Service uses.
type Dependencies struct {
	Node     *shard.Node
	Bucket   *bucket.Client
	Content  *content.Service
	Resolver *resolver.Resolver
	Gate     *load.Gate
	// OrderWrites orders two writes by the boot clocks of their shards.
	OrderWrites func(context.Context, *namespace.WritePair) (*namespace.WriteOrder, error)
}

// Service implements mountserver.Syncer.
type Service struct {
	config Config
	node   *shard.Node
	bucket *bucket.Client
	// engine reaches every shard through the node, and so cannot run the procedures of a key.
	engine           *engine.Engine
	staleDirectories atomic.Pointer[[]staleDirectory]
	// terms holds the current term of each shard that the node leads.
	terms shard.TermRegistry[term]

	workers    *workers
	store      *store
	peerCopies *peercopy.Service
	health     *health.Monitor

	events         *eventRouter
	nameChecks     workqueue.Coalescer[model.Location]
	fullNameChecks workqueue.Coalescer[model.Location]
	listings       workqueue.ResultCoalescer[model.InodeID, bool]
	refreshes      workqueue.Coalescer[model.InodeID]
	readAheads     workqueue.Coalescer[model.InodeID]
	pageFills      workqueue.Coalescer[bucketsync.SummaryQuery]
	usedNames      usedNames
	overdueNames   *overdueNames
	// checkTimes holds when the last check of a name or listing began, while the feed is stale.
	checkTimes                   *otter.Cache[model.Location, time.Duration]
	scanLimiter, idleScanLimiter *rate.Limiter
	// auditedVersions holds the hashes of the noncurrent versions that a scan has had audited.
	auditedVersions *otter.Cache[uint64, struct{}]
	// ownVersions has the writes of this process, and importedVersions those of engine.Engine.RecordHandled.
	ownVersions, importedVersions versionSet

	postponedChecks postponedChecks

	eagerImportLimiter, checkLimiter, fullCheckLimiter, recheckLimiter *rate.Limiter
	// readPositions holds the name that a host has last had verified in a directory.
	readPositions *otter.Cache[model.InodeID, string]

	changedDirectories *changedDirectories
	// unmarkedDirectories has those whose marker an object client has deleted.
	unmarkedDirectories *changedDirectories
	backlogWaits        load.WaitMeter
	// termCount counts the running terms. lastTermStart is the clock.Now at which the last one began.
	termCount, lastTermStart atomic.Int64
}

type bootClock struct{}

func (bootClock) Now() time.Duration { return clock.Now() }

func (bootClock) Sleep(ctx context.Context, duration time.Duration) error {
	return clock.Sleep(ctx, duration)
}

// New registers a Service with the node, which must not be running yet.
func New(config Config, dependencies Dependencies) *Service {
	node := dependencies.Node
	s := &Service{
		config: config, node: node, bucket: dependencies.Bucket,
		engine: &engine.Engine{
			Caller: node, Pointers: dependencies.Bucket, Resolver: dependencies.Resolver, OrderWrites: dependencies.OrderWrites,
			Clock: bootClock{}, Defaults: config.Defaults, GenerateNonce: rand.Uint64, RaceWindow: config.RaceWindow,
			LookupName:      dependencies.Resolver.LookupName,
			CoveredPrefixes: otter.Must(&otter.Options[string, struct{}]{MaximumSize: 100_000}),
		},
		workers:         newWorkers(),
		overdueNames:    newOverdueNames(),
		health:          health.NewMonitor(node, dependencies.Bucket),
		checkTimes:      otter.Must(&otter.Options[model.Location, time.Duration]{MaximumSize: 100_000}),
		scanLimiter:     rate.NewLimiter(rate.Limit(config.ScanRate), maxScanPageCost),
		idleScanLimiter: rate.NewLimiter(idleScanRate, 1),
		auditedVersions: otter.Must(&otter.Options[uint64, struct{}]{MaximumSize: 100_000}),
	}
	s.workers.gate, s.workers.backgroundGate = dependencies.Gate, load.NewBackgroundGate()
	s.bucket.SetFeedGate(s.awaitFeedTurn)
	eagerRate := float64(config.EagerImportRate)
	s.eagerImportLimiter = rate.NewLimiter(rate.Limit(eagerRate), int(eagerRate*eagerImportBurst.Seconds()))
	s.checkLimiter = rate.NewLimiter(rate.Limit(config.CheckRate), 1+config.CheckRate/int(time.Second/checkInterval/2))
	s.fullCheckLimiter = rate.NewLimiter(fullCheckRate, fullCheckBurst)
	s.recheckLimiter = rate.NewLimiter(recheckRate, recheckBurst)
	s.readPositions = otter.Must(&otter.Options[model.InodeID, string]{MaximumSize: maxReadPositionCount})
	s.engine.PrefetchForReader = dependencies.Content.PrefetchForReader
	s.engine.UsedNames, s.engine.HasCreatedVersion = &s.usedNames, s.ownVersions.hasVersion
	s.engine.ComparedDirectories = engine.NewComparedDirectories()
	s.engine.GetFormerWriteBound = func() time.Time { return s.bucket.GetOwnership().FormerWriteBound }
	s.engine.RecordHandled = s.importedVersions.addVersions
	s.store = newStore(dependencies.Bucket, dependencies.Content, &s.ownVersions, newUploadMonitor(s))
	s.engine.Store, s.peerCopies = s.store, peercopy.New(node.ID(), node.Router(), node.Mux(), dependencies.Content.Upload)
	s.engine.ImportKeys, s.engine.Permissions = s.importKeys, dependencies.Bucket
	s.engine.RecordDeletedMarker = dependencies.Bucket.RecordDeletedMarker
	dependencies.Bucket.EnablePermissionRecords(s.getStateTime)
	s.engine.FormerOwner = formerOwner{dependencies.Bucket, dependencies.Content}
	s.workers.formerOwner = s.engine.FormerOwner
	s.engine.QueueImport = func(key engine.KeyHints) {
		s.events.shardBatchers[keytable.GetShard(key.Key, node.ShardCount())].Add(key)
	}
	s.engine.EnableAuditCache()
	s.events, s.changedDirectories = s.newEventRouter(), newChangedDirectories()
	s.unmarkedDirectories = newChangedDirectories()
	mux := node.Mux()
	handleCall(mux, submitHints, s.serveHints)
	handleCall(mux, submitEvents, s.serveEvents)
	handleCall(mux, pollImport, s.serveImportPoll)
	node.OnLeader(s.leadShard)
	return s
}

func handleCall[Request, Response any](
	mux *rpc.Mux, method rpc.Method[Request, Response], serve func(context.Context, *Request) (*Response, error),
) {
	rpc.Handle(mux, method, pki.RoleNode, func(ctx context.Context, _ *rpc.Conn, request *Request) (*Response, error) {
		return serve(ctx, request)
	})
}

// Run consumes the feed and monitors the bucket until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	if err := s.config.Validate(); err != nil {
		return err
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, run := range []func(context.Context){
		s.workers.stopAfter, s.health.Run, s.checkUsedNames, s.storeUsedNames, s.checkChangedDirectories,
		s.restoreDeletedMarkers, s.trackStaleDirectories, s.publishMetrics,
	} {
		group.Go(func() { run(ctx) })
	}
	feedContext := bucket.WithReadPriority(ctx, bucket.PrioritySync)
	if err := s.bucket.ConsumeFeed(feedContext, s.handleEvents); err != nil && ctx.Err() == nil {
		return fmt.Errorf("consume the change feed: %w", err)
	}
	<-ctx.Done()
	return nil
}

var errTermEnded = status.Errorf(status.Unavailable, "the term of the shard's leader has ended")

func (s *Service) getTerm(id statemachine.ShardID) (*term, error) { return s.terms.GetTerm(s.node, id) }
