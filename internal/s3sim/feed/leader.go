package feed

import (
	"context"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
	"duplexfs.dev/duplexfs/internal/s3sim/objects"
)

const (
	tickInterval   = 40 * time.Millisecond
	deleteInterval = 200 * time.Millisecond
)

var (
	waitMethod    = rpc.NewMethod[shardRequest, wire.Empty](210, "feed.wait")
	receiveMethod = rpc.NewMethod[receiveRequest, receiveResponse](211, "feed.receive")
	updateMethod  = rpc.NewMethod[updateRequest, wire.Empty](212, "feed.update")
	countMethod   = rpc.NewMethod[shardRequest, eventCount](213, "feed.count")
)

// term is the queue of one term of leadership.
type term struct {
	*queue
	leader *shard.Leader
}

func (s *Service) getTerm(id statemachine.ShardID) (*term, error) { return s.terms.GetTerm(s.node, id) }

func (s *Service) registerHandlers() {
	mux := s.node.Mux()
	rpc.Handle(mux, waitMethod, pki.RoleNode, s.serveWait)
	rpc.Handle(mux, receiveMethod, pki.RoleNode,
		func(_ context.Context, _ *rpc.Conn, request *receiveRequest) (*receiveResponse, error) {
			current, err := s.getTerm(request.Shard)
			if err != nil {
				return nil, err
			}
			return current.receiveMessages(request), nil
		})
	rpc.Handle(mux, updateMethod, pki.RoleNode,
		func(_ context.Context, _ *rpc.Conn, request *updateRequest) (*wire.Empty, error) {
			current, err := s.getTerm(request.Shard)
			if err == nil {
				current.applyUpdates(request.Updates)
			}
			return nil, err
		})
	rpc.Handle(mux, countMethod, pki.RoleNode,
		func(ctx context.Context, _ *rpc.Conn, request *shardRequest) (*eventCount, error) {
			leader, err := s.node.GetLeader(request.Shard)
			if err != nil {
				return nil, err
			}
			response := &eventCount{}
			return response, leader.Read(ctx, func(view *statemachine.View) { response.Count = objects.CountEvents(view) })
		})
}

func (s *Service) serveWait(ctx context.Context, conn *rpc.Conn, request *shardRequest) (*wire.Empty, error) {
	current, err := s.getTerm(request.Shard)
	if err != nil {
		return nil, err
	}
	wake := current.remoteWake
	if conn.IsLocal() {
		wake = current.localWake
	}
	select {
	case <-wake:
	case <-current.leader.Context().Done():
	case <-ctx.Done():
	}
	return nil, ctx.Err()
}

func (s *Service) runTerm(ctx context.Context, leader *shard.Leader) {
	current := &term{newQueue(), leader}
	defer s.terms.AddTerm(leader, current)()
	var deleting sync.WaitGroup
	defer deleting.Wait()
	deleting.Go(func() { current.deleteFinishedBatches(ctx) })

	var nextNumber uint64
	for clock.Sleep(ctx, tickInterval-clock.Now()%tickInterval) == nil {
		var batches []*objects.EventBatch
		limit := current.getLoadLimit()
		if leader.ReadLocal(func(view *statemachine.View) {
			batches, nextNumber = objects.ReadEvents(view, nextNumber, limit)
		}) == nil {
			current.advance(clock.Now(), time.Now().UnixNano(), s.getFaults().Feed, batches)
		}
	}
}

func (t *term) deleteFinishedBatches(ctx context.Context) {
	var numbers []uint64
	for clock.Sleep(ctx, deleteInterval) == nil {
		if numbers = append(numbers, t.takeFinished()...); len(numbers) == 0 {
			continue
		}
		if _, err := objects.DeleteEvents.Call(ctx, t.leader, t.leader.Shard,
			&objects.EventNumbers{Numbers: numbers}); err == nil {
			numbers = nil
		}
	}
}
