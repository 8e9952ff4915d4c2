package chunk

import (
	"context"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/disk"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// Most chunks on a busy disk have been exported, and only await the end of their grace period. When space is short,
// that period is shortened, and writes wait for it instead of failing.
// See journal/bugs/exported-chunks-filled-disks.md.

const (
	// minGracePeriod leaves a host that has just opened a file time for its first pin.
	minGracePeriod = PinInterval * 3 / 2
	// maxSpaceWait covers the release of a hold and a shortened grace period, and is below the default timeout of a mount.
	maxSpaceWait      = 55 * time.Second
	spacePollInterval = 50 * time.Millisecond
	// A replica answers errReclaiming after spaceReportInterval, so that the shard's leader learns of the shortage.
	spaceReportInterval = time.Second
	// spaceHeadroom keeps a disk whose writes wait from counting as full, which would move its shards away.
	spaceHeadroom = 16 << 20
	// Writes wait only if at least one in reclaimableRatio of the chunks' bytes can be reclaimed.
	reclaimableRatio = 8

	detailReclaiming = 1
)

var errReclaiming = &status.Error{
	Code: status.NoSpace, Detail: detailReclaiming, Message: "the disk is full until exported chunks are reclaimed",
}

// spaceState describes a shortage of disk space. Its times are on clock.Now.
type spaceState struct {
	// shortGracePeriod applies during a shortage. It is 0 without EnableEarlyCollection.
	shortGracePeriod time.Duration
	shortageEnd      atomic.Int64
	// canReclaim is the result of the last maintenance pass.
	canReclaim atomic.Bool
	// waitEnd is 0 unless a write has had to wait since the last one that fitted.
	waitEnd atomic.Int64
	// pendingBytes counts the writes that awaitSpace has admitted, and that may not show in the free space yet.
	pendingBytes atomic.Int64
}

// EnableEarlyCollection lets chunks without a pin or a hold give way when a disk fills. A command must apply within
// maxCommandDelay of the Confirm on which it relies. It must be called before the node runs.
func (s *Store) EnableEarlyCollection(maxCommandDelay time.Duration) {
	s.space.shortGracePeriod = min(max(minGracePeriod, 2*maxCommandDelay), s.gracePeriod)
}

func (s *Store) recordShortage() { s.space.shortageEnd.Store(int64(clock.Now() + s.gracePeriod)) }

// getUnusedGracePeriod returns the grace period of a chunk without a pin or a hold.
func (s *Store) getUnusedGracePeriod() time.Duration {
	if s.space.shortGracePeriod > 0 && int64(clock.Now()) < s.space.shortageEnd.Load() {
		return s.space.shortGracePeriod
	}
	return s.gracePeriod
}

// updateSpace follows a maintenance pass. Space is short once the chunks take more than is left for them.
func (s *Store) updateSpace(byteCount, reclaimableBytes uint64) {
	s.space.canReclaim.Store(s.space.shortGracePeriod > 0 && reclaimableBytes > byteCount/reclaimableRatio)
	if byteCount > 0 && disk.CheckReserve(s.files.fs, s.files.root, int(byteCount)) != nil {
		s.recordShortage()
	}
}

// awaitSpace delays a write of byteCount bytes for which a collection can make room, and then fails with
// errReclaiming. Otherwise the write itself finds out whether it fits. The caller must always call finish.
func (s *Store) awaitSpace(ctx context.Context, byteCount int) (finish func(), err error) {
	space := &s.space
	finish = func() { space.pendingBytes.Add(-int64(byteCount)) }
	for reportTime := clock.Now() + spaceReportInterval; ; {
		requiredBytes := int(space.pendingBytes.Add(int64(byteCount))) + spaceHeadroom
		if !space.canReclaim.Load() || disk.CheckReserve(s.files.fs, s.files.root, requiredBytes) == nil {
			space.waitEnd.Store(0)
			return finish, nil
		}
		now := clock.Now()
		space.waitEnd.CompareAndSwap(0, int64(now+maxSpaceWait))
		if end := space.waitEnd.Load(); end != 0 && int64(now) > end {
			return finish, nil
		}
		if now > reportTime {
			return finish, errReclaiming
		}
		finish()
		if err := clock.Sleep(ctx, spacePollInterval); err != nil {
			return func() {}, err
		}
	}
}

func isReclaiming(err error) bool {
	return status.Is(err, status.NoSpace) && status.GetDetail(err) == detailReclaiming
}
