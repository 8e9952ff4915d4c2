package state

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Nine of ten lookups that miss the caches are for absent keys, and the database then searches its memtables and
// each level. A Bloom filter of a table's stored keys answers them with one memory access. A table, which is the first
// byte of its keys, gets a new filter when its futile lookups have cost more than a scan of it does. That also replaces
// a filter that later writes have saturated. A table that exceeds the memory for filters has none.

const (
	// keysPerFilterWord gives under 0.2% false positives, and 3% once the table has doubled.
	keysPerFilterWord = 3
	minFilterWords    = 512
	filterWordBytes   = 8
	bitsPerFilterKey  = 4
	// A scan of rowsPerFutileLookup rows costs less than one lookup.
	rowsPerFutileLookup = 16
	minFutileLookups    = 256
	// rowsPerYield is the work of a background scan or flush after which waiting goroutines may run.
	rowsPerYield = 256
)

// keyFilter is a Bloom filter in which the bits of a key are in one word. It is safe for concurrent use.
type keyFilter []atomic.Uint64

func (f keyFilter) locateKey(hash uint64) (word *atomic.Uint64, mask uint64) {
	for index := range bitsPerFilterKey {
		mask |= 1 << (hash >> (6 * index) % 64)
	}
	return &f[hash>>32*uint64(len(f))>>32], mask
}

func (f keyFilter) addKey(hash uint64) {
	word, mask := f.locateKey(hash)
	word.Or(mask)
}

// tableFilter is the state of one table's filter.
type tableFilter struct {
	// Invariant: filter is nil, or has every key that the database has outside the flushing overlay.
	filter atomic.Pointer[keyFilter]
	// futileCount counts the lookups of absent keys since the last scan, which has read scannedCount rows.
	futileCount, scannedCount atomic.Int64
}

// keyFilters are those of one partition.
type keyFilters struct {
	tables [256]tableFilter
	// buildMutex is held throughout a build, and is acquired before Partition.flushMutex.
	buildMutex sync.Mutex
	isClosing  atomic.Bool
	// flushedHashes collects the keys that flushes add to builtTable during its scan. Partition.flushMutex guards both.
	builtTable    *tableFilter
	flushedHashes []uint64
}

// isAbsent is true only if the database lacks key, unless the flushing overlay has it.
func (f *keyFilters) isAbsent(hash uint64, key []byte) bool {
	if len(key) == 0 {
		return false
	}
	filter := f.tables[key[0]].filter.Load()
	if filter == nil {
		return false
	}
	word, mask := filter.locateKey(hash)
	return word.Load()&mask != mask
}

// addFlushedKey requires Partition.flushMutex.
func (f *keyFilters) addFlushedKey(hash uint64, key []byte) {
	if len(key) == 0 {
		return
	}
	table := &f.tables[key[0]]
	filter := table.filter.Load()
	if filter != nil {
		filter.addKey(hash)
	}
	if table == f.builtTable {
		f.flushedHashes = append(f.flushedHashes, hash)
	}
}

// countFutileLookup follows a search of the database that has not found key.
func (p *Partition) countFutileLookup(key []byte) {
	if len(key) == 0 {
		return
	}
	prefix := key[0]
	table := &p.filters.tables[prefix]
	threshold := max(minFutileLookups, table.scannedCount.Load()/rowsPerFutileLookup)
	if table.futileCount.Add(1) >= threshold && p.filters.buildMutex.TryLock() {
		go func() {
			defer p.filters.buildMutex.Unlock()
			p.buildFilter(prefix)
		}()
	}
}

// buildFilter replaces the filter of the table prefix. The caller holds buildMutex.
func (p *Partition) buildFilter(prefix byte) {
	filters, table := &p.filters, &p.filters.tables[prefix]
	iterator := p.beginFilterScan(prefix)
	if iterator == nil {
		return
	}
	// Half of the free memory remains for other tables and partitions.
	freeBytes := p.store.filterBytes.Load() + table.getByteCount()
	maxKeyCount := int(freeBytes / 2 / filterWordBytes * keysPerFilterWord)
	var hashes []uint64
	for iterator.First(); iterator.Valid() && len(hashes) < maxKeyCount && !filters.isClosing.Load(); iterator.Next() {
		hashes = append(hashes, p.hashKey(iterator.Key()[keyPrefixBytes:]))
		yieldPeriodically(len(hashes))
	}
	var filter *keyFilter
	if !iterator.Valid() && maxKeyCount >= minFilterWords*keysPerFilterWord {
		filter = new(make(keyFilter, max(minFilterWords, len(hashes)/keysPerFilterWord)))
		for _, hash := range hashes {
			filter.addKey(hash)
		}
		table.scannedCount.Store(int64(len(hashes)))
	} else { // The attempts for a table that is too large become ever rarer.
		table.scannedCount.Store(2 * max(int64(len(hashes)), table.futileCount.Load()*rowsPerFutileLookup))
	}
	p.store.failOnError(iterator.Close())

	p.flushMutex.Lock()
	defer p.flushMutex.Unlock()
	for index := 0; filter != nil && index < len(filters.flushedHashes); index++ {
		filter.addKey(filters.flushedHashes[index])
	}
	filters.builtTable, filters.flushedHashes = nil, nil
	p.replaceFilter(table, filter)
}

// beginFilterScan returns an iterator over the table prefix, or nil if the partition is closed.
func (p *Partition) beginFilterScan(prefix byte) *pebble.Iterator {
	p.flushMutex.Lock()
	defer p.flushMutex.Unlock()
	if p.closed {
		return nil
	}
	bounds := &pebble.IterOptions{LowerBound: makeKey(p.id, sectionData, []byte{prefix})}
	bounds.UpperBound = makeKey(p.id, sectionEnd, nil)
	if prefix < 0xff {
		bounds.UpperBound = makeKey(p.id, sectionData, []byte{prefix + 1})
	}
	iterator, err := p.store.database.NewIter(bounds)
	p.store.failOnError(err)
	p.filters.builtTable = &p.filters.tables[prefix]
	return iterator
}

func (p *Partition) replaceFilter(table *tableFilter, filter *keyFilter) {
	previousBytes := table.getByteCount()
	table.filter.Store(filter)
	table.futileCount.Store(0)
	p.store.filterBytes.Add(previousBytes - table.getByteCount())
}

func (t *tableFilter) getByteCount() int64 {
	filter := t.filter.Load()
	if filter == nil {
		return 0
	}
	return int64(len(*filter) * filterWordBytes)
}
