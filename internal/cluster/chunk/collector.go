package chunk

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// idleChunks is a leader's memory of how long each unreferenced chunk of its shard has gone without
// a pin. A new leader starts from zero, so pins need no replication.
type idleChunks struct {
	term      uint64
	updatedAt time.Duration
	idleTimes map[chunkref.Ref]time.Duration
}

// Pin restarts the grace period of unreferenced chunks. It disregards chunks that do not exist.
func (s *Store) Pin(ctx context.Context, refs []chunkref.Ref) error {
	byShard := map[statemachine.ShardID][]chunkref.Ref{}
	for _, ref := range refs {
		if err := ref.Validate(s.node.ShardCount()); err != nil {
			return err
		}
		byShard[ref.Shard] = append(byShard[ref.Shard], ref)
	}
	// The timeout keeps one unavailable shard from delaying the next pins of the others.
	ctx, cancel := context.WithTimeout(ctx, PinInterval/2)
	defer cancel()
	var group errgroup.Group
	for shardID, shardRefs := range byShard {
		group.Go(func() error {
			_, err := membership.CallShard(ctx, s.node.Router(), shardID, pinMethod, &chunkref.RefList{Refs: shardRefs})
			return err
		})
	}
	return group.Wait()
}

func (s *Store) servePin(_ context.Context, _ *rpc.Conn, request *chunkref.RefList) (*wire.Empty, error) {
	if len(request.Refs) == 0 {
		return nil, nil
	}
	shardID := request.Refs[0].Shard
	if _, err := s.node.GetLeader(shardID); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if idle := s.idle[shardID]; idle != nil {
		for _, ref := range request.Refs {
			delete(idle.idleTimes, ref)
		}
	}
	return nil, nil
}

// trackIdleChunks advances the idle times of a shard that this node leads.
func (s *Store) trackIdleChunks(shardID statemachine.ShardID, unreferenced []chunkref.Ref) {
	leader, err := s.node.GetLeader(shardID)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil || len(unreferenced) == 0 {
		delete(s.idle, shardID)
		return
	}
	current := &idleChunks{leader.Term, clock.Now(), make(map[chunkref.Ref]time.Duration, len(unreferenced))}
	previous := s.idle[shardID]
	if previous == nil || previous.term != leader.Term {
		previous = &idleChunks{}
	}
	// The cap keeps a pause of this process, during which nobody could pin, from using up the grace period.
	elapsed := min(current.updatedAt-previous.updatedAt, s.gracePeriod/4)
	for _, ref := range unreferenced {
		idleTime, wasIdle := previous.idleTimes[ref]
		if wasIdle {
			idleTime += elapsed
		}
		current.idleTimes[ref] = idleTime
	}
	s.idle[shardID] = current
}

// listExpired returns the chunks whose grace period is over, by the term-bound caller of their shard.
func (s *Store) listExpired() map[statemachine.Caller][]chunkref.Ref {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	expired := map[statemachine.Caller][]chunkref.Ref{}
	for shardID, idle := range s.idle {
		leader, err := s.node.GetLeader(shardID)
		if err != nil || leader.Term != idle.term {
			delete(s.idle, shardID)
			continue
		}
		for ref, idleTime := range idle.idleTimes {
			if idleTime >= s.gracePeriod {
				expired[leader] = append(expired[leader], ref)
			}
		}
	}
	return expired
}

// collectGarbage deletes the records of expired chunks. It does nothing while any shard is
// unavailable, because that shard may hold an undelivered reference.
func (s *Store) collectGarbage(ctx context.Context) error {
	if len(s.listExpired()) == 0 {
		return nil
	}
	barriers, err := s.readBarriers(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, remoteRequestTimeout)
	defer cancel()
	for leader, refs := range s.listExpired() {
		shardID := refs[0].Shard
		for batch := range slices.Chunk(refs, batchRefCount) {
			_, callErr := chunkref.Collect.Call(ctx, leader, shardID, &chunkref.CollectRequest{Refs: batch, Barrier: barriers[shardID]})
			err = errors.Join(err, callErr)
		}
	}
	return err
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
