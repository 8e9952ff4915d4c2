package reconcile

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

// The time between the calls of a busy gateway to another grows with the number of gateways; see
// journal/decisions/sync-batching.md.
const (
	eventIntervalPerNode = 20 * time.Millisecond
	maxEventInterval     = 200 * time.Millisecond
)

// submitEvents answers status.NotLeader for each key whose shard the node does not lead.
var submitEvents = rpc.NewMethod[EventBatch, HintReply](831, "reconcile.submit_events")

type hintBatcher = workqueue.Batcher[engine.KeyHints, HintResult]

// eventRouter takes hints to the leaders of their keys. One call carries those of all shards that a
// node is believed to lead. A hint that misses its leader is sent again with the others of its shard,
// so that the search for one leader delays no other shard.
type eventRouter struct {
	getLeader  func(statemachine.ShardID) membership.NodeID
	sendToNode func(context.Context, membership.NodeID, []engine.KeyHints) ([]HintResult, error)
	// shardBatchers is indexed by shard.
	shardBatchers []*hintBatcher

	mutex        sync.Mutex
	nodeBatchers map[membership.NodeID]*hintBatcher
}

func newHintBatcher[Target any](
	target Target, send func(context.Context, Target, []engine.KeyHints) ([]HintResult, error),
) *hintBatcher {
	return workqueue.NewBatcher(eventBatchDelay, eventBatchLength, func(keys []engine.KeyHints) ([]HintResult, error) {
		ctx, cancel := context.WithTimeout(context.Background(), eventTimeout)
		defer cancel()
		return send(ctx, target, keys)
	})
}

func (s *Service) newEventRouter() *eventRouter {
	router := &eventRouter{
		getLeader: s.node.Router().GetLeader, sendToNode: s.sendEvents, nodeBatchers: map[membership.NodeID]*hintBatcher{},
	}
	sendToShard := func(ctx context.Context, shard statemachine.ShardID, keys []engine.KeyHints) ([]HintResult, error) {
		return s.sendHints(ctx, &HintRequest{Shard: shard, Keys: keys})
	}
	for shard := range statemachine.ShardID(s.node.ShardCount() + 1) {
		router.shardBatchers = append(router.shardBatchers, newHintBatcher(shard, sendToShard))
	}
	return router
}

func (r *eventRouter) getNodeBatcher(node membership.NodeID) (batcher *hintBatcher, interval time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.nodeBatchers[node] == nil {
		r.nodeBatchers[node] = newHintBatcher(node, r.sendToNode)
	}
	return r.nodeBatchers[node], min(time.Duration(len(r.nodeBatchers))*eventIntervalPerNode, maxEventInterval)
}

// routeHints returns the result for each of keys.
func (r *eventRouter) routeHints(ctx context.Context, keys []engine.KeyHints) []HintResult {
	getShard := func(index int) statemachine.ShardID {
		return keytable.GetShard(keys[index].Key, len(r.shardBatchers)-1)
	}
	futures, results := make([]workqueue.Future[HintResult], len(keys)), make([]HintResult, len(keys))
	for index, key := range keys {
		batcher, interval := r.getNodeBatcher(r.getLeader(getShard(index)))
		futures[index] = batcher.AddPaced(key, interval)
	}
	for index, key := range keys {
		if result, err := futures[index].Wait(ctx); err != nil || result.Code == status.NotLeader {
			futures[index] = r.shardBatchers[getShard(index)].Add(key)
		}
	}
	for index := range keys {
		var err error
		if results[index], err = futures[index].Wait(ctx); err != nil {
			results[index] = HintResult{status.Unavailable, formatCause(err)}
		}
	}
	return results
}

func (s *Service) sendEvents(
	ctx context.Context, node membership.NodeID, keys []engine.KeyHints,
) ([]HintResult, error) {
	conn, err := s.node.Router().GetConn(ctx, node)
	if err != nil {
		return nil, err
	}
	reply, err := submitEvents.Call(ctx, conn, &EventBatch{Keys: keys})
	if err != nil {
		return nil, err
	}
	return reply.Results, nil
}

var resultNotLeader = HintResult{status.NotLeader, "the node does not lead the shard of the key"}

// serveEvents starts the work of every shard before it waits for any.
func (s *Service) serveEvents(ctx context.Context, batch *EventBatch) (*HintReply, error) {
	results, indexes := make([]HintResult, len(batch.Keys)), make([]int, 0, len(batch.Keys))
	for index := range batch.Keys {
		if s.workers.imports.hasBacklog(batch.Keys[index].Key) {
			results[index] = resultDirectoryBacklog
		} else {
			results[index], indexes = resultNotLeader, append(indexes, index)
		}
	}
	var waits []func()
	getShard := func(index *int) statemachine.ShardID {
		return keytable.GetShard(batch.Keys[*index].Key, s.node.ShardCount())
	}
	keytable.GroupByShard(indexes, getShard, func(shard statemachine.ShardID, group []int) {
		request := &HintRequest{Shard: shard, Keys: make([]engine.KeyHints, len(group))}
		for position, index := range group {
			request.Keys[position] = batch.Keys[index]
		}
		if wait, err := s.startHints(ctx, request); err == nil {
			waits = append(waits, func() {
				for position, result := range wait() {
					results[group[position]] = result
				}
			})
		}
	})
	for _, wait := range waits {
		wait()
	}
	return &HintReply{Results: results}, nil
}

func (s *Service) serveHints(ctx context.Context, request *HintRequest) (*HintReply, error) {
	wait, err := s.startHints(ctx, request)
	if err != nil {
		return nil, err
	}
	if results := wait(); results != nil {
		return &HintReply{Results: results}, nil
	}
	return nil, errTermEnded
}

// startHints queues the keys of request. wait returns their results within its timeout of this call, or nil if the
// term has ended. After hintTimeout it also returns if the bucket is unreachable or a key has failed.
func (s *Service) startHints(ctx context.Context, request *HintRequest) (wait func() []HintResult, err error) {
	t, err := s.getTerm(request.Shard)
	if err != nil {
		return nil, err
	}
	keys := make([]engine.KeyHints, len(request.Keys))
	for index, key := range request.Keys {
		if !s.isHandled(&key) {
			keys[index] = key
		}
	}
	var call *hintCall
	deadline := time.Now().Add(cmp.Or(request.Timeout, hintTimeout))
	if request.IsInteractive {
		call = t.scheduler.startHints(keys, true)
		t.transitions.EndPacing() // the batch can hold the previous worker of a key
	} else {
		call = t.startEvents(keys)
	}
	return func() []HintResult {
		for {
			results := t.scheduler.awaitHints(ctx, call, min(time.Until(deadline), hintTimeout))
			if t.leader.Context().Err() != nil {
				return nil
			}
			if !isOnlyInProgress(results) || time.Until(deadline) <= 0 || ctx.Err() != nil ||
				s.health.IsBucketUnreachable() {
				return results
			}
		}
	}, nil
}

// isOnlyInProgress reports whether one of results is resultInProgress, and none is a failure.
func isOnlyInProgress(results []HintResult) bool {
	isFailure := func(result HintResult) bool { return result.Code != status.OK && result != resultInProgress }
	return slices.Contains(results, resultInProgress) && !slices.ContainsFunc(results, isFailure)
}
