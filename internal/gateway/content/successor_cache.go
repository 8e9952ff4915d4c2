package content

import (
	"sync"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// successorCacheDivisor is the inverse of the share of the memory cache that successorCache gets.
const successorCacheDivisor = 8

// successorCache keeps the newest versions that have replaced another. The main cache admits an entry by its past
// reads, so once it is full it drops the new version of even the most popular file before the first read. The holder of
// that file's lock would then wait for the bucket after each export. It is safe for concurrent use.
type successorCache struct {
	capacityBytes int

	mutex sync.Mutex
	// versions has the keys of rangeByVersion, oldest first.
	versions       []model.ObjectRef
	rangeByVersion map[model.ObjectRef]*cachedRange
	byteCount      int
}

func newSuccessorCache(capacityBytes int) *successorCache {
	return &successorCache{capacityBytes: capacityBytes, rangeByVersion: map[model.ObjectRef]*cachedRange{}}
}

func getWeight(key string, cached *cachedRange) int {
	return len(cached.data) + len(key) + cacheEntryOverheadBytes
}

// addVersion takes all bytes of version.
func (c *successorCache) addVersion(version model.ObjectRef, whole *cachedRange) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.rangeByVersion[version] != nil {
		return
	}
	c.versions, c.rangeByVersion[version] = append(c.versions, version), whole
	c.byteCount += getWeight(version.Key, whole)
	for c.byteCount > c.capacityBytes {
		oldest := c.versions[0]
		c.byteCount -= getWeight(oldest.Key, c.rangeByVersion[oldest])
		delete(c.rangeByVersion, oldest)
		c.versions = c.versions[1:]
	}
}

// getVersion returns all bytes of version, or nil.
func (c *successorCache) getVersion(version *model.ObjectRef) *cachedRange {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.rangeByVersion[*version]
}

// findInMemory returns all bytes of version, or nil. It does not count as a read.
func (s *Service) findInMemory(version *model.ObjectRef) *cachedRange {
	entry, isCached := s.cache.GetEntryQuietly(objectRange{*version, 0, version.Size})
	if isCached {
		return entry.Value
	}
	return s.successors.getVersion(version)
}
