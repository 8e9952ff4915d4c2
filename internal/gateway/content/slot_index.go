package content

import (
	"container/list"
	"sync"
)

const protectedPercent = 80

// slotIndex is a segmented LRU. An entry is protected from its second read on, and only other
// protected entries can displace it, so a scan of any length evicts none. It is safe for concurrent use.
type slotIndex struct {
	mutex                                     sync.Mutex
	elements                                  map[objectRange]*list.Element
	probationary, protected                   list.List
	capacityBytes, totalBytes, protectedBytes uint64
	removedSlots                              []slot
}

type indexEntry struct {
	key         objectRange
	slot        slot
	isProtected bool
}

func (x *slotIndex) hasKey(key objectRange) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.elements[key] != nil
}

// promoteSlot returns the slot of key, and makes it the most recent protected entry.
func (x *slotIndex) promoteSlot(key objectRange) (stored slot, isPresent bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.elements[key] == nil {
		return slot{}, false
	}
	entry := x.unlinkEntry(x.elements[key])
	entry.isProtected = true
	x.linkEntry(entry)
	x.enforceCapacity()
	return entry.slot, true
}

// addEntry requires that entry.key is absent.
func (x *slotIndex) addEntry(entry indexEntry) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.linkEntry(entry)
	x.enforceCapacity()
}

// removeSlot removes key if it still maps to expected, and reports whether it did.
func (x *slotIndex) removeSlot(key objectRange, expected slot) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	element := x.elements[key]
	if element == nil || element.Value.(indexEntry).slot != expected {
		return false
	}
	x.removedSlots = append(x.removedSlots, x.unlinkEntry(element).slot)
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
		entry := x.unlinkEntry(x.protected.Back())
		entry.isProtected = false
		x.linkEntry(entry)
	}
	for x.totalBytes > x.capacityBytes {
		x.removedSlots = append(x.removedSlots, x.unlinkEntry(x.probationary.Back()).slot)
	}
}

func (x *slotIndex) linkEntry(entry indexEntry) {
	segment, weight := &x.probationary, uint64(computeDiskWeight(entry.slot.length))
	if x.totalBytes += weight; entry.isProtected {
		segment = &x.protected
		x.protectedBytes += weight
	}
	x.elements[entry.key] = segment.PushFront(entry)
}

func (x *slotIndex) unlinkEntry(element *list.Element) indexEntry {
	entry := element.Value.(indexEntry)
	segment, weight := &x.probationary, uint64(computeDiskWeight(entry.slot.length))
	if x.totalBytes -= weight; entry.isProtected {
		segment = &x.protected
		x.protectedBytes -= weight
	}
	segment.Remove(element)
	delete(x.elements, entry.key)
	return entry
}
