// Package workqueue owns the concurrency primitives of the reconcile service: a worker pool, a
// batcher and a coalescer.
package workqueue

import (
	"context"
	"sync"
	"time"
)

// Pool runs jobs in FIFO order. Its goroutines are reused, so their stacks grow only once. Its users
// bound the queue.
type Pool struct {
	mutex        sync.Mutex
	limit        int
	runningCount int
	queue        []func()
	idleWorkers  []chan func()
	meanDuration time.Duration
	isClosed     bool
	workers      sync.WaitGroup
}

// NewPool returns a pool that runs up to limit jobs at a time.
func NewPool(limit int) *Pool { return &Pool{limit: limit} }

// Submit queues job. It does not block.
func (p *Pool) Submit(job func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queue = append(p.queue, job)
	p.startJobs()
}

// EstimateDelay returns how long a new job would wait, given the duration of recent jobs.
func (p *Pool) EstimateDelay() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.meanDuration * time.Duration(len(p.queue)) / time.Duration(p.limit)
}

// Run waits until ctx ends, discards the queued jobs, and waits for the running ones.
func (p *Pool) Run(ctx context.Context) {
	<-ctx.Done()
	p.mutex.Lock()
	for _, worker := range p.idleWorkers {
		close(worker)
	}
	p.isClosed, p.idleWorkers = true, nil
	p.mutex.Unlock()
	p.workers.Wait()
}

func (p *Pool) takeJob() func() {
	if len(p.queue) == 0 || p.runningCount >= p.limit || p.isClosed {
		return nil
	}
	job := p.queue[0]
	p.queue[0], p.queue = nil, p.queue[1:]
	p.runningCount++
	return job
}

func (p *Pool) startJobs() {
	for job := p.takeJob(); job != nil; job = p.takeJob() {
		if last := len(p.idleWorkers) - 1; last >= 0 {
			p.idleWorkers[last] <- job
			p.idleWorkers = p.idleWorkers[:last]
		} else {
			p.workers.Go(func() { p.runWorker(job) })
		}
	}
}

func (p *Pool) runWorker(job func()) {
	inbox := make(chan func(), 1)
	for job != nil {
		start := time.Now()
		job()
		duration := time.Since(start)
		p.mutex.Lock()
		p.meanDuration += (duration - p.meanDuration) / 256
		p.runningCount--
		job = p.takeJob()
		isIdle := job == nil && !p.isClosed
		if isIdle {
			p.idleWorkers = append(p.idleWorkers, inbox)
		}
		p.mutex.Unlock()
		if isIdle {
			job = <-inbox
		}
	}
}
