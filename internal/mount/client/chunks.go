package client

import (
	"context"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// The gateways keep each chunk that a host has written or pinned until it releases the chunk, so that a
// pause or a partition loses no write. See journal/lease-expiry.md.

const maxPinBatchLength = 4096

// recordReservations follows the reply to a request with holder, for which the gateway has reserved holds on the
// chunks of base. Their release is delayed, so that it follows both the reservation and the creation of the handle.
func (c *Client) recordReservations(holder model.LeaseEpoch, base model.Extents) {
	for index := range base {
		if ref := base[index].Chunk; ref != nil && holder != 0 {
			c.heldChunks.Store(*ref, clock.Now()+c.terms.PinInterval/4)
		}
	}
}

// pinChunks adds to calls the requests that pin the chunks of listUsed, and release the others whose release time is not after now.
func (c *Client) pinChunks(ctx context.Context, calls *errgroup.Group, now time.Duration, listUsed func() []chunkref.Ref) {
	// A new chunk is in its handle before it is in c.heldChunks, so this order releases none too early.
	isUsed, releaseTimes := map[chunkref.Ref]bool{}, map[chunkref.Ref]time.Duration{}
	for key, value := range c.heldChunks.Range {
		if ref, releaseTime := key.(chunkref.Ref), value.(time.Duration); releaseTime <= now {
			isUsed[ref], releaseTimes[ref] = false, releaseTime
		}
	}
	for _, ref := range listUsed() {
		isUsed[ref] = true
	}
	refsByShard := map[statemachine.ShardID][]chunkref.Ref{}
	for ref := range isUsed {
		c.heldChunks.LoadOrStore(ref, time.Duration(0))
		refsByShard[ref.Shard] = append(refsByShard[ref.Shard], ref)
	}
	for shard, refs := range refsByShard {
		for batch := range slices.Chunk(refs, maxPinBatchLength) {
			calls.Go(func() error { return c.sendPins(ctx, shard, batch, isUsed, releaseTimes) })
		}
	}
}

func (c *Client) sendPins(ctx context.Context, shard statemachine.ShardID, refs []chunkref.Ref, isUsed map[chunkref.Ref]bool, releaseTimes map[chunkref.Ref]time.Duration) error {
	request := &protocol.PinChunksRequest{Holder: c.terms.Epoch}
	for _, ref := range refs {
		if isUsed[ref] {
			request.Chunks = append(request.Chunks, ref)
		} else {
			request.Released = append(request.Released, ref)
		}
	}
	if _, err := membership.CallShard(ctx, c.router, shard, mountrpc.PinChunks, request); err != nil {
		return err
	}
	for _, ref := range request.Released {
		c.heldChunks.CompareAndDelete(ref, releaseTimes[ref]) // A newer reservation needs another release.
	}
	return nil
}

// releaseChunks runs at the unmount. If it fails, the holds expire.
func (c *Client) releaseChunks() {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(maintenanceParallelism)
	c.pinChunks(ctx, &calls, math.MaxInt64, func() []chunkref.Ref { return nil })
	_ = calls.Wait()
}

// listChunks returns the chunks that open handles refer to, with repetitions.
func (c *Client) listChunks() (refs []chunkref.Ref) {
	for _, handle := range c.listHandles(func(*Handle) bool { return true }) {
		handle.file.mutex.Lock()
		shown, _ := handle.state.Content()
		for _, extent := range slices.Concat(handle.state.Base().Extents, shown, handle.file.GetKeptExtents()) {
			if ref := extent.Chunk; ref != nil && ref.Size > 0 {
				refs = append(refs, *ref)
			}
		}
		handle.file.mutex.Unlock()
	}
	return refs
}

// salvageWrites follows a save that needs a conflict copy and has failed with cause, because a chunk
// is gone. If that belongs to the base, the written bytes still become a copy. It requires h.operation.
func (h *Handle) salvageWrites(ctx context.Context, request *protocol.SaveRequest, cause error) {
	request.BaseSnapshot.Extents = slices.DeleteFunc(request.BaseSnapshot.Extents, func(extent model.Extent) bool { return extent.Chunk != nil })
	request.Unfinished, request.LacksBase, request.Unlock = true, true, nil
	if err := h.sendSave(ctx, request); err == nil || isOutcomeUnknown(err) {
		h.file.mutex.Lock()
		defer h.file.mutex.Unlock()
		h.recordFailure(cause) // The copy has zeros where h has read other bytes.
	}
}
