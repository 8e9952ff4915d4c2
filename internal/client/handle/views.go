package handle

import "duplexfs.dev/duplexfs/internal/api/model"

// These serve a front end that cannot see O_APPEND, and cannot change what its callers have cached.

// IsExtension reports whether the only change of h is a write of every byte from the end of its base on.
func (h *Handle) IsExtension() bool {
	end := h.base.Stat.Size
	for _, write := range h.writes {
		if write.Start != end {
			return false
		}
		end = write.End
	}
	return h.HasWrites() && !h.isRewriting && !h.IsTruncated() && end == h.size
}

// MarkAppended makes an extension count as O_APPEND writes, which a save moves to the end of a newer revision.
func (h *Handle) MarkAppended() {
	if h.state == Dirty && h.IsExtension() {
		h.kind, h.isRacing = Appended, false
	}
}

// HasMergedAppend reports whether the last save of h has moved its O_APPEND writes to another offset.
func (h *Handle) HasMergedAppend() bool { return h.IsMerged() && h.ownAppend.end > 0 }

// DivertToCopy makes the next save of the writes of h a conflict copy.
func (h *Handle) DivertToCopy() {
	if h.state == Dirty && h.HasWrites() && h.copy == nil {
		h.isUnfinished = true
	}
}

// MarkLost follows the save of an edit in place that DivertToCopy has preceded.
func (h *Handle) MarkLost() {
	if h.state == Clean && h.copy != nil {
		h.state, h.failure = Lost, ErrEditLost
	}
}

// RequireStage makes the next staging send h, even if it is unchanged.
func (h *Handle) RequireStage() {
	if h.canChange() {
		h.kind, h.state = max(h.kind, Resized), Dirty
	}
	h.isStaged = false
}

// DropBytesBelow makes the base of h read as zeros below offset. Only an append may save h afterwards.
func (h *Handle) DropBytesBelow(offset uint64) {
	if h.state != Saving {
		h.base.Extents, h.isInexact = h.base.Extents.Clip(offset, endOfFile), true
	}
}

// DescribeContent returns what h reads, with its unsaved changes, under the revision of its base.
func (h *Handle) DescribeContent() model.Snapshot {
	content := model.Snapshot{Stat: h.base.Stat, Extents: h.listExtents(0, h.size)}
	content.Stat.Size = h.size
	return content
}
