package state

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/google/btree"

	"duplexfs.dev/duplexfs/internal/kv"
)

// writeOverheadBytes estimates the memory of a pendingWrite beyond its key and value.
const writeOverheadBytes = 112

// pendingWrite is the newest value of a key in the overlay. A nil value is a deletion.
type pendingWrite struct {
	key   string
	value []byte
	// startedAsSet suggests that the database never held the key.
	startedAsSet bool
}

// sortedWrite holds the first 16 bytes of its key inline, which spares most comparisons two cache misses.
type sortedWrite struct {
	high, low uint64
	*pendingWrite
}

func newSortedWrite(write *pendingWrite) sortedWrite {
	var prefix [16]byte
	copy(prefix[:], write.key)
	return sortedWrite{binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:]), write}
}

func (w sortedWrite) isLess(other sortedWrite) bool {
	if w.high != other.high {
		return w.high < other.high
	}
	if w.low != other.low {
		return w.low < other.low
	}
	return w.key < other.key
}

// Partition is the state of one replica. It is safe for concurrent use.
type Partition struct {
	store *Store
	id    uint32
	// serial scopes the read cache, so that a reopened partition sees none of its old entries.
	serial         uint64
	lookups, scans iteratorPool

	mutex    sync.RWMutex
	closed   bool
	metadata Metadata
	dirty    bool
	// Invariant: writes and sortedWrites hold the same elements.
	writes       map[string]*pendingWrite
	sortedWrites *btree.BTreeG[sortedWrite]
	overlayBytes int64
}

// OpenPartition returns the partition id, whose stored data must correspond to metadata. A new
// partition is stored by its first Flush.
func (s *Store) OpenPartition(id uint32, metadata Metadata) *Partition {
	s.partitionCount.Add(1)
	return &Partition{
		store:        s,
		id:           id,
		serial:       s.lastSerial.Add(1),
		lookups:      newIteratorPool(s),
		scans:        newIteratorPool(s),
		metadata:     metadata,
		dirty:        true,
		writes:       map[string]*pendingWrite{},
		sortedWrites: btree.NewG(16, sortedWrite.isLess),
	}
}

// Read calls read with a consistent view. It returns false, without a call, if the partition is closed.
func (p *Partition) Read(read func(kv.Reader)) bool {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if !p.closed {
		read((*transaction)(p))
	}
	return !p.closed
}

// Update applies the changes of update atomically. It returns false, without a call, if the partition is closed.
func (p *Partition) Update(update func(kv.Txn, *Metadata)) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.closed {
		return false
	}
	bytesBefore := p.overlayBytes
	update((*transaction)(p), &p.metadata)
	p.dirty = true
	totalBytes := p.store.overlayBytes.Add(p.overlayBytes - bytesBefore)
	if totalBytes > p.store.config.OverlayBytes && p.overlayBytes*p.store.partitionCount.Load() >= p.store.config.OverlayBytes {
		p.flushLocked()
	}
	return true
}

// Flush moves the overlay into the database. It returns the Metadata.Index that the next Store.Sync
// makes durable, or 0 if the partition is closed. Even an unchanged partition needs a periodic
// Flush, which releases the obsolete files that its reads hold.
func (p *Partition) Flush() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.closed {
		return 0
	}
	if p.dirty {
		p.flushLocked()
	}
	p.closeIterators()
	return p.metadata.Index
}

// Close waits for running calls and discards the overlay.
func (p *Partition) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.closed {
		p.closed = true
		p.store.partitionCount.Add(-1)
		p.clearOverlay()
	}
}

func (p *Partition) flushLocked() {
	batch := p.store.database.NewBatchWithSize(int(p.overlayBytes) + len(p.metadata.Replica) + writeOverheadBytes)
	defer batch.Close()
	p.store.failOnError(batch.Set(makeKey(p.id, sectionMetadata, nil), p.metadata.encode(), nil))
	storedKey := makeKey(p.id, sectionData, nil)
	p.sortedWrites.Ascend(func(write sortedWrite) bool {
		storedKey = append(storedKey[:keyPrefixBytes], write.key...)
		key := storedKey[keyPrefixBytes:]
		switch {
		case write.value != nil:
			p.store.failOnError(batch.Set(storedKey, write.value, nil))
		case write.startedAsSet && p.getStored(key) == nil:
			// A short-lived key leaves no tombstone for scans to skip.
			return true
		default:
			p.store.failOnError(batch.Delete(storedKey, nil))
		}
		p.store.cache.put(p.serial, key, write.value)
		return true
	})
	p.store.failOnError(batch.Commit(pebble.NoSync))
	p.clearOverlay()
}

func (p *Partition) closeIterators() {
	p.lookups.closeIdle()
	p.scans.closeIdle()
}

func (p *Partition) clearOverlay() {
	p.closeIterators()
	p.writes = make(map[string]*pendingWrite, len(p.writes)/2)
	p.sortedWrites.Clear(false)
	p.store.overlayBytes.Add(-p.overlayBytes)
	p.overlayBytes, p.dirty = 0, false
}

// getStored returns the value of key below the overlay.
func (p *Partition) getStored(key []byte) []byte {
	if value, found := p.store.cache.get(p.serial, key); found {
		return value
	}
	var value []byte
	iterator := p.lookups.acquire(p.id)
	if iterator.SeekPrefixGE(makeKey(p.id, sectionData, key)) {
		value = p.store.copyValue(iterator)
	}
	p.lookups.release(iterator)
	p.store.cache.put(p.serial, key, value)
	return value
}

func (s *Store) copyValue(iterator *pebble.Iterator) []byte {
	value, err := iterator.ValueAndErr()
	s.failOnError(err)
	return bytes.Clone(value)
}

// transaction is a Partition whose mutex is held. It implements kv.Txn.
type transaction Partition

func (t *transaction) Get(key []byte) []byte {
	if write := t.writes[string(key)]; write != nil {
		return write.value
	}
	return (*Partition)(t).getStored(key)
}

func (t *transaction) Set(key, value []byte) {
	write := t.writes[string(key)]
	if write == nil {
		write = &pendingWrite{key: string(key), startedAsSet: value != nil}
		t.writes[write.key] = write
		t.sortedWrites.ReplaceOrInsert(newSortedWrite(write))
		t.overlayBytes += int64(len(key) + writeOverheadBytes)
	}
	t.overlayBytes += int64(len(value) - len(write.value))
	write.value = value[:len(value):len(value)]
}

func (t *transaction) Delete(key []byte) { t.Set(key, nil) }

func (t *transaction) Scan(start, end []byte, visit func(key, value []byte) bool) {
	var upperBound []byte
	switch {
	case end == nil:
		upperBound = makeKey(t.id, sectionEnd, nil)
	case bytes.Compare(start, end) < 0:
		upperBound = makeKey(t.id, sectionData, end)
	default:
		return
	}
	iterator := t.scans.acquire(t.id)
	defer t.scans.release(iterator)
	iterator.SetBounds(makeKey(t.id, sectionData, start), upperBound)
	iterator.First()

	// visitStoredBefore stops at the key of limit, and skips the stored value that limit replaces.
	visitStoredBefore := func(limit *pendingWrite) bool {
		for ; iterator.Valid(); iterator.Next() {
			key := iterator.Key()[keyPrefixBytes:]
			if limit != nil && string(key) >= limit.key {
				if string(key) == limit.key {
					continue
				}
				break
			}
			if !visit(key, t.store.copyValue(iterator)) {
				return false
			}
		}
		t.store.failOnError(iterator.Error())
		return true
	}
	proceed := true
	var keyBuffer []byte
	t.sortedWrites.AscendGreaterOrEqual(newSortedWrite(&pendingWrite{key: string(start)}), func(write sortedWrite) bool {
		if end != nil && write.key >= string(end) {
			return false
		}
		keyBuffer = append(keyBuffer[:0], write.key...)
		proceed = visitStoredBefore(write.pendingWrite) && (write.value == nil || visit(keyBuffer, write.value))
		return proceed
	})
	if proceed {
		visitStoredBefore(nil)
	}
}
