package content

import (
	"context"

	"github.com/maypok86/otter/v2"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

const (
	// minPopularReadCount spares the download of a version that is unlikely to be read before the next one.
	minPopularReadCount = 2
	maxPrefetchCount    = 64
)

// PrefetchSuccessor starts the download of next, which is about to replace previous, if both are small and hosts have
// been reading previous. Otherwise each reader of a popular document would wait for the bucket after each PUT.
func (s *Service) PrefetchSuccessor(previous, next *model.ObjectRef) {
	isPopular := s.markReplaced(previous) >= minPopularReadCount
	if !isPopular || next.Size == 0 || next.Size > MaxSmallFileBytes || !s.prefetchSlots.TryAcquire(1) {
		return
	}
	key := objectRange{*next, 0, next.Size}
	go func() { // The timeouts of the bucket client end it. After a failure, a host's own read reports the cause.
		workqueue.GrowStack()
		defer s.prefetchSlots.Release(1)
		whole, err := s.cache.Get(context.Background(), key, otter.LoaderFunc[objectRange, *cachedRange](s.loadRange))
		if err == nil {
			s.successors.addVersion(key.object, whole)
		}
	}()
}
