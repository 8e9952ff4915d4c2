package chunk

import (
	"sync"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
)

// writeCache keeps the chunks that this node wrote last. It retains their buffers, so it copies nothing.
// The zero writeCache keeps none.
type writeCache struct {
	capacityBytes int
	// isForExports limits it to the chunks that this node has originated, and that are no part of a stream.
	isForExports bool

	mutex  sync.RWMutex
	chunks map[chunkref.Ref][]byte
	// order lists the keys of chunks, oldest first.
	order     []chunkref.Ref
	byteCount int
}

// EnableWriteCache makes Read answer from the last capacityBytes that this node has written, in place of the page
// cache. It suits small reads that soon follow their write. It must be called before the node runs, and callers of
// Read must then not modify the result.
func (s *Store) EnableWriteCache(capacityBytes int) {
	s.cache.capacityBytes, s.cache.chunks = capacityBytes, map[chunkref.Ref][]byte{}
}

// EnableExportCache is EnableWriteCache for a node that reads each chunk that it has originated once, soon afterwards.
// Full chunks belong to files that would overflow it, so they use the page cache.
func (s *Store) EnableExportCache(capacityBytes int) {
	s.EnableWriteCache(capacityBytes)
	s.cache.isForExports = true
}

// acceptsChunk reports whether addChunk should follow the write of ref.
func (c *writeCache) acceptsChunk(ref chunkref.Ref, isOrigin bool) bool {
	return c.capacityBytes > 0 && (!c.isForExports || isOrigin && ref.Size < chunkref.MaxSize)
}

func (c *writeCache) addChunk(ref chunkref.Ref, data []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.chunks[ref] != nil {
		return
	}
	c.chunks[ref], c.order, c.byteCount = data, append(c.order, ref), c.byteCount+getCachedSize(ref)
	for ; c.byteCount > c.capacityBytes; c.order = c.order[1:] {
		c.byteCount -= getCachedSize(c.order[0])
		delete(c.chunks, c.order[0])
	}
}

// getCachedSize includes the entry's own memory, which bounds the number of tiny chunks.
func getCachedSize(ref chunkref.Ref) int {
	const entryBytes = 256
	return int(ref.Size) + entryBytes
}

// findRange returns nil for a chunk that is not cached. The range of request is valid.
func (c *writeCache) findRange(request *loadRequest) []byte {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	data := c.chunks[request.Ref]
	if data == nil {
		return nil
	}
	return data[request.Offset:][:request.Length:request.Length]
}
