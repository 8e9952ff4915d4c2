package workqueue

import (
	"context"
	"sync"
)

// Coalescer runs one call at a time for each key. The callers that arrive during a call share the
// next one, so each caller gets a result that is no older than its own start. The zero value is ready.
type Coalescer[Key comparable] struct {
	calls ResultCoalescer[Key, struct{}]
}

// ResultCoalescer is a Coalescer whose calls have a result.
type ResultCoalescer[Key comparable, Result any] struct {
	mutex  sync.Mutex
	active map[Key]*call[Result]
}

type call[Result any] struct {
	result Result
	done   chan struct{}
	err    error
	// isCanceled means that err says nothing to the other callers.
	isCanceled bool
}

// Do calls run, or waits for an equivalent call that started later than Do.
func (c *Coalescer[Key]) Do(ctx context.Context, key Key, run func() error) error {
	_, err := c.calls.Do(ctx, key, func(struct{}) (struct{}, error) { return struct{}{}, run() })
	return err
}

// Do is Coalescer.Do. run receives the result of the call that it had to wait for, or the zero value.
func (c *ResultCoalescer[Key, Result]) Do(
	ctx context.Context, key Key, run func(previous Result) (Result, error),
) (result Result, err error) {
	var previous Result
	for isShareable := false; ; isShareable = true {
		current, isOwner := c.joinCall(key)
		if isOwner {
			current.result, current.err = run(previous)
			current.isCanceled = ctx.Err() != nil
			c.mutex.Lock()
			delete(c.active, key)
			c.mutex.Unlock()
			close(current.done)
			return current.result, current.err
		}
		select {
		case <-ctx.Done():
			return result, ctx.Err()
		case <-current.done:
		}
		if isShareable && !current.isCanceled {
			return current.result, current.err
		}
		previous = current.result
	}
}

func (c *ResultCoalescer[Key, Result]) joinCall(key Key) (current *call[Result], isOwner bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if current = c.active[key]; current != nil {
		return current, false
	}
	if c.active == nil {
		c.active = map[Key]*call[Result]{}
	}
	current = &call[Result]{done: make(chan struct{})}
	c.active[key] = current
	return current, true
}
