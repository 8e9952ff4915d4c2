package claims

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/governor"
	"duplexfs.dev/duplexfs/internal/platform/progress"
	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/bench/sessionhost"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

const (
	// maxQueueDelay ends an overloaded run: an action that cannot start within it counts as failed.
	maxQueueDelay = 30 * time.Second
	// startDelay is the time for all generators to learn that the last one is ready.
	startDelay = 3 * time.Second
)

// generator is one process's part of a run.
type generator struct {
	config  Config
	keys    keyspace
	clients []bench.Objects // One for each endpoint.
	// loadClients is empty, or has a client of each endpoint for the PUTs and GETs during the load.
	loadClients []*bench.BlockingObjects
	hosts       []bench.Host
	// directories holds the intake directory and then the listed claims.
	directories []string
	results     *Results
	losesEvents bool

	start time.Time
	// runPrefix starts the name of each file that any generator creates in this run.
	runPrefix      string
	history        *history
	newFiles       [2]fileSet // By the side that created them.
	racedRanks     sync.Map   // The value says whether the save has succeeded.
	failedActions  failedActions
	accessLog      accessLog
	editQueues     editQueues
	unreadRemovals unreadRemovals

	nextSampleOffsets [2]atomic.Int64
	probes            sync.WaitGroup
}

// Run prepares the documents, applies the load and checks the final state. Wrong answers and
// failed operations are part of the results, not errors.
func Run(ctx context.Context, config Config) (*Results, error) {
	config.GeneratorCount = cmp.Or(config.GeneratorCount, 1)
	if err := config.validate(); err != nil {
		return nil, err
	}
	config.Seed = cmp.Or(config.Seed, uint64(rand.Uint32()))
	if config.InProcessHostCount == 0 {
		var mounts []bench.Host
		for _, mount := range config.Cluster.Mounts {
			mounts = append(mounts, bench.Mount(mount.Path+"/"))
		}
		return runOnHosts(ctx, config, mounts)
	}
	var results *Results
	err := sessionhost.WithHosts(ctx, config.Cluster, config.InProcessHostCount, func(hosts []bench.Host) (err error) {
		results, err = runOnHosts(ctx, config, hosts)
		return err
	})
	return results, err
}

func runOnHosts(ctx context.Context, config Config, hosts []bench.Host) (*Results, error) {
	g := &generator{config: config, keys: newKeyspace(&config), hosts: hosts, results: newResults(&config)}
	info, endpoints := *config.Cluster, config.Cluster.S3Endpoints
	if len(endpoints) == 0 {
		endpoints = []string{info.S3Endpoint}
	}
	for _, info.S3Endpoint = range endpoints {
		objects, err := bench.OpenObjects(ctx, &info)
		if err != nil {
			return nil, err
		}
		defer objects.Close()
		g.clients = append(g.clients, objects)
		loadClient := bench.NewBlockingObjects(&info, objects)
		// In-process hosts need their processors, which a blocked thread would hold.
		if loadClient != nil && config.InProcessHostCount == 0 {
			defer loadClient.Close()
			g.loadClients = append(g.loadClients, loadClient)
		}
	}
	g.recordFeedFaults(ctx)
	g.config.ConvergenceTimeout = cmp.Or(config.ConvergenceTimeout, bench.ConvergenceLimit+g.results.FeedDelay)
	preparationStart := time.Now()
	if err := g.prepareDocuments(ctx); err != nil {
		return nil, fmt.Errorf("prepare the documents: %w", err)
	}
	slog.Info("the documents are prepared", "duration", time.Since(preparationStart).Round(time.Millisecond))
	earlierCopies := g.measureRetainedCopies(ctx)
	err := g.applyLoad(ctx)
	if err != nil {
		return nil, err
	}
	g.probes.Wait()
	if err := g.checkFinalState(ctx); err != nil {
		return nil, context.Cause(ctx)
	}
	g.results.FinalCheckTime = g.getElapsed() - g.results.Elapsed
	g.results.RetainedCopies = g.measureRetainedCopies(ctx).subtract(earlierCopies)
	g.results.addEdits(g.history.edits)
	return g.results, nil
}

func (g *generator) getElapsed() time.Duration { return time.Since(g.start) }

func (g *generator) recordFeedFaults(ctx context.Context) {
	if g.config.Cluster.IsStoreSimulated() {
		faults, _ := g.config.Cluster.StoreAdmin().GetFaults(ctx) // After an error, no delay is deducted.
		g.results.FeedDelay = max(g.results.FeedDelay, faults.Feed.MaxDelay)
		g.losesEvents = g.losesEvents || faults.Feed.LossRate > 0
	}
}

func (g *generator) waitForStart(ctx context.Context) error {
	startTime := cmp.Or(g.config.StartTime, time.Now())
	if g.config.StartTime.IsZero() && g.config.GeneratorCount > 1 {
		readyTimes, err := exchangeMessages(ctx, g, "readiness",
			slices.Repeat([]int64{startTime.Unix()}, g.config.GeneratorCount))
		if err != nil {
			return err
		}
		startTime = time.Unix(slices.Max(readyTimes), 0).Add(startDelay)
	}
	delay := time.Until(startTime)
	if delay < -time.Second {
		return fmt.Errorf("the preparation ended %v after the start time", -delay)
	}
	// The start time distinguishes two runs with the same seed on one bucket.
	runID := rand.NewPCG(g.config.Seed, uint64(startTime.UnixNano())).Uint64()>>runIDShift | 1
	g.runPrefix = fmt.Sprintf("n%x-", runID)
	// An action starts at most one write. The margin exceeds the variance of the arrivals.
	maxWriteCount := int(1.1*g.config.estimateActionCount()) + 1000
	g.history = newHistory(makeWriter(runID, g.config.GeneratorIndex), g.config.DocumentCount, maxWriteCount)
	return clock.Sleep(ctx, delay)
}

func (g *generator) applyLoad(ctx context.Context) error {
	if g.config.OwnsProcess && g.config.InProcessHostCount == 0 {
		defer governor.StartForBlockingCallers()()
	}
	cores, unpin, err := g.pinProcesses()
	defer unpin()
	if err != nil {
		return err
	}
	dispatchers := g.startDispatchers(ctx, cores)
	defer stopDispatchers(dispatchers)
	// The first generator measures the gateways and the store.
	metered := g.config.Cluster
	if g.config.GeneratorIndex > 0 {
		metered = &devcluster.Info{Mounts: metered.Mounts}
	}
	countCacheReads := bench.StartCacheMeter(metered.Gateways)
	err = g.waitForStart(ctx)
	if err != nil {
		return err
	}
	slog.Info("starting the load", "seed", g.config.Seed, "duration", g.config.Duration)
	countRequests, meter := bench.StartRequestMeter(ctx, metered), bench.StartUsageMeter(metered)
	g.start = time.Now()

	scheduleCtx, cancel := context.WithTimeout(ctx, g.config.Duration)
	defer cancel()
	var background sync.WaitGroup
	background.Go(func() { g.monitorBacklog(scheduleCtx) })
	if g.config.GeneratorIndex == 0 {
		background.Go(func() { g.monitorMachine(ctx) })
	}
	addresses := g.config.Cluster.EchoAddresses
	for index := range min(len(addresses), maxFloorProbeCount) {
		address := addresses[(g.config.GeneratorIndex*maxFloorProbeCount+index)%len(addresses)]
		background.Go(func() { g.probeNetworkFloor(scheduleCtx, address) })
	}
	if g.config.DuringLoad != nil {
		background.Go(func() { g.results.Problems.AddFailure(g.config.DuringLoad(scheduleCtx)) })
	}
	if g.config.ProfileDirectory != "" {
		background.Go(func() { g.results.Problems.AddFailure(g.recordProfiles(ctx)) })
	}
	g.dispatchActions(ctx, dispatchers)
	g.results.Elapsed, g.results.Usage = max(g.getElapsed(), g.config.Duration), meter.ReadUsage()
	g.results.BucketRequests = countRequests()
	background.Wait()
	g.results.Cache = countCacheReads()
	g.recordFeedFaults(ctx)
	return nil
}

// recordProfiles omits the first quarter of the run, in which the caches are cold.
func (g *generator) recordProfiles(ctx context.Context) error {
	warmUp := g.config.Duration / 4
	err := clock.Sleep(ctx, warmUp)
	if err != nil {
		return err
	}
	return bench.RecordProfiles(ctx, g.config.Cluster, g.config.ProfileDirectory, g.config.Duration-warmUp)
}

// serveAction runs next, unless it must wait in a queue, and then the actions that have waited for its end.
func (d *dispatcher) serveAction(ctx context.Context, next action) {
	queue := d.kindQueues[next.kind]
	for isAdmitted := queue.admitAction(next); isAdmitted; next, isAdmitted = queue.finishAction() {
		d.serveAdmittedAction(ctx, next)
	}
}

func (g *generator) serveAdmittedAction(ctx context.Context, next action) {
	if next.kind != editAction {
		g.runAction(ctx, next)
		return
	}
	for isAdmitted := g.editQueues.admitEdit(next); isAdmitted; next, isAdmitted = g.editQueues.finishEdit(next.rank) {
		g.runAction(ctx, next)
	}
}

func (g *generator) runAction(ctx context.Context, next action) {
	if ctx.Err() != nil {
		return
	}
	if err := g.withExecution(ctx, next, (*execution).measureAction); err != nil && ctx.Err() == nil {
		g.results.Problems.AddFailure(err)
		g.reportIncident(next, err)
	}
}

func (g *generator) reportIncident(finished action, err error) {
	if g.config.ReportIncident != nil {
		g.config.ReportIncident(g.getElapsed()-finished.offset, err)
	}
}

func (e *execution) measureAction() error {
	if e.queueDelay > e.config.Surge.getMaxQueueDelay() {
		if e.config.DropsLateActions {
			atomic.AddInt64(&e.results.DroppedActions, 1)
			return nil
		}
		return fmt.Errorf("overloaded: %s did not start within %v of its schedule", actionDefinitions[e.kind].name,
			maxQueueDelay)
	}
	e.selectLoadClient()
	err := e.performAction()
	if err == nil {
		latency := e.getElapsed() - e.offset
		e.results.recordAction(e.kind, e.offset, latency)
		e.config.Surge.recordAction(e.action, latency)
	}
	if e.kind == statAction {
		e.results.StartDelay.Record(e.queueDelay)
	}
	return err
}

// monitorBacklog draws the progress bar, and samples the length of the store's event queue.
func (g *generator) monitorBacklog(ctx context.Context) {
	bar := progress.NewBar("applying load (seconds)", int64(g.config.Duration.Seconds()))
	defer bar.Finish()
	for second := time.Duration(0); clock.Sleep(ctx, second*time.Second-g.getElapsed()) == nil; second++ {
		bar.Set(int64(second))
		if g.config.GeneratorIndex == 0 {
			queuedEvents := bench.ReadStoreStatistics(ctx, g.config.Cluster).QueuedEvents
			g.results.updateSecond(second*time.Second, Second{QueuedEvents: queuedEvents})
		}
	}
}

// monitorMachine records the machine's counters at the end of each whole second of the schedule.
func (g *generator) monitorMachine(ctx context.Context) {
	path := g.config.Cluster.AdminTLSDirectory
	previous := bench.ReadMachineCounters(path)
	for end := time.Second; end <= g.config.Duration && clock.Sleep(ctx, end-g.getElapsed()) == nil; end += time.Second {
		current := bench.ReadMachineCounters(path)
		increase := current
		increase.Add(previous, -1)
		g.results.updateSecond(end-time.Second, Second{Machine: increase})
		previous = current
	}
}
