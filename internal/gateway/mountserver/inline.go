package mountserver

import (
	"context"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

// inlineTimeout bounds the delay of a reply whose host may never read the content.
const inlineTimeout = 100 * time.Millisecond

// inlineContent replaces the extents of a small file with their bytes, which spares its host a call.
// After a failure or a timeout they stay, and the host's own read reports the cause.
func (s *Server) inlineContent(ctx context.Context, snapshot *model.Snapshot) {
	if snapshot.Stat.Size > model.MaxInlineBytes || !slices.ContainsFunc(snapshot.Extents, hasSmallSource) {
		return
	}
	extents := slices.Clone(snapshot.Extents)
	if !slices.ContainsFunc(extents, s.needsTransfer) { // An eviction meanwhile only delays the reply.
		s.inlineExtents(ctx, extents, func() {})
		snapshot.Extents = extents
		return
	}
	ctx, cancel := context.WithTimeout(ctx, inlineTimeout)
	defer cancel()
	done := make(chan struct{})
	go func() { // A download that other readers share outlasts ctx.
		workqueue.GrowStack()
		defer close(done)
		// The reply does not wait for the disk. That read continues as a prefetch for the host's own.
		s.inlineExtents(ctx, extents, cancel)
	}()
	select {
	case <-done:
		snapshot.Extents = extents
	case <-ctx.Done():
	}
}

// prefetchContent starts the download that a later inlineContent would wait for.
func (s *Server) prefetchContent(ctx context.Context, snapshot *model.Snapshot) {
	if snapshot.Stat.Size > model.MaxInlineBytes || !slices.ContainsFunc(snapshot.Extents, s.needsTransfer) {
		return
	}
	extents := slices.Clone(snapshot.Extents)
	go func() {
		workqueue.GrowStack()
		s.inlineExtents(ctx, extents, func() {})
	}()
}

func (s *Server) needsTransfer(extent model.Extent) bool {
	return hasSmallSource(extent) && (extent.Chunk != nil || !s.Content.IsInMemory(extent.Object))
}

// inlineExtents stops at the first failure. It calls beforeDiskRead before each read of the disk cache.
func (s *Server) inlineExtents(ctx context.Context, extents model.Extents, beforeDiskRead func()) {
	for index := 0; index < len(extents) && ctx.Err() == nil; index++ {
		extent := &extents[index]
		if !hasSmallSource(*extent) {
			continue
		}
		// The whole source is the range that hosts read and that exports cache.
		source := &model.Extent{Length: getSourceSize(extent), Chunk: extent.Chunk, Object: extent.Object}
		if s.Content.NeedsDiskCache(source) {
			beforeDiskRead()
		}
		data, err := s.Content.ReadExtent(ctx, source)
		if err != nil {
			return
		}
		data = data[extent.SourceOffset:][:extent.Length]
		*extent = model.Extent{Offset: extent.Offset, Length: extent.Length, Revision: extent.Revision, Data: data}
	}
}

func hasSmallSource(extent model.Extent) bool {
	return len(extent.Data) == 0 && getSourceSize(&extent) <= model.MaxInlineBytes
}

func getSourceSize(extent *model.Extent) uint64 {
	if extent.Chunk != nil {
		return uint64(extent.Chunk.Size)
	}
	return extent.Object.Size
}
