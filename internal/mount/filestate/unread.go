package filestate

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// A lock or a size query ends emptyDraft, because the program may go on to add bytes, or to replace all of them.
// Whether it has mixed its bytes with content that it has never read is known only at the save.

// MarkEmptied records that the open of h had O_TRUNC.
func (h *Handle) MarkEmptied() { h.wasEmptied, h.isInRewrite = true, true }

// keepUnreadDraft precedes an Advance.
func (h *Handle) keepUnreadDraft() {
	if h.mayReplaceUnread = true; h.conflictCopy != nil {
		h.unreadDraft = nil
	} else if h.unreadDraft == nil && h.hasBaseContent() {
		h.unreadDraft = h.findEmptyDraft()
	}
}

// RecordContentRead records that h's user has read bytes of it that end at end.
func (h *Handle) RecordContentRead(end uint64) {
	if h.showsOtherWriter(&h.base.Stat, end) {
		h.stream = stream{}
	}
	if h.hasRead = true; h.unreadDraft != nil && !h.isOverwritingExtents() {
		h.unreadDraft = nil
	}
}

func (h *Handle) isOverwritingExtents() bool {
	return slices.ContainsFunc(h.ListWrites(), func(write model.Extent) bool { return len(h.base.Extents.Clip(write.Offset, write.End())) > 0 })
}

// SeparateFromUnreadBase precedes a save. It moves the writes of h back to unreadDraft, where they lose their race,
// if they change an object write, or replace saved bytes. After a lock they may replace all of those,
// or any if h has merely created the file.
func (h *Handle) SeparateFromUnreadBase() {
	restored := h.unreadDraft
	if restored == nil || !h.HasWrites() {
		return
	}
	keepsBaseBytes := slices.ContainsFunc(h.extents, func(extent model.Extent) bool { return extent.Revision != unsavedRevision })
	isRace := h.isOverwritingExtents() && (keepsBaseBytes && h.wasEmptied || !h.mayReplaceUnread)
	if !isRace && h.base.Stat.ImportRevision <= restored.base.Stat.Revision {
		return
	}
	for _, write := range h.ListWrites() {
		restored.addWrite(write, h.phase == Appended)
	}
	if h.phase != Appended && h.size != h.base.Stat.Size {
		restored.setSize(h.size)
	}
	restored.modifyTime, restored.isTimeExplicit = h.modifyTime, h.isTimeExplicit
	restored.deferredMask, restored.deferredAttributes, restored.deferredChanges = h.deferredMask, h.deferredAttributes, h.deferredChanges
	h.unreadDraft = nil
	h.replaceDraft(*restored, &h.advanceCounts.Replacements)
}
