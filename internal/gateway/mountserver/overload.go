package mountserver

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/dirlease"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

const (
	// maxUngatedCount is the number of calls in progress up to which a gateway is certainly not overloaded.
	maxUngatedCount = 64
	// callCost exceeds that of an import, because hosts can wait and object clients do not.
	callCost         = 8
	renewalSlotCount = 1 << 13
)

// callGate queues new calls while the gateway is short of CPU.
type callGate struct {
	gate      workqueue.Gate
	callCount atomic.Int32
	// renewalPeriods has, by a hash of host and shard, the period in which a lookup last counted as a renewal.
	renewalPeriods [renewalSlotCount]atomic.Int64
}

func (g *callGate) beginCall() (mayBeOverloaded bool) { return g.callCount.Add(1) > maxUngatedCount }

// awaitAdmission exempts inline calls, which share one core, unless each will check the bucket.
func (s *Server) awaitAdmission(ctx context.Context, method rpc.MethodID, host string, shard statemachine.ShardID) {
	if rpc.IsInline(ctx) && !s.isFeedStale() || s.calls.claimRenewal(method, host, shard, clock.Now()) {
		return
	}
	rpc.LeavePoller(ctx)
	s.calls.gate.AwaitTurn(callCost)
}

func (g *callGate) endCall() { g.callCount.Add(-1) }

// claimRenewal reports whether a call keeps a lease or a lock alive, and so must not queue. A directory
// lease that has expired on arrival would make the host look up every directory of every path.
func (g *callGate) claimRenewal(method rpc.MethodID, host string, shard statemachine.ShardID, now time.Duration) bool {
	if method == mountrpc.Lookup.ID {
		period := int64(now / (dirlease.Duration / 2))
		return g.renewalPeriods[(xxhash.Sum64String(host)+uint64(shard))%renewalSlotCount].Swap(period) != period
	}
	return method == mountrpc.RenewLease.ID || method == mountrpc.TraceFiles.ID
}
