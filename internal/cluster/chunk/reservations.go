package chunk

import (
	"context"
	"errors"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

type reservationKey struct {
	holder uint64
	ref    chunkref.Ref
}

// reservation is a deferred hold. It ends with its term, because only the next leader receives the release.
type reservation struct {
	term uint64
	// dueTime is on clock.Now.
	dueTime time.Duration
}

// ReserveHolds pins refs without a commit. Unless holder names a chunk in ChangeHolds within half a
// grace period, the chunk's leader then stores a hold for holder.
func (s *Store) ReserveHolds(ctx context.Context, holder uint64, refs []chunkref.Ref) error {
	return s.callLeaders(ctx, reserveMethod, chunkref.HoldRequest{Held: refs, Holder: holder})
}

func (s *Store) serveReserve(_ context.Context, _ *rpc.Conn, request *chunkref.HoldRequest) (*wire.Empty, error) {
	leader, _, err := s.restartGracePeriods(request)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, ref := range request.Held {
		s.reservations[reservationKey{request.Holder, ref}] = reservation{leader.Term, clock.Now() + s.gracePeriod/2}
	}
	return nil, nil
}

// holdTarget identifies the reservations that one command can store.
type holdTarget struct {
	leader *shard.Leader
	holder uint64
}

// takeDueReservations removes the reservations that are due, and returns those of a current term.
func (s *Store) takeDueReservations() map[holdTarget][]chunkref.Ref {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	refsByTarget, now := map[holdTarget][]chunkref.Ref{}, clock.Now()
	for key, reserved := range s.reservations {
		if now < reserved.dueTime {
			continue
		}
		delete(s.reservations, key)
		if leader, err := s.node.GetLeader(key.ref.Shard); err == nil && leader.Term == reserved.term {
			target := holdTarget{leader, key.holder}
			refsByTarget[target] = append(refsByTarget[target], key.ref)
		}
	}
	return refsByTarget
}

// commitDueReservations precedes a collection. Its calls have no timeout: they apply, or their term ends.
func (s *Store) commitDueReservations(ctx context.Context) (failures error) {
	for target, refs := range s.takeDueReservations() {
		for batch := range slices.Chunk(refs, batchRefCount) {
			_, err := chunkref.ChangeHolds.Call(ctx, target.leader, target.leader.Shard, &chunkref.HoldRequest{Held: batch, Holder: target.holder})
			failures = errors.Join(failures, err)
		}
	}
	return failures
}
