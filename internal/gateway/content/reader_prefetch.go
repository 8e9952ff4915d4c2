package content

import (
	"context"

	"github.com/maypok86/otter/v2"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

type readerKey struct{}

// WithReader returns the context of a lookup whose host is about to read the file.
func WithReader(ctx context.Context) context.Context {
	return context.WithValue(ctx, readerKey{}, struct{}{})
}

// PrefetchForReader starts the download of a small object, if ctx is from WithReader. Its first lookup is still
// reading its attributes, and the host gets no byte before those permit it.
func (s *Service) PrefetchForReader(ctx context.Context, object *model.ObjectRef) {
	if ctx.Value(readerKey{}) == nil || object.Size == 0 || object.Size > MaxSmallFileBytes ||
		!s.prefetchSlots.TryAcquire(1) {
		return
	}
	key := objectRange{*object, 0, object.Size}
	go func() { // The timeouts of the bucket client end it. After a failure, the host's own read reports the cause.
		workqueue.GrowStack()
		defer s.prefetchSlots.Release(1)
		_, _ = s.cache.Get(context.Background(), key, otter.LoaderFunc[objectRange, *cachedRange](s.loadRange))
	}()
}
