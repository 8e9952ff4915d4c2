package remote

import (
	"container/list"
	"sync"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

// entryOverheadBytes approximates the memory of an entry beyond its data.
const entryOverheadBytes = 768

// cacheKey names an immutable block of a chunk or of an object version.
type cacheKey struct {
	chunk          chunkref.ID
	object         model.ObjectRef
	offset, length uint64
}

type cacheEntry struct {
	key       cacheKey
	byteCount int64
	// streamedBytes counts the bytes that sequential reads have taken. Guarded by cache.mutex.
	streamedBytes int
	// useCount counts the calls of reserveBlock without their releaseBlock. It and isEvicted are guarded by cache.mutex.
	useCount  int
	isEvicted bool
	// ownsData means that data can be recycled once the entry is evicted and unused.
	ownsData bool
	// loaded is closed once data or err is set.
	loaded chan struct{}
	data   []byte
	err    error
}

// cache is a least-recently-used cache that runs no goroutine, so an idle mount does no work.
type cache struct {
	capacity int64
	recycle  func(data []byte)

	mutex     sync.Mutex
	byteCount int64
	elements  map[cacheKey]*list.Element
	recency   list.List
}

func newCache(capacity int64) *cache {
	return &cache{capacity: capacity, recycle: rpc.RecyclePayload, elements: map[cacheKey]*list.Element{}}
}

func (c *cache) hasBlock(key cacheKey) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.elements[key] != nil
}

// reserveBlock returns the entry of key, whose data is valid until releaseBlock. If isNew, the caller must load it and
// call finishBlock.
func (c *cache) reserveBlock(key cacheKey) (entry *cacheEntry, isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry = c.findEntry(key)
	if entry != nil {
		entry.useCount++
		return entry, false
	}
	entry = &cacheEntry{
		key: key, byteCount: entryOverheadBytes + int64(key.length), useCount: 1, loaded: make(chan struct{}),
	}
	c.addEntry(entry)
	return entry, true
}

func (c *cache) finishBlock(entry *cacheEntry, data []byte, ownsData bool, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry.data, entry.ownsData, entry.err = data, ownsData, err
	close(entry.loaded)
	switch {
	case entry.isEvicted:
	case err != nil:
		c.removeEntry(entry.key)
	case ownsData:
		unusedBytes := int64(cap(data) - len(data))
		entry.byteCount, c.byteCount = entry.byteCount+unusedBytes, c.byteCount+unusedBytes
	}
}

func (c *cache) releaseBlock(entry *cacheEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry.useCount--
	c.recycleUnused(entry)
}

func (c *cache) recycleUnused(entry *cacheEntry) {
	if entry.isEvicted && entry.useCount == 0 && entry.ownsData {
		c.recycle(entry.data)
	}
}

// recordStreamed makes a block the next to be evicted once a stream has passed it. Otherwise it
// would outlive the blocks that were prefetched for that stream.
func (c *cache) recordStreamed(entry *cacheEntry, byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry.streamedBytes += byteCount
	if element := c.elements[entry.key]; element != nil && entry.streamedBytes >= len(entry.data) {
		entry.streamedBytes = 0
		c.recency.MoveToBack(element)
	}
}

func (c *cache) findEntry(key cacheKey) *cacheEntry {
	element := c.elements[key]
	if element == nil {
		return nil
	}
	c.recency.MoveToFront(element)
	return element.Value.(*cacheEntry)
}

func (c *cache) addEntry(entry *cacheEntry) {
	c.removeEntry(entry.key)
	c.elements[entry.key] = c.recency.PushFront(entry)
	for c.byteCount += entry.byteCount; c.byteCount > c.capacity && c.recency.Len() > 1; {
		c.removeEntry(c.recency.Back().Value.(*cacheEntry).key)
	}
}

func (c *cache) removeEntry(key cacheKey) {
	if element := c.elements[key]; element != nil {
		removed := c.recency.Remove(element).(*cacheEntry)
		c.byteCount, removed.isEvicted = c.byteCount-removed.byteCount, true
		delete(c.elements, key)
		c.recycleUnused(removed)
	}
}
