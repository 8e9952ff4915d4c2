package model

import (
	"slices"
	"sort"
)

// Range gives the bytes [Start, End) a value.
type Range[V comparable] struct {
	Start, End uint64
	Value      V
}

// Ranges maps bytes to values, such as the lock modes of one owner.
//
// Invariant: the ranges are sorted and disjoint, no value is zero, and adjoining ones differ.
type Ranges[V comparable] []Range[V]

func (r Ranges[V]) findOverlaps(start, end uint64) (first, last int) {
	first = sort.Search(len(r), func(index int) bool { return r[index].End > start })
	return first, max(first, sort.Search(len(r), func(index int) bool { return r[index].Start >= end }))
}

// ListOverlaps returns the ranges that share a byte with [start, end).
func (r Ranges[V]) ListOverlaps(start, end uint64) Ranges[V] {
	first, last := r.findOverlaps(start, end)
	return r[first:last]
}

// SetRange stores added, splitting and joining ranges as POSIX does with locks. A zero value clears its
// bytes. observe, if not nil, is called with the change before it is made.
func (r *Ranges[V]) SetRange(added Range[V], observe func(replaced, replacement Ranges[V])) {
	list := *r
	first, last := list.findOverlaps(added.Start, added.End)
	if first > 0 && list[first-1].End == added.Start && list[first-1].Value == added.Value {
		first--
	}
	if last < len(list) && list[last].Start == added.End && list[last].Value == added.Value {
		last++
	}
	var before, after Range[V]
	for _, held := range list[first:last] {
		if held.Value == added.Value {
			added.Start, added.End = min(added.Start, held.Start), max(added.End, held.End)
		}
		if held.Start < added.Start {
			before = Range[V]{held.Start, added.Start, held.Value}
		}
		if added.End < held.End {
			after = Range[V]{added.End, held.End, held.Value}
		}
	}
	var none V
	replacement := slices.DeleteFunc(Ranges[V]{before, added, after}, func(part Range[V]) bool {
		return part.Value == none
	})
	if observe != nil {
		observe(list[first:last], replacement)
	}
	*r = slices.Replace(list, first, last, replacement...)
}
