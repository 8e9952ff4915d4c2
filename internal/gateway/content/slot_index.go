package content

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const protectedPercent = 80

// slotIndex is a segmented LRU. An entry is protected from its second read on, and only other
// protected entries can displace it, so a scan of any length evicts none. It is safe for concurrent use.
//
// It has no allocation for each entry, because the garbage collector would visit hundreds of thousands of them.
type slotIndex struct {
	mutex   sync.Mutex
	indexes map[rangeHash]int32
	// entries begins with the heads of the three rings.
	entries                                   []indexEntry
	capacityBytes, totalBytes, protectedBytes uint64
	removedSlots                              []slot
}

// The rings. The next entry after a head is the newest.
const (
	probationaryRing int32 = iota
	protectedRing
	unusedRing
	ringCount
)

type indexEntry struct {
	key            rangeHash
	slot           slot
	ring           int32
	previous, next int32
}

// rangeHash stands for an objectRange.
type rangeHash [sha256.Size]byte

func hashRange(key objectRange) rangeHash {
	encoded := wire.Encode(&key.object)
	return sha256.Sum256(binary.AppendUvarint(binary.AppendUvarint(encoded, key.offset), key.length))
}

func newSlotIndex() *slotIndex {
	x := &slotIndex{indexes: map[rangeHash]int32{}}
	for ring := range ringCount {
		x.entries = append(x.entries, indexEntry{previous: ring, next: ring})
	}
	return x
}

func (x *slotIndex) hasKey(key objectRange) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	_, isPresent := x.indexes[hashRange(key)]
	return isPresent
}

// promoteSlot returns the slot of key, and makes it the most recent protected entry.
func (x *slotIndex) promoteSlot(key objectRange) (stored slot, isPresent bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	index, isPresent := x.indexes[hashRange(key)]
	if !isPresent {
		return slot{}, false
	}
	stored = x.entries[index].slot
	x.moveEntry(index, protectedRing)
	x.enforceCapacity()
	return stored, true
}

// addEntry requires that key is absent.
func (x *slotIndex) addEntry(key objectRange, stored slot, isProtected bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	index := x.entries[unusedRing].next
	if index == unusedRing {
		index = int32(len(x.entries))
		x.entries = append(x.entries, indexEntry{ring: unusedRing, previous: index, next: index})
	}
	entry, ring := &x.entries[index], probationaryRing
	entry.key, entry.slot = hashRange(key), stored
	x.indexes[entry.key] = index
	if isProtected {
		ring = protectedRing
	}
	x.moveEntry(index, ring)
	x.enforceCapacity()
}

// removeSlot removes key if it still maps to expected, and reports whether it did.
func (x *slotIndex) removeSlot(key objectRange, expected slot) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	index, isPresent := x.indexes[hashRange(key)]
	if !isPresent || x.entries[index].slot != expected {
		return false
	}
	x.removeEntry(index)
	return true
}

func (x *slotIndex) setCapacity(capacityBytes uint64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.capacityBytes = capacityBytes
	x.enforceCapacity()
}

func (x *slotIndex) getUsage() (totalBytes, capacityBytes uint64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.totalBytes, x.capacityBytes
}

func (x *slotIndex) drainRemovedSlots() (removedSlots []slot) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	removedSlots, x.removedSlots = x.removedSlots, nil
	return removedSlots
}

func (x *slotIndex) enforceCapacity() {
	for x.protectedBytes > x.capacityBytes*protectedPercent/100 {
		x.moveEntry(x.entries[protectedRing].previous, probationaryRing)
	}
	for x.totalBytes > x.capacityBytes {
		x.removeEntry(x.entries[probationaryRing].previous)
	}
}

func (x *slotIndex) removeEntry(index int32) {
	x.removedSlots = append(x.removedSlots, x.entries[index].slot)
	delete(x.indexes, x.entries[index].key)
	x.moveEntry(index, unusedRing)
}

// moveEntry makes the entry at index the newest of ring.
func (x *slotIndex) moveEntry(index, ring int32) {
	entry := &x.entries[index]
	weight := uint64(computeDiskWeight(entry.slot.length))
	if entry.ring != unusedRing {
		x.totalBytes -= weight
	}
	if entry.ring == protectedRing {
		x.protectedBytes -= weight
	}
	if ring != unusedRing {
		x.totalBytes += weight
	}
	if ring == protectedRing {
		x.protectedBytes += weight
	}
	x.entries[entry.previous].next, x.entries[entry.next].previous = entry.next, entry.previous
	entry.ring, entry.previous, entry.next = ring, ring, x.entries[ring].next
	x.entries[entry.next].previous, x.entries[ring].next = index, index
}
