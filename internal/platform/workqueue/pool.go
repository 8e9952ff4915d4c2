// Package workqueue owns the primitives that schedule concurrent work: a worker pool and its
// adaptive limit, a batcher and a coalescer.
package workqueue

import (
	"math"
	"slices"
	"sync"
	"time"
)

// Unlimited is the limit of a Pool that starts every job at once.
const Unlimited = math.MaxInt

const (
	// A Pool ends the goroutines that stay idle for a whole trimInterval, except spareWorkerCount.
	trimInterval     = 10 * time.Second
	spareWorkerCount = 4
)

// Pool runs jobs in FIFO order. It reuses the goroutine that ran last, whose stack has already
// grown. Its users bound the number of jobs.
type Pool[Job any] struct {
	run       func(Job)
	idleLimit int
	workers   sync.WaitGroup

	mutex        sync.Mutex
	limit        int
	runningCount int
	// Invariant: queue is empty while runningCount is below limit.
	queue       []Job
	idleWorkers []chan Job
	isClosed    bool
	// trimTimer is set while more than spareWorkerCount goroutines may be idle. The first
	// unusedCount of idleWorkers have run no job since it started.
	trimTimer   *time.Timer
	unusedCount int
}

// NewPool returns a pool that calls run for up to limit jobs at a time, and keeps up to idleLimit
// goroutines between jobs.
func NewPool[Job any](limit, idleLimit int, run func(Job)) *Pool[Job] {
	return &Pool[Job]{run: run, limit: limit, idleLimit: idleLimit}
}

// Submit starts or queues job. It does not block.
func (p *Pool[Job]) Submit(job Job) {
	var worker chan Job
	p.mutex.Lock()
	switch {
	case p.isClosed:
	case p.runningCount < p.limit:
		worker = p.reserveWorker()
	default:
		p.queue = append(p.queue, job)
	}
	p.mutex.Unlock()
	if worker != nil {
		worker <- job
	}
}

// HasQueue reports whether a job waits for a goroutine.
func (p *Pool[Job]) HasQueue() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.queue) > 0
}

// SetLimit changes the number of concurrent jobs. It interrupts none.
func (p *Pool[Job]) SetLimit(limit int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.limit = limit; len(p.queue) > 0 && p.runningCount < limit; {
		p.reserveWorker() <- p.dequeueJob()
	}
}

// Close discards queued and later jobs. Each goroutine ends after its running job.
func (p *Pool[Job]) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, worker := range p.idleWorkers {
		close(worker)
	}
	if p.trimTimer != nil {
		p.trimTimer.Stop()
	}
	p.isClosed, p.idleWorkers, p.unusedCount, p.queue = true, nil, 0, nil
}

// Wait returns once every goroutine of a closed pool has ended.
func (p *Pool[Job]) Wait() { p.workers.Wait() }

func (p *Pool[Job]) dequeueJob() Job {
	job := p.queue[0]
	clear(p.queue[:1])
	p.queue = p.queue[1:]
	return job
}

// reserveWorker returns the channel of a goroutine that waits for exactly one job.
func (p *Pool[Job]) reserveWorker() chan Job {
	p.runningCount++
	if last := len(p.idleWorkers) - 1; last >= 0 {
		worker := p.idleWorkers[last]
		p.idleWorkers, p.unusedCount = p.idleWorkers[:last], min(p.unusedCount, last)
		return worker
	}
	worker := make(chan Job, 1)
	p.workers.Go(func() {
		for job := range worker {
			p.run(job)
			p.releaseWorker(worker)
		}
	})
	return worker
}

func (p *Pool[Job]) releaseWorker(worker chan Job) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.queue) > 0 && p.runningCount <= p.limit {
		worker <- p.dequeueJob()
	} else if p.runningCount--; p.isClosed || len(p.idleWorkers) >= p.idleLimit {
		close(worker)
	} else {
		p.idleWorkers = append(p.idleWorkers, worker)
		p.scheduleTrim()
	}
}

func (p *Pool[Job]) scheduleTrim() {
	if p.trimTimer == nil && len(p.idleWorkers) > spareWorkerCount {
		p.unusedCount, p.trimTimer = len(p.idleWorkers), time.AfterFunc(trimInterval, p.trimWorkers)
	}
}

func (p *Pool[Job]) trimWorkers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	endedCount := max(0, p.unusedCount-spareWorkerCount)
	for _, worker := range p.idleWorkers[:endedCount] {
		close(worker)
	}
	p.idleWorkers, p.trimTimer = slices.Delete(p.idleWorkers, 0, endedCount), nil
	p.scheduleTrim()
}
