package membership

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// immediateRetryCount covers a failed leader, a follower with a hint, and the new leader.
	immediateRetryCount = 2
	maxRetryDelay       = 48 * time.Millisecond
)

var retryCounter = promauto.NewCounter(prometheus.CounterOpts{
	Name: "duplexfs_router_retries_total",
	Help: "Calls repeated because a node was not the leader, was unavailable or was overloaded.",
})

// CallNode makes one attempt to call node.
func CallNode[Request, Response any](ctx context.Context, router *Router, node NodeID,
	method rpc.Method[Request, Response], request *Request) (*Response, error) {
	conn, err := router.GetConn(ctx, node)
	if err != nil {
		return nil, err
	}
	return method.Call(ctx, conn, request)
}

// Reply is the result of calling one node. Response is nil unless Err is.
type Reply[Response any] struct {
	Node     NodeID
	Response *Response
	Err      error
}

// CallNodes calls nodes concurrently, once each and for at most timeout, and returns the replies in their order.
func CallNodes[Request, Response any](ctx context.Context, router *Router, nodes []NodeID, timeout time.Duration,
	method rpc.Method[Request, Response], request *Request) []Reply[Response] {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	replies := make([]Reply[Response], len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			response, err := CallNode(ctx, router, node, method, request)
			replies[index] = Reply[Response]{node, response, err}
		})
	}
	calls.Wait()
	return replies
}

// CallShard calls the leader of shard, with the retries of Router.Route.
func CallShard[Request, Response any](ctx context.Context, router *Router, shard statemachine.ShardID,
	method rpc.Method[Request, Response], request *Request) (*Response, error) {
	var response *Response
	err := router.Route(ctx, shard, func(conn *rpc.Conn) (err error) {
		response, err = method.Call(ctx, conn, request)
		return err
	})
	return response, err
}

// GetLeader returns the node that most recently answered for shard.
func (r *Router) GetLeader(shard statemachine.ShardID) NodeID { return r.leaders[shard].Load() }

// ErrRepeat, from the call of Router.Route, says that the request is ready for another attempt at the same node.
var ErrRepeat = status.Errorf(status.Unavailable, "the request did not reach its shard within the timeout")

// Route runs call with a connection to the leader of shard. While call fails with
// status.NotLeader, Unavailable or Overloaded, it tries again, on other replicas too, within the shard's retryBudget.
// When ctx ends first, the error has status.Unavailable and wraps the error of ctx.
func (r *Router) Route(ctx context.Context, shard statemachine.ShardID, call func(*rpc.Conn) error) error {
	if err := r.Connect(ctx); err != nil {
		return err
	}
	if int(shard) > r.ShardCount() {
		return status.Errorf(status.InvalidArgument, "shard %d exceeds the shard count %d", shard, r.ShardCount())
	}
	node := r.GetLeader(shard)
	var lastErr error
	for attempt, cursor, refusalCount, repeatCount := 0, 0, 0, 0; ; attempt++ {
		conn, err := r.GetConn(ctx, node)
		if err == nil {
			refusalCount = 0
			err = call(conn)
		}
		if errors.Is(err, ErrRepeat) && ctx.Err() == nil {
			r.recordAnswer(shard, node, attempt)
			_ = clock.Sleep(ctx, getBackoff(repeatCount))
			repeatCount++
			lastErr = err
			continue
		}
		if status.Is(err, status.Internal) && ctx.Err() != nil {
			return newTimeoutError(ctx.Err(), lastErr)
		}
		if conn != nil && !isRetryable(err) {
			r.recordAnswer(shard, node, attempt)
			return err
		}
		holders := r.Topology().Shards[shard].ListHolders()
		// One node's refusal of a connection can be that node's fault, such as a revoked certificate.
		// A wrong clock can be corrected, and must not end the retries of a request that may have been delivered.
		if !isRetryable(err) && !rpc.IsClockRefusal(err) {
			if refusalCount++; refusalCount > len(holders) {
				return err
			}
		}
		if lastErr == nil || !status.Is(err, status.NotLeader) {
			lastErr = err
		}
		if hint := status.GetDetail(err); status.Is(err, status.NotLeader) && hint != 0 {
			node = hint
		} else if conn == nil || !status.Is(err, status.Overloaded) {
			if cursor++; holders[cursor%len(holders)] == node {
				cursor++
			}
			node = holders[cursor%len(holders)]
		}
		if attempt >= immediateRetryCount {
			r.requestRefresh()
		}
		retryCounter.Inc()
		if attempt-repeatCount < freeRetryCount {
			_ = clock.Sleep(ctx, getBackoff(attempt-repeatCount))
		} else if r.getRetryBudget(shard).awaitRetry(ctx, getBackoff(attempt)) {
			node = r.GetLeader(shard)
		}
		if err := r.checkRetry(ctx, lastErr); err != nil {
			return err
		}
	}
}

// recordAnswer follows an answer of node, as the leader of shard, to attempt, which counts from 0.
func (r *Router) recordAnswer(shard statemachine.ShardID, node NodeID, attempt int) {
	if attempt > 0 {
		r.leaders[shard].Store(node)
		r.getRetryBudget(shard).recordAnswer()
	}
}

func isRetryable(err error) bool {
	code := status.GetCode(err)
	return code == status.NotLeader || code == status.Unavailable || code == status.Overloaded
}

// checkRetry fails if ctx has ended or r is closed.
func (r *Router) checkRetry(ctx context.Context, lastErr error) error {
	if r.ctx.Err() != nil {
		return newTimeoutError(r.ctx.Err(), lastErr)
	}
	if ctx.Err() != nil {
		return newTimeoutError(ctx.Err(), lastErr)
	}
	return nil
}

func newTimeoutError(contextErr, lastErr error) error {
	if lastErr == nil {
		return fmt.Errorf("%w: %w", contextErr, status.Errorf(status.Unavailable, "no reply"))
	}
	return fmt.Errorf("%w: %w", contextErr, status.Errorf(status.Unavailable, "%v", lastErr))
}
