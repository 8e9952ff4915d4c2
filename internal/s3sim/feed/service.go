// Package feed owns the delivery of the simulated store's change events. Each shard's leader
// schedules the events that were committed with its writes, and any node hands them to consumers.
package feed

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

const (
	receiveTimeout = time.Second
	callTimeout    = 5 * time.Second
	// The updates that arrive within updateDelay share a call to their shard's leader.
	updateDelay          = 10 * time.Millisecond
	maxUpdateBatchLength = 256
	// minimumWait lets a short poll find a message, after the leader's next tick.
	minimumWait = 3 * tickInterval
)

// Service is one node's part of the feed.
type Service struct {
	node      *shard.Node
	getFaults func() *control.Faults
	terms     shard.TermRegistry[term]

	// Each shard has one token. It is in readyShards while the shard is believed to have a visible
	// message, with a Receive call that asks the shard, or with the shard's watcher.
	readyShards chan statemachine.ShardID
	// watchers and updaters are indexed by shard id minus 1.
	watchers []chan struct{}
	updaters []*workqueue.Batcher[Update, struct{}]
}

// NewService registers the feed on node.
func NewService(node *shard.Node, getFaults func() *control.Faults) *Service {
	service := &Service{
		node:        node,
		getFaults:   getFaults,
		readyShards: make(chan statemachine.ShardID, node.ShardCount()),
	}
	for index := range node.ShardCount() {
		service.updaters = append(service.updaters, service.newUpdater(statemachine.ShardID(index+1)))
		service.watchers = append(service.watchers, make(chan struct{}, 1))
	}
	service.registerHandlers()
	node.OnLeader(service.runTerm)
	return service
}

// Run watches the shards for visible messages until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var watchers sync.WaitGroup
	for index, token := range s.watchers {
		watchers.Go(func() { s.watchShard(ctx, statemachine.ShardID(index+1), token) })
	}
	watchers.Wait()
}

func (s *Service) watchShard(ctx context.Context, id statemachine.ShardID, token <-chan struct{}) {
	for ctx.Err() == nil {
		if _, err := membership.CallShard(ctx, s.node.Router(), id, waitMethod, &shardRequest{id}); err != nil {
			_ = clock.Sleep(ctx, minimumWait)
			continue
		}
		s.readyShards <- id
		select {
		case <-token:
		case <-ctx.Done():
		}
	}
}

// Poll asks for up to Limit messages, which are then hidden for Visibility.
type Poll struct {
	Limit            int
	Visibility, Wait time.Duration
	// IsAbandoned reports whether the consumer has left.
	IsAbandoned func() bool
}

// Receive returns messages of one shard, or none if none becomes visible within poll.Wait.
func (s *Service) Receive(ctx context.Context, poll Poll) []Message {
	timer := time.NewTimer(max(poll.Wait, minimumWait))
	defer timer.Stop()
	for {
		select {
		case id := <-s.readyShards:
			if poll.IsAbandoned() {
				s.readyShards <- id
				return nil
			}
			if messages := s.receiveFromShard(ctx, &receiveRequest{id, poll.Limit, poll.Visibility}); len(messages) > 0 {
				return messages
			}
		case <-timer.C:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}

func (s *Service) receiveFromShard(ctx context.Context, request *receiveRequest) []Message {
	ctx, cancel := context.WithTimeout(ctx, receiveTimeout)
	defer cancel()
	response, err := membership.CallShard(ctx, s.node.Router(), request.Shard, receiveMethod, request)
	if err != nil {
		response = &receiveResponse{}
	}
	if response.HasMore {
		s.readyShards <- request.Shard
	} else {
		s.watchers[request.Shard-1] <- struct{}{}
	}
	return response.Messages
}

func (s *Service) newUpdater(id statemachine.ShardID) *workqueue.Batcher[Update, struct{}] {
	return workqueue.NewBatcher(updateDelay, maxUpdateBatchLength, func(updates []Update) ([]struct{}, error) {
		ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
		defer cancel()
		_, err := membership.CallShard(ctx, s.node.Router(), id, updateMethod, &updateRequest{id, updates})
		return make([]struct{}, len(updates)), err
	})
}

// ApplyUpdates deletes or hides messages. It ignores a message that is already deleted.
func (s *Service) ApplyUpdates(ctx context.Context, updates []Update) (failure error) {
	results := make([]workqueue.Future[struct{}], 0, len(updates))
	for _, update := range updates {
		id := update.Handle.Shard
		if id < 1 || int(id) > len(s.updaters) {
			failure = status.Errorf(status.InvalidArgument, "shard is %d, expected 1 to %d", id, len(s.updaters))
			continue
		}
		results = append(results, s.updaters[id-1].Add(update))
	}
	for _, result := range results {
		_, err := result.Wait(ctx)
		failure = cmp.Or(failure, err)
	}
	return failure
}

// CountEvents returns the number of stored events. A deleted message counts for up to a second more.
func (s *Service) CountEvents(ctx context.Context) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var count atomic.Int64
	var calls errgroup.Group
	for id := statemachine.ShardID(1); int(id) <= s.node.ShardCount(); id++ {
		calls.Go(func() error {
			response, err := membership.CallShard(ctx, s.node.Router(), id, countMethod, &shardRequest{id})
			if err == nil {
				count.Add(response.Count)
			}
			return err
		})
	}
	err := calls.Wait()
	return count.Load(), err
}
