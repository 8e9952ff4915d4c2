package remote

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// minReservedBytes is the size from which a discarded upload costs more than a reservation.
const minReservedBytes = 256 << 10

// Upload is one chunk of a file in Directory.
type Upload struct {
	Directory model.InodeID
	Data      []byte
	// Stripe counts the file's earlier full chunks.
	Stripe uint64
	// IsPipelined means that the host has another upload in progress. A gateway is then more likely to lack memory, and
	// the round trip of a reservation overlaps that transfer.
	IsPipelined bool
	// IsAbandoned reports that no save can follow.
	IsAbandoned func() bool
}

// WriteChunk stores upload. Its writes have returned to their program, so it has no timeout, and ends only once it is
// abandoned. A slow transfer is therefore never repeated, and a waiting one keeps its position.
func (c *Client) WriteChunk(upload Upload) (ref *chunkref.Ref, err error) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	c.watchUpload(ctx, cancel, upload.IsAbandoned)
	request := &protocol.WriteChunkRequest{Directory: upload.Directory, Data: upload.Data, Holder: c.terms.Epoch}
	needsReservation := upload.IsPipelined && len(upload.Data) >= minReservedBytes
	send := func(conn *rpc.Conn) (err error) {
		if needsReservation {
			err = rpc.ReserveUpload(ctx, conn, request)
		}
		if err == nil {
			ref, err = mountrpc.WriteChunk.Call(ctx, conn, request)
		}
		needsReservation = needsReservation && !status.Is(err, status.Overloaded) // That refusal has made one.
		return err
	}
	for {
		err = c.router.Uploads().Route(ctx, c.spreadShard(request.GetShard(), upload.Stripe), send)
		if !IsOutcomeUnknown(err) || clock.Sleep(ctx, RetryDelay) != nil {
			return ref, err
		}
	}
}

// watchUpload asks isAbandoned after each timeout, until ctx ends.
func (c *Client) watchUpload(ctx context.Context, cancel context.CancelFunc, isAbandoned func() bool) {
	timer := time.AfterFunc(c.config.Timeout, func() {
		if isAbandoned() {
			cancel()
		} else {
			c.watchUpload(ctx, cancel, isAbandoned)
		}
	})
	context.AfterFunc(ctx, func() { timer.Stop() })
}

// RecordChunk schedules the release of a chunk from WriteChunk, which Observer.ListUsedChunks must already list.
func (c *Client) RecordChunk(ref chunkref.Ref) { c.heldChunks.Store(ref, time.Duration(0)) }
