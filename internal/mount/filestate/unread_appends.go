package filestate

import "duplexfs.dev/duplexfs/internal/api/model"

// An fstat extends a handle over the appends of other writers. A program that has read the file before, and then replaces
// those bytes without reading them, still races with their writer. See journal/unread-append.md.

// RecordReadRange records that h's user has read [start, end).
func (h *Handle) RecordReadRange(start, end uint64) {
	if len(h.unreadAppends) > 0 {
		h.unreadAppends.SetRange(model.Range[bool]{Start: start, End: end}, nil)
	}
}

// HasUnreadAppends reports whether ExtendTo has added bytes in [start, end) that h's user has not read, since
// the last lock or the last save of another handle of its process.
func (h *Handle) HasUnreadAppends(start, end uint64) bool {
	return len(h.unreadAppends.ListOverlaps(start, end)) > 0
}
