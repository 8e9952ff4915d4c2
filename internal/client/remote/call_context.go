package remote

import (
	"context"
	"errors"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// callContext is the context of the calls that begin within one deadlineGranularity. Its deadline can move.
type callContext struct {
	context.Context
	// createTime is on clock.Now.
	createTime time.Duration
	timeout    time.Duration

	mutex    sync.Mutex
	deadline time.Time
	timer    *time.Timer
}

type callContextKey struct{}

func newCallContext(parent context.Context, timeout time.Duration) *callContext {
	ctx, cancel := context.WithCancelCause(parent)
	return &callContext{
		Context: ctx, createTime: clock.Now(), timeout: timeout, deadline: time.Now().Add(timeout),
		timer: time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) }),
	}
}

// Deadline implements context.Context.
func (c *callContext) Deadline() (time.Time, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.deadline, true
}

// Err implements context.Context.
func (c *callContext) Err() error {
	err := c.Context.Err()
	if err != nil && errors.Is(context.Cause(c.Context), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return err
}

// Value implements context.Context.
func (c *callContext) Value(key any) any {
	if key == (callContextKey{}) {
		return c
	}
	return c.Context.Value(key)
}

// RestartTimeout follows the progress of a call that derives ctx from Client.NewCallContext. It has no effect once the
// timeout has passed.
func RestartTimeout(ctx context.Context) {
	c, _ := ctx.Value(callContextKey{}).(*callContext)
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.timer.Stop() {
		c.deadline = time.Now().Add(c.timeout)
		c.timer.Reset(c.timeout)
	}
}
