package chunk

import (
	"context"
	"errors"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// idleChunks is a leader's memory of how long each unreferenced chunk of its shard has gone without
// a pin. A new leader starts from zero, so pins need no replication.
type idleChunks struct {
	term      uint64
	updatedAt time.Duration
	idleTimes map[chunkref.Ref]time.Duration
	usages    map[chunkref.Ref]chunkref.Usage
	// pinned has the chunks that a reader or a writer has pinned since they are idle.
	pinned refSet
}

// isUnused reports whether ref was saved, and nobody is known to need it.
func (c *idleChunks) isUnused(ref chunkref.Ref) bool {
	return c.usages[ref].WasReferenced && !c.usages[ref].HasHolders && !c.pinned[ref]
}

// trackIdleChunks advances the idle times of a shard that this node leads.
func (s *Store) trackIdleChunks(shardID statemachine.ShardID, unreferenced map[chunkref.Ref]chunkref.Usage) {
	leader, err := s.node.GetLeader(shardID)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil || len(unreferenced) == 0 {
		delete(s.idle, shardID)
		return
	}
	current := &idleChunks{
		term: leader.Term, updatedAt: clock.Now(), idleTimes: make(map[chunkref.Ref]time.Duration, len(unreferenced)),
		usages: unreferenced, pinned: refSet{},
	}
	previous := s.idle[shardID]
	if previous == nil || previous.term != leader.Term {
		previous = &idleChunks{}
	}
	// The cap keeps a pause of this process, during which nobody could pin, from using up the grace period.
	elapsed := min(current.updatedAt-previous.updatedAt, s.getUnusedGracePeriod()/4)
	for ref, usage := range unreferenced {
		if usage.WasReferenced && !previous.usages[ref].WasReferenced { // It was saved and exported between two passes.
			current.idleTimes[ref] = 0
			continue
		}
		idleTime, wasIdle := previous.idleTimes[ref]
		if wasIdle {
			idleTime += elapsed
		}
		current.idleTimes[ref] = idleTime
		if previous.pinned[ref] {
			current.pinned[ref] = true
		}
	}
	s.idle[shardID] = current
}

// listExpiredLocked returns the chunks whose grace period is over, by the term-bound caller of their shard.
func (s *Store) listExpiredLocked() map[statemachine.Caller][]chunkref.Ref {
	expired, unusedGracePeriod := map[statemachine.Caller][]chunkref.Ref{}, s.getUnusedGracePeriod()
	for shardID, idle := range s.idle {
		leader, err := s.node.GetLeader(shardID)
		if err != nil || leader.Term != idle.term {
			delete(s.idle, shardID)
			continue
		}
		for ref, idleTime := range idle.idleTimes {
			if idleTime >= s.gracePeriod || idleTime >= unusedGracePeriod && idle.isUnused(ref) {
				expired[leader] = append(expired[leader], ref)
			}
		}
	}
	return expired
}

// collectGarbage deletes the records of expired chunks. It does nothing while any shard is
// unavailable, because that shard may hold an undelivered reference.
func (s *Store) collectGarbage(ctx context.Context) error {
	s.mutex.Lock()
	expired := s.listExpiredLocked()
	s.mutex.Unlock()
	if len(expired) == 0 {
		return nil
	}
	barriers, err := s.readBarriers(ctx)
	if err != nil {
		return err
	}
	// The calls have no timeout, because the collection must not end before they have applied or their term is over.
	defer s.endCollection()
	for leader, refs := range s.beginCollection() {
		shardID := refs[0].Shard
		for batch := range slices.Chunk(refs, batchRefCount) {
			_, callErr := chunkref.Collect.Call(ctx, leader, shardID, &chunkref.CollectRequest{
				Refs: batch, Barrier: barriers[shardID],
			})
			if err = errors.Join(err, callErr); callErr == nil {
				// Each Collect charges a held chunk one grace period, so the next one must wait that long.
				_, _, _ = s.restartGracePeriods(&chunkref.HoldRequest{Held: batch}, false)
			}
		}
	}
	return err
}

func (s *Store) beginCollection() map[statemachine.Caller][]chunkref.Ref {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	expired := s.listExpiredLocked()
	s.collecting = refSet{}
	for _, refs := range expired {
		for _, ref := range refs {
			s.collecting[ref] = true
		}
	}
	return expired
}

func (s *Store) endCollection() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.collecting = nil
}

// readBarriers returns the chunkref.CollectRequest.Barrier of each shard.
func (s *Store) readBarriers(ctx context.Context) (map[statemachine.ShardID][]chunkref.RetainCount, error) {
	barriers := map[statemachine.ShardID][]chunkref.RetainCount{}
	for source := statemachine.ShardID(1); int(source) <= s.node.ShardCount(); source++ {
		queryContext, cancel := context.WithTimeout(ctx, queryTimeout)
		response, err := chunkref.GetRetainCounts.Call(queryContext, s.node, source, &wire.Empty{})
		cancel()
		if err != nil {
			return nil, err
		}
		for _, count := range response.Counts {
			barriers[count.Target] = append(barriers[count.Target], count)
		}
	}
	return barriers, nil
}
