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
	return s.callLeaders(ctx, pinMethod, refs)
}

// Confirm is Pin with a guarantee: if it returns nil, every chunk exists for a grace period from the
// call. It returns status.DataLoss for a chunk that was collected. A command may add a reference to a
// chunk of another shard only after Confirm, because chunkref.Check cannot see that shard.
func (s *Store) Confirm(ctx context.Context, refs []chunkref.Ref) error {
	return s.callLeaders(ctx, confirmMethod, refs)
}

func (s *Store) callLeaders(ctx context.Context, method rpc.Method[chunkref.RefList, wire.Empty], refs []chunkref.Ref) error {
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
			_, err := membership.CallShard(ctx, s.node.Router(), shardID, method, &chunkref.RefList{Refs: shardRefs})
			return err
		})
	}
	return group.Wait()
}

// restartGracePeriods pins refs, which belong to one shard. isTooLate is set if one is being collected.
func (s *Store) restartGracePeriods(refs []chunkref.Ref) (leader *shard.Leader, isTooLate bool, err error) {
	if len(refs) == 0 {
		return nil, false, status.Errorf(status.InvalidArgument, "the request names no chunk")
	}
	if leader, err = s.node.GetLeader(refs[0].Shard); err != nil {
		return nil, false, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if idle := s.idle[leader.Shard]; idle != nil {
		for _, ref := range refs {
			delete(idle.idleTimes, ref)
		}
	}
	return leader, slices.ContainsFunc(refs, func(ref chunkref.Ref) bool { return s.collecting[ref] }), nil
}

func (s *Store) servePin(_ context.Context, _ *rpc.Conn, request *chunkref.RefList) (*wire.Empty, error) {
	_, _, err := s.restartGracePeriods(request.Refs)
	return nil, err
}

// serveConfirm reads the records after the pin and in its term, so no collection can come between them.
func (s *Store) serveConfirm(ctx context.Context, _ *rpc.Conn, request *chunkref.RefList) (*wire.Empty, error) {
	leader, isTooLate, err := s.restartGracePeriods(request.Refs)
	if err != nil {
		return nil, err
	}
	if isTooLate {
		return nil, status.Errorf(status.Unavailable, "a chunk of shard %d is being collected", leader.Shard)
	}
	if readErr := leader.Read(ctx, func(view *statemachine.View) {
		for index := 0; index < len(request.Refs) && err == nil; index++ {
			err = chunkref.CheckRecord(view, request.Refs[index])
		}
	}); readErr != nil {
		return nil, readErr
	}
	return nil, err
}
