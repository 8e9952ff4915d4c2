package client

import (
	"context"
	"math"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/filestate"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// A thread pool can take a lock in one thread and read the guarded file in another, which does not advance the handle.
// If the locking thread then advances it and overwrites those bytes, the save must not pass for one that has seen
// the newer revision. See journal/read-in-another-thread.md.

const maxRecentReadCount = 64

type handleRead struct {
	start, end uint64
	// sequence is that of the newest lock grant before the read.
	sequence uint64
	// isLocked means that the reading thread held a lock of its own.
	isLocked bool
	// revision is that of the base that the read has returned.
	revision model.Revision
}

// staleRead is a handleRead that has returned bytes of base after grant.
type staleRead struct {
	handleRead
	base  *model.Snapshot
	grant *grant
}

// noteRead belongs to a read of [start, end) by thread. It requires file.mutex, since before the read chose its content.
func (h *Handle) noteRead(thread process.Thread, start, end uint64) {
	guards := &h.client.guards
	if !h.state.IsWritable() || guards.sequence.Load() == h.openSequence || start >= end {
		return
	}
	added := handleRead{start, end, guards.sequence.Load(), guards.hasGrant(thread), h.state.Base().Stat.Revision}
	h.staleReads.SetRange(model.Range[*staleRead]{Start: start, End: end}, nil)
	reads := slices.DeleteFunc(h.recentReads, func(other handleRead) bool { return other == added })
	if len(reads) == maxRecentReadCount {
		if oldest, next := reads[0], &reads[1]; oldest.sequence == next.sequence && oldest.revision == next.revision {
			next.start, next.end, next.isLocked = min(oldest.start, next.start), max(oldest.end, next.end), oldest.isLocked && next.isLocked
		}
		reads = slices.Delete(reads, 0, 1)
	}
	h.recentReads = append(reads, added)
}

// NoteSizeRead follows a GETATTR of thread that returns the size of h, and so shows that no byte follows the end.
// One without hasHandle can also be the permission check of a call such as open, which shows the program nothing.
func (h *Handle) NoteSizeRead(thread process.Thread, hasHandle bool) {
	if h.state.IsWritable() && h.client.guards.sequence.Load() != h.openSequence && thread.IsSameProcess(h.opener) && (hasHandle || thread.MayBeCallingStat()) {
		h.file.mutex.Lock()
		defer h.file.mutex.Unlock()
		_, size := h.state.Content()
		h.noteRead(thread, size, math.MaxUint64)
	}
}

// advanceForGrant advances h at its first use under held, and marks the reads since held that this outdates.
func (h *Handle) advanceForGrant(ctx context.Context, held *grant) error {
	h.operation.Lock()
	defer h.operation.Unlock()
	h.file.mutex.Lock()
	wasLocked, previous := h.isOwnerLocking(), *h.state.Base()
	h.file.mutex.Unlock()
	isPermitted := func(newer *model.Stat) bool { return h.canFollowOtherLock(held.thread, newer) }
	if err := h.prepareOperation(ctx); err != nil {
		return err
	}
	if err := h.fetchAndAdvanceIf(ctx, wasLocked, isPermitted); err != nil {
		return err
	}
	h.markStaleReads(&previous, held)
	return nil
}

// markStaleReads follows the advance of h from previous. It requires h.operation, since before that advance.
func (h *Handle) markStaleReads(previous *model.Snapshot, held *grant) {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	current := &h.state.Base().Stat
	if current.Inode == previous.Stat.Inode && current.Revision == previous.Stat.Revision {
		return
	}
	h.recentReads = slices.DeleteFunc(h.recentReads, func(read handleRead) bool {
		marked := model.Range[*staleRead]{Start: read.start, End: read.end}
		isCurrent := read.revision == current.Revision && current.Inode == previous.Stat.Inode // Another thread can read right after the advance.
		if !isCurrent {
			marked.Value = &staleRead{read, previous, held}
		}
		if read.sequence >= held.firstSequence {
			h.staleReads.SetRange(marked, nil)
		}
		return !isCurrent
	})
}

// checkStaleReads precedes a change of [start, end). If that replaces bytes for which a staleRead has returned
// others, the next save becomes a conflict copy. It requires h.operation.
func (h *Handle) checkStaleReads(start, end uint64) {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	h.checkUnreadAppends(start, end)
	overlaps := slices.Clone(h.staleReads.ListOverlaps(start, end))
	if len(overlaps) == 0 || h.state.IsConflicted() || h.state.IsLocal() {
		return
	}
	h.staleReads.SetRange(model.Range[*staleRead]{Start: start, End: end}, nil)
	current, reader := *h.state.Base(), blockReader{client: h.client, file: h.state.Target()}
	h.file.mutex.Unlock()
	isLostUpdate := slices.ContainsFunc(overlaps, func(overlap model.Range[*staleRead]) bool {
		// The holder of another lock can have read ahead of its own record.
		if read := overlap.Value; read.grant.isRemoved.Load() || read.isLocked && (read.start < start || min(read.end, current.Stat.Size) > end) {
			return false
		}
		differs, _ := reader.compareRange(overlap.Value.base.Extents, current.Extents, max(start, overlap.Start), min(end, overlap.End, current.Stat.Size))
		return differs
	})
	if h.file.mutex.Lock(); isLostUpdate {
		h.state.DisownBase()
	}
}

// checkUnreadAppends makes the next save a conflict copy if a change of [start, end) replaces appends that
// h's user has not read. It requires h.operation and file.mutex, which it can release.
func (h *Handle) checkUnreadAppends(start, end uint64) {
	if !h.state.HasUnreadAppends(start, end) {
		return
	}
	isRace := h.state.WasRead() // Otherwise a logger can empty a shared log when fstat shows that it is large.
	// A record can lie in a hole of the extension, which an export fills with zeros.
	if isTruncation := end == math.MaxUint64; !isTruncation && (!isRace || h.getWriteLock() != filestate.NoLock) {
		unread, extents, reader := h.state.ListUnreadAppends(start, end), h.state.Base().Extents, blockReader{client: h.client, file: h.state.Target()}
		isLocal := h.state.IsLocal()
		h.file.mutex.Unlock()
		isRace = !isLocal && slices.ContainsFunc(unread, func(appended model.Range[bool]) bool {
			differs, _ := reader.compareRange(nil, extents, max(start, appended.Start), min(end, appended.End))
			return differs
		})
		h.file.mutex.Lock()
	}
	if isRace && !h.state.IsConflicted() && !h.state.IsLocal() {
		h.state.DisownBase()
	}
	h.state.RecordReadRange(start, end)
}

// hasDependentSibling reports whether another handle of h's process filestate.Handle.DependsOnReadsOf h. It requires file.mutex.
func (h *Handle) hasDependentSibling() bool {
	return slices.ContainsFunc(h.file.handles, func(other *Handle) bool { return other.opener == h.opener && other.state.DependsOnReadsOf(h.state) })
}

// NeedsExactReads reports whether the reads of h should bypass the page cache, whose read-ahead hides where a program stops.
func (h *Handle) NeedsExactReads() bool {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	return h.hasDependentSibling()
}

// recordReadRange follows a READ request of thread for [start, end). One that fills the page cache includes read-ahead, so only the range
// of the system call counts. If that is unknown, the request counts for h alone, whose mapping writes back whole pages.
func (h *Handle) recordReadRange(thread process.Thread, start, end uint64, fillsPages bool) {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	if !h.state.HasUnreadAppends(start, end) && !h.hasDependentSibling() {
		return
	}
	isExact := !fillsPages
	if inode := h.inodeNumber; fillsPages {
		h.file.mutex.Unlock()
		if callStart, callEnd, isKnown := thread.GetReadRange(inode); isKnown {
			start, end, isExact = max(start, callStart), min(end, callEnd), true
		}
		h.file.mutex.Lock()
	}
	h.state.RecordReadRange(start, end)
	for _, sibling := range h.file.handles {
		if isExact && sibling.opener == h.opener {
			sibling.state.RecordReadOf(h.state, start, end)
		}
	}
}
