package reconcile

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/admission"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

const (
	// maxTaskCount bounds the tasks of a shard that marks create. Further marks wait in the key table.
	maxTaskCount = 50_000
	// maxFailingCount bounds the tasks that wait for a retry, so that they never exclude other keys.
	maxFailingCount = 10_000
	// maxHintVersionCount bounds the versions that a task collects for its next import. The events of further ones are
	// not acknowledged, and so are delivered again. The same holds for those that a failed task does not keep.
	maxHintVersionCount = 1024
	// maxMoveCount bounds the queued and running exports of ClassMove of a shard.
	maxMoveCount = 2 * walkMarkLimit
	// exportTick rounds the export delay up, so that exports start in batches.
	exportTick = 25 * time.Millisecond
	// placeholderDelay is the least export delay of a new empty file, such as a lock file.
	placeholderDelay = 10 * time.Second

	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 2 * time.Second
	// A key is stuck once it has failed for stuckDuration, which exceeds the wait for an unknown outcome.
	stuckDuration   = bucket.WriteLifetime + 5*time.Second
	stuckRetryDelay = 10 * time.Second
)

// keyWorker is the part of engine.Engine that a scheduler runs.
type keyWorker interface {
	ImportKey(ctx context.Context, key *engine.Key, hints engine.Hints) error
	ExportKey(ctx context.Context, key *engine.Key) error
}

// scheduler serializes the imports and exports of each key of one shard, for one term. It holds only
// the keys that have work. Losing it loses nothing: marks are durable, and the event of a hint is
// acknowledged only after its effect.
type scheduler struct {
	// ctx ends with the term, and exportContext a little later.
	ctx, exportContext context.Context
	workers            *workers
	exportDelay        time.Duration
	worker             keyWorker
	// requestLoad asks for another pass of loadMark over the marks of a class.
	requestLoad      func(keytable.Class)
	hasDelayed       trigger
	hasCapacity      [keytable.ClassCount]trigger
	running          sync.WaitGroup
	placeholderCount atomic.Int64

	mutex sync.Mutex
	tasks map[string]*task
	// delayed holds the tasks that wait for the export delay, oldest first.
	delayed         []delayedExport
	moveCount       int
	failingCount    int
	hasDroppedTasks bool
	// settleTime is the engine.Key.SettleTime of every key without a task, unless laterSettleTimes has the key.
	settleTime       time.Duration
	laterSettleTimes map[string]time.Duration
}

// task is the pending work of one key. The scheduler's mutex guards all but key, which belongs to
// the running worker.
type task struct {
	key     engine.Key
	hints   engine.Hints
	waiters []hintWaiter
	// markTime is when the oldest unexported mark of ClassOrdinary arrived, or 0. nextMarkTime is the
	// same for the marks that the running export may have missed.
	markTime, nextMarkTime time.Duration
	// hintTime is no later than the arrival of the oldest unprocessed hint, or 0 if there is none.
	hintTime time.Duration
	// pool is where the task is queued, or nil.
	pool *workqueue.Pool[job]
	// runningPool is that of the task's worker, or nil.
	runningPool *workqueue.Pool[job]
	// startTime is when that worker began.
	startTime     time.Duration
	needsExport   bool
	isDelayed     bool
	isInteractive bool
	isCountedMove bool
	// isExportNext keeps a stream of hints from starving a due export.
	isExportNext bool
	failure      *failure
	export       exportState
	throttle     throttleState
}

// failure describes the consecutive failures of a task.
type failure struct {
	err        error
	count      int
	startTime  time.Duration
	isReported bool
	// hints and needsExport are the work that waits for the retry timer.
	hints       engine.Hints
	needsExport bool
	hasTimer    bool
}

type delayedExport struct {
	task    *task
	dueTime time.Duration
}

// hintCall collects the results of one HintRequest.
type hintCall struct {
	results        []HintResult
	remainingCount int
	done           chan struct{}
}

type hintWaiter struct {
	call  *hintCall
	index int
}

func (w hintWaiter) setResult(err error) {
	w.call.results[w.index] = newHintResult(err)
	if w.call.remainingCount--; w.call.remainingCount == 0 {
		close(w.call.done)
	}
}

func newScheduler(
	ctx, exportContext context.Context, workers *workers, exportDelay time.Duration, worker keyWorker,
	requestLoad func(keytable.Class),
) *scheduler {
	return &scheduler{
		ctx: ctx, exportContext: exportContext, workers: workers, exportDelay: exportDelay, worker: worker,
		requestLoad: requestLoad,
		hasDelayed:  newTrigger(), hasCapacity: [...]trigger{newTrigger(), newTrigger()},
		tasks: map[string]*task{}, settleTime: clock.Now() + bucket.WriteLifetime,
	}
}

func (s *scheduler) getOrAddTask(key string) *task {
	t := s.tasks[key]
	if t == nil {
		t = &task{key: engine.Key{Name: key, SettleTime: max(s.settleTime, s.laterSettleTimes[key])}}
		s.tasks[key] = t
	}
	return t
}

var (
	// resultInProgress is the result of work that has neither finished nor failed.
	resultInProgress = HintResult{status.Pending, "the work is still in progress"}
	errSlowWorker    = status.Errorf(status.Overloaded, "the key waits for an earlier import or export")
	errTooManyTasks  = status.Errorf(status.Overloaded, "the shard has too many keys in progress")
)

// awaitedHints are the hints of one key of a hintCall.
type awaitedHints struct {
	engine.KeyHints
	waiter hintWaiter
}

func newHintCall(keys []engine.KeyHints) (*hintCall, []awaitedHints) {
	call := &hintCall{results: make([]HintResult, len(keys)), remainingCount: len(keys), done: make(chan struct{})}
	awaited := make([]awaitedHints, len(keys))
	for index, key := range keys {
		call.results[index], awaited[index] = resultInProgress, awaitedHints{key, hintWaiter{call, index}}
	}
	return call, awaited
}

func (s *scheduler) startHints(keys []engine.KeyHints, isInteractive bool) *hintCall {
	call, awaited := newHintCall(keys)
	s.queueHints(awaited, isInteractive)
	return call
}

// queueHints reports success at once for empty hints. The events of a key whose worker has outlasted hintTimeout get
// their import too, but fail at once, so that they do not delay the acknowledgement of the others in their batch.
func (s *scheduler) queueHints(keys []awaitedHints, isInteractive bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range keys {
		waiter := key.waiter
		if key.Hints.IsEmpty() || s.workers.hasImportedOtherEvent(&key.KeyHints) {
			waiter.setResult(nil)
			continue
		}
		if len(s.tasks) >= 2*maxTaskCount {
			waiter.setResult(errTooManyTasks)
			continue
		}
		t := s.getOrAddTask(key.Key)
		if key.Hints.CountVersions() > 0 && t.hints.CountVersions() >= maxHintVersionCount && !isInteractive {
			waiter.setResult(errSlowWorker)
			continue
		}
		t.hints.Merge(key.Hints)
		t.hintTime = cmp.Or(t.hintTime, clock.Now())
		if !isInteractive && t.runningPool != nil && clock.Now()-t.startTime > hintTimeout {
			waiter.setResult(errSlowWorker)
			continue
		}
		t.waiters, t.isInteractive = append(t.waiters, waiter), t.isInteractive || isInteractive
		s.dispatchTask(t)
	}
}

// awaitHints returns the result for each key of call, after at most timeout. The work continues afterwards.
func (s *scheduler) awaitHints(ctx context.Context, call *hintCall, timeout time.Duration) []HintResult {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-call.done:
		return call.results
	case <-timer.C:
	case <-ctx.Done():
	case <-s.ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(call.results)
}

// addMark schedules the export of key after the export delay. It does not block.
func (s *scheduler) addMark(key string) {
	now := clock.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.tasks) >= maxTaskCount && s.tasks[key] == nil {
		s.requestLoad(keytable.ClassOrdinary)
		return
	}
	t := s.getOrAddTask(key)
	t.recordMarkTime(now)
	if !t.isDelayed {
		t.isDelayed = true
		if s.delayed = append(s.delayed, delayedExport{t, now + s.exportDelay}); len(s.delayed) == 1 {
			s.hasDelayed.fire()
		}
	}
}

// addPlaceholderMark is addMark with placeholderDelay.
func (s *scheduler) addPlaceholderMark(key string) {
	delay := placeholderDelay - s.exportDelay
	if s.placeholderCount.Add(1) > maxTaskCount {
		delay = 0
	}
	time.AfterFunc(delay, func() {
		s.placeholderCount.Add(-1)
		s.addMark(key)
	})
}

func (t *task) recordMarkTime(now time.Duration) {
	if t.markTime == 0 {
		t.markTime = now
	}
	if t.nextMarkTime == 0 {
		t.nextMarkTime = now
	}
}

func (s *scheduler) startDelayedExports() {
	tick := min(exportTick, s.exportDelay)
	for s.hasDelayed.wait(s.ctx) == nil {
		for remaining := s.startDueExports(); remaining > 0 && clock.Sleep(s.ctx, max(remaining, tick)) == nil; {
			remaining = s.startDueExports()
		}
	}
}

// startDueExports returns the time until the next export is due, or 0 if none is delayed.
func (s *scheduler) startDueExports() time.Duration {
	now := clock.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; len(s.delayed) > 0; s.delayed = s.delayed[1:] {
		if remaining := s.delayed[0].dueTime - now; remaining > 0 {
			return remaining
		}
		t := s.delayed[0].task
		t.isDelayed, t.needsExport = false, true
		s.dispatchTask(t)
	}
	return 0
}

// addMoveMarks schedules the export of keys at once. It does not block.
func (s *scheduler) addMoveMarks(keys []string) {
	for _, key := range keys {
		if !s.tryLoadMark(key, keytable.ClassMove, 0) {
			s.requestLoad(keytable.ClassMove)
			return
		}
	}
}

// loadMark schedules the export of a key from the key table at once. It waits for capacity.
func (s *scheduler) loadMark(key string, class keytable.Class, markTime time.Duration) error {
	for !s.tryLoadMark(key, class, markTime) {
		if err := s.hasCapacity[class].wait(s.ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *scheduler) tryLoadMark(key string, class keytable.Class, markTime time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if class == keytable.ClassMove && s.moveCount >= maxMoveCount ||
		class == keytable.ClassOrdinary && len(s.tasks) >= maxTaskCount {
		return false
	}
	t := s.getOrAddTask(key)
	if class == keytable.ClassOrdinary {
		t.recordMarkTime(clock.Now())
		t.markTime = min(t.markTime, markTime)
	}
	if t.isDelayed || t.failure != nil && t.failure.needsExport {
		return true
	}
	if class == keytable.ClassMove && !t.isCountedMove {
		t.isCountedMove = true
		s.moveCount++
	}
	t.needsExport = true
	s.dispatchTask(t)
	return true
}

// dispatchTask queues t in the pool of its most urgent work, or removes it if it has none.
func (s *scheduler) dispatchTask(t *task) {
	var pool *workqueue.Pool[job]
	if t.runningPool != nil || s.ctx.Err() != nil {
		return
	}
	hasHints := !t.hints.IsEmpty() || len(t.waiters) > 0
	hasSave := t.needsExport && t.markTime != 0
	class := admission.Classify(t.export.size)
	if hasSave && t.failure == nil {
		s.workers.backlog.QueueExport(&t.export.backlogShare, t.export.size)
	}
	switch {
	case t.isInteractive:
		pool = s.workers.interactivePool
	case hasSave && (class == admission.ClassSmall || !hasHints): // a small save must not wait behind an import backlog
		pool = s.workers.exportPools[class]
	case hasHints:
		pool = s.workers.importPool
	case t.needsExport:
		pool = s.workers.movePool
	default:
		s.retireTask(t)
		return
	}
	if t.pool != pool {
		t.pool = pool
		s.workers.submitJob(job{s, t, pool})
	}
}

func (s *scheduler) retireTask(t *task) {
	if t.throttle.isWaiting {
		return
	}
	if t.isCountedMove {
		t.isCountedMove = false
		if s.moveCount--; s.moveCount == maxMoveConcurrency {
			s.hasCapacity[keytable.ClassMove].fire()
		}
	}
	if t.isDelayed || t.failure != nil || t.export.deferTimer != nil {
		return
	}
	t.export.backlogShare.Remove(false)
	t.throttle.backlogShare.Remove(false)
	delete(s.tasks, t.key.Name)
	s.rememberSettleTime(t.key.Name, t.key.SettleTime)
	if len(s.tasks) == maxTaskCount-1 {
		s.hasCapacity[keytable.ClassOrdinary].fire()
	}
}

// rememberSettleTime lets the next task of key wait for a write that the last one has abandoned within its lifetime.
func (s *scheduler) rememberSettleTime(key string, settleTime time.Duration) {
	remaining := settleTime - clock.Now()
	if remaining <= 0 || settleTime <= max(s.settleTime, s.laterSettleTimes[key]) {
		return
	}
	if s.laterSettleTimes == nil {
		s.laterSettleTimes = map[string]time.Duration{}
	}
	s.laterSettleTimes[key] = settleTime
	time.AfterFunc(remaining, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.laterSettleTimes[key] == settleTime {
			delete(s.laterSettleTimes, key)
		}
	})
}

// runTask runs the import of t or, if it has no hints, its export.
func (s *scheduler) runTask(t *task, pool *workqueue.Pool[job]) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if t.pool != pool || s.ctx.Err() != nil { // a more urgent pool took the task
		return
	}
	if s.postponeForPermit(t) {
		return
	}
	s.running.Add(1)
	defer s.running.Done()
	var hints engine.Hints
	var waiters []hintWaiter
	t.key.IsAwaited = t.isInteractive
	if t.pool, t.runningPool = nil, pool; !t.isExportNext {
		hints, waiters = t.hints, t.waiters
		t.hints, t.waiters, t.isInteractive = engine.Hints{}, nil, false
	}
	isExport := hints.IsEmpty() && len(waiters) == 0 || hints.NeedsExport
	if isExport {
		s.beginExport(t, hints.NeedsExport)
	}
	t.isExportNext = t.needsExport
	t.startTime = clock.Now()
	hintTime, importTime := t.hintTime, t.startTime
	s.mutex.Unlock()
	var err error
	if !hints.IsEmpty() && !s.workers.areImportsStopped() {
		err = s.worker.ImportKey(s.ctx, &t.key, hints)
	}
	if hints.HasOtherEvent && err == nil && clock.Now()-hintTime > hintTimeout/2 {
		s.workers.otherEventImports.Set(t.key.Name, importTime)
	}
	if isExport && err == nil {
		startTime := time.Now()
		if err = s.worker.ExportKey(s.exportContext, &t.key); pool == s.workers.movePool {
			s.workers.recordMoveResult(startTime, err)
		}
	}
	s.mutex.Lock()
	t.runningPool = nil
	for _, waiter := range waiters {
		waiter.setResult(err)
	}
	switch {
	case isExport && s.finishExport(t, err):
	case err != nil:
		s.scheduleRetry(t, hints, isExport, err)
	default:
		s.recordSuccess(t, isExport)
	}
	switch {
	case t.failure != nil && !t.failure.hints.IsEmpty():
	case t.hints.IsEmpty():
		t.hintTime = 0
	case !hints.IsEmpty():
		t.hintTime = t.startTime
	}
	s.dispatchTask(t)
}

// canPace reports whether the running worker of key may wait for a larger batch: no file operation
// waits for the key, and neither a walk nor another key for the worker.
func (s *scheduler) canPace(key string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t := s.tasks[key]
	if t == nil || t.isInteractive || t.runningPool == nil {
		return false
	}
	pool := t.runningPool
	return pool != s.workers.interactivePool && pool != s.workers.movePool && !s.workers.hasQueue(pool)
}

// waitForWorkers must be called after ctx has ended.
func (s *scheduler) waitForWorkers() {
	s.mutex.Lock()
	s.delayed = nil
	s.mutex.Unlock() // no worker starts after this
	s.running.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, t := range s.tasks {
		t.export.backlogShare.Remove(false)
		t.throttle.backlogShare.Remove(false)
	}
}

func (s *scheduler) recordSuccess(t *task, isExport bool) {
	if isExport {
		t.markTime, t.nextMarkTime = t.nextMarkTime, 0
	}
	if t.failure != nil && !t.failure.hasTimer && (isExport || !t.needsExport) {
		t.failure = nil
		s.failingCount--
	}
}

func (s *scheduler) scheduleRetry(t *task, hints engine.Hints, isExport bool, err error) {
	now := clock.Now()
	if t.failure == nil && s.failingCount >= maxFailingCount {
		// The mark stays in the key table, and the events are delivered again.
		if !s.hasDroppedTasks {
			time.AfterFunc(stuckRetryDelay, s.reloadDroppedTasks)
		}
		s.settleTime, s.hasDroppedTasks = max(s.settleTime, t.key.SettleTime), true
		return
	}
	if t.failure == nil {
		t.failure = &failure{startTime: now}
		s.failingCount++
	}
	f := t.failure
	f.err, f.needsExport = err, f.needsExport || isExport
	f.hints.Merge(hints)
	// Half of the bound stays free, so that new events get the result of an attempt and do not count as a backlog.
	f.hints.Created = f.hints.Created[:min(len(f.hints.Created), maxHintVersionCount/4)]
	f.hints.Markers = f.hints.Markers[:min(len(f.hints.Markers), maxHintVersionCount/4)]
	if f.hasTimer || s.ctx.Err() != nil {
		return
	}
	delay := min(minRetryDelay<<min(f.count, 10), maxRetryDelay)
	if f.isStuck(now) && !errors.Is(err, engine.ErrWritePending) {
		delay = stuckRetryDelay
		if !f.isReported {
			f.isReported = true
			slog.Warn("a key cannot be synchronized; its data is kept and the attempt will be repeated",
				"key", t.key.Name, "error", err)
		}
	}
	f.count++
	f.hasTimer = true
	time.AfterFunc(delay, func() { s.retryTask(t) })
}

func (f *failure) isStuck(now time.Duration) bool {
	return f != nil && now-f.startTime > stuckDuration && !engine.IsWaitForKeys(f.err)
}

func (s *scheduler) retryTask(t *task) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	f := t.failure
	t.hints.Merge(f.hints)
	t.needsExport = t.needsExport || f.needsExport
	f.hints, f.needsExport, f.hasTimer = engine.Hints{}, false, false
	s.dispatchTask(t)
}

// reloadDroppedTasks loads the marks of the tasks that failed beyond maxFailingCount again.
func (s *scheduler) reloadDroppedTasks() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasDroppedTasks = false
	for class := range keytable.ClassCount {
		s.requestLoad(class)
	}
}
