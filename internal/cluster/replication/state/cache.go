package state

import (
	"bytes"
	"encoding/binary"
	"sync"
)

// A cached record is: serial u64 | key length u16 | value length u16 | key | value.
// A slot is: tag u16 | position u48, where position counts the bytes of all blocks that its shard has ever had.
const (
	cacheShardCount   = 16
	cacheBlockBytes   = 32 << 10
	cachedHeaderBytes = 12
	maxCachedKeyBytes = 2048
	// bytesPerCacheSlot is less than the size of most records, so that few are evicted for the lack of a slot.
	bytesPerCacheSlot = 96
	slotsPerBucket    = 8
	slotBytes         = 8
	positionBits      = 48
	positionMask      = 1<<positionBits - 1
)

// readCache remembers small values, and the absence of keys, as they are in the database. Records
// are packed into blocks without pointers, so the garbage collector does not scan them. Blocks are
// never overwritten, so callers may retain values.
type readCache [cacheShardCount]cacheShard

// cacheShard approximates LRU: a new block replaces the oldest, and a hit in the older half is copied to the newest.
type cacheShard struct {
	mutex sync.Mutex
	// Invariant: a bucket has at most one slot with each tag, and the tag of a used slot is not 0.
	buckets [][slotsPerBucket]uint64
	// blocks is a ring, in which the record at a position is in block position/cacheBlockBytes.
	blocks [][]byte
	// end is the position of the next record.
	end uint64
}

func newReadCache(capacityBytes int) *readCache {
	cache, slotCount := &readCache{}, capacityBytes/cacheShardCount/(bytesPerCacheSlot+slotBytes)
	for index := range cache {
		cache[index].buckets = make([][slotsPerBucket]uint64, max(1, slotCount/slotsPerBucket))
		cache[index].blocks = make([][]byte, max(2, slotCount*bytesPerCacheSlot/cacheBlockBytes))
	}
	return cache
}

// lockSlot returns the slot that has the tag of hash, or else the one to replace.
func (c *readCache) lockSlot(hash uint64) (shard *cacheShard, slot *uint64, tag uint64) {
	shard, tag = &c[hash%cacheShardCount], max(1, hash>>positionBits)
	shard.mutex.Lock()
	bucket := &shard.buckets[hash/cacheShardCount%uint64(len(shard.buckets))]
	slot = &bucket[0]
	for index := range bucket {
		if bucket[index]>>positionBits == tag {
			return shard, &bucket[index], tag
		}
		if bucket[index]&positionMask < *slot&positionMask {
			slot = &bucket[index]
		}
	}
	return shard, slot, tag
}

// get returns nil and true for a key that is known to be absent. hash is that of Partition.hashKey.
func (c *readCache) get(serial, hash uint64, key []byte) (value []byte, found bool) {
	shard, slot, tag := c.lockSlot(hash)
	defer shard.mutex.Unlock()
	position, blockCount := *slot&positionMask, uint64(len(shard.blocks))
	age := (shard.end-1)/cacheBlockBytes - position/cacheBlockBytes
	if *slot>>positionBits != tag || age >= blockCount {
		return nil, false
	}
	record := shard.blocks[position/cacheBlockBytes%blockCount][position%cacheBlockBytes:]
	keyEnd := cachedHeaderBytes + int(binary.LittleEndian.Uint16(record[8:]))
	valueEnd := keyEnd + int(binary.LittleEndian.Uint16(record[10:]))
	if binary.LittleEndian.Uint64(record) != serial || !bytes.Equal(record[cachedHeaderBytes:keyEnd], key) {
		return nil, false
	}
	if valueEnd > keyEnd {
		value = record[keyEnd:valueEnd:valueEnd]
	}
	if age > blockCount/2 {
		shard.insert(slot, tag, serial, key, value)
	}
	return value, true
}

// put records value, or the absence of key if value is nil.
func (c *readCache) put(serial, hash uint64, key, value []byte) {
	if len(key) > maxCachedKeyBytes || len(value) >= largeValueBytes {
		c.remove(hash)
		return
	}
	shard, slot, tag := c.lockSlot(hash)
	defer shard.mutex.Unlock()
	shard.insert(slot, tag, serial, key, value)
}

func (c *readCache) remove(hash uint64) {
	shard, slot, tag := c.lockSlot(hash)
	defer shard.mutex.Unlock()
	if *slot>>positionBits == tag {
		*slot = 0
	}
}

func (s *cacheShard) insert(slot *uint64, tag, serial uint64, key, value []byte) {
	size := uint64(cachedHeaderBytes + len(key) + len(value))
	if s.end+cacheBlockBytes+size > positionMask { // Positions start again.
		clear(s.buckets)
		s.end = 0
	}
	if offset := s.end % cacheBlockBytes; offset+size > cacheBlockBytes {
		s.end += cacheBlockBytes - offset
	}
	block := &s.blocks[s.end/cacheBlockBytes%uint64(len(s.blocks))]
	if s.end%cacheBlockBytes == 0 {
		*block = make([]byte, 0, cacheBlockBytes)
	}
	*block = binary.LittleEndian.AppendUint64(*block, serial)
	*block = binary.LittleEndian.AppendUint16(*block, uint16(len(key)))
	*block = binary.LittleEndian.AppendUint16(*block, uint16(len(value)))
	*block = append(append(*block, key...), value...)
	*slot, s.end = tag<<positionBits|s.end, s.end+size
}
