package reconcile

import (
	"context"
	"time"

	"github.com/maypok86/otter/v2"

	"duplexfs.dev/duplexfs/internal/gateway/load"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/admission"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

// The numbers of keys that one node works on at a time. Each kind of work has its own workers, so
// that none starves another.
const (
	interactiveConcurrency = 256
	importConcurrency      = 1024
	smallExportConcurrency = 1024
	largeExportConcurrency = 64
	// Moves adapt to throttling and to latency, because they share the store with the user's services.
	initialMoveConcurrency = 64
	maxMoveConcurrency     = 8192
)

// job is the entry of a task in the queue of pool.
type job struct {
	scheduler *scheduler
	task      *task
	pool      *workqueue.Pool[job]
}

// workers is what the schedulers of one node share.
type workers struct {
	interactivePool, importPool, movePool *workqueue.Pool[job]
	exportPools                           [admission.ClassCount]*workqueue.Pool[job]

	gate, backgroundGate *load.Gate
	// imports precedes importPool.
	imports importQueue

	moveLimit     *workqueue.AdaptiveLimit
	moveDurations moveDurations
	backlog       *admission.Backlog
	throttle      *admission.Throttle
	// lastWrites holds the last export of the busiest keys, after which the next one may have to wait.
	lastWrites *otter.Cache[string, bucketWrite]
	// otherEventImports has the clock.Now at which the last slow import of a key for an event without a version began.
	otherEventImports *otter.Cache[string, time.Duration]
	// formerOwner may be nil.
	formerOwner engine.FormerOwner
}

func newWorkers() *workers {
	newPool := func(limit int) *workqueue.Pool[job] {
		return workqueue.NewPool(limit, limit, func(j job) { j.scheduler.runTask(j.task, j.pool) })
	}
	w := &workers{
		interactivePool: newPool(interactiveConcurrency),
		backlog:         admission.NewBacklog(),
		throttle:        admission.NewThrottle(),
		lastWrites:      otter.Must(&otter.Options[string, bucketWrite]{MaximumSize: 10_000}),

		otherEventImports: otter.Must(&otter.Options[string, time.Duration]{MaximumSize: 10_000}),
	}
	// A wait fails only once the term has ended, and runTask then does nothing.
	w.importPool = workqueue.NewPool(importConcurrency, importConcurrency, func(j job) {
		prefix := getKeyPrefix(j.task.key.Name)
		_ = w.gate.AwaitTurn(j.scheduler.ctx, load.ClassImport, prefix, importCost)
		j.scheduler.runTask(j.task, j.pool)
		w.imports.finishJob(prefix)
	})
	w.movePool = workqueue.NewPool(maxMoveConcurrency, maxMoveConcurrency, func(j job) {
		_ = w.backgroundGate.AwaitTurn(j.scheduler.ctx, load.ClassMove, "", moveCost)
		j.scheduler.runTask(j.task, j.pool)
	})
	w.exportPools[admission.ClassSmall] = newPool(smallExportConcurrency)
	for class := admission.ClassMedium; class < admission.ClassCount; class++ {
		w.exportPools[class] = newPool(largeExportConcurrency)
	}
	w.moveLimit = workqueue.NewAdaptiveLimit(initialMoveConcurrency, maxMoveConcurrency, func(limit int) {
		w.movePool.SetLimit(limit)
		moveConcurrencyGauge.Set(float64(limit))
	})
	return w
}

func (w *workers) submitJob(j job) {
	if j.pool == w.importPool {
		w.imports.submitJob(j)
	} else {
		j.pool.Submit(j)
	}
}

// hasQueue reports whether a job waits for a worker of pool.
func (w *workers) hasQueue(pool *workqueue.Pool[job]) bool {
	return pool.HasQueue() || pool == w.importPool && w.imports.hasWaitingJob()
}

// stopAfter paces throttled exports until ctx ends. It then discards the queued jobs, and waits for the running ones.
func (w *workers) stopAfter(ctx context.Context) {
	w.throttle.Run(ctx)
	for _, pool := range append(w.exportPools[:], w.interactivePool, w.importPool, w.movePool) {
		pool.Close()
		defer pool.Wait()
	}
}
