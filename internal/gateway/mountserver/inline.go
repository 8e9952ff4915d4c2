package mountserver

import (
	"context"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// inlineTimeout bounds the delay of a reply whose host may never read the content.
const inlineTimeout = 100 * time.Millisecond

// inlineContent replaces the extents of a small file with their bytes, which spares its host a call.
// After a failure or a timeout they stay, and the host's own read reports the cause.
func (s *Server) inlineContent(ctx context.Context, snapshot *model.Snapshot) {
	if snapshot.Stat.Size > model.MaxInlineBytes || !slices.ContainsFunc(snapshot.Extents, hasSmallSource) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, inlineTimeout)
	defer cancel()
	extents, done := slices.Clone(snapshot.Extents), make(chan struct{})
	go func() { // A download that other readers share outlasts ctx.
		defer close(done)
		for index := 0; index < len(extents) && ctx.Err() == nil; index++ {
			if extent := &extents[index]; hasSmallSource(*extent) {
				// The whole source is the range that hosts read and that exports cache.
				source := &model.Extent{Length: getSourceSize(extent), Chunk: extent.Chunk, Object: extent.Object}
				if s.Content.NeedsDiskCache(source) {
					cancel() // The reply does not wait for the disk. The read continues as a prefetch for the host's own.
				}
				data, err := s.Content.ReadExtent(ctx, source)
				if err != nil {
					return
				}
				*extent = model.Extent{Offset: extent.Offset, Length: extent.Length, Revision: extent.Revision, Data: data[extent.SourceOffset:][:extent.Length]}
			}
		}
	}()
	select {
	case <-done:
		snapshot.Extents = extents
	case <-ctx.Done():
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
