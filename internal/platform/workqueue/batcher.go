package workqueue

import (
	"context"
	"sync"
	"time"
)

const (
	// minPacedLength is the length of a batch that shows enough load for pacing to fill the next one.
	minPacedLength = 3
	// maxPacedLength items share the cost of a call well enough. A longer burst would delay other work.
	maxPacedLength = 64
)

// Batcher combines the items that arrive within a delay into one call.
type Batcher[Item, Result any] struct {
	delay     time.Duration
	maxLength int
	flush     func([]Item) ([]Result, error)

	mutex sync.Mutex
	open  *batch[Item, Result]
	// busyTime is when the last batch of at least minPacedLength items was flushed.
	busyTime time.Time
}

type batch[Item, Result any] struct {
	items []Item
	timer *time.Timer
	// dueTime is the end of the delay, while timer is set to a later time. Otherwise it is zero.
	dueTime time.Time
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
func NewBatcher[Item, Result any](
	delay time.Duration, maxLength int, flush func([]Item) ([]Result, error),
) *Batcher[Item, Result] {
	return &Batcher[Item, Result]{delay: delay, maxLength: maxLength, flush: flush}
}

// Add adds item to the open batch. It does not block.
func (b *Batcher[Item, Result]) Add(item Item) Future[Result] { return b.AddPaced(item, 0) }

// AddPaced is Add for an item that, under load, may wait until interval after the previous flush.
func (b *Batcher[Item, Result]) AddPaced(item Item, interval time.Duration) Future[Result] {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	open := b.open
	if open == nil {
		open = b.openBatch(interval)
	}
	open.items = append(open.items, item)
	if len(open.items) == b.maxLength {
		b.open = nil
		open.resetTimer(0)
	} else if interval == 0 || len(open.items) == maxPacedLength {
		open.endPacing()
	}
	return Future[Result]{&open.outcome, len(open.items) - 1}
}

// EndPacing makes the open batch wait no longer than the delay.
func (b *Batcher[Item, Result]) EndPacing() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.open != nil {
		b.open.endPacing()
	}
}

func (b *batch[Item, Result]) endPacing() {
	if !b.dueTime.IsZero() {
		b.resetTimer(time.Until(b.dueTime))
		b.dueTime = time.Time{}
	}
}

func (b *batch[Item, Result]) resetTimer(delay time.Duration) {
	if b.timer.Stop() {
		b.timer.Reset(delay)
	}
}

func (b *Batcher[Item, Result]) openBatch(interval time.Duration) *batch[Item, Result] {
	open, delay := &batch[Item, Result]{outcome: outcome[Result]{done: make(chan struct{})}}, b.delay
	if remaining := interval - time.Since(b.busyTime); remaining > delay {
		open.dueTime, delay = time.Now().Add(delay), remaining
	}
	open.timer = time.AfterFunc(delay, func() {
		GrowStack()
		b.mutex.Lock()
		if b.open == open {
			b.open = nil
		}
		if len(open.items) >= minPacedLength {
			b.busyTime = time.Now()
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
