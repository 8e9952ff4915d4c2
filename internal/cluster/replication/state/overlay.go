package state

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"sync"

	"github.com/google/btree"
)

// writeOverheadBytes estimates the memory of a pendingWrite beyond its key and value.
const writeOverheadBytes = 112

// pendingWrite is the newest value of a key in an overlay. A nil value is a deletion.
type pendingWrite struct {
	key   string
	value []byte
	// below says whether the older layers have the key.
	below presence
	// isCopied marks a write of another replica, which this one is unlikely to read.
	isCopied bool
}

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

func compareWrites(a, b sortedWrite) int {
	if a.high != b.high {
		return cmp.Compare(a.high, b.high)
	}
	if a.low != b.low {
		return cmp.Compare(a.low, b.low)
	}
	return strings.Compare(a.key, b.key)
}

// overlay holds writes that are not in the database yet. set excludes all other calls, which may be concurrent.
type overlay struct {
	byKey     map[string]*pendingWrite
	writes    []sortedWrite
	byteCount int64

	// tree holds those of the first indexedCount writes whose first byte, which names a table, a scan has covered.
	// Only a scan extends it, so a follower rarely pays for it.
	treeMutex    sync.Mutex
	tree         *btree.BTreeG[sortedWrite]
	indexedCount int
	isIndexed    [256]bool
}

func newOverlay(expectedCount int) *overlay {
	return &overlay{
		byKey: make(map[string]*pendingWrite, expectedCount),
		tree:  btree.NewG(16, func(a, b sortedWrite) bool { return compareWrites(a, b) < 0 }),
	}
}

func (o *overlay) set(key, value []byte, below presence) undoRecord {
	write := o.byKey[string(key)]
	isNew := write == nil
	if isNew {
		write = &pendingWrite{key: string(key), below: below}
		o.byKey[write.key] = write
		o.writes = append(o.writes, newSortedWrite(write))
		o.byteCount += int64(len(key) + writeOverheadBytes)
	}
	o.byteCount += int64(len(value) - len(write.value))
	undo := undoRecord{write, write.value, isNew}
	write.value = slices.Clip(value)
	return undo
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
	o.indexedCount = len(o.writes)
	return o.tree
}

func (o *overlay) indexWrites(writes []sortedWrite, isSelected *[256]bool) {
	for _, write := range writes {
		if isSelected[write.high>>56] {
			o.tree.ReplaceOrInsert(write)
		}
	}
}

// scanRange calls scanBelow, which scans the same range of the next older layer, and merges its
// pairs with the overlay. Like scanBelow, it returns false if visit has stopped the scan.
func (o *overlay) scanRange(start, end []byte, visit visitor, scanBelow func(visitor) bool) bool {
	cursor := overlayCursor{tree: o.getTree(start, end), end: end}
	cursor.fillPage(string(start))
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
		for len(cursor.page) > 0 && cursor.page[0].key < string(key) {
			if !visitNext() {
				return false
			}
		}
		if len(cursor.page) > 0 && cursor.page[0].key == string(key) {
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

func (c *overlayCursor) fillPage(start string) {
	c.pageLength = min(2*c.pageLength+2, maxPageLength)
	c.tree.AscendGreaterOrEqual(newSortedWrite(&pendingWrite{key: start}), func(write sortedWrite) bool {
		if c.end != nil && write.key >= string(c.end) {
			return false
		}
		c.page = append(c.page, write.pendingWrite)
		return len(c.page) < c.pageLength
	})
}

func (c *overlayCursor) takeNext() *pendingWrite {
	write := c.page[0]
	if c.page = c.page[1:]; len(c.page) == 0 {
		c.fillPage(write.key + "\x00")
	}
	return write
}
