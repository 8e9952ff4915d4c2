package reconcile

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/version"
	"duplexfs.dev/duplexfs/internal/platform/wire"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

const (
	// transitionInterval is the time between the commands of a busy shard; see journal/decisions/sync-batching.md.
	transitionInterval    = 100 * time.Millisecond
	transitionBatchDelay  = 2 * time.Millisecond
	transitionBatchLength = 256
	sourceBatchDelay      = 10 * time.Millisecond
	markPageLength        = 512
	// exportGracePeriod is how long the writes of a deposed leader have to finish and report their outcome.
	exportGracePeriod = 3 * time.Second
	// emptyCheckDelay lets `rm -r` remove a directory, and an import fill a new one, before the check.
	emptyCheckDelay = time.Second
	// generationInterval is the least lifetime of a tombstone.
	generationInterval = 10 * time.Minute
	tickInterval       = 20 * time.Second
)

// trigger wakes one goroutine. Wake-ups that it has not consumed coalesce.
type trigger chan struct{}

// newTrigger returns a trigger that has fired, so that a new leader recovers its work from the state.
func newTrigger() trigger {
	t := make(trigger, 1)
	t.fire()
	return t
}

func (t trigger) fire() {
	select {
	case t <- struct{}{}:
	default:
	}
}

func (t trigger) wait(ctx context.Context) error {
	select {
	case <-t:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// term is the work of one shard during one term of leadership.
type term struct {
	service        *Service
	leader         *shard.Leader
	engine         engine.Engine
	scheduler      *scheduler
	imports        importJobs
	transitions    *workqueue.Batcher[keytable.Transition, bool]
	scanPacer      scanPacer
	deferredEvents *deferredEvents
	// hasLoadedMarks is set once the scheduler has every mark of ClassOrdinary from earlier terms.
	hasLoadedMarks atomic.Bool
	// inheritedFailures has the keys that failed in the previous term, until they have been retried.
	inheritedFailures atomic.Pointer[[]keytable.FailingKey]

	marksPending        [keytable.ClassCount]trigger
	walksPending        trigger
	emptyChecksPending  trigger
	renameChecksPending trigger
	correctionsPending  trigger
}

func (s *Service) leadShard(ctx context.Context, leader *shard.Leader) {
	context.AfterFunc(ctx, s.countTerm())
	ctx = bucket.WithReadPriority(ctx, bucket.PrioritySync)
	t := &term{
		service: s, leader: leader, engine: *s.engine,
		marksPending: [...]trigger{newTrigger(), newTrigger()}, walksPending: newTrigger(), emptyChecksPending: newTrigger(),
	}
	t.renameChecksPending, t.correctionsPending = newTrigger(), newTrigger()
	t.scanPacer.idleLimiter, t.scanPacer.isFeedStale = s.idleScanLimiter, s.health.Feed.IsStale
	t.scanPacer.noteReason() // the previous leader can have had one
	exportContext, cancelExports := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelExports()
	transitions := newTransitionBatcher(ctx, leader, leader.Shard)
	lateOutcomes := newTransitionBatcher(exportContext, s.node, leader.Shard)
	t.engine.Caller, t.transitions = leader, transitions
	t.engine.PrefetchSuccessor = s.store.content.PrefetchSuccessor
	t.engine.Term, t.engine.TermStart = leader.Term, clock.Now()
	t.engine.SkippedDeletes, t.deferredEvents = engine.NewSkippedDeletes(s.bucket.GetTime()), t.newDeferredEvents()
	if version.GetActive() >= 5 {
		t.engine.SkippedDeletes.EnableStorage()
	}
	t.engine.ApplyTransition = func(_ context.Context, transition keytable.Transition) (bool, error) {
		var interval time.Duration
		if t.scheduler.canPace(transition.Key) {
			interval = transitionInterval
		}
		if transition.Outcome != nil {
			t.scanPacer.noteReason()
		}
		// each batch ends with its context
		isApplied, err := transitions.AddPaced(transition, interval).Wait(context.Background())
		if err != nil && transition.Outcome != nil {
			return lateOutcomes.Add(transition).Wait(context.Background())
		}
		return isApplied, err
	}
	sources := workqueue.NewBatcher(sourceBatchDelay, transitionBatchLength,
		func(keys []string) ([]*namespace.ExportSource, error) {
			return t.engine.ReadMovedSources(ctx, keys)
		})
	t.engine.MarkerTimeout = markerTimeout
	t.engine.ReadMovedSource = func(_ context.Context, key string) (*namespace.ExportSource, error) {
		return sources.Add(key).Wait(context.Background())
	}
	t.scheduler = newScheduler(ctx, exportContext, s.workers, s.config.ExportDelay, &t.engine, func(class keytable.Class) {
		t.marksPending[class].fire()
	})
	t.engine.AdmitWrite, t.engine.Store = t.scheduler.admitWrite, s.store.withPeerCopies(s.peerCopies,
		t.scheduler.isInLargeMove)
	t.loadFailingKeys()
	leader.Subscribe(t.receiveEvent)
	defer s.terms.AddTerm(leader, t)()

	var group sync.WaitGroup
	for class := range keytable.ClassCount {
		group.Go(func() {
			t.repeatOnTrigger(ctx, t.marksPending[class], func(ctx context.Context) error { return t.loadMarks(ctx, class) })
		})
	}
	group.Go(func() { t.repeatOnTrigger(ctx, newTrigger(), t.setRaceWindow) })
	group.Go(func() { t.repeatOnTrigger(ctx, newTrigger(), t.storeDeleteBound) })
	group.Go(func() { t.repeatOnTrigger(ctx, t.walksPending, t.advanceWalks) })
	group.Go(func() { t.repeatOnTrigger(ctx, t.correctionsPending, t.advanceCorrections) })
	group.Go(func() { t.repeatOnTrigger(ctx, t.emptyChecksPending, t.checkEmptyDirectories) })
	group.Go(func() { t.repeatOnTrigger(ctx, t.renameChecksPending, t.retryRenameChecks) })
	group.Go(func() { t.repeatOnTrigger(ctx, newTrigger(), t.resumeUsedNames) })
	group.Go(func() { t.repeatOnTrigger(ctx, newTrigger(), t.reclaimTombstones) })
	scanContext := bucket.WithReadPriority(ctx, bucket.PriorityBackground)
	group.Go(func() { t.repeatOnTrigger(scanContext, newTrigger(), t.scanDirectories) })
	group.Go(func() { t.repeatOnTrigger(scanContext, newTrigger(), t.scanRemovedDirectories) })
	if leader.Shard == model.RootDirectory.Home() {
		group.Go(func() { t.repeatOnTrigger(scanContext, newTrigger(), t.checkAllPermissions) })
		if version.GetActive() < 5 {
			group.Go(func() { t.repeatOnTrigger(ctx, newTrigger(), t.probeEarlierRecords) })
		}
	}
	group.Go(func() { t.trackFailingKeys(ctx) })
	group.Go(t.scheduler.startDelayedExports)
	group.Wait()
	t.imports.waitForJobs()
	defer time.AfterFunc(exportGracePeriod, cancelExports).Stop()
	t.scheduler.waitForWorkers()
}

func newTransitionBatcher(
	ctx context.Context, caller statemachine.Caller, shard statemachine.ShardID,
) *workqueue.Batcher[keytable.Transition, bool] {
	return workqueue.NewBatcher(transitionBatchDelay, transitionBatchLength,
		func(batch []keytable.Transition) ([]bool, error) {
			results, err := keytable.Apply.Call(ctx, caller, shard, &keytable.TransitionBatch{Transitions: batch})
			if err != nil {
				return nil, err
			}
			return results.Applied, nil
		})
}

func (t *term) receiveEvent(event any) {
	switch event := event.(type) {
	case keytable.KeyMarked:
		if event.IsPlaceholder {
			t.scheduler.addPlaceholderMark(event.Key)
		} else {
			t.scheduler.addMark(event.Key)
		}
	case keytable.MoveMarked:
		t.scheduler.addMoveMarks(event.Keys)
	case bucketsync.RenameCheckStored:
		t.renameChecksPending.fire()
	case bucketsync.CorrectionStored:
		t.correctionsPending.fire()
	case bucketsync.WalkStarted:
		t.walksPending.fire()
	case namespace.InheritanceChanged:
		t.service.changedDirectories.addDirectory(event.Directory)
	case namespace.MarkerDeleted:
		t.service.unmarkedDirectories.addDirectory(event.Directory)
	case namespace.EmptyCheckQueued:
		t.emptyChecksPending.fire()
	}
}

// repeatOnTrigger runs work each time that pending fires, and again after a failure.
func (t *term) repeatOnTrigger(ctx context.Context, pending trigger, work func(context.Context) error) {
	for pending.wait(ctx) == nil {
		if err := work(ctx); err != nil && clock.Sleep(ctx, time.Second) == nil {
			slog.Warn("background synchronization failed and will be repeated", "shard", t.leader.Shard, "error", err)
			pending.fire()
		}
	}
}

// awaitClusterVersion returns once the cluster acts in minVersion or a later one.
func awaitClusterVersion(ctx context.Context, minVersion int) (err error) {
	for err == nil && version.GetActive() < minVersion {
		err = clock.Sleep(ctx, time.Second)
	}
	return err
}

// advanceCorrections takes the directories in turn, so that a large one delays no other.
func (t *term) advanceCorrections(ctx context.Context) error {
	if err := awaitClusterVersion(ctx, 5); err != nil {
		return err
	}
	for position := (&namespace.DirectoryPage{}); ; {
		next, err := bucketsync.AdvanceCorrections.Call(ctx, t.leader, t.leader.Shard, position)
		if err != nil || next.After == 0 && position.After == 0 {
			return err
		}
		position = next
	}
}

// loadMarks passes every marked key of class to the scheduler, as fast as that has capacity.
func (t *term) loadMarks(ctx context.Context, class keytable.Class) error {
	for query := (keytable.MarkQuery{Class: class, Limit: markPageLength}); ; {
		page, err := keytable.ListMarks.Call(ctx, t.leader, t.leader.Shard, &query)
		if err != nil {
			return err
		}
		for index, key := range page.Keys {
			if err := t.scheduler.loadMark(key, class, convertMarkTime(page.MarkTimes[index])); err != nil {
				return err
			}
			query.After = key
		}
		if len(page.Keys) < query.Limit {
			if class == keytable.ClassOrdinary {
				t.hasLoadedMarks.Store(true)
			}
			return clock.Sleep(ctx, 100*time.Millisecond) // each pass skips the deleted rows of the index again
		}
	}
}

// convertMarkTime returns a keytable.Mark.Time on the clock of clock.Now.
func convertMarkTime(unixNanoseconds int64) time.Duration {
	if unixNanoseconds == 0 {
		return clock.Now()
	}
	return clock.Now() - max(time.Since(time.Unix(0, unixNanoseconds)), 0)
}

func (t *term) checkEmptyDirectories(ctx context.Context) error {
	if err := clock.Sleep(ctx, emptyCheckDelay); err != nil {
		return err
	}
	for page := (namespace.DirectoryPage{Limit: 128}); ; {
		list, err := namespace.ListEmptyChecks.Call(ctx, t.leader, t.leader.Shard, &page)
		if err != nil || len(list.Directories) == 0 {
			return err
		}
		if _, err := namespace.CheckEmptyDirectories.Call(ctx, t.leader, t.leader.Shard, list); err != nil {
			return err
		}
		page.After = list.Directories[len(list.Directories)-1]
	}
}

// reclaimTombstones pauses while the feed is stale, because a late event can need a tombstone for its audit.
func (t *term) reclaimTombstones(ctx context.Context) error {
	for clock.Sleep(ctx, tickInterval) == nil {
		if t.service.bucket.HasFeed() && t.service.health.Feed.IsStale() {
			continue
		}
		statistics, err := t.countTick(ctx)
		if err != nil {
			return err
		}
		if time.Duration(statistics.TickCount)*tickInterval < generationInterval {
			continue
		}
		if err := t.engine.RenewUploadTombstones(ctx, t.leader.Shard); status.Is(err, status.PermissionDenied) ||
			status.Is(err, status.Unsupported) {
			slog.Warn("without s3:ListBucketMultipartUploads, "+
				"an upload that outlasts an unlink by 20 minutes gets no conflict copy", "error", err)
		} else if err != nil {
			return err
		}
		if err := t.engine.PrepareReclamation(ctx, t.leader.Shard); err != nil {
			return err
		}
		for request := (keytable.Reclamation{Generation: statistics.Generation + 1}); ; {
			progress, err := keytable.Reclaim.Call(ctx, t.leader, t.leader.Shard, &request)
			if err != nil {
				return err
			}
			if request.After = progress.After; request.After == "" || clock.Sleep(ctx, 10*time.Millisecond) != nil {
				break
			}
		}
	}
	return nil
}

// countTick proposes keytable.Tick only if the shard has rows to reclaim, so that an idle shard stays idle.
func (t *term) countTick(ctx context.Context) (*keytable.Statistics, error) {
	if _, err := keytable.FindExpiringRows.Call(ctx, t.leader, t.leader.Shard, &wire.Empty{}); status.Is(err,
		status.NotFound) {
		return &keytable.Statistics{}, nil
	}
	return keytable.Tick.Call(ctx, t.leader, t.leader.Shard, &wire.Empty{})
}
