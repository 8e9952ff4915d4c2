package remote

import (
	"context"
	"slices"
	"sync"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// trace is the search for the shard of one inode.
type trace struct {
	start model.FileRef
	// file has the last directory found, and the name of start.
	file model.FileRef
	// leftShards lists the shards that reported a move.
	leftShards []statemachine.ShardID
	// isUndecided means that one of the moves can still fail.
	isUndecided bool
	// isAbsent and isUnlinked are those of the last protocol.FileTrace.
	isAbsent, isUnlinked bool
	err                  error
}

func newTrace(start model.FileRef) *trace { return &trace{start: start, file: start} }

// traceFiles follows each file until a shard reports no move or repeats, with one call per shard and
// step. Unless epoch is 0, that renews the locks of epoch on each of those shards. A shard that does
// not answer delays only the files that lead to it.
func (c *Client) traceFiles(ctx context.Context, epoch model.LeaseEpoch, traces []*trace) {
	tracesByShard := map[statemachine.ShardID][]*trace{}
	for _, current := range traces {
		shard := current.file.Location.Directory.Home()
		tracesByShard[shard] = append(tracesByShard[shard], current)
	}
	var calls sync.WaitGroup
	for shard, all := range tracesByShard {
		for batch := range slices.Chunk(all, protocol.MaxTraceLength) {
			calls.Go(func() { c.traceFiles(ctx, epoch, c.advanceTraces(ctx, epoch, shard, batch)) })
		}
	}
	calls.Wait()
}

// advanceTraces asks one shard, and returns the traces that continue on another.
func (c *Client) advanceTraces(
	ctx context.Context, epoch model.LeaseEpoch, shard statemachine.ShardID, traces []*trace,
) (moved []*trace) {
	request := &protocol.TraceRequest{Shard: shard, Epoch: epoch}
	for _, current := range traces {
		request.Files = append(request.Files, current.file)
	}
	reply, err := Call(ctx, c, mountrpc.TraceFiles, request)
	for index, current := range traces {
		current.err = err
		if err != nil {
			continue
		}
		move := reply.Traces[index]
		current.isAbsent, current.isUnlinked = move.IsAbsent, move.IsUnlinked
		if move.Directory == 0 {
			continue
		}
		current.file.Location.Directory, current.leftShards = move.Directory, append(current.leftShards, shard)
		if !slices.Contains(current.leftShards, move.Directory.Home()) {
			moved = append(moved, current)
		}
		current.isUndecided = current.isUndecided || move.IsUndecided
	}
	return moved
}
