package model

import (
	"slices"
	"sort"
)

// LockRanges lists the locks of one owner on one file.
//
// Invariant: they are sorted and disjoint, and adjoining ones differ in mode.
type LockRanges []Lock

// findTouching returns the indexes [first, last) of the locks that overlap or adjoin lock.
func (r LockRanges) findTouching(lock Lock) (first, last int) {
	first = sort.Search(len(r), func(index int) bool { return r[index].End >= lock.Start })
	last = sort.Search(len(r), func(index int) bool { return r[index].Start > lock.End })
	return first, max(first, last)
}

// SetRange gives the range of lock its mode, splitting and joining as POSIX does.
func (r *LockRanges) SetRange(lock Lock) {
	first, last := r.findTouching(lock)
	before, joined, after := Lock{}, lock, Lock{}
	for _, held := range (*r)[first:last] {
		if held.Mode == lock.Mode {
			joined.Start, joined.End = min(joined.Start, held.Start), max(joined.End, held.End)
			continue
		}
		if held.Start < lock.Start {
			before, before.End = held, lock.Start
		}
		if lock.End < held.End {
			after, after.Start = held, lock.End
		}
	}
	*r = slices.Replace(*r, first, last, slices.DeleteFunc([]Lock{before, joined, after}, func(part Lock) bool { return part.Mode == LockNone })...)
}

// IsWeakenedBy reports whether lock unlocks or downgrades a byte.
func (r LockRanges) IsWeakenedBy(lock Lock) bool {
	first, last := r.findTouching(lock)
	return slices.ContainsFunc(r[first:last], func(held Lock) bool {
		return held.Mode > lock.Mode && held.Start < lock.End && lock.Start < held.End
	})
}
