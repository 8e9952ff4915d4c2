package filestate

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// An fstat or its program's own append extends a handle over the appends of other writers. A program that then replaces
// those bytes without reading them still races with their writer. See journal/unread-append.md.

// Beyond maxUnreadRangeCount, the bytes between the unread ranges count as unread too.
const maxUnreadRangeCount = 1024

// savedAppend is a save of O_APPEND writes to baseSize bytes. They have become [start, end).
type savedAppend struct{ baseSize, start, end uint64 }

// appendReads is what the user of a handle knows of revision before an advance.
type appendReads struct {
	revision     model.Revision
	size         uint64
	unread, read model.Ranges[bool]
}

func (h *Handle) getAppendReads() appendReads {
	return appendReads{h.base.Stat.Revision, h.size, h.unreadAppends, h.readAppends}
}

// addUnreadAppends follows an advance from previous. Of the new bytes, the program has written own.
func (h *Handle) addUnreadAppends(previous appendReads, own savedAppend) {
	base := &h.base.Stat
	if !h.isWritable || h.conflictCopy != nil {
		return
	}
	h.unreadAppends, h.readAppends = previous.unread, previous.read
	if base.Revision <= previous.revision {
		return
	}
	if base.AppendBase > previous.revision {
		previous.size, h.readAppends = 0, nil
	}
	if previous.size < base.Size {
		h.unreadAppends.SetRange(model.Range[bool]{Start: previous.size, End: base.Size, Value: true}, nil)
	}
	h.RecordReadRange(own.start, own.end)
	for _, appended := range h.readAppends {
		h.RecordReadRange(appended.Start, appended.End)
	}
	h.readAppends.SetRange(model.Range[bool]{End: base.Size}, nil)
	if unread := h.unreadAppends; len(unread) > maxUnreadRangeCount {
		h.unreadAppends = model.Ranges[bool]{{Start: unread[0].Start, End: unread[len(unread)-1].End, Value: true}}
	}
}

// KeepUnreadAppends precedes the advance of h to newer, which has the latest save of saver, a handle of its own program. The caller
// then calls finishAdvance. If that save only appended, what h has read still lacks the appends of others before it.
func (h *Handle) KeepUnreadAppends(saver *Handle, newer *model.Stat) (finishAdvance func()) {
	if saver.lastAppend == nil || !h.WasRead() || !h.CanExtendTo(newer) {
		return func() {}
	}
	previous, own := h.getAppendReads(), *saver.lastAppend
	return func() { h.addUnreadAppends(previous, own) }
}

// CanFollowAppendOf reports whether h is writable, and newer only appends to it. KeepUnreadAppends does not protect
// the appends of others from a handle that was never read, so newer must then add nothing but the latest save of saver.
func (h *Handle) CanFollowAppendOf(saver *Handle, newer *model.Stat) bool {
	own := saver.lastAppend
	return own != nil && h.mayGainUnreadAppends(newer) && (h.WasRead() || own.start == h.size && own.end == newer.Size)
}

// RecordReadRange records that h's user has read [start, end).
func (h *Handle) RecordReadRange(start, end uint64) {
	if len(h.unreadAppends) > 0 && start < end {
		h.unreadAppends.SetRange(model.Range[bool]{Start: start, End: end}, nil)
	}
}

// HasUnreadAppends reports whether other writers have added bytes in [start, end) that h's user has not read, since
// the last lock or the last rewrite through another handle of its process.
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
