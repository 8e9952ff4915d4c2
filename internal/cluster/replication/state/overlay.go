package state

import (
	"bytes"
	"math/bits"
)

const (
	// writeOverheadBytes estimates the memory of a key in the hash table, the list and the tree of an overlay.
	writeOverheadBytes = 64
	minSlotCount       = 16
)

// pendingWrite is a value of a key in an overlay. A nil value is a deletion.
type pendingWrite struct {
	key, value []byte
	// below says whether the older layers have the key.
	below presence
	// isCopied marks a write of another replica, which this one is unlikely to read.
	isCopied bool
}

// isVoid reports whether w deletes a key that no older layer has, such as that of a released lock.
func (w *pendingWrite) isVoid() bool { return w.value == nil && w.below == presenceAbsent }

type presence uint8

const (
	presenceUnknown presence = iota
	presenceAbsent
	// presenceLikely is safe for any key: at worst, a needless tombstone is written.
	presenceLikely
)

// overlay holds writes that are not in the database yet. set excludes all other calls, which may be concurrent.
//
// A busy node has hundreds of thousands of such writes. They have no pointers, so the garbage collector skips them, and
// a search touches two cache lines.
type overlay struct {
	arena arena
	// slots is a hash table of the newest writes, with linear probing. Its length is a power of two, and it is at most
	// half full.
	slots []overlaySlot
	// firstWrites has one element for each key.
	firstWrites []overlaySlot
	byteCount   int64
	index       overlayIndex
}

// overlaySlot has the low bits of the Partition.hashKey of a write, so that a search reads no other write.
type overlaySlot struct {
	hash     uint32
	position arenaPosition
}

// undoRecord reverts one write.
type undoRecord struct {
	write overlaySlot
	// previous is the write that the overlay had for the key, or 0.
	previous arenaPosition
}

func newOverlay(expectedCount int) *overlay {
	return &overlay{
		slots:       make([]overlaySlot, max(minSlotCount, 1<<bits.Len(uint(2*expectedCount)))),
		firstWrites: make([]overlaySlot, 0, expectedCount),
	}
}

// findSlot returns the slot of key, or the empty one in which it belongs.
func (o *overlay) findSlot(hash uint32, key []byte) *overlaySlot {
	for index := hash; ; index++ {
		slot := &o.slots[index&uint32(len(o.slots)-1)]
		if slot.position == 0 || slot.hash == hash && bytes.Equal(o.arena.getKey(slot.position), key) {
			return slot
		}
	}
}

// findValue returns nil and true for a deleted key. o may be nil.
func (o *overlay) findValue(hash uint64, key []byte) (value []byte, found bool) {
	if o == nil {
		return nil, false
	}
	position := o.findSlot(uint32(hash), key).position
	if position == 0 {
		return nil, false
	}
	return o.arena.getWrite(position).value, true
}

// getNewestWrite returns the write that has replaced any earlier one, or that one itself.
func (o *overlay) getNewestWrite(earlier overlaySlot) pendingWrite {
	return o.arena.getWrite(o.findSlot(earlier.hash, o.arena.getKey(earlier.position)).position)
}

// set adds write, as arena.addWrite does. Only the first write of a key decides its below.
func (o *overlay) set(hash uint32, write pendingWrite) undoRecord {
	slot := o.findSlot(hash, write.key)
	previous, isToggled := slot.position, false
	if previous != 0 {
		replaced := o.arena.getWrite(previous)
		write.below = replaced.below
		isToggled = replaced.isVoid() != write.isVoid()
	}
	position, byteCount := o.arena.addWrite(write)
	added := overlaySlot{hash, position}
	*slot, o.byteCount = added, o.byteCount+int64(byteCount)
	if previous == 0 {
		o.addKey(added)
	} else if isToggled && o.index.isIndexed[getTable(write.key)] {
		o.index.toggled = append(o.index.toggled, added)
	}
	return undoRecord{added, previous}
}

// replace is set for a write that is never undone. It frees the large value that the key had.
func (o *overlay) replace(hash uint32, write pendingWrite) {
	previous := o.set(hash, write).previous
	if previous != 0 {
		o.byteCount -= int64(o.arena.releaseLargeValue(previous))
	}
}

func (o *overlay) addKey(added overlaySlot) {
	o.firstWrites, o.byteCount = append(o.firstWrites, added), o.byteCount+writeOverheadBytes
	if 2*len(o.firstWrites) <= len(o.slots) {
		return
	}
	grown := make([]overlaySlot, 2*len(o.slots))
	for _, slot := range o.slots {
		if slot.position != 0 {
			insertSlot(grown, slot)
		}
	}
	o.slots = grown
}

// insertSlot adds a key that slots lacks.
func insertSlot(slots []overlaySlot, added overlaySlot) {
	index, mask := added.hash, uint32(len(slots)-1)
	for slots[index&mask].position != 0 {
		index++
	}
	slots[index&mask] = added
}

// undoWrite reverts the last write that is still in effect.
func (o *overlay) undoWrite(undo undoRecord) {
	o.index.reset()
	index, mask := undo.write.hash, uint32(len(o.slots)-1)
	for o.slots[index&mask] != undo.write {
		index++
	}
	o.slots[index&mask].position = undo.previous
	if undo.previous != 0 {
		return
	}
	o.firstWrites = o.firstWrites[:len(o.firstWrites)-1]
	for index++; o.slots[index&mask].position != 0; index++ { // The search for these can pass the emptied slot.
		moved := o.slots[index&mask]
		o.slots[index&mask] = overlaySlot{}
		insertSlot(o.slots, moved)
	}
}

// reset removes all writes, and keeps the hash table for the next ones.
func (o *overlay) reset() {
	mask := uint32(len(o.slots) - 1)
	for _, first := range o.firstWrites {
		for index := first.hash; o.slots[index&mask].position != 0; index++ {
			o.slots[index&mask] = overlaySlot{}
		}
	}
	o.firstWrites, o.byteCount = o.firstWrites[:0], 0
	o.arena.reset()
	o.index.reset()
}
