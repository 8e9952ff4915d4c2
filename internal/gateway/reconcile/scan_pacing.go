package reconcile

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// Each request of the scan is billed, and the checks of used names already heal what hosts can see.
// So only a shard with a reason scans fast. See journal/decisions/bucket-cost.md.
const (
	// idleScanRate is the number of requests per second that a gateway's shards without a reason share.
	idleScanRate = 4
	// A shard with a reason scans up to maxUnpacedDirectoryCount directories at the full rate. It spreads
	// more over pacedScanPeriod, which is half the least lifetime of the tombstone that an audit needs.
	maxUnpacedDirectoryCount = 256
	pacedScanPeriod          = generationInterval
	maxDirectoryDelay        = time.Second / 2
)

// scanPacer decides how fast one shard scans.
type scanPacer struct {
	idleLimiter *rate.Limiter
	isFeedStale func() bool
	// hasNewReason is set if noteReason was called during the current pass, and hadReason if during the previous one.
	hasNewReason atomic.Bool
	hadReason    bool
	// directoryDelay follows each directory while the shard has a reason and the feed works.
	directoryDelay time.Duration
}

// noteReason records a write, which can shadow a version, or a sign of lost events.
func (p *scanPacer) noteReason() { p.hasNewReason.Store(true) }

func (p *scanPacer) beginPass(directoryCount int) {
	if p.hadReason, p.directoryDelay = p.hasNewReason.Swap(false), 0; directoryCount > maxUnpacedDirectoryCount {
		p.directoryDelay = min(pacedScanPeriod/time.Duration(directoryCount), maxDirectoryDelay)
	}
}

func (p *scanPacer) isIdle() bool { return !p.hadReason && !p.hasNewReason.Load() && !p.isFeedStale() }

func (p *scanPacer) waitAfterRequest(ctx context.Context) error {
	if !p.isIdle() {
		return nil
	}
	return p.idleLimiter.Wait(ctx)
}

// waitAfterDirectory follows the scan of a directory, which began at startTime.
func (p *scanPacer) waitAfterDirectory(ctx context.Context, startTime time.Time) error {
	if p.isIdle() || p.isFeedStale() {
		return nil
	}
	return clock.Sleep(ctx, p.directoryDelay-time.Since(startTime))
}
