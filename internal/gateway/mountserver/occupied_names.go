package mountserver

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// A host's kernel locks a directory during the lookup of an exclusive create. So that the waiters for a lock file do
// not block it, the checks that find no delete have a budget. See journal/bugs/exclusive-create-of-a-deleted-key.md.

const (
	// Such checks take 1/occupiedCheckFactor of the time of a directory on one host, beyond occupiedCheckBurst.
	occupiedCheckFactor = 20
	occupiedCheckBurst  = 200 * time.Millisecond
)

// refillTimes has the clock.Now() at which each budget is full again. Equal hashes share a budget.
var refillTimes [4093]atomic.Int64

func getRefillTime(host string, directory model.InodeID) *atomic.Int64 {
	return &refillTimes[(xxhash.Sum64String(host)+uint64(directory))%uint64(len(refillTimes))]
}

// checkAndLookupName is lookupName after the check that request.PrecedesCreate asks for.
func (c *call) checkAndLookupName(ctx context.Context, request *protocol.LookupRequest) (*protocol.LookupReply, error) {
	if !request.PrecedesCreate || c.checkLocation(request.Location) != nil {
		return c.lookupName(ctx, request)
	}
	refillTime, startTime := getRefillTime(c.identity.Name, request.Location.Directory), clock.Now()
	if time.Duration(refillTime.Load())-startTime > occupiedCheckFactor*occupiedCheckBurst {
		return c.lookupName(ctx, request)
	}
	c.checkTarget(ctx, engine.Target{Location: request.Location, IsOccupied: true})
	duration := clock.Now() - startTime
	reply, err := c.lookupName(ctx, request)
	if err != nil || reply.Found {
		refillTime.Store(max(refillTime.Load(), int64(startTime)) + int64(occupiedCheckFactor*duration))
	}
	return reply, err
}
