package state

import (
	"hash/maphash"
	"runtime"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// batchRowBytes is the most that a row needs in a batch, besides its key and value.
const batchRowBytes = keyPrefixBytes + 11

// Partition is the state of one replica. It is safe for concurrent use.
//
// An update runs beside reads. It stages its writes, and excludes reads only while it publishes them.
//
// A flush blocks neither reads nor updates:
//
//  1. The active overlay becomes the immutable flushing overlay.
//  2. Its writes go to the database and the read cache. It hides those keys meanwhile.
//  3. It is dropped, together with the iterators that predate step 2.
type Partition struct {
	store *Store
	id    uint32
	// serial scopes the read cache, so that a reopened partition sees none of its old entries.
	serial         uint64
	lookups, scans iteratorPool
	// seed makes the hashes of each opened partition differ.
	seed    maphash.Seed
	filters keyFilters

	// flushMutex is held throughout a flush, and updateMutex throughout an update. Reads share mutex. They are
	// acquired in that order.
	flushMutex, updateMutex sync.Mutex
	mutex                   sync.RWMutex
	// updateMutex guards updater and nextMetadata.
	reader, updater transaction
	nextMetadata    Metadata
	// The remaining fields change only with updateMutex and mutex held, and closed also with flushMutex.
	closed           bool
	metadata         Metadata
	dirty            bool
	active, flushing *overlay
}

// OpenPartition returns the partition id, whose stored data must correspond to metadata. A new
// partition is stored by its first Flush.
func (s *Store) OpenPartition(id uint32, metadata Metadata) *Partition {
	s.partitionCount.Add(1)
	p := &Partition{
		store:    s,
		id:       id,
		serial:   s.lastSerial.Add(1),
		seed:     maphash.MakeSeed(),
		lookups:  newIteratorPool(s),
		scans:    newIteratorPool(s),
		metadata: metadata,
		dirty:    true,
		active:   newOverlay(0),
	}
	p.reader, p.updater = transaction{Partition: p}, newUpdater(p)
	return p
}

func (p *Partition) hashKey(key []byte) uint64 { return maphash.Bytes(p.seed, key) }

// Read calls read with a consistent view. It returns false, without a call, if the partition is closed.
func (p *Partition) Read(read func(kv.Reader)) bool {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if !p.closed {
		read(&p.reader)
	}
	return !p.closed
}

// Update applies the changes of update atomically. It returns false, without a call, if the
// partition is closed. It waits for a flush only if the overlays have reached twice their limit.
func (p *Partition) Update(update func(kv.Txn, *Metadata)) bool {
	return p.UpdateEach(1, func(_ int, txn kv.Txn, metadata *Metadata) { update(txn, metadata) }, func() {})
}

// UpdateEach is updateCount calls of Update with no read in between. It then calls reveal, which no read overlaps:
// each read either precedes reveal and sees none of the changes, or follows it and sees all.
func (p *Partition) UpdateEach(updateCount int, update func(int, kv.Txn, *Metadata), reveal func()) bool {
	p.updateMutex.Lock()
	if p.closed {
		p.updateMutex.Unlock()
		return false
	}
	txn, bytesBefore := &p.updater, p.active.byteCount
	p.nextMetadata = p.metadata
	for index := range updateCount {
		update(index, txn, &p.nextMetadata)
		txn.discardUndoFrom(0)
	}
	p.mutex.Lock()
	reveal()
	txn.publishWrites()
	p.metadata, p.dirty = p.nextMetadata, true
	p.mutex.Unlock()
	txn.resetStaged()
	ownBytes := p.active.byteCount
	totalBytes := p.store.overlayBytes.Add(ownBytes - bytesBefore)
	p.updateMutex.Unlock()

	switch limit := p.store.config.OverlayBytes; {
	case totalBytes <= limit || ownBytes*p.store.partitionCount.Load() < limit:
	case totalBytes > 2*limit:
		p.Flush()
	case p.store.backgroundFlushCount.Load() > 0 && totalBytes < limit+limit/2:
		// Simultaneous flushes would take every processor. One at a time also spreads the next ones evenly.
	case p.flushMutex.TryLock():
		p.store.backgroundFlushCount.Add(1)
		go func() {
			defer p.store.backgroundFlushCount.Add(-1)
			defer p.flushMutex.Unlock()
			p.flushLocked()
		}()
	}
	return true
}

// Flush moves the overlay into the database. It returns the Metadata.Index that the next Store.Sync
// makes durable, or 0 if the partition is closed. Even an unchanged partition needs a periodic
// Flush, which releases the obsolete files that its reads hold.
func (p *Partition) Flush() uint64 {
	p.flushMutex.Lock()
	defer p.flushMutex.Unlock()
	return p.flushLocked().Index
}

// flushLocked returns the metadata that the database now holds. The caller holds flushMutex.
func (p *Partition) flushLocked() Metadata {
	if p.closed {
		return Metadata{}
	}
	p.mutex.RLock()
	expectedCount := len(p.active.firstWrites)
	p.mutex.RUnlock()
	next := newOverlay(expectedCount * 3 / 4)
	p.lockExclusively()
	flushing, metadata, dirty := p.active, p.metadata, p.dirty
	p.active, p.flushing, p.dirty = next, flushing, false
	p.unlockExclusively()

	if dirty {
		p.writeOverlay(flushing, metadata)
	}

	p.lockExclusively()
	defer p.unlockExclusively()
	p.releaseOverlay(flushing)
	p.flushing = nil
	return metadata
}

// lockExclusively waits for the running update first, since a wait for mutex blocks new reads.
func (p *Partition) lockExclusively() {
	p.updateMutex.Lock()
	p.mutex.Lock()
}

func (p *Partition) unlockExclusively() {
	p.mutex.Unlock()
	p.updateMutex.Unlock()
}

func (p *Partition) writeOverlay(flushing *overlay, metadata Metadata) {
	writes, byteCount := flushing.listSorted(), len(metadata.Replica)+writeOverheadBytes
	for _, sorted := range writes {
		write := flushing.arena.getWrite(sorted.position)
		byteCount += batchRowBytes + len(write.key) + len(write.value)
	}
	batch := p.store.database.NewBatchWithSize(byteCount)
	defer batch.Close()
	p.store.failOnError(batch.Set(makeKey(p.id, sectionMetadata, nil), metadata.encode(), nil))
	storedKey := makeKey(p.id, sectionData, nil)
	for index, sorted := range writes {
		yieldPeriodically(index + 1)
		write := flushing.arena.getWrite(sorted.position)
		storedKey = append(storedKey[:keyPrefixBytes], write.key...)
		hash, key := p.hashKey(write.key), write.key
		switch {
		case write.value != nil:
			p.filters.addFlushedKey(hash, key)
			p.store.failOnError(batch.Set(storedKey, write.value, nil))
		case write.below == presenceUnknown && p.getStored(hash, key) == nil:
			// A short-lived key leaves no tombstone for scans to skip.
			continue
		default:
			p.store.failOnError(batch.Delete(storedKey, nil))
		}
		if write.isCopied {
			p.store.cache.remove(hash)
		} else {
			p.store.cache.put(p.serial, hash, key, write.value)
		}
	}
	p.store.failOnError(batch.Commit(pebble.NoSync))
}

// yieldPeriodically follows each row of background work, which the scheduler would otherwise run for 10 ms.
func yieldPeriodically(rowCount int) {
	if rowCount%rowsPerYield == 0 {
		runtime.Gosched()
	}
}

func (p *Partition) releaseOverlay(released *overlay) {
	p.store.overlayBytes.Add(-released.byteCount)
	p.lookups.closeIdle()
	p.scans.closeIdle()
}

// Close waits for running calls and flushes, and discards the overlay.
func (p *Partition) Close() {
	p.filters.isClosing.Store(true)
	p.filters.buildMutex.Lock()
	defer p.filters.buildMutex.Unlock()
	p.flushMutex.Lock()
	defer p.flushMutex.Unlock()
	p.lockExclusively()
	defer p.unlockExclusively()
	if !p.closed {
		p.store.partitionCount.Add(-1)
		p.releaseOverlay(p.active)
		p.closed, p.active = true, nil
		for index := range p.filters.tables {
			p.replaceFilter(&p.filters.tables[index], nil)
		}
	}
}
