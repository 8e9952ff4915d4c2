package state

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// transaction is a Partition whose mutex is held. It implements kv.Txn.
type transaction Partition

func (t *transaction) Get(key []byte) []byte {
	hash := (*Partition)(t).hashKey(key)
	write := t.active.findWrite(hash, key)
	if write != nil {
		return write.value
	}
	return t.getBelowActive(hash, key)
}

func (t *transaction) getBelowActive(hash uint64, key []byte) []byte {
	write := t.flushing.findWrite(hash, key)
	if write != nil {
		return write.value
	}
	return (*Partition)(t).getStored(hash, key)
}

// AvailableBuffer is safe to reuse, because the overlay copies each value that fits into it.
func (t *transaction) AvailableBuffer() []byte { return t.valueBuffer[:0] }

func (t *transaction) Set(key, value []byte) { t.writeKey(key, value) }

func (t *transaction) Delete(key []byte) { t.writeKey(key, nil) }

func (t *transaction) Scan(start, end []byte, visit visitor) {
	if end != nil && bytes.Compare(start, end) >= 0 {
		return
	}
	scanStored := func(visit visitor) bool { return (*Partition)(t).scanStored(start, end, visit) }
	t.active.scanRange(start, end, visit, func(visit visitor) bool {
		if t.flushing == nil {
			return scanStored(visit)
		}
		return t.flushing.scanRange(start, end, visit, scanStored)
	})
}

// minPrefetchCount is the number of lookups that cost more than one scan, which cannot use filters.
const minPrefetchCount = 4

// Prefetch fills the read cache with one scan; see kv.Prefetch. It gives up where keys are sparse.
func (t *transaction) Prefetch(keys [][]byte) {
	p := (*Partition)(t)
	// A flush updates the cache for the keys of its overlay, and must not be overtaken.
	keys = slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool {
		hash := p.hashKey(key)
		return t.active.findWrite(hash, key) != nil || t.flushing.findWrite(hash, key) != nil ||
			t.filters.isAbsent(hash, key)
	})
	slices.SortFunc(keys, bytes.Compare)
	if keys = slices.CompactFunc(keys, bytes.Equal); len(keys) < minPrefetchCount {
		return
	}
	rowLimit, end := 3*len(keys), append(slices.Clip(keys[len(keys)-1]), 0)
	cacheRow := func(key, value []byte) bool {
		for ; len(keys) > 0 && bytes.Compare(keys[0], key) < 0; keys = keys[1:] {
			t.store.cache.put(t.serial, p.hashKey(keys[0]), keys[0], nil)
		}
		if len(keys) > 0 && bytes.Equal(keys[0], key) {
			t.store.cache.put(t.serial, p.hashKey(key), key, value)
			keys = keys[1:]
		}
		rowLimit--
		return rowLimit > 0
	}
	if p.scanStored(keys[0], end, cacheRow) {
		cacheRow(end, nil)
	}
}

// getStored returns the value of key below the overlays.
func (p *Partition) getStored(hash uint64, key []byte) []byte {
	if p.filters.isAbsent(hash, key) {
		return nil
	}
	value, found := p.store.cache.get(p.serial, hash, key)
	if found {
		return value
	}
	iterator := p.lookups.acquire(p.id)
	if iterator.SeekPrefixGE(makeKey(p.id, sectionData, key)) {
		value = p.store.copyValue(iterator)
	} else {
		p.countFutileLookup(key)
	}
	p.lookups.release(iterator)
	p.store.cache.put(p.serial, hash, key, value)
	return value
}

// scanStored scans below the overlays. It returns false if visit has stopped the scan.
func (p *Partition) scanStored(start, end []byte, visit visitor) bool {
	upperBound := makeKey(p.id, sectionData, end)
	if end == nil {
		upperBound = makeKey(p.id, sectionEnd, nil)
	}
	iterator := p.scans.acquire(p.id)
	defer p.scans.release(iterator)
	iterator.SetBounds(makeKey(p.id, sectionData, start), upperBound)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		if !visit(iterator.Key()[keyPrefixBytes:], p.store.copyValue(iterator)) {
			return false
		}
	}
	return true
}

func (s *Store) copyValue(iterator *pebble.Iterator) []byte {
	value, err := iterator.ValueAndErr()
	s.failOnError(err)
	return bytes.Clone(value)
}
