package remote

import (
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// WriteChunk stores data for a file in directory. stripe counts the file's earlier full chunks. The writes in data
// have returned to their program, so it outlasts any timeout, until isAbandoned reports that no save can follow.
func (c *Client) WriteChunk(
	directory model.InodeID, data []byte, stripe uint64, isAbandoned func() bool,
) (*chunkref.Ref, error) {
	request := &protocol.WriteChunkRequest{Directory: directory, Data: data, Holder: c.terms.Epoch}
	shard := c.spreadShard(request.GetShard(), stripe)
	for {
		ref, err := membership.CallShard(c.NewCallContext(), c.router.Bulk(), shard, mountrpc.WriteChunk, request)
		if !IsOutcomeUnknown(err) || isAbandoned() || clock.Sleep(c.ctx, RetryDelay) != nil {
			return ref, err
		}
	}
}

// RecordChunk schedules the release of a chunk from WriteChunk, which Observer.ListUsedChunks must already list.
func (c *Client) RecordChunk(ref chunkref.Ref) { c.heldChunks.Store(ref, time.Duration(0)) }
