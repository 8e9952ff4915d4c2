// Package reads owns the table of what each actor on a host has read. A gateway uses its protocol.LastRead to decide
// whether a removal or a replacement may destroy content. The package does no I/O and reads no clock.
package reads

import (
	"cmp"
	"maps"
	"slices"
	"sync"
)

// Actor identifies a process, or whatever else a front end attributes calls to.
type Actor uint64

const (
	// DefaultCapacity holds the reads of about 500,000 files in at most 80 MiB.
	DefaultCapacity = 1 << 21
	// segmentsPerTable makes one eviction drop at most that fraction of a full table.
	segmentsPerTable = 16
	// actorCost is the fixed memory of an actor, in entries.
	actorCost = 16
)

// Table is safe for concurrent use. When it is full, it drops the oldest entries of the actor that has the most,
// so that a scan of a large tree does not make it forget the document in an editor. The zero value is an empty
// table with DefaultCapacity.
type Table struct {
	capacity int

	mutex  sync.Mutex
	actors map[Actor]*actorEntries
	// Invariant: usedCount is the sum of entryCount and actorCost over actors, and at most capacity.
	usedCount int
	// hasDroppedActor means that the table has had no room for an actor, so any actor can have lost entries.
	hasDroppedActor bool
}

// actorEntries maps the keys of one actor to their values. Its methods accept a nil receiver.
type actorEntries struct {
	// segments is ordered from oldest to newest. The newest value of a key counts.
	segments     []map[key]uint64
	entryCount   int
	hasForgotten bool
}

// NewTable returns a table of at most capacity entries. The read of a file takes four.
func NewTable(capacity int) *Table {
	return &Table{capacity: capacity}
}

// ListActors returns the actors that the table knows, so that the caller can remove those that have ended.
func (t *Table) ListActors() []Actor {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Keys(t.actors))
}

// RemoveActor follows the end of actor. Its id may then be reused.
func (t *Table) RemoveActor(actor Actor) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deleteActor(actor)
}

func (t *Table) deleteActor(actor Actor) {
	entries := t.actors[actor]
	if entries != nil {
		t.usedCount -= actorCost + entries.entryCount
		delete(t.actors, actor)
	}
}

func (e *actorEntries) getValue(entryKey key) (value uint64, exists bool) {
	if e == nil {
		return 0, false
	}
	for _, segment := range slices.Backward(e.segments) {
		value, exists = segment[entryKey]
		if exists {
			break
		}
	}
	return value, exists
}

func (t *Table) setValue(actor Actor, entryKey key, value uint64) {
	if t.actors == nil {
		t.actors, t.capacity = map[Actor]*actorEntries{}, cmp.Or(t.capacity, DefaultCapacity)
	}
	entries := t.actors[actor]
	if entries == nil {
		entries = &actorEntries{}
		t.actors[actor] = entries
		t.usedCount += actorCost
	}
	if len(entries.segments) == 0 || len(entries.segments[len(entries.segments)-1]) >= t.capacity/segmentsPerTable {
		entries.segments = append(entries.segments, map[key]uint64{})
	}
	newest := entries.segments[len(entries.segments)-1]
	previousCount := len(newest)
	newest[entryKey] = value
	entries.entryCount += len(newest) - previousCount
	t.usedCount += len(newest) - previousCount
	for t.usedCount > t.capacity {
		t.evictSegment()
	}
}

// raiseValue is setValue that keeps a greater value.
func (t *Table) raiseValue(actor Actor, entryKey key, value uint64) {
	previous, _ := t.actors[actor].getValue(entryKey)
	t.setValue(actor, entryKey, max(previous, value))
}

// evictSegment drops the oldest segment of the actor with the most entries, or that actor if it has none.
func (t *Table) evictSegment() {
	var largestActor Actor
	var largest *actorEntries
	for actor, entries := range t.actors {
		if largest == nil || entries.entryCount > largest.entryCount {
			largestActor, largest = actor, entries
		}
	}
	if largest.entryCount == 0 {
		t.deleteActor(largestActor)
		t.hasDroppedActor = true
		return
	}
	largest.entryCount -= len(largest.segments[0])
	t.usedCount -= len(largest.segments[0])
	largest.segments, largest.hasForgotten = slices.Delete(largest.segments, 0, 1), true
}
