package state

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"sync"
)

// A cached record is: serial u64 | key length u16 | value length u16 | key | value.
const (
	cacheShardCount   = 16
	cacheBlockBytes   = 32 << 10
	cachedHeaderBytes = 12
	maxCachedKeyBytes = 2048
	// cacheIndexBytes estimates the memory of one element of cacheGeneration.offsets.
	cacheIndexBytes = 24
)

// readCache remembers small values, and the absence of keys, as they are in the database. Records
// are packed into blocks without pointers, so the garbage collector does not scan them. Blocks are
// never overwritten, so callers may retain values.
type readCache struct {
	seed            maphash.Seed
	generationBytes int
	shards          [cacheShardCount]cacheShard
}

// cacheShard approximates LRU: a full young generation replaces the old one, and a hit in the old
// generation is copied to the young one.
type cacheShard struct {
	mutex      sync.Mutex
	young, old cacheGeneration
}

type cacheGeneration struct {
	offsets map[uint64]int
	blocks  [][]byte
}

func newReadCache(capacityBytes int) *readCache {
	return &readCache{seed: maphash.MakeSeed(), generationBytes: capacityBytes / cacheShardCount / 2}
}

func (c *readCache) lockShard(serial uint64, key []byte) (*cacheShard, uint64) {
	hash := maphash.Bytes(c.seed, key) + serial
	shard := &c.shards[hash%cacheShardCount]
	shard.mutex.Lock()
	return shard, hash
}

// get returns nil and true for a key that is known to be absent.
func (c *readCache) get(serial uint64, key []byte) (value []byte, found bool) {
	shard, hash := c.lockShard(serial, key)
	defer shard.mutex.Unlock()
	if value, found = shard.young.find(hash, serial, key); found {
		return value, true
	}
	if value, found = shard.old.find(hash, serial, key); found {
		c.insert(shard, hash, serial, key, value)
	}
	return value, found
}

// put records value, or the absence of key if value is nil.
func (c *readCache) put(serial uint64, key, value []byte) {
	shard, hash := c.lockShard(serial, key)
	defer shard.mutex.Unlock()
	c.insert(shard, hash, serial, key, value)
}

func (c *readCache) remove(serial uint64, key []byte) {
	shard, hash := c.lockShard(serial, key)
	defer shard.mutex.Unlock()
	delete(shard.young.offsets, hash)
	delete(shard.old.offsets, hash)
}

func (c *readCache) insert(shard *cacheShard, hash, serial uint64, key, value []byte) {
	young := &shard.young
	if young.offsets == nil || len(young.blocks)*cacheBlockBytes+len(young.offsets)*cacheIndexBytes > c.generationBytes+cacheBlockBytes {
		shard.old, shard.young = shard.young, cacheGeneration{offsets: make(map[uint64]int, len(young.offsets))}
	}
	delete(shard.old.offsets, hash)
	if len(key) > maxCachedKeyBytes || len(value) >= largeValueBytes {
		delete(young.offsets, hash)
		return
	}
	last := len(young.blocks) - 1
	if last < 0 || len(young.blocks[last])+cachedHeaderBytes+len(key)+len(value) > cacheBlockBytes {
		young.blocks = append(young.blocks, make([]byte, 0, cacheBlockBytes))
		last++
	}
	young.offsets[hash] = last*cacheBlockBytes + len(young.blocks[last])
	block := binary.LittleEndian.AppendUint64(young.blocks[last], serial)
	block = binary.LittleEndian.AppendUint16(block, uint16(len(key)))
	block = binary.LittleEndian.AppendUint16(block, uint16(len(value)))
	young.blocks[last] = append(append(block, key...), value...)
}

func (g *cacheGeneration) find(hash, serial uint64, key []byte) ([]byte, bool) {
	offset, found := g.offsets[hash]
	if !found {
		return nil, false
	}
	record := g.blocks[offset/cacheBlockBytes][offset%cacheBlockBytes:]
	keyEnd := cachedHeaderBytes + int(binary.LittleEndian.Uint16(record[8:]))
	valueEnd := keyEnd + int(binary.LittleEndian.Uint16(record[10:]))
	if binary.LittleEndian.Uint64(record) != serial || !bytes.Equal(record[cachedHeaderBytes:keyEnd], key) {
		return nil, false
	}
	if valueEnd == keyEnd {
		return nil, true
	}
	return record[keyEnd:valueEnd:valueEnd], true
}
