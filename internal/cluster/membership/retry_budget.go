package membership

import (
	"context"
	"math/rand/v2"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

const (
	// freeRetryCount retries of each call, with a backoff of 7 ms in all, need no budget.
	freeRetryCount = immediateRetryCount + 3
	// maxBudgetWait keeps calls that fail for a reason of their own from starving the others.
	maxBudgetWait = time.Second
	// wakeCount doubles the calls in progress with each round trip after an outage.
	wakeCount = 2
)

// retryBudget limits the rate of the retries to one shard, however many calls wait for it. One call at a time sleeps
// for its backoff and then probes the shard. The others follow in FIFO order, and at once when retries succeed.
type retryBudget struct {
	// prober is a FIFO lock, held during a backoff.
	prober chan struct{}
	// wakeups is unbuffered, so a success leaves no credit for a later outage.
	wakeups chan struct{}
}

func newRetryBudget() *retryBudget {
	return &retryBudget{prober: make(chan struct{}, 1), wakeups: make(chan struct{})}
}

// awaitRetry returns when a call may make another attempt, or ctx has ended. isWoken means that the shard has answered
// another call meanwhile.
func (b *retryBudget) awaitRetry(ctx context.Context, backoff time.Duration) (isWoken bool) {
	timer := time.NewTimer(addJitter(maxBudgetWait))
	defer timer.Stop()
	for prober := b.prober; ; prober = nil {
		select {
		case prober <- struct{}{}:
			defer func() { <-b.prober }()
			timer.Reset(backoff)
		case <-b.wakeups:
			return true
		case <-timer.C:
			return false
		case <-ctx.Done():
			return false
		}
	}
}

// recordAnswer follows a retry that the shard's leader has answered.
func (b *retryBudget) recordAnswer() {
	for range wakeCount {
		select {
		case b.wakeups <- struct{}{}:
		default:
		}
	}
}

// getRetryBudget allocates at the first use, because most shards never need one.
func (r *Router) getRetryBudget(shard statemachine.ShardID) *retryBudget {
	if r.retryBudgets[shard].Load() == nil {
		r.retryBudgets[shard].CompareAndSwap(nil, newRetryBudget())
	}
	return r.retryBudgets[shard].Load()
}

// getBackoff returns the exponential delay that follows the failure of attempt, which counts from 0.
func getBackoff(attempt int) time.Duration {
	if attempt < immediateRetryCount {
		return 0
	}
	return addJitter(min(time.Millisecond<<min(attempt-immediateRetryCount, 10), maxRetryDelay))
}

func addJitter(delay time.Duration) time.Duration { return delay/2 + rand.N(delay) }
