package mountserver

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/content"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// baseCacheTimeout bounds the delay of a save by a slow store. The download continues after it.
const baseCacheTimeout = 100 * time.Millisecond

var cachedBaseCount = promauto.NewCounter(prometheus.CounterOpts{
	Name: "duplexfs_content_cached_bases_total",
	Help: "Versions that were downloaded because an unexported save has their bytes.",
})

// cacheSavedBase reads the small version that has the bytes which request has left unchanged in the file of reply.
// A client can delete that version by its id before the export, which then takes the bytes from the cache.
func (c *call) cacheSavedBase(ctx context.Context, request *protocol.SaveRequest, reply *protocol.FileReply) {
	if request.BaseSize > content.MaxSmallFileBytes || reply.Location.Directory.Home() != c.term.leader.Shard {
		return
	}
	query := &namespace.FileQuery{File: model.FileRef{Location: reply.Location, Inode: reply.Snapshot.Stat.Inode}}
	saved, err := namespace.FindFile(ctx, c.term.leader, query)
	if err != nil {
		return
	}
	extents := saved.Reply.Snapshot.Extents
	index := slices.IndexFunc(extents, func(extent model.Extent) bool { return extent.Object != nil })
	if index < 0 {
		return
	}
	base := *extents[index].Object
	if base.Size > content.MaxSmallFileBytes || c.Content.IsInMemory(&base) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, baseCacheTimeout)
	go func() {
		defer cancel()
		_, err := c.Content.ReadExtent(ctx, &model.Extent{Length: base.Size, Object: &base})
		if err == nil { // Otherwise the export reports the failure.
			cachedBaseCount.Inc()
		}
	}()
	<-ctx.Done()
}
