package client

import (
	"context"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/failpoint"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// Sequential reads fetch large blocks, and random reads small ones.
	largeBlockBytes  = 1 << 20
	smallBlockBytes  = 64 << 10
	maxPrefetchCount = 64
	// Blocks of at least minBulkBytes use the bulk connections, where they delay no lookup.
	minBulkBytes = 256 << 10
)

// readAhead detects sequential reads. The kernel's own read-ahead arrives slightly out of order.
type readAhead struct {
	runStart       uint64
	nextOffset     uint64
	prefetchOffset uint64
	// countedSecond is when streamCounter last counted this reader.
	countedSecond int64
}

// streamCounter estimates how many large files are being read, so that their windows fit the cache together.
type streamCounter struct {
	mutex                sync.Mutex
	second               int64
	count, previousCount uint64
}

func (s *streamCounter) countStream(stream *readAhead) uint64 {
	second := time.Now().Unix()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if second != s.second {
		if s.previousCount = 0; second == s.second+1 {
			s.previousCount = s.count
		}
		s.second, s.count = second, 0
	}
	if stream.countedSecond != second {
		stream.countedSecond = second
		s.count++
	}
	return max(s.count, s.previousCount, 1)
}

// recordRead returns the range to prefetch after a read of [start, end).
func (r *readAhead) recordRead(start, end, maxWindow uint64) (isSequential bool, prefetchStart, prefetchEnd uint64) {
	if tolerance := 4 * (end - start); start > r.nextOffset+tolerance || start+tolerance < r.nextOffset || start < r.runStart {
		*r = readAhead{runStart: start}
	}
	r.nextOffset = max(r.nextOffset, end)
	runLength := r.nextOffset - r.runStart
	if isSequential = r.runStart == 0 || runLength > 4*smallBlockBytes; !isSequential || runLength < 2*smallBlockBytes {
		return isSequential, 0, 0
	}
	prefetchStart = max(r.prefetchOffset, end)
	r.prefetchOffset = max(prefetchStart, (end+min(8*runLength, maxWindow))/largeBlockBytes*largeBlockBytes)
	return true, prefetchStart, r.prefetchOffset
}

// ReadAt fills buffer from offset and returns the byte count, which is short only at the end of the file.
func (h *Handle) ReadAt(buffer []byte, offset uint64) (int, error) {
	return h.ReadAs(nil, buffer, offset)
}

// ReadAs is ReadAt for the request of caller, or for the mount itself if that is nil.
func (h *Handle) ReadAs(caller *Caller, buffer []byte, offset uint64) (int, error) {
	ctx := h.client.getContext()
	if err := h.checkUsable(ctx); err != nil {
		return 0, err
	}
	if failpoint.IsDisabled(failpoint.SnapshotReads) && !h.state.IsWritable() {
		_ = h.advanceToNewest(ctx, false)
	}
	byteCount, err := h.readContent(caller, buffer, offset)
	if err != nil && !isOutcomeUnknown(err) {
		// An export or a move may have given the same revision other extents.
		if newer, _ := h.fetchSnapshot(ctx, true); newer != nil {
			return h.readContent(caller, buffer, offset)
		}
	}
	return byteCount, err
}

// PostponeRefresh restarts RefreshInterval at the end of an open that has read the file. Otherwise the
// first read after a slow open would ask the gateway again.
func (h *Handle) PostponeRefresh() {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	if len(h.file.handles) == 1 && h.file.checkTime != 0 {
		h.file.checkTime = clock.Now()
	}
}

func (h *Handle) readContent(caller *Caller, buffer []byte, offset uint64) (int, error) {
	c, file := h.client, h.file
	file.mutex.Lock()
	if h.state.HasLostSnapshot() {
		file.mutex.Unlock()
		return 0, errSnapshotLost
	}
	if caller != nil {
		h.noteRead(caller.Thread, offset, offset+uint64(len(buffer)))
	}
	extents, size := h.state.Content()
	end := min(offset+uint64(len(buffer)), size)
	if offset >= end {
		h.state.RecordEndRead()
		file.mutex.Unlock()
		return 0, nil
	}
	h.state.ObservePreview(end)
	h.state.RecordContentRead(end)
	if caller == nil { // Otherwise RecordRead follows.
		h.state.RecordReadRange(offset, end)
	}
	maxWindow := uint64(min(maxPrefetchCount*largeBlockBytes, c.config.CacheBytes*3/4))
	if size > 2*largeBlockBytes {
		maxWindow /= c.streams.countStream(&h.readAhead)
	}
	isSequential, prefetchStart, prefetchEnd := h.readAhead.recordRead(offset, end, maxWindow)
	parts, upcoming := file.resolveSegments(extents.Clip(offset, end)), file.resolveSegments(extents.Clip(prefetchStart, prefetchEnd))
	reader := blockReader{client: c, file: h.state.Target(), isSequential: isSequential}
	file.mutex.Unlock()

	if len(parts) > 1 {
		reader.prefetchExtents(parts[1:])
	}
	reader.prefetchExtents(upcoming)
	if err := reader.copyParts(buffer[:end-offset], offset, parts); err != nil {
		return 0, err
	}
	return int(end - offset), nil
}

// blockReader reads the sources of one file's extents through the cache.
type blockReader struct {
	client       *Client
	file         model.FileRef
	isSequential bool
}

// locateBlock returns the block of extent's source that holds sourceOffset.
func (r blockReader) locateBlock(extent *model.Extent, sourceOffset uint64) cacheKey {
	var key cacheKey
	var sourceSize uint64
	if extent.Chunk != nil {
		key.chunk, sourceSize = extent.Chunk.ID, uint64(extent.Chunk.Size)
	} else {
		key.object, sourceSize = *extent.Object, extent.Object.Size
	}
	for _, blockBytes := range [...]uint64{largeBlockBytes, smallBlockBytes} {
		key.offset = sourceOffset / blockBytes * blockBytes
		key.length = min(blockBytes, sourceSize-key.offset)
		// The short extents of scattered writes are not sequential in their chunks.
		if r.isSequential && (extent.Object != nil || extent.Length >= smallBlockBytes) || r.client.cache.hasBlock(key) {
			break
		}
	}
	return key
}

// copyParts fills buffer, which starts at offset, with parts and with zeros between them.
func (r blockReader) copyParts(buffer []byte, offset uint64, parts model.Extents) error {
	position := offset
	for index := range parts {
		part := &parts[index]
		clear(buffer[position-offset : part.Offset-offset])
		if err := r.copyExtent(buffer[part.Offset-offset:][:part.Length], part); err != nil {
			return err
		}
		position = part.End()
	}
	clear(buffer[position-offset:])
	return nil
}

func (r blockReader) copyExtent(target []byte, extent *model.Extent) error {
	target = target[copy(target, extent.Data):]
	for sourceOffset := extent.SourceOffset; len(target) > 0; {
		block, isNew := r.client.cache.reserveBlock(r.locateBlock(extent, sourceOffset))
		if isNew {
			r.loadBlock(r.client.getContext(), block, extent)
		}
		if <-block.loaded; block.err != nil {
			return block.err
		}
		byteCount := copy(target, block.data[sourceOffset-block.key.offset:])
		if r.isSequential && len(block.data) == largeBlockBytes {
			r.client.cache.recordStreamed(block, byteCount)
		}
		target, sourceOffset = target[byteCount:], sourceOffset+uint64(byteCount)
	}
	return nil
}

// prefetchExtents starts to load the blocks of extents, as far as prefetch slots are free.
func (r blockReader) prefetchExtents(extents model.Extents) {
	c := r.client
	for index := range extents {
		extent := &extents[index]
		for sourceOffset := extent.SourceOffset; len(extent.Data) == 0 && sourceOffset < extent.SourceOffset+extent.Length; {
			select {
			case c.prefetchSlots <- struct{}{}:
			default:
				return
			}
			block, isNew := c.cache.reserveBlock(r.locateBlock(extent, sourceOffset))
			if sourceOffset = block.key.offset + max(block.key.length, smallBlockBytes); !isNew {
				<-c.prefetchSlots
				continue
			}
			go func() { // ends with its call, at the latest when c closes
				r.loadBlock(c.getContext(), block, extent)
				<-c.prefetchSlots
			}()
		}
	}
}

func (r blockReader) loadBlock(ctx context.Context, block *cacheEntry, extent *model.Extent) {
	router, key := r.client.router, &block.key
	if key.length >= minBulkBytes {
		router = router.Bulk()
	}
	request := &protocol.ReadExtentRequest{
		File: r.file, Extent: model.Extent{Length: key.length, Chunk: extent.Chunk, Object: extent.Object, SourceOffset: key.offset},
	}
	stripe := key.offset / chunkref.MaxSize
	if extent.Chunk != nil && extent.Chunk.Size == chunkref.MaxSize {
		stripe = extent.Offset / chunkref.MaxSize // the gateway that a sequential writer sent it to
	}
	var data []byte
	reply, err := membership.CallShard(ctx, router, r.client.spreadShard(request.GetShard(), stripe), mountrpc.ReadExtent, request)
	if err == nil {
		if data = reply.Data; uint64(len(data)) != key.length {
			err = status.Errorf(status.DataLoss, "a read of %d bytes returned %d", key.length, len(data))
		}
	}
	fetchedBytesCounter.Add(float64(len(data)))
	r.client.cache.finishBlock(block, data, err)
}
