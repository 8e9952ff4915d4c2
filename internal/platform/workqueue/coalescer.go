package workqueue

import (
	"context"
	"sync"
)

// Coalescer runs one call at a time for each key. The callers that arrive during a call share the
// next one, so each caller gets a result that is no older than its own start. The zero value is ready.
type Coalescer[Key comparable] struct {
	mutex  sync.Mutex
	active map[Key]*call
}

type call struct {
	done chan struct{}
	err  error
	// isCanceled means that err says nothing to the other callers.
	isCanceled bool
}

// Do calls run, or waits for an equivalent call that started later than Do.
func (c *Coalescer[Key]) Do(ctx context.Context, key Key, run func() error) error {
	for isShareable := false; ; isShareable = true {
		current, isOwner := c.joinCall(key)
		if isOwner {
			current.err = run()
			current.isCanceled = ctx.Err() != nil
			c.mutex.Lock()
			delete(c.active, key)
			c.mutex.Unlock()
			close(current.done)
			return current.err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-current.done:
		}
		if isShareable && !current.isCanceled {
			return current.err
		}
	}
}

func (c *Coalescer[Key]) joinCall(key Key) (current *call, isOwner bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if current = c.active[key]; current != nil {
		return current, false
	}
	if c.active == nil {
		c.active = map[Key]*call{}
	}
	current = &call{done: make(chan struct{})}
	c.active[key] = current
	return current, true
}
