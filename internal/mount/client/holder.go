package client

import (
	"slices"
	"sort"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// lockHolder is the host's record of one owner's locks on one file. It is guarded by file.mutex.
type lockHolder struct {
	owner   Owner
	isFlock bool
	lease   *lease
	// The next three describe the latest request.
	handle      *Handle
	description Description
	process     process.Thread
	// ranges lists what the owner was told that it holds. Invariant: they are sorted and disjoint.
	ranges []heldRange
	// isUncertain means that a request timed out, so the gateway may hold more than ranges.
	isUncertain  bool
	isReleasing  bool
	requestCount int
}

type heldRange struct {
	start, end uint64
	mode       model.LockMode
	grant      *grant
}

// findOverlaps returns the bounds of the ranges that share a byte with lock.
func (l *lockHolder) findOverlaps(lock model.Lock) (first, end int) {
	first = sort.Search(len(l.ranges), func(index int) bool { return l.ranges[index].end > lock.Start })
	return first, max(first, sort.Search(len(l.ranges), func(index int) bool { return l.ranges[index].start >= lock.End }))
}

// setRange records lock, which is an unlock if granted is nil, and removes the grants that it ends from guards.
func (l *lockHolder) setRange(lock model.Lock, granted *grant, guards *guardTable) {
	first, end := l.findOverlaps(lock)
	replaced, replacement := l.ranges[first:end], make([]heldRange, 0, 3)
	if first < end && replaced[0].start < lock.Start {
		replacement = append(replacement, heldRange{replaced[0].start, lock.Start, replaced[0].mode, replaced[0].grant})
	}
	if granted != nil {
		replacement = append(replacement, heldRange{lock.Start, lock.End, lock.Mode, granted})
	}
	if last := end - 1; first < end && l.ranges[last].end > lock.End {
		replacement = append(replacement, heldRange{lock.End, l.ranges[last].end, l.ranges[last].mode, l.ranges[last].grant})
	}
	for _, held := range replacement {
		held.grant.rangeCount++
	}
	for _, held := range replaced {
		if granted != nil {
			granted.firstSequence = min(granted.firstSequence, held.grant.firstSequence)
		}
		if held.grant.rangeCount--; held.grant.rangeCount == 0 {
			guards.removeGrant(held.grant)
		}
	}
	l.ranges = slices.Replace(l.ranges, first, end, replacement...)
}

// listWeakened returns, for each thread whose bytes lock unlocks or downgrades, the oldest such grant's sequence.
func (l *lockHolder) listWeakened(lock model.Lock) map[process.Thread]uint64 {
	sequences := map[process.Thread]uint64{}
	first, end := l.findOverlaps(lock)
	for _, held := range l.ranges[first:end] {
		if oldest := sequences[held.grant.thread]; held.mode > lock.Mode && (oldest == 0 || held.grant.firstSequence < oldest) {
			sequences[held.grant.thread] = held.grant.firstSequence
		}
	}
	return sequences
}

func (f *file) findHolder(owner Owner, isFlock bool) *lockHolder {
	for _, holder := range f.holders {
		if holder.owner == owner && holder.isFlock == isFlock && !holder.lease.isFenced() {
			return holder
		}
	}
	return nil
}

func (f *file) dropIdleHolders() {
	f.holders = slices.DeleteFunc(f.holders, func(holder *lockHolder) bool {
		return len(holder.ranges) == 0 && !holder.isUncertain && holder.requestCount == 0
	})
}

// isLocked reports whether a lock was taken through h or by one of its writers.
func (h *Handle) isLocked() bool { return h.isLockedExcept(nil) }

func (h *Handle) isLockedExcept(excluded *lockHolder) bool {
	return slices.ContainsFunc(h.file.holders, func(holder *lockHolder) bool {
		return holder != excluded && len(holder.ranges) > 0 && (holder.handle == h || holder.isWriterOf(h))
	})
}

// isWriterOf reports whether l's owner is a process that has unsaved changes in handle.
func (l *lockHolder) isWriterOf(handle *Handle) bool {
	return slices.ContainsFunc(handle.writers, func(changer writer) bool {
		return changer.owner == l.owner || changer.owner == UnknownOwner && !l.isFlock && changer.process == l.process
	})
}
