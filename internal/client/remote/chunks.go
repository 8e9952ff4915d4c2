package remote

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
// pause or a partition loses no write.

const (
	maxPinBatchLength = 4096
	// The crash of a host leaves its holds for chunkref.HoldDuration. So between two pins, it releases the chunks that no
	// handle needs as soon as they have earlyReleaseBytes.
	earlyReleaseBytes    = 32 << 20
	earlyReleaseInterval = time.Second
)

// awaitPinRound returns after Lease.PinInterval, or the error of c.Context. It makes the early releases, which must not
// overtake a pin.
func (c *Client) awaitPinRound() error {
	for roundTime := clock.Now() + c.terms.PinInterval; ; c.releaseChunksEarly() {
		err := clock.Sleep(c.ctx, min(roundTime-clock.Now(), earlyReleaseInterval))
		if err != nil || clock.Now() >= roundTime {
			return err
		}
	}
}

func (c *Client) releaseChunksEarly() {
	c.background.RLock()
	defer c.background.RUnlock()
	releaseTimes := c.listReleasableChunks(clock.Now())
	if sumChunkSizes(releaseTimes) < earlyReleaseBytes {
		return
	}
	for _, ref := range c.observer.ListUsedChunks() {
		delete(releaseTimes, ref)
	}
	if sumChunkSizes(releaseTimes) < earlyReleaseBytes {
		return
	}
	ctx, cancel := context.WithTimeout(c.ctx, c.terms.PinInterval/4)
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(MaintenanceParallelism)
	c.startPins(ctx, &calls, releaseTimes, nil)
	_ = calls.Wait() // The next round repeats them.
}

func sumChunkSizes(chunks map[chunkref.Ref]time.Duration) (size uint64) {
	for ref := range chunks {
		size += uint64(ref.Size)
	}
	return size
}

// recordHolds follows the reply to a request with holder, for which the gateway has stored holds on the
// chunks of base. Their release is delayed, so that it follows the creation of the handle.
func (c *Client) recordHolds(ctx context.Context, holder model.LeaseEpoch, base model.Extents) {
	if holder == 0 {
		return
	}
	var overtaken []chunkref.Ref
	for _, ref := range base.ListChunks() {
		c.heldChunks.Store(ref, clock.Now()+c.terms.PinInterval/4)
		if done, wasReleased := c.chunkReleases.Load(ref); wasReleased {
			// That release can have applied after the hold.
			<-done.(<-chan struct{})
			overtaken = append(overtaken, ref)
		}
	}
	c.holdChunks(ctx, overtaken)
}

// HoldChunks keeps the chunks of a writer's base that no request has held for it, such as those of a lock's reply.
func (c *Client) HoldChunks(ctx context.Context, refs []chunkref.Ref) {
	c.holdChunks(ctx, slices.DeleteFunc(refs, func(ref chunkref.Ref) bool {
		_, isHeld := c.heldChunks.Load(ref)
		return isHeld || ref.Size == 0 // A reference without a size names bytes that are in no chunk.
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

// pinChunks adds to calls the requests that pin the chunks of listUsed, and release the others whose
// release time is not after now.
func (c *Client) pinChunks(
	ctx context.Context, calls *errgroup.Group, now time.Duration, listUsed func() []chunkref.Ref,
) {
	// A new chunk is in its handle before it is in c.heldChunks, so this order releases none too early.
	releaseTimes := c.listReleasableChunks(now)
	c.startPins(ctx, calls, releaseTimes, listUsed())
}

// listReleasableChunks returns the held chunks whose release time is not after now, with that time.
func (c *Client) listReleasableChunks(now time.Duration) map[chunkref.Ref]time.Duration {
	releaseTimes := map[chunkref.Ref]time.Duration{}
	for key, value := range c.heldChunks.Range {
		if releaseTime := value.(time.Duration); releaseTime <= now {
			releaseTimes[key.(chunkref.Ref)] = releaseTime
		}
	}
	return releaseTimes
}

// startPins adds to calls the requests that pin used, and release the other chunks of releaseTimes.
func (c *Client) startPins(
	ctx context.Context, calls *errgroup.Group, releaseTimes map[chunkref.Ref]time.Duration, used []chunkref.Ref,
) {
	isUsed := map[chunkref.Ref]bool{}
	for ref := range releaseTimes {
		isUsed[ref] = false
	}
	for _, ref := range used {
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

func (c *Client) sendPins(ctx context.Context, shard statemachine.ShardID, refs []chunkref.Ref,
	isUsed map[chunkref.Ref]bool, releaseTimes map[chunkref.Ref]time.Duration,
) error {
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
	ctx, cancel := context.WithTimeout(context.Background(), CloseTimeout)
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(MaintenanceParallelism)
	c.pinChunks(ctx, &calls, math.MaxInt64, func() []chunkref.Ref { return nil })
	_ = calls.Wait()
}
