package content

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// Ranges of at most maxSmallDownloadBytes have their own budget, so that they never queue behind large ones.
	maxSmallDownloadBytes    = 1 << 20
	smallDownloadBudgetBytes = 32 << 20
	largeDownloadBudgetBytes = 96 << 20
	// A download without an answer for stallDelay has no buffer yet, and returns its share. If the answer comes after
	// all, it uses the budget for late downloads.
	stallDelay              = time.Second
	lateDownloadBudgetBytes = 32 << 20
	// maxStalledDownloadCount bounds their connections. Further downloads keep their share.
	maxStalledDownloadCount = 1024
)

// downloadBudget bounds the buffers of running downloads. Keys that the store does not serve hold none of it.
type downloadBudget struct {
	small, large, late, stalledCount *semaphore.Weighted
}

// downloadShare is the part of a downloadBudget that one download holds.
type downloadShare struct {
	budget *downloadBudget
	size   int64
	timer  *time.Timer

	mutex sync.Mutex
	// source has granted size bytes. It is nil while the download counts in stalledCount instead.
	source *semaphore.Weighted
	// isFixed means that the download can no longer stall.
	isFixed bool
}

func newDownloadBudget() *downloadBudget {
	return &downloadBudget{
		small: semaphore.NewWeighted(smallDownloadBudgetBytes), large: semaphore.NewWeighted(largeDownloadBudgetBytes),
		late: semaphore.NewWeighted(lateDownloadBudgetBytes), stalledCount: semaphore.NewWeighted(maxStalledDownloadCount),
	}
}

// acquireShare waits for size bytes. The caller must release them.
func (b *downloadBudget) acquireShare(size uint64) *downloadShare {
	share := &downloadShare{budget: b, size: int64(size), source: b.large}
	if size <= maxSmallDownloadBytes {
		share.source = b.small
	}
	_ = share.source.Acquire(context.Background(), share.size)
	return share
}

// watchForStall precedes the request.
func (s *downloadShare) watchForStall() { s.timer = time.AfterFunc(stallDelay, s.markStalled) }

func (s *downloadShare) markStalled() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isFixed && s.budget.stalledCount.TryAcquire(1) {
		s.source.Release(s.size)
		s.source = nil
	}
}

// reserveBuffer must precede the allocation of the download's buffer.
func (s *downloadShare) reserveBuffer() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isFixed = true
	if s.source == nil {
		s.source = s.budget.late
		_ = s.source.Acquire(context.Background(), s.size)
		s.budget.stalledCount.Release(1)
	}
}

func (s *downloadShare) release() {
	if s.timer != nil {
		s.timer.Stop()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isFixed = true
	if s.source == nil {
		s.budget.stalledCount.Release(1)
	} else {
		s.source.Release(s.size)
	}
}
