package remote

import (
	"context"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// Sequential reads fetch large blocks, and random reads small ones.
	largeBlockBytes  = 1 << 20
	smallBlockBytes  = 64 << 10
	maxPrefetchCount = 64
	// maxDescentWindow is small because each read of a descent visits its whole window.
	maxDescentWindow = 4 * largeBlockBytes
	// Blocks of at least minBulkBytes use the bulk connections, where they delay no lookup.
	minBulkBytes = 256 << 10
)

// ReadAhead detects sequential reads. The kernel's own read-ahead arrives slightly out of order.
type ReadAhead struct {
	runStart       uint64
	nextOffset     uint64
	prefetchOffset uint64
	// descentBytes is the length of the runs before runStart if each began just below its predecessor, as with tac.
	descentBytes uint64
	// countedSecond is when streamCounter last counted this reader.
	countedSecond int64
}

// streamCounter estimates how many large files are being read, so that their windows fit the cache together.
type streamCounter struct {
	mutex                sync.Mutex
	second               int64
	count, previousCount uint64
}

func (s *streamCounter) countStream(stream *ReadAhead) uint64 {
	second := time.Now().Unix()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if second != s.second {
		s.previousCount = 0
		if second == s.second+1 {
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
func (r *ReadAhead) recordRead(start, end, maxWindow uint64) ReadPlan {
	tolerance := 4 * (end - start)
	if start > r.nextOffset+tolerance || start+tolerance < r.nextOffset || start < r.runStart {
		var descentBytes uint64
		if start < r.runStart && end+tolerance >= r.runStart {
			descentBytes = r.descentBytes + r.runStart - start
		}
		*r = ReadAhead{runStart: start, descentBytes: descentBytes}
	}
	r.nextOffset = max(r.nextOffset, end)
	if r.descentBytes > 4*smallBlockBytes && start == r.runStart {
		window := min(r.descentBytes, maxDescentWindow, maxWindow, start)
		return ReadPlan{IsSequential: true, PrefetchStart: start - window, PrefetchEnd: start}
	}
	runLength := r.nextOffset - r.runStart
	isSequential := r.runStart == 0 || runLength > 4*smallBlockBytes
	if !isSequential || runLength < 2*smallBlockBytes {
		return ReadPlan{IsSequential: isSequential}
	}
	prefetchStart := max(r.prefetchOffset, end)
	r.prefetchOffset = max(prefetchStart, (end+min(8*runLength, maxWindow))/largeBlockBytes*largeBlockBytes)
	return ReadPlan{IsSequential: true, PrefetchStart: prefetchStart, PrefetchEnd: r.prefetchOffset}
}

// ReadPlan says how to fetch the bytes of one read, and which range to prefetch.
type ReadPlan struct {
	IsSequential               bool
	PrefetchStart, PrefetchEnd uint64
}

// PlanRead records in stream a read of [offset, end) of a file of size bytes. The caller guards stream.
func (c *Client) PlanRead(stream *ReadAhead, offset, end, size uint64) ReadPlan {
	maxWindow := uint64(min(maxPrefetchCount*largeBlockBytes, c.config.CacheBytes*3/4))
	if size > 2*largeBlockBytes {
		maxWindow /= c.streams.countStream(stream)
	}
	return stream.recordRead(offset, end, maxWindow)
}

// ReadExtents fills buffer, which starts at offset of file, with parts and with zeros between them. It also starts
// to fetch upcoming. Each extent has its Data, or refers to a stored chunk or an object.
func (c *Client) ReadExtents(
	file model.FileRef, buffer []byte, offset uint64, parts, upcoming model.Extents, isSequential bool,
) error {
	reader := blockReader{client: c, file: file, isSequential: isSequential}
	if len(parts) > 1 {
		reader.prefetchExtents(parts[1:])
	}
	reader.prefetchExtents(upcoming)
	return reader.copyParts(buffer, offset, parts)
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
		isScattered := extent.Object == nil && extent.Length < smallBlockBytes
		if r.isSequential && !isScattered || r.client.cache.hasBlock(key) {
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
			r.loadBlock(r.client.NewCallContext(), block, extent)
		}
		<-block.loaded
		if block.err != nil {
			r.client.cache.releaseBlock(block)
			return block.err
		}
		byteCount := copy(target, block.data[sourceOffset-block.key.offset:])
		if r.isSequential && len(block.data) == largeBlockBytes {
			r.client.cache.recordStreamed(block, byteCount)
		}
		r.client.cache.releaseBlock(block)
		target, sourceOffset = target[byteCount:], sourceOffset+uint64(byteCount)
	}
	return nil
}

// prefetchExtents starts to load the blocks of extents, as far as prefetch slots are free.
func (r blockReader) prefetchExtents(extents model.Extents) {
	c := r.client
	for index := range extents {
		extent := &extents[index]
		sourceEnd := extent.SourceOffset + extent.Length
		for sourceOffset := extent.SourceOffset; len(extent.Data) == 0 && sourceOffset < sourceEnd; {
			select {
			case c.prefetchSlots <- struct{}{}:
			default:
				return
			}
			block, isNew := c.cache.reserveBlock(r.locateBlock(extent, sourceOffset))
			sourceOffset = block.key.offset + max(block.key.length, smallBlockBytes)
			if !isNew {
				c.cache.releaseBlock(block)
				<-c.prefetchSlots
				continue
			}
			go func() { // ends with its call, at the latest when c closes
				r.loadBlock(c.NewCallContext(), block, extent)
				c.cache.releaseBlock(block)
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
		File:   r.file,
		Extent: model.Extent{Length: key.length, Chunk: extent.Chunk, Object: extent.Object, SourceOffset: key.offset},
	}
	stripe := key.offset / chunkref.MaxSize
	if extent.Chunk != nil && extent.Chunk.Size == chunkref.MaxSize {
		stripe = extent.Offset / chunkref.MaxSize // the gateway that a sequential writer sent it to
	}
	var data []byte
	var ownsData bool
	readFrom := func(conn *rpc.Conn) error {
		reply, err := mountrpc.ReadExtent.Call(ctx, conn, request)
		if err == nil {
			data, ownsData = reply.Data, !conn.IsLocal() // A gateway in this process shares its own cache.
		}
		return err
	}
	// Every gateway reads a chunk from its nearest copy. A range of an object is cached only by the leader of shard.
	shard, local := r.client.spreadShard(request.GetShard(), stripe), r.client.config.LocalGateway
	prefersLocal := local != nil && (extent.Chunk != nil || router.GetLeader(shard) == local.Identity().NodeID)
	var err error
	if !prefersLocal || readFrom(local) != nil {
		err = router.Route(ctx, shard, readFrom)
	}
	if err == nil && uint64(len(data)) != key.length {
		err = status.Errorf(status.DataLoss, "a read of %d bytes returned %d", key.length, len(data))
	}
	fetchedBytesCounter.Add(float64(len(data)))
	r.client.cache.finishBlock(block, data, ownsData, err)
}
