package workqueue

import (
	"context"
	"sync"
	"time"
)

// Batcher combines the items that arrive within a delay into one call.
type Batcher[Item, Result any] struct {
	delay     time.Duration
	maxLength int
	flush     func([]Item) ([]Result, error)

	mutex sync.Mutex
	open  *batch[Item, Result]
}

type batch[Item, Result any] struct {
	items []Item
	timer *time.Timer
	outcome[Result]
}

type outcome[Result any] struct {
	done    chan struct{}
	results []Result
	err     error
}

// Future is the result of one item.
type Future[Result any] struct {
	outcome *outcome[Result]
	index   int
}

// NewBatcher returns a batcher. flush runs concurrently with itself, and returns one result per item.
func NewBatcher[Item, Result any](delay time.Duration, maxLength int, flush func([]Item) ([]Result, error)) *Batcher[Item, Result] {
	return &Batcher[Item, Result]{delay: delay, maxLength: maxLength, flush: flush}
}

// Add adds item to the open batch. It does not block.
func (b *Batcher[Item, Result]) Add(item Item) Future[Result] {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	open := b.open
	if open == nil {
		open = b.openBatch()
	}
	open.items = append(open.items, item)
	if len(open.items) == b.maxLength {
		b.open = nil
		if open.timer.Stop() {
			open.timer.Reset(0)
		}
	}
	return Future[Result]{&open.outcome, len(open.items) - 1}
}

func (b *Batcher[Item, Result]) openBatch() *batch[Item, Result] {
	open := &batch[Item, Result]{outcome: outcome[Result]{done: make(chan struct{})}}
	open.timer = time.AfterFunc(b.delay, func() {
		b.mutex.Lock()
		if b.open == open {
			b.open = nil
		}
		b.mutex.Unlock()
		open.results, open.err = b.flush(open.items)
		close(open.done)
	})
	b.open = open
	return open
}

// Wait returns the result of the item, or the error of its batch.
func (f Future[Result]) Wait(ctx context.Context) (result Result, err error) {
	select {
	case <-ctx.Done():
		return result, ctx.Err()
	case <-f.outcome.done:
	}
	if f.outcome.err != nil {
		return result, f.outcome.err
	}
	return f.outcome.results[f.index], nil
}
