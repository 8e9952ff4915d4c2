package membership

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// The tests run on a simulated clock.

const testRoundTrip = time.Millisecond

// newLocalRouter returns a router whose calls reach node 1 without a network.
func newLocalRouter(t *testing.T) *Router {
	router := NewRouter(nil, nil, nil)
	t.Cleanup(router.Close)
	router.localID, router.localConn = 1, rpc.NewLocalConn(router.mux, pki.Identity{Role: pki.RoleNode})
	router.isRefreshing.Store(true)
	topology := newLayout("", "", "")
	topology.Version = 1
	router.OfferTopology(topology)
	router.leaders[1].Store(1)
	return router
}

func TestRetriesDuringAnOutageHaveABudgetAndResumeAfterIt(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T) {
		const callCount, outageSeconds = 1000, 20
		router, outageEnd := newLocalRouter(t), time.Now().Add(outageSeconds*time.Second)
		var attemptCount atomic.Int64
		var calls sync.WaitGroup
		for range callCount {
			calls.Go(func() {
				assert.NoError(t, router.Route(t.Context(), 1, func(*rpc.Conn) error {
					attemptCount.Add(1)
					time.Sleep(testRoundTrip)
					if time.Now().Before(outageEnd) {
						return status.Errorf(status.Overloaded, "the queue is full")
					}
					return nil
				}))
			})
		}
		calls.Wait()
		require.Less(t, attemptCount.Load(), int64(callCount*2*outageSeconds))
		require.Less(t, time.Since(outageEnd), 2*maxRetryDelay+20*testRoundTrip)
	})
}

func TestCallsThatKeepFailingStarveNoOtherRetry(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T) {
		router, refusal := newLocalRouter(t), status.Errorf(status.Overloaded, "the queue is full")
		for range 1000 {
			go func() { _ = router.Route(t.Context(), 1, func(*rpc.Conn) error { return refusal }) }()
		}
		outageEnd := time.Now().Add(time.Second)
		require.NoError(t, router.Route(t.Context(), 1, func(*rpc.Conn) error {
			if time.Now().Before(outageEnd) {
				return refusal
			}
			return nil
		}))
		require.Less(t, time.Since(outageEnd), 2*maxBudgetWait)
	})
}

func TestRequestThatStaysLateIsRepeatedWithBackoff(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		attemptCount := 0
		err := newLocalRouter(t).Route(ctx, 1, func(*rpc.Conn) error {
			attemptCount++
			time.Sleep(testRoundTrip)
			return ErrRepeat
		})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Less(t, attemptCount, 60)
	})
}

// runWithFakeClock runs test in a synctest bubble with GOMAXPROCS 1. With more processors, the race detector
// of Go 1.26 aborts in these tests, in which many goroutines wait for timers of one bubble.
func runWithFakeClock(t *testing.T, test func(*testing.T)) {
	t.Helper()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}
