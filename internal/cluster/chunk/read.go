package chunk

import (
	"context"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

// A read also asks the next node once it has taken hedgeDelay plus its transfer at 25 MB/s.
const (
	hedgeDelay        = 30 * time.Millisecond
	hedgeDelayPerByte = 40 * time.Nanosecond
)

type loadReply = membership.Reply[loadResponse]

// Read returns length verified bytes of a chunk from offset. It returns status.DataLoss if no node has
// them, and status.Unavailable if only a node that does not answer could have them.
func (s *Store) Read(ctx context.Context, ref chunkref.Ref, offset, length uint64) ([]byte, error) {
	request := &loadRequest{ref, offset, length}
	if err := s.validateRange(request); err != nil {
		return nil, err
	}
	data := s.cache.findRange(request)
	if data != nil {
		return data, nil
	}
	delay := hedgeDelay + time.Duration(length)*hedgeDelayPerByte
	data, err := s.readAnyCopy(ctx, request, delay)
	if err != nil {
		// One search can miss a chunk that moves from a later node to an earlier one.
		data, err = s.readAnyCopy(ctx, request, delay)
	}
	if status.Is(err, status.Unavailable) {
		if collected, _ := s.findCollected(ctx, ref.Shard, []chunkref.Ref{ref}); len(collected) > 0 {
			return nil, status.Errorf(status.DataLoss, "chunk %s was reclaimed", ref.ID)
		}
	}
	return data, err
}

// readAnyCopy also asks the next node once one has not answered within delay.
func (s *Store) readAnyCopy(ctx context.Context, request *loadRequest, delay time.Duration) ([]byte, error) {
	data, failure := s.readLocal(request)
	if failure == nil {
		return data, nil
	}
	loadFrom := func(ctx context.Context, node membership.NodeID) loadReply {
		response, err := membership.CallNode(ctx, s.node.Router().Bulk(), node, loadMethod, request)
		return loadReply{Node: node, Response: response, Err: err}
	}
	sources := s.listSources(request.Ref.Shard)
	for index, node := range sources {
		reply := workqueue.RunHedged(ctx, delay,
			func(ctx context.Context) loadReply { return loadFrom(ctx, node) },
			func(ctx context.Context) (loadReply, bool) {
				if index+1 == len(sources) {
					return loadReply{}, false
				}
				reply := loadFrom(ctx, sources[index+1])
				return reply, reply.Err == nil
			})
		if reply.Err == nil {
			s.lastSource[request.Ref.Shard].Store(reply.Node)
			return reply.Response.Data, nil
		}
		if !status.Is(reply.Err, status.NotFound) {
			failure = reply.Err
		}
	}
	if status.Is(failure, status.NotFound) {
		return nil, status.Errorf(status.DataLoss, "no node has an intact copy of chunk %s", request.Ref.ID)
	}
	return nil, status.Errorf(status.Unavailable, "read chunk %s: %v", request.Ref.ID, failure)
}

// listSources returns every other node, those that are likeliest to answer with a chunk of shardID first.
func (s *Store) listSources(shardID statemachine.ShardID) []membership.NodeID {
	topology := s.node.Router().Topology()
	lastSource := s.lastSource[shardID].Load()
	getRank := func(node membership.NodeID) int {
		switch {
		case !topology.IsUp(node):
			return 4
		case topology.GetMember(node).IsSlow:
			return 2
		case node == lastSource:
			return 0
		case slices.Contains(topology.Shards[shardID].Voters, node):
			return 1
		}
		return 3
	}
	nodes := slices.DeleteFunc(topology.ListNodes(), func(node membership.NodeID) bool { return node == s.node.ID() })
	slices.SortFunc(nodes, func(left, right membership.NodeID) int { return getRank(left) - getRank(right) })
	return nodes
}
