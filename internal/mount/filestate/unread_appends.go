package filestate

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// An fstat extends a handle over the appends of other writers. A program that then replaces
// those bytes without reading them still races with their writer. See journal/unread-append.md.

// RecordReadRange records that h's user has read [start, end).
func (h *Handle) RecordReadRange(start, end uint64) {
	if len(h.unreadAppends) > 0 && start < end {
		h.unreadAppends.SetRange(model.Range[bool]{Start: start, End: end}, nil)
	}
}

// HasUnreadAppends reports whether ExtendTo has added bytes in [start, end) that h's user has not read, since
// the last lock or the last save of another handle of its process.
func (h *Handle) HasUnreadAppends(start, end uint64) bool {
	return len(h.unreadAppends.ListOverlaps(start, end)) > 0
}

// ListUnreadAppends returns the ranges for which HasUnreadAppends holds, in a new list.
func (h *Handle) ListUnreadAppends(start, end uint64) model.Ranges[bool] {
	return slices.Clone(h.unreadAppends.ListOverlaps(start, end))
}

// RecordEndRead records that a read has shown h's user the end of the file.
func (h *Handle) RecordEndRead() { h.hasReadEnd = true }

// WasRead reports whether h's user has read a byte, or the end of the file.
func (h *Handle) WasRead() bool { return h.hasRead || h.hasReadEnd }

// DependsOnReadsOf reports whether what h's process reads through reader can decide whether a later change of h loses a race.
func (h *Handle) DependsOnReadsOf(reader *Handle) bool {
	if reader == h || reader.conflictCopy != nil || reader.IsDirty() || reader.base.Stat.Revision < h.base.Stat.Revision {
		return false
	}
	return len(h.unreadAppends) > 0 || h.mayGainUnreadAppends(&reader.base.Stat) || h.stream.end > 0 && reader.base.Stat.Revision > h.getStreamRevision()
}

func (h *Handle) mayGainUnreadAppends(newer *model.Stat) bool {
	return h.isWritable && h.CanExtendTo(newer)
}

// RecordReadOf records that h's process has read [start, end) through reader.
func (h *Handle) RecordReadOf(reader *Handle, start, end uint64) {
	revision := &reader.base.Stat
	if start >= end || !h.DependsOnReadsOf(reader) {
		return
	}
	if revision.Revision > h.getStreamRevision() && h.showsOtherWriter(revision, end) {
		h.stream.readRevision = max(h.stream.readRevision, revision.Revision)
	}
	if h.RecordReadRange(start, end); h.mayGainUnreadAppends(revision) && end > h.size {
		h.readAppends.SetRange(model.Range[bool]{Start: max(start, h.size), End: end, Value: true}, nil)
	}
}
