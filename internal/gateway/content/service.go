package content

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// The budgets bound the bytes in memory for each kind of upload. Small files have their own,
	// so that they never queue behind large ones.
	putBudgetBytes  = 48 << 20
	partBudgetBytes = 160 << 20

	cacheEntryOverheadBytes = 256
	extentReadConcurrency   = 8
)

var (
	objectReads = promauto.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_content_object_reads_total", Help: "Reads of object extents.",
	})
	cacheMisses = promauto.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_content_cache_misses_total", Help: "Reads of object extents that waited for the bucket.",
	})
)

// ChunkStore is the part of chunk.Store that a Service uses.
type ChunkStore interface {
	Read(ctx context.Context, ref chunkref.Ref, offset, length uint64) ([]byte, error)
	Pin(ctx context.Context, refs []chunkref.Ref) error
}

// Service is safe for concurrent use.
type Service struct {
	bucket *bucket.Client
	chunks ChunkStore
	// cache holds exact ranges: all mounts split a file at the same offsets, so ranges repeat.
	cache      *otter.Cache[objectRange, *cachedRange]
	successors *successorCache
	diskCache  *DiskCache

	downloadBudget *downloadBudget
	putBudget      *semaphore.Weighted
	partBudget     partBudget
	prefetchSlots  *semaphore.Weighted
}

type objectRange struct {
	object         model.ObjectRef
	offset, length uint64
}

type cachedRange struct {
	data      []byte
	readCount atomic.Uint64
	// downloadTime is on clock.Now, or 0 if data has not come from the bucket.
	downloadTime time.Duration
	// isReplaced means that the key has a newer version.
	isReplaced atomic.Bool
}

// moveToDisk follows an eviction from memory. The disk takes fewer writes than a busy gateway evicts, so they go to the
// ranges that hosts are likely to read again.
func (r *cachedRange) moveToDisk(key objectRange, diskCache *DiskCache) {
	readCount := r.readCount.Load()
	if r.isReplaced.Load() || readCount == 0 && (len(r.data) < minDiskEntryBytes || diskCache.isBusy()) {
		return
	}
	diskCache.enqueueWrite(diskWrite{key, r.data, readCount > 1})
}

// markReplaced returns the number of reads of version, if the memory has it as one range.
func (s *Service) markReplaced(version *model.ObjectRef) (readCount uint64) {
	cached := s.findInMemory(version)
	if cached == nil {
		return 0
	}
	cached.isReplaced.Store(true)
	return cached.readCount.Load()
}

// NewService returns a Service that caches up to cacheBytes of object content in memory, and evicts it to diskCache.
func NewService(client *bucket.Client, chunks ChunkStore, cacheBytes int64, diskCache *DiskCache) *Service {
	successorBytes := cacheBytes / successorCacheDivisor
	return &Service{
		bucket: client,
		chunks: chunks,
		cache: otter.Must(&otter.Options[objectRange, *cachedRange]{
			MaximumWeight: uint64(max(cacheBytes-successorBytes, 1)),
			Weigher: func(key objectRange, cached *cachedRange) uint32 {
				return uint32(getWeight(key.object.Key, cached))
			},
			OnAtomicDeletion: func(event otter.DeletionEvent[objectRange, *cachedRange]) {
				if event.WasEvicted() {
					event.Value.moveToDisk(event.Key, diskCache)
				}
			},
		}),
		successors:     newSuccessorCache(int(successorBytes)),
		diskCache:      diskCache,
		downloadBudget: newDownloadBudget(),
		putBudget:      semaphore.NewWeighted(putBudgetBytes),
		prefetchSlots:  semaphore.NewWeighted(maxPrefetchCount),
		partBudget:     partBudget{bytes: semaphore.NewWeighted(partBudgetBytes)},
	}
}

// ReadExtent returns the bytes of an extent of at most chunkref.MaxSize bytes. The caller must not
// modify them. It returns status.DataLoss if they no longer exist, and status.Archived if their
// object must be restored first.
func (s *Service) ReadExtent(ctx context.Context, extent *model.Extent) ([]byte, error) {
	switch {
	case extent.Length == 0 || extent.Length > chunkref.MaxSize:
		return nil, status.Errorf(status.InvalidArgument, "extent has length %d, expected 1 to %d", extent.Length,
			chunkref.MaxSize)
	case extent.Chunk != nil:
		return s.chunks.Read(ctx, *extent.Chunk, extent.SourceOffset, extent.Length)
	case extent.Object == nil:
		return extent.Data, nil
	case extent.SourceOffset > extent.Object.Size || extent.Length > extent.Object.Size-extent.SourceOffset:
		return nil, status.Errorf(status.InvalidArgument, "%d bytes at offset %d exceed the object's size %d",
			extent.Length, extent.SourceOffset, extent.Object.Size)
	}
	objectReads.Inc()
	key, startTime := objectRange{*extent.Object, extent.SourceOffset, extent.Length}, clock.Now()
	cached, err := s.cache.Get(ctx, key, otter.LoaderFunc[objectRange, *cachedRange](s.loadRange))
	if err != nil || cached.downloadTime > startTime {
		cacheMisses.Inc()
	}
	if err != nil {
		return nil, err
	}
	cached.readCount.Add(1)
	return cached.data, nil
}

// IsInMemory reports whether the memory cache has all of object as one range.
func (s *Service) IsInMemory(object *model.ObjectRef) bool { return s.findInMemory(object) != nil }

// NeedsDiskCache reports whether ReadExtent would read extent from the disk cache. It does no I/O.
func (s *Service) NeedsDiskCache(extent *model.Extent) bool {
	if extent.Object == nil {
		return false
	}
	key := objectRange{*extent.Object, extent.SourceOffset, extent.Length}
	_, isInMemory := s.cache.GetEntryQuietly(key)
	return !isInMemory && s.successors.getVersion(extent.Object) == nil && s.diskCache.index.hasKey(key)
}

func (s *Service) loadRange(ctx context.Context, source objectRange) (*cachedRange, error) {
	// The export of an edit needs other ranges than were read, and the cache can have their only copy.
	whole, isCached := s.cache.GetIfPresent(objectRange{source.object, 0, source.object.Size})
	if !isCached {
		whole = s.successors.getVersion(&source.object)
	}
	if whole != nil && source.length == source.object.Size {
		return whole, nil
	}
	if whole != nil {
		return &cachedRange{data: slices.Clone(whole.data[source.offset:][:source.length])}, nil
	}
	// Other readers share this download, so only the bucket client's timeouts end it.
	ctx = context.WithoutCancel(ctx)
	share := s.downloadBudget.acquireShare(source.length)
	defer share.release()
	if data := s.diskCache.readRange(source); data != nil {
		diskCacheHits.Inc()
		return &cachedRange{data: data}, nil
	}
	share.watchForStall()
	data, err := s.bucket.DownloadRange(ctx, &source.object, source.offset, int(source.length), share.reserveBuffer)
	if err != nil {
		return nil, err
	}
	return &cachedRange{data: data, downloadTime: clock.Now()}, nil
}

// zeros backs the holes of sparse files. It is never written, so it occupies no physical memory.
var zeros [chunkref.MaxSize]byte

// ReadRange returns the bytes [start, end) of the file with extents, as consecutive read-only segments.
func (s *Service) ReadRange(ctx context.Context, extents model.Extents, start, end uint64) ([][]byte, error) {
	pieces := splitRange(extents, start, end)
	segments := make([][]byte, len(pieces))
	for index := range pieces {
		if len(pieces[index].Data) > 0 {
			segments[index] = pieces[index].Data
		}
	}
	groups := groupPieces(pieces)
	if len(groups) == 1 {
		return segments, s.readGroup(ctx, pieces, groups[0], segments)
	}
	var readers errgroup.Group
	readers.SetLimit(extentReadConcurrency)
	for _, indexes := range groups {
		readers.Go(func() error { return s.readGroup(ctx, pieces, indexes, segments) })
	}
	return segments, readers.Wait()
}

// splitRange covers [start, end) without gaps, with extents of at most chunkref.MaxSize bytes.
func splitRange(extents model.Extents, start, end uint64) model.Extents {
	var pieces model.Extents
	position := start
	fillHole := func(holeEnd uint64) {
		for position < holeEnd {
			length := min(holeEnd-position, chunkref.MaxSize)
			pieces = append(pieces, model.Extent{Offset: position, Length: length, Data: zeros[:length]})
			position += length
		}
	}
	for _, extent := range extents.Clip(start, end) {
		for fillHole(extent.Offset); position < extent.End(); position = pieces[len(pieces)-1].End() {
			pieces = append(pieces, extent.Clip(position, position+chunkref.MaxSize))
		}
	}
	fillHole(end)
	return pieces
}
