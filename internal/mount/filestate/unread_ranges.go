package filestate

import (
	"math"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// The merge of a lock holder's save advances its handle over the ranges of other holders, which its program has not read.
// They count as unread appends do. See journal/unread-append.md.

// KeepUnreadRanges precedes the advance of h that merges the save of saver, which is h or a handle of its program, with those
// of other lock holders. The caller then calls finishAdvance.
func (h *Handle) KeepUnreadRanges(saver *Handle) (finishAdvance func()) {
	if !h.isWritable || !h.WasRead() || saver.lastAppend != nil && saver.lineage == Merged {
		return func() {}
	}
	previous := h.getAppendReads()
	previous.seen = h.listSeenExtents()
	saved, isSaved := saver.base, saver.lineage == Merged
	return func() {
		if h.conflictCopy != nil {
			return
		}
		if h.setAppendReads(previous); h.base.Stat.Revision <= previous.revision {
			return
		}
		for _, extent := range h.base.Extents { // After an export this includes unchanged bytes, which GetSeenExtents identifies.
			if extent.Revision > previous.revision {
				h.unreadAppends.SetRange(model.Range[bool]{Start: extent.Offset, End: extent.End(), Value: true}, nil)
			}
		}
		for _, own := range saved.Extents {
			if isSaved && own.Revision == saver.savedRevision {
				h.recordOwnExtent(own)
			}
		}
		for _, write := range h.ListWrites() {
			h.RecordReadRange(write.Offset, write.End())
		}
		h.limitUnreadRanges()
	}
}

// recordOwnExtent records as read the bytes of own that no later revision can have replaced.
func (h *Handle) recordOwnExtent(own model.Extent) {
	for _, current := range h.base.Extents.Clip(own.Offset, own.End()) {
		if current.Revision <= own.Revision {
			h.RecordReadRange(current.Offset, current.End())
		}
	}
}

// listSeenExtents returns the base, in which each unread range has its earlier content.
func (h *Handle) listSeenExtents() (seen model.Extents) {
	var offset uint64
	for _, unread := range h.unreadAppends {
		seen = append(append(seen, h.base.Extents.Clip(offset, unread.Start)...), h.seenExtents.Clip(unread.Start, unread.End)...)
		offset = unread.End
	}
	return append(seen, h.base.Extents.Clip(offset, math.MaxUint64)...)
}

// GetSeenExtents returns what the ranges of ListUnreadAppends had before a merge made them unread, or nil without such a merge.
func (h *Handle) GetSeenExtents() model.Extents { return h.seenExtents }

// ClearUnreadRanges follows the grant of a lock that covers h.
func (h *Handle) ClearUnreadRanges() { h.unreadAppends, h.seenExtents = nil, nil }
