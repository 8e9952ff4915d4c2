package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/google/btree"
)

// writeOverheadBytes estimates the memory of a pendingWrite beyond its key and value.
const writeOverheadBytes = 128

const (
	minSlotCount     = 16
	maxSlabLength    = 256
	sortedWriteBytes = 24
)

// pendingWrite is the newest value of a key in an overlay. A nil value is a deletion.
type pendingWrite struct {
	key, value []byte
	// hash is that of Partition.hashKey.
	hash uint64
	// writeSetNumber is the last overlay.writeSetCount whose write set has the key.
	writeSetNumber uint32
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

// sortedWrite holds the first 16 bytes of its key inline, which spares many comparisons two cache misses.
type sortedWrite struct {
	high, low uint64
	*pendingWrite
}

func newSortedWrite(write *pendingWrite) sortedWrite {
	var prefix [16]byte
	copy(prefix[:], write.key)
	return sortedWrite{binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:]), write}
}

func (w sortedWrite) getTable() byte { return byte(w.high >> 56) }

func compareWrites(a, b sortedWrite) int {
	if a.high != b.high {
		return cmp.Compare(a.high, b.high)
	}
	if a.low != b.low {
		return cmp.Compare(a.low, b.low)
	}
	return bytes.Compare(a.key, b.key)
}

// overlay holds writes that are not in the database yet. set excludes all other calls, which may be concurrent.
type overlay struct {
	// slots is a hash table with linear probing. Its length is a power of two, and it is at most half full.
	slots []overlaySlot
	// slab has the unused elements of the last allocation of writes.
	slab []pendingWrite
	// recycled has the writes that reset has removed.
	recycled      []*pendingWrite
	keys          arena
	writeSetCount uint32
	writes        []sortedWrite
	byteCount     int64

	// tree holds those of the first indexedCount writes whose first byte, which names a table, a scan has covered.
	// It omits void writes, except those in toggled. Only a scan changes it, so a follower rarely pays for it.
	treeMutex    sync.Mutex
	tree         *btree.BTreeG[sortedWrite]
	indexedCount int
	isIndexed    [256]bool
	// toggled lists the writes of those tables that have become void, or ceased to be, since the last scan.
	toggled []sortedWrite
}

// overlaySlot repeats the hash of write, so that a search reads no other write.
type overlaySlot struct {
	hash  uint64
	write *pendingWrite
}

func newOverlay(expectedCount int) *overlay {
	return &overlay{
		slots:  make([]overlaySlot, max(minSlotCount, 1<<bits.Len(uint(2*expectedCount)))),
		writes: make([]sortedWrite, 0, expectedCount),
		tree:   btree.NewG(16, func(a, b sortedWrite) bool { return compareWrites(a, b) < 0 }),
	}
}

// findSlot returns the slot of key, or the empty one in which it belongs.
func (o *overlay) findSlot(hash uint64, key []byte) *overlaySlot {
	for index := hash; ; index++ {
		slot := &o.slots[index&uint64(len(o.slots)-1)]
		if slot.write == nil || slot.hash == hash && bytes.Equal(slot.write.key, key) {
			return slot
		}
	}
}

// findWrite returns nil if o is nil or lacks key.
func (o *overlay) findWrite(hash uint64, key []byte) *pendingWrite {
	if o == nil {
		return nil
	}
	return o.findSlot(hash, key).write
}

// set copies key and takes ownership of value. The caller adds the memory of values in an arena to byteCount.
func (o *overlay) set(hash uint64, key, value []byte, below presence) undoRecord {
	slot := o.findSlot(hash, key)
	write, isNew := slot.write, slot.write == nil
	if isNew {
		write = o.addWrite(slot, pendingWrite{key: o.keys.copyBytes(key), hash: hash, below: below})
	}
	undo := undoRecord{write, write.value, isNew}
	o.byteCount += countOwnBytes(value) - countOwnBytes(write.value)
	wasVoid := write.isVoid()
	write.value = slices.Clip(value)
	if !isNew && wasVoid != write.isVoid() {
		o.recordToggle(newSortedWrite(write))
	}
	return undo
}

func (o *overlay) recordToggle(write sortedWrite) {
	if o.isIndexed[write.getTable()] {
		o.toggled = append(o.toggled, write)
		o.byteCount += sortedWriteBytes
	}
}

// countOwnBytes returns the memory of value, unless it is in an arena.
func countOwnBytes(value []byte) int64 {
	if len(value) <= maxArenaValueBytes {
		return 0
	}
	return int64(len(value))
}

// reset removes all writes, and keeps their memory for the next ones. No key of o may be in use.
func (o *overlay) reset() {
	for _, write := range o.writes {
		index, mask := write.hash, uint64(len(o.slots)-1)
		for o.slots[index&mask].write != write.pendingWrite {
			index++
		}
		o.slots[index&mask], *write.pendingWrite = overlaySlot{}, pendingWrite{}
		o.recycled = append(o.recycled, write.pendingWrite)
	}
	o.tree.Clear(false)
	o.writes, o.toggled, o.keys.block = o.writes[:0], o.toggled[:0], o.keys.block[:0]
	o.byteCount, o.indexedCount, o.isIndexed = 0, 0, [256]bool{}
}

func (o *overlay) allocateWrite() (write *pendingWrite) {
	if last := len(o.recycled) - 1; last >= 0 {
		write, o.recycled = o.recycled[last], o.recycled[:last]
		return write
	}
	if len(o.slab) == 0 {
		o.slab = make([]pendingWrite, min(len(o.writes)+1, maxSlabLength))
	}
	write, o.slab = &o.slab[0], o.slab[1:]
	return write
}

func (o *overlay) addWrite(slot *overlaySlot, added pendingWrite) *pendingWrite {
	write := o.allocateWrite()
	*write, *slot = added, overlaySlot{added.hash, write}
	o.writes = append(o.writes, newSortedWrite(write))
	o.byteCount += int64(len(write.key) + writeOverheadBytes)
	if 2*len(o.writes) > len(o.slots) {
		o.growSlots()
	}
	return write
}

func (o *overlay) growSlots() {
	grown := make([]overlaySlot, 2*len(o.slots))
	for _, slot := range o.slots {
		if slot.write == nil {
			continue
		}
		index := slot.hash % uint64(len(grown))
		for grown[index].write != nil {
			index = (index + 1) % uint64(len(grown))
		}
		grown[index] = slot
	}
	o.slots = grown
}

func (o *overlay) listSorted() []sortedWrite {
	sorted := slices.Clone(o.writes)
	slices.SortFunc(sorted, compareWrites)
	return sorted
}

// getTree returns a tree with every write from start to end. It stays as it is until the next set.
func (o *overlay) getTree(start, end []byte) *btree.BTreeG[sortedWrite] {
	first, last := 0, len(o.isIndexed)-1
	if len(start) > 0 {
		first = int(start[0])
	}
	if len(end) > 0 {
		last = int(end[0])
	}
	o.treeMutex.Lock()
	defer o.treeMutex.Unlock()
	if slices.Contains(o.isIndexed[first:last+1], false) {
		var isAdded [256]bool
		for table := first; table <= last; table++ {
			isAdded[table], o.isIndexed[table] = !o.isIndexed[table], true
		}
		o.tree = o.tree.Clone() // concurrent scans keep the original
		o.indexWrites(o.writes[:o.indexedCount], &isAdded)
	}
	o.indexWrites(o.writes[o.indexedCount:], &o.isIndexed)
	o.indexWrites(o.toggled, &o.isIndexed)
	o.indexedCount, o.toggled = len(o.writes), o.toggled[:0]
	return o.tree
}

func (o *overlay) indexWrites(writes []sortedWrite, isSelected *[256]bool) {
	for _, write := range writes {
		switch {
		case !isSelected[write.getTable()]:
		case write.isVoid():
			o.tree.Delete(write)
		default:
			o.tree.ReplaceOrInsert(write)
		}
	}
}

// scanRange calls scanBelow, which scans the same range of the next older layer, and merges its
// pairs with the overlay, which may be nil. Like scanBelow, it returns false if visit has stopped the scan.
func (o *overlay) scanRange(start, end []byte, visit visitor, scanBelow func(visitor) bool) bool {
	if o == nil || len(o.writes) == 0 {
		return scanBelow(visit)
	}
	cursor := overlayCursor{tree: o.getTree(start, end), end: end}
	cursor.fillPage(start)
	if len(cursor.page) == 0 {
		return scanBelow(visit)
	}
	var keyBuffer []byte
	visitNext := func() bool {
		write := cursor.takeNext()
		keyBuffer = append(keyBuffer[:0], write.key...)
		return write.value == nil || visit(keyBuffer, write.value)
	}
	proceed := scanBelow(func(key, value []byte) bool {
		for len(cursor.page) > 0 && bytes.Compare(cursor.page[0].key, key) < 0 {
			if !visitNext() {
				return false
			}
		}
		if len(cursor.page) > 0 && bytes.Equal(cursor.page[0].key, key) {
			return visitNext()
		}
		return visit(key, value)
	})
	for proceed && len(cursor.page) > 0 {
		proceed = visitNext()
	}
	return proceed
}

type visitor = func(key, value []byte) bool

const maxPageLength = 256

// overlayCursor reads a range of a tree in pages of growing size. Invariant: page is empty only at the end.
type overlayCursor struct {
	tree       *btree.BTreeG[sortedWrite]
	end        []byte
	page       []*pendingWrite
	pageLength int
}

func (c *overlayCursor) fillPage(start []byte) {
	c.pageLength = min(2*c.pageLength+2, maxPageLength)
	c.tree.AscendGreaterOrEqual(newSortedWrite(&pendingWrite{key: start}), func(write sortedWrite) bool {
		if c.end != nil && bytes.Compare(write.key, c.end) >= 0 {
			return false
		}
		c.page = append(c.page, write.pendingWrite)
		return len(c.page) < c.pageLength
	})
}

func (c *overlayCursor) takeNext() *pendingWrite {
	write := c.page[0]
	if c.page = c.page[1:]; len(c.page) == 0 {
		c.fillPage(append(write.key, 0))
	}
	return write
}
