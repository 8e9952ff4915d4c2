package client

import (
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// The gateways keep each chunk that a host has written or pinned until it releases the chunk, so that a
// pause or a partition loses no write. See journal/lease-expiry.md.

const maxPinBatchLength = 4096

// recordHolds follows the reply to a request with holder, for which the gateway has stored holds on the
// chunks of base. Their release is delayed, so that it follows the creation of the handle.
func (c *Client) recordHolds(ctx context.Context, holder model.LeaseEpoch, base model.Extents) {
	if holder == 0 {
		return
	}
	var overtaken []chunkref.Ref
	for _, ref := range base.ListChunks() {
		c.heldChunks.Store(ref, clock.Now()+c.terms.PinInterval/4)
		if done, wasReleased := c.chunkReleases.Load(ref); wasReleased { // That release can have applied after the hold.
			<-done.(<-chan struct{})
			overtaken = append(overtaken, ref)
		}
	}
	c.holdChunks(ctx, overtaken)
}

// holdBases follows an unlock. The reply to a lock request stores no hold, since an absence under the lock fences the handles.
func (c *Client) holdBases(ctx context.Context, f *file) {
	var refs []chunkref.Ref
	f.mutex.Lock()
	for _, handle := range f.handles {
		if handle.state.IsWritable() && handle.referenceCount > 0 {
			refs = append(refs, handle.state.Base().Extents.ListChunks()...)
		}
	}
	f.mutex.Unlock()
	c.holdChunks(ctx, slices.DeleteFunc(refs, func(ref chunkref.Ref) bool {
		_, isHeld := c.heldChunks.Load(ref)
		return isHeld || ref.Size == 0 // The saves of a removed file refer to segments that are no chunks.
	}))
}

// holdChunks stores holds on refs now. After a failure, the next pin does.
func (c *Client) holdChunks(ctx context.Context, refs []chunkref.Ref) {
	if len(refs) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, c.terms.PinInterval)
	defer cancel()
	var calls errgroup.Group
	c.pinChunks(ctx, &calls, math.MinInt64, func() []chunkref.Ref { return refs })
	_ = calls.Wait()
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
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := &protocol.PinChunksRequest{Holder: c.terms.Epoch}
	for _, ref := range refs {
		if isUsed[ref] {
			request.Chunks = append(request.Chunks, ref)
			continue
		}
		// recordHolds does these two steps in the opposite order, so one of the two sees the other.
		c.chunkReleases.Store(ref, ctx.Done())
		time.AfterFunc(c.terms.PinInterval, func() { c.chunkReleases.CompareAndDelete(ref, ctx.Done()) })
		if releaseTime, _ := c.heldChunks.Load(ref); releaseTime == releaseTimes[ref] {
			request.Released = append(request.Released, ref)
		}
	}
	if _, err := membership.CallShard(ctx, c.router, shard, mountrpc.PinChunks, request); err != nil {
		return err
	}
	for _, ref := range request.Released {
		c.heldChunks.CompareAndDelete(ref, releaseTimes[ref]) // A newer hold needs another release.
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
		kept := slices.Concat(
			handle.state.GetStreamExtents(), handle.state.GetTruncatedExtents(), handle.file.GetKeptExtents())
		for _, extent := range slices.Concat(handle.state.Base().Extents, shown, kept) {
			if ref := extent.Chunk; ref != nil && ref.Size > 0 {
				refs = append(refs, *ref)
			}
		}
		handle.file.mutex.Unlock()
	}
	return refs
}

// salvageWrites follows a save that needs a conflict copy and has failed with cause, because a chunk is gone or
// an object is refused. If that belongs to the base, the written bytes still become a copy. It requires h.operation.
func (h *Handle) salvageWrites(ctx context.Context, request *protocol.SaveRequest, cause error) {
	request.BaseSnapshot.Extents = slices.DeleteFunc(request.BaseSnapshot.Extents, func(extent model.Extent) bool {
		if status.Is(cause, status.PermissionDenied) {
			return extent.Object != nil && !strings.HasPrefix(extent.Object.Key, h.client.terms.Prefix)
		}
		return extent.Chunk != nil
	})
	request.Unfinished, request.LacksBase, request.Unlock = true, true, nil
	if err := h.sendSave(ctx, request); err == nil || isOutcomeUnknown(err) {
		h.file.mutex.Lock()
		defer h.file.mutex.Unlock()
		h.recordFailure(cause) // The copy has zeros where h has read other bytes.
	}
}
