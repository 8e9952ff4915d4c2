package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/google/btree"
)

// keyPrefix is the first 24 bytes of a key, padded with zeros. It spares most comparisons two cache misses.
type keyPrefix [3]uint64

func makeKeyPrefix(key []byte) (prefix keyPrefix) {
	var padded [8 * len(prefix)]byte
	copy(padded[:], key)
	for index := range prefix {
		prefix[index] = binary.BigEndian.Uint64(padded[8*index:])
	}
	return prefix
}

func (p *keyPrefix) compare(other *keyPrefix) int {
	for index := range p {
		if p[index] != other[index] {
			return cmp.Compare(p[index], other[index])
		}
	}
	return 0
}

// sortedWrite is an element of listSorted.
type sortedWrite struct {
	prefix   keyPrefix
	position arenaPosition
}

// listSorted returns the newest write of each key, except the void ones.
func (o *overlay) listSorted() []sortedWrite {
	sorted := make([]sortedWrite, 0, len(o.firstWrites))
	for _, slot := range o.slots {
		if slot.position == 0 {
			continue
		}
		write := o.arena.getWrite(slot.position)
		if !write.isVoid() {
			sorted = append(sorted, sortedWrite{makeKeyPrefix(write.key), slot.position})
		}
	}
	slices.SortFunc(sorted, func(a, b sortedWrite) int {
		order := a.prefix.compare(&b.prefix)
		if order == 0 {
			return bytes.Compare(o.arena.getKey(a.position), o.arena.getKey(b.position))
		}
		return order
	})
	return sorted
}

// indexedKey is a key of an overlay, or the start of a scan.
type indexedKey struct {
	prefix keyPrefix
	key    []byte
	hash   uint32
}

func isKeyBefore(a, b indexedKey) bool {
	order := a.prefix.compare(&b.prefix)
	return order < 0 || order == 0 && bytes.Compare(a.key, b.key) < 0
}

// getTable returns the first byte of key, which names its table.
func getTable(key []byte) byte {
	if len(key) == 0 {
		return 0
	}
	return key[0]
}

// overlayIndex orders the keys of an overlay. Only a scan changes it, so a follower rarely pays for it.
type overlayIndex struct {
	mutex sync.Mutex
	// tree, which is nil before the first scan, holds those of the first indexedCount keys whose table a scan has
	// covered. It omits the keys of void writes, except those in toggled.
	tree         *btree.BTreeG[indexedKey]
	indexedCount int
	isIndexed    [256]bool
	// toggled lists the keys of those tables that have become void, or ceased to be, since the last scan.
	toggled []overlaySlot
}

func (x *overlayIndex) reset() {
	if x.tree != nil {
		x.tree, x.indexedCount, x.isIndexed, x.toggled = nil, 0, [256]bool{}, nil
	}
}

// getTree returns a tree with every key from start to end. It stays as it is until the next set.
func (o *overlay) getTree(start, end []byte) *btree.BTreeG[indexedKey] {
	x := &o.index
	first, last := int(getTable(start)), len(x.isIndexed)-1
	if len(end) > 0 {
		last = int(end[0])
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.tree == nil {
		x.tree = btree.NewG(16, isKeyBefore)
	}
	if slices.Contains(x.isIndexed[first:last+1], false) {
		var isAdded [256]bool
		for table := first; table <= last; table++ {
			isAdded[table], x.isIndexed[table] = !x.isIndexed[table], true
		}
		x.tree = x.tree.Clone() // concurrent scans keep the original
		o.indexKeys(o.firstWrites[:x.indexedCount], &isAdded)
	}
	o.indexKeys(o.firstWrites[x.indexedCount:], &x.isIndexed)
	o.indexKeys(x.toggled, &x.isIndexed)
	x.indexedCount, x.toggled = len(o.firstWrites), x.toggled[:0]
	return x.tree
}

func (o *overlay) indexKeys(writes []overlaySlot, isSelected *[256]bool) {
	for _, earlier := range writes {
		key := o.arena.getKey(earlier.position)
		if !isSelected[getTable(key)] {
			continue
		}
		indexed, newest := indexedKey{makeKeyPrefix(key), key, earlier.hash}, o.getNewestWrite(earlier)
		if newest.isVoid() {
			o.index.tree.Delete(indexed)
		} else {
			o.index.tree.ReplaceOrInsert(indexed)
		}
	}
}

// scanRange calls scanBelow, which scans the same range of the next older layer, and merges its
// pairs with the overlay, which may be nil. Like scanBelow, it returns false if visit has stopped the scan.
func (o *overlay) scanRange(start, end []byte, visit visitor, scanBelow func(visitor) bool) bool {
	if o == nil || len(o.firstWrites) == 0 {
		return scanBelow(visit)
	}
	cursor := overlayCursor{tree: o.getTree(start, end), end: end}
	cursor.fillPage(start)
	if len(cursor.page) == 0 {
		return scanBelow(visit)
	}
	var keyBuffer []byte
	visitNext := func() bool {
		next := cursor.takeNext()
		value, _ := o.findValue(uint64(next.hash), next.key)
		keyBuffer = append(keyBuffer[:0], next.key...)
		return value == nil || visit(keyBuffer, value)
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
	tree       *btree.BTreeG[indexedKey]
	end        []byte
	page       []indexedKey
	pageLength int
}

func (c *overlayCursor) fillPage(start []byte) {
	c.pageLength = min(2*c.pageLength+2, maxPageLength)
	c.tree.AscendGreaterOrEqual(indexedKey{prefix: makeKeyPrefix(start), key: start}, func(next indexedKey) bool {
		if c.end != nil && bytes.Compare(next.key, c.end) >= 0 {
			return false
		}
		c.page = append(c.page, next)
		return len(c.page) < c.pageLength
	})
}

func (c *overlayCursor) takeNext() indexedKey {
	next := c.page[0]
	c.page = c.page[1:]
	if len(c.page) == 0 {
		c.fillPage(append(slices.Clip(next.key), 0))
	}
	return next
}
