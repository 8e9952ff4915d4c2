package engine

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// The event of a write must not be trusted if a later delete of its key can have left no tombstone. The shard stores a
// bound on the times of such deletes, so that neither a new leader nor the age of an event makes its import costlier.

const (
	// maxReclaimedAge is half the least lifetime of a tombstone.
	maxReclaimedAge = 5 * time.Minute
	// storeTimeMargin covers the error of Store.GetTime.
	storeTimeMargin = 2 * namespace.WriteTimeResolution
	// skipTimeLead is added to a stored SkipTime, so that the deletes of that long share one command.
	skipTimeLead = 2 * time.Second
)

// SkippedDeletes bounds the times of the deletes that one term has not imported because their directories were not
// in use. Keys with equal hashes share a bound.
type SkippedDeletes struct {
	storeTimes [4096]atomic.Int64
	// startTime is the bound of earlier terms, while the shard has no bucketsync.DeleteBound.
	startTime int64
	isStored  atomic.Bool
	// storedTime is the SkipTime that the term has stored.
	storedTime atomic.Int64
}

// NewSkippedDeletes returns the bounds for a term that began before storeTime.
func NewSkippedDeletes(storeTime time.Time) *SkippedDeletes {
	return &SkippedDeletes{startTime: storeTime.Add(storeTimeMargin).UnixNano()}
}

// EnableStorage makes the term maintain the bucketsync.DeleteBound of its shard, which needs cluster version 5.
// Engine.StoreDeleteBound must follow.
func (d *SkippedDeletes) EnableStorage() { d.isStored.Store(true) }

func (d *SkippedDeletes) getBound(key string) *atomic.Int64 {
	return &d.storeTimes[xxhash.Sum64String(key)%uint64(len(d.storeTimes))]
}

// recordDelete must precede the decision to skip a delete of key, since its directory can be listed meanwhile.
func (d *SkippedDeletes) recordDelete(key string, storeTime time.Time) {
	raiseTime(d.getBound(key), storeTime.Add(storeTimeMargin).UnixNano())
}

func raiseTime(bound *atomic.Int64, next int64) {
	for current := bound.Load(); current < next && !bound.CompareAndSwap(current, next); {
		current = bound.Load()
	}
}

// getTrustedTime returns the time after which no delete of key lacks a tombstone. stored may be nil.
func (e *Engine) getTrustedTime(key string, stored *bucketsync.DeleteBound, storeTime int64) int64 {
	skipTime := e.SkippedDeletes.getBound(key).Load()
	if stored == nil {
		return max(skipTime, e.SkippedDeletes.startTime, storeTime-int64(maxReclaimedAge))
	}
	return max(skipTime, stored.GetTime(e.Term))
}

// storeSkippedDelete follows the decision to skip a delete of key, and precedes the acknowledgement of its event.
func (e *Engine) storeSkippedDelete(ctx context.Context, key string) error {
	skipTime := e.SkippedDeletes.getBound(key).Load()
	if skipTime <= e.SkippedDeletes.storedTime.Load() {
		return nil
	}
	shard := keytable.GetShard(key, e.Caller.ShardCount())
	return e.raiseDeleteBound(ctx, shard, bucketsync.DeleteBound{SkipTime: skipTime + int64(skipTimeLead)})
}

// StoreDeleteBound creates the bound of shard if it has none, and adds the deletes that preceded EnableStorage.
func (e *Engine) StoreDeleteBound(ctx context.Context, shard statemachine.ShardID) error {
	var bound bucketsync.DeleteBound
	for index := range e.SkippedDeletes.storeTimes {
		bound.SkipTime = max(bound.SkipTime, e.SkippedDeletes.storeTimes[index].Load())
	}
	return e.raiseDeleteBound(ctx, shard, bound)
}

// PrepareReclamation must precede each keytable.Reclaim of a new generation of shard.
func (e *Engine) PrepareReclamation(ctx context.Context, shard statemachine.ShardID) error {
	return e.raiseDeleteBound(ctx, shard, bucketsync.DeleteBound{Time: e.Store.GetTime().Add(-maxReclaimedAge).UnixNano()})
}

func (e *Engine) raiseDeleteBound(ctx context.Context, shard statemachine.ShardID, bound bucketsync.DeleteBound) error {
	if !e.SkippedDeletes.isStored.Load() {
		return nil
	}
	bound.Term = e.Term
	update := &bucketsync.DeleteBoundUpdate{Bound: bound, StoreTime: e.Store.GetTime().Add(storeTimeMargin).UnixNano()}
	_, err := bucketsync.RaiseDeleteBound.Call(ctx, e.Caller, shard, update)
	if err == nil {
		raiseTime(&e.SkippedDeletes.storedTime, bound.SkipTime)
	}
	return err
}
