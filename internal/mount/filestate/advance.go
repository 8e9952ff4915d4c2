package filestate

import (
	"cmp"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// IsAt reports whether an Advance to revision would have no effect.
func (h *Handle) IsAt(revision model.Revision) bool {
	return h.isAttached() && h.base.Stat.Revision >= revision && !h.hasFrozenPreview() && h.emptyDraft == nil && !h.hasLostSnapshot
}

// CanExtendTo reports whether newer has every byte that h has shown.
func (h *Handle) CanExtendTo(newer *model.Stat) bool {
	revision := h.base.Stat.Revision
	return h.hasBaseContent() && h.isAttached() && h.preview == nil && newer.Revision > revision && newer.AppendBase <= revision
}

// ExtendTo moves h to newer if that only appends to its base.
func (h *Handle) ExtendTo(newer *model.Snapshot) {
	if !h.CanExtendTo(&newer.Stat) {
		return
	}
	previous := h.getAppendReads()
	h.replaceEmptyDraft(newer, &h.advanceCounts.Extensions)
	h.addUnreadAppends(previous, savedAppend{})
	h.hasForeignExtension, h.unreadDraft = h.emptyDraft != nil, cmp.Or(h.unreadDraft, h.emptyDraft)
	h.mayReplaceUnread = false
}

// replaceEmptyDraft is replaceDraft that keeps a create or a truncation to 0 for restoreEmptyDraft.
func (h *Handle) replaceEmptyDraft(newer *model.Snapshot, counter *uint64) {
	emptyDraft := h.findEmptyDraft()
	h.replaceDraft(newDraft(*newer), counter)
	h.emptyDraft = emptyDraft
}

// findEmptyDraft requires that h has no writes. It returns nil if its user does not expect an empty file.
func (h *Handle) findEmptyDraft() *draft {
	if (h.phase != Clean || h.wasTouched) && h.retained == 0 && !h.isTouchSettled {
		return new(h.draft)
	}
	return h.emptyDraft
}

// restoreEmptyDraft precedes a change at offset. A program that has created or truncated the file, and
// has not read what was saved since, races with those bytes and must not be mixed with them.
func (h *Handle) restoreEmptyDraft(offset uint64) {
	if h.emptyDraft != nil && offset < h.size {
		h.replaceDraft(*h.emptyDraft, &h.advanceCounts.Replacements)
	}
	h.emptyDraft, h.hasForeignExtension = nil, false
}

// AdvanceOptions describes the circumstances of an Advance.
type AdvanceOptions struct {
	// WasLocked means that the handle's owner already held a lock on the file.
	WasLocked bool
	// HidesChanges means that a byte of ListOverlaps differs between the base and the newer revision.
	HidesChanges bool
}

// Advance moves h and its changes to newer, the newest revision when a lock was granted or a save
// was merged. It stays behind if its next save could then replace bytes that its user has not seen.
func (h *Handle) Advance(newer *model.Snapshot, options AdvanceOptions) {
	if own := h.lastAppend; own != nil && options.WasLocked && (h.lineage == Merged || h.HasDeferredMerge()) {
		previous := h.getAppendReads()
		previous.size = min(previous.size, own.baseSize)
		defer h.addUnreadAppends(previous, *own)
	}
	h.keepUnreadDraft()
	h.unreadAppends = nil
	h.hasLostSnapshot = h.hasLostSnapshot && h.lineage == Merged
	if h.emptyDraft = nil; h.lineage == Merged || h.lineage == Deferred {
		h.lineage = Diverged
	}
	if !h.isAttached() { // The cases below change the lineage before the draft.
		h.keepStream()
	}
	switch base := &h.base.Stat; {
	case newer.Stat.Inode == h.file.Ref.Inode && newer.Stat.CreationRevision != h.creationRevision:
	case h.conflictCopy != nil:
		if !options.WasLocked && !h.IsDirty() && newer.Stat.Inode == h.file.Ref.Inode {
			h.conflictCopy, h.lineage = nil, Exact
			h.replaceDraft(newDraft(*newer), &h.advanceCounts.Replacements)
		}
	case newer.Stat.Revision == base.Revision && h.hasFrozenPreview():
		h.EndPreview()
	case newer.Stat.Revision <= base.Revision, h.isDisowned && h.IsDirty():
	case newer.Stat.HasImportedBytesAfter(base.Revision) && (options.WasLocked || !h.hasBaseContent()):
	case options.HidesChanges, h.HasWrites() && h.isTruncated():
	default:
		rebased := h.rebaseOnto(*newer)
		rebased.isOvertaken = h.isTruncated() && (h.isOvertaken || hasWritesAfter(newer.Extents.Clip(h.retained, newer.Stat.Size), base.Revision))
		h.lineage = Exact
		h.replaceDraft(rebased, &h.advanceCounts.Replacements)
	}
}

// DisownBase precedes a change whose author has read an older revision than the base. Under the previous
// revision number, and without a merge, the next save becomes a conflict copy.
func (h *Handle) DisownBase() {
	if h.isAttached() && h.base.Stat.Revision > 0 {
		h.base.Stat.Revision--
		h.lineage = Diverged
	}
	h.isDisowned = true
}

func hasWritesAfter(extents model.Extents, revision model.Revision) bool {
	return slices.ContainsFunc(extents, func(saved model.Extent) bool { return saved.Revision > revision })
}

// DropOvertakenTruncation precedes a save. A truncation alone never beats written bytes, even after an advance over them.
func (h *Handle) DropOvertakenTruncation() {
	if h.isOvertaken {
		h.replaceDraft(newDraft(h.base), &h.advanceCounts.Replacements)
	}
}

// FollowMerge moves a writable handle without changes to newer, into which a save of its process was merged.
func (h *Handle) FollowMerge(newer *model.Snapshot) {
	if h.isWritable && h.hasBaseContent() && (h.isAttached() || h.lineage == Deferred) && newer.Stat.Inode == h.file.Ref.Inode {
		emptyDraft := h.findEmptyDraft()
		h.endStreamAt(&newer.Stat)
		h.Advance(newer, AdvanceOptions{})
		if h.phase == Clean {
			h.emptyDraft = emptyDraft
		}
	}
}

// RecordExtents takes another description of a revision. After an export, that frees chunks and inline bytes.
func (h *Handle) RecordExtents(snapshot *model.Snapshot) {
	if h.lineage == Exact && snapshot.Stat.Inode == h.base.Stat.Inode && snapshot.Stat.Revision == h.base.Stat.Revision {
		h.replaceBaseExtents(snapshot.Extents)
	}
}

// replaceDraft increments counter, a field of h.generation.
func (h *Handle) replaceDraft(replacement draft, counter *uint64) {
	h.keepStream()
	h.freezePreviews()
	h.ownBytesStart = replacement.base.Stat.Size
	h.draft, h.preview, h.emptyDraft, h.unreadAppends, h.readAppends = replacement, nil, nil, nil, nil
	if h.condition == interrupted && !h.IsDirty() {
		h.condition = usable
	}
	*counter++
	h.onChange()
}
