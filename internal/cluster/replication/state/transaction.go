package state

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// transaction implements kv.Txn for the running update of a Partition, and kv.Reader for its reads.
type transaction struct {
	*Partition
	// staged has the writes of the update, which no read sees yet. It is nil for reads, as are the other fields.
	staged *overlay
	// copied has the writes of ApplyWrites. Invariant: it is empty, or staged is.
	copied  []copiedWrite
	undoLog []undoRecord
	// valueBuffer has the capacity maxArenaValueBytes.
	valueBuffer []byte
	// warmedSum keeps the compiler from dropping the loads of warmSlots.
	warmedSum uint32
}

// maxReusedWriteCount bounds the memory that the staged overlay keeps after a large update.
const maxReusedWriteCount = 4096

func newUpdater(p *Partition) transaction {
	return transaction{Partition: p, staged: newOverlay(0), valueBuffer: make([]byte, 0, maxArenaValueBytes)}
}

// publishWrites copies the staged writes to the active overlay. The caller holds both mutexes.
func (t *transaction) publishWrites() {
	t.publishCopiedWrites()
	for _, first := range t.staged.firstWrites {
		write := t.staged.getNewestWrite(first)
		if !write.isVoid() {
			t.active.replace(first.hash, write)
		}
	}
}

func (t *transaction) resetStaged() {
	t.resetCopiedWrites()
	if len(t.staged.firstWrites) > maxReusedWriteCount {
		t.staged = newOverlay(0)
	} else {
		t.staged.reset()
	}
}

func (t *transaction) Get(key []byte) []byte {
	t.stageCopiedWrites()
	hash := t.hashKey(key)
	value, found := t.staged.findValue(hash, key)
	if found {
		return value
	}
	return t.getPublished(hash, key)
}

// findPublished is overlay.findValue for the active and the flushing overlay.
func (t *transaction) findPublished(hash uint64, key []byte) (value []byte, found bool) {
	value, found = t.active.findValue(hash, key)
	if found {
		return value, true
	}
	return t.flushing.findValue(hash, key)
}

func (t *transaction) getPublished(hash uint64, key []byte) []byte {
	value, found := t.findPublished(hash, key)
	if found {
		return value
	}
	return t.getStored(hash, key)
}

// AvailableBuffer is safe to reuse, because the staged overlay copies each value that fits into it.
func (t *transaction) AvailableBuffer() []byte { return t.valueBuffer }

func (t *transaction) Set(key, value []byte) { t.writeKey(key, value) }

func (t *transaction) Delete(key []byte) { t.writeKey(key, nil) }

func (t *transaction) Scan(start, end []byte, visit visitor) {
	if end != nil && bytes.Compare(start, end) >= 0 {
		return
	}
	t.stageCopiedWrites()
	scanStored := func(visit visitor) bool { return t.scanStored(start, end, visit) }
	scanFlushing := func(visit visitor) bool { return t.flushing.scanRange(start, end, visit, scanStored) }
	scanActive := func(visit visitor) bool { return t.active.scanRange(start, end, visit, scanFlushing) }
	t.staged.scanRange(start, end, visit, scanActive)
}

// minPrefetchCount is the number of lookups that cost more than one scan, which cannot use filters.
const minPrefetchCount = 4

// Prefetch fills the read cache with one scan; see kv.Prefetch. It gives up where keys are sparse.
func (t *transaction) Prefetch(keys [][]byte) {
	p := t.Partition
	// A flush updates the cache for the keys of its overlay, and must not be overtaken.
	keys = slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool {
		hash := p.hashKey(key)
		_, isPublished := t.findPublished(hash, key)
		return isPublished || t.filters.isAbsent(hash, key)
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
