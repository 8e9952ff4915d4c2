package health

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

// maxBucketSilence is the time without a response after which the bucket is unreachable.
const maxBucketSilence = bucket.MaxContactAge

// probeSilence is the time without a response after which the monitor sends its own requests.
const probeSilence = 2 * time.Second

// Monitor is safe for concurrent use.
type Monitor struct {
	Feed        *FeedLag
	Shards      *ShardLags
	Directories DirectoryLags

	node                         *shard.Node
	bucket                       *bucket.Client
	processID                    uint64
	isBucketUnreachable          atomic.Bool
	areMostRequestsFailing       atomic.Bool
	canaryWrites, canaryRemovals repeatedFailure
	areTransfersFailing          [bucket.TransferKindCount]atomic.Bool
}

// NewMonitor registers a Monitor with node, which must not be running yet.
func NewMonitor(node *shard.Node, client *bucket.Client) *Monitor {
	m := &Monitor{
		Feed: newFeedLag(), Shards: newShardLags(node.ShardCount()),
		node: node, bucket: client, processID: rand.Uint64(),
	}
	rpc.Handle(node.Mux(), reportCanary, pki.RoleNode, m.serveCanary)
	return m
}

// Run monitors the bucket and its feed until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	if m.bucket.HasFeed() {
		group.Go(func() { m.monitorFeed(ctx) })
		group.Go(func() { m.pauseQueueWhileDegraded(ctx) })
	}
	for kind := range bucket.TransferKindCount {
		group.Go(func() { m.monitorTransfers(ctx, kind, &m.areTransfersFailing[kind]) })
	}
	group.Go(func() { m.monitorErrorRate(ctx) })
	m.monitorBucket(ctx)
}

// pauseQueueWhileDegraded keeps a node that would import late or never from taking events.
func (m *Monitor) pauseQueueWhileDegraded(ctx context.Context) {
	for ; ctx.Err() == nil; _ = clock.Sleep(ctx, 250*time.Millisecond) {
		m.bucket.SetQueuePaused(m.node.IsIsolated() || m.node.IsSlow() || m.node.IsWithdrawn())
	}
}

// IsBucketUnreachable reports whether the bucket has been silent, or has answered only late, for maxBucketSilence.
func (m *Monitor) IsBucketUnreachable() bool { return m.isBucketUnreachable.Load() }

// HasBucketContact reports whether the bucket has answered a request of the last maxBucketSilence.
func (m *Monitor) HasBucketContact() bool {
	lastContact := m.bucket.GetLastContact()
	return lastContact != 0 && clock.Now()-lastContact < maxBucketSilence
}

// monitorBucket sends a request whenever no other has been answered recently.
func (m *Monitor) monitorBucket(ctx context.Context) {
	var probes sync.WaitGroup
	defer probes.Wait()
	// Counting ticks instead of time keeps a process that was paused from blaming the bucket.
	const tick = 500 * time.Millisecond
	var silence, refusalTime, lastContact time.Duration
	for clock.Sleep(ctx, tick) == nil {
		if silence += tick; m.bucket.GetLastContact() != lastContact {
			silence, lastContact = tick, m.bucket.GetLastContact()
		}
		if silence >= probeSilence || lastContact != 0 && clock.Now()-lastContact >= probeSilence {
			probes.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, maxBucketSilence)
				defer cancel()
				_, _ = m.bucket.Head(ctx, bucket.ReservedPrefix+"contact", "") // any answer updates GetLastContact
			})
		}
		if refusalTime += tick; m.HasBucketContact() { // Late answers end the silence, and admit no change.
			refusalTime = 0
		}
		isUnreachable := max(silence, refusalTime) >= maxBucketSilence || m.IsBucketUnreachable() && refusalTime > 0
		if m.isBucketUnreachable.Swap(isUnreachable) != isUnreachable {
			slog.Warn("contact with the bucket changed", "reachable", !isUnreachable)
		}
		m.node.SetImpaired(m.IsBucketUnreachable() || m.AreDownloadsFailing() || m.AreUploadsFailing())
		m.node.SetDegraded(m.AreListingsFailing() || m.AreMostRequestsFailing())
	}
}
