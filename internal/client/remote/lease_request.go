package remote

import (
	"context"
	"math/rand/v2"
	"time"

	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// firstLeaseTimeout covers an election. It grows with each attempt, so that a slow cluster grants a lease too.
const firstLeaseTimeout = 1500 * time.Millisecond

// requestLease asks the shards in a random order, because some can be stopped. A lease whose reply comes too late
// is never used, and expires. sendTime is on clock.Now.
func (c *Client) requestLease(ctx context.Context) (terms *protocol.Lease, sendTime time.Duration, err error) {
	order := rand.Perm(c.router.ShardCount())
	for attempt := 0; ; attempt++ {
		request := &protocol.AcquireLeaseRequest{Shard: statemachine.ShardID(1 + order[attempt%len(order)])}
		c.addClaim(request)
		sendTime = clock.Now()
		if request.Claim != nil { // Only one shard knows the host.
			terms, err = Call(ctx, c, mountrpc.AcquireLease, request)
			return terms, sendTime, err
		}
		attemptCtx, cancel := context.WithTimeout(ctx, firstLeaseTimeout+time.Duration(attempt)*firstLeaseTimeout/2)
		terms, err = Call(attemptCtx, c, mountrpc.AcquireLease, request)
		isOverdue := attemptCtx.Err() != nil && ctx.Err() == nil
		cancel()
		if !isOverdue || !status.Is(err, status.Unavailable) {
			return terms, sendTime, err
		}
	}
}
