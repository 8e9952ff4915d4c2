package chunk

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// Pin restarts the grace period of unreferenced chunks. It disregards chunks that do not exist.
func (s *Store) Pin(ctx context.Context, refs []chunkref.Ref) error {
	return s.ChangeHolds(ctx, 0, refs, nil)
}

// ChangeHolds pins held. Unless holder is 0, it also adds its holds on held, and ends those on released.
func (s *Store) ChangeHolds(ctx context.Context, holder uint64, held, released []chunkref.Ref) error {
	if holder == 0 {
		released = nil
	}
	return s.callLeaders(ctx, pinMethod, chunkref.HoldRequest{Held: held, Released: released, Holder: holder})
}

// Confirm is Pin with a guarantee: if it returns nil, every chunk exists for a grace period, which can be
// shortened, from the call. It returns status.DataLoss for a chunk that was collected. A command may add a reference
// to a chunk of another shard only after Confirm, because chunkref.Check cannot see that shard.
func (s *Store) Confirm(ctx context.Context, refs []chunkref.Ref) error {
	return s.callLeaders(ctx, confirmMethod, chunkref.HoldRequest{Held: refs})
}

func (s *Store) callLeaders(
	ctx context.Context, method rpc.Method[chunkref.HoldRequest, wire.Empty], request chunkref.HoldRequest,
) error {
	byShard := map[statemachine.ShardID]chunkref.HoldRequest{}
	for index, ref := range slices.Concat(request.Held, request.Released) {
		if err := ref.Validate(s.node.ShardCount()); err != nil {
			return err
		}
		part := byShard[ref.Shard]
		if part.Holder = request.Holder; index < len(request.Held) {
			part.Held = append(part.Held, ref)
		} else {
			part.Released = append(part.Released, ref)
		}
		byShard[ref.Shard] = part
	}
	// The timeout keeps one unavailable shard from delaying the next pins of the others.
	ctx, cancel := context.WithTimeout(ctx, PinInterval/2)
	defer cancel()
	var group errgroup.Group
	for shardID, part := range byShard {
		group.Go(func() error {
			_, err := membership.CallShard(ctx, s.node.Router(), shardID, method, &part)
			return err
		})
	}
	return group.Wait()
}

// restartGracePeriods pins request.Held. With isInUse, no shortage of space shortens these periods. isTooLate is set if
// one is being collected.
func (s *Store) restartGracePeriods(
	request *chunkref.HoldRequest, isInUse bool,
) (leader *shard.Leader, isTooLate bool, err error) {
	refs, named := request.Held, slices.Concat(request.Held, request.Released)
	if len(named) == 0 {
		return nil, false, status.Errorf(status.InvalidArgument, "the request names no chunk")
	}
	if leader, err = s.node.GetLeader(named[0].Shard); err != nil {
		return nil, false, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if idle := s.idle[leader.Shard]; idle != nil {
		for _, ref := range refs {
			delete(idle.idleTimes, ref)
			idle.pinned[ref] = idle.pinned[ref] || isInUse
		}
	}
	return leader, slices.ContainsFunc(refs, func(ref chunkref.Ref) bool { return s.collecting[ref] }), nil
}

func (s *Store) servePin(ctx context.Context, _ *rpc.Conn, request *chunkref.HoldRequest) (*wire.Empty, error) {
	leader, _, err := s.restartGracePeriods(request, true)
	hasEffect := false
	if err == nil && request.Holder != 0 {
		err = leader.Read(ctx, func(view *statemachine.View) { hasEffect = request.HasEffect(view) })
	}
	if err != nil || !hasEffect {
		return nil, err
	}
	return chunkref.ChangeHolds.Call(ctx, leader, leader.Shard, request)
}

// serveConfirm reads the records after the pin and in its term, so no collection can come between them.
func (s *Store) serveConfirm(ctx context.Context, _ *rpc.Conn, request *chunkref.HoldRequest) (*wire.Empty, error) {
	leader, isTooLate, err := s.restartGracePeriods(request, false)
	if err != nil {
		return nil, err
	}
	if isTooLate {
		return nil, status.Errorf(status.Unavailable, "a chunk of shard %d is being collected", leader.Shard)
	}
	if readErr := leader.Read(ctx, func(view *statemachine.View) {
		for index := 0; index < len(request.Held) && err == nil; index++ {
			err = chunkref.CheckRecord(view, request.Held[index])
		}
	}); readErr != nil {
		return nil, readErr
	}
	return nil, err
}
