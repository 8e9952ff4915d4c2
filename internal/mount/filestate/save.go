package filestate

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// NeedsSave reports whether h has changes that may be published, and that anyone else could read or has raced with.
func (h *Handle) NeedsSave() bool {
	isShared := !h.IsLocal() || h.needsRetention() || len(h.file.handles) > 1 ||
		h.conflictCopy != nil || h.file.Newest.Revision > h.base.Stat.Revision
	return isShared && (h.condition == usable && h.IsDirty() || h.condition == interrupted && h.HasWrites())
}

// NewSaveRequest returns nil unless h NeedsSave by a gateway. h must not change until FinishSave, or until the
// request is known to have failed.
func (h *Handle) NewSaveRequest(needsBase bool) *protocol.SaveRequest {
	if !h.NeedsSave() || h.IsLocal() {
		return nil
	}
	return h.describeChanges(needsBase)
}

func (h *Handle) describeChanges(needsBase bool) *protocol.SaveRequest {
	request := &protocol.SaveRequest{
		File: h.Target(), Base: h.base.Stat.Revision, BaseSize: h.base.Stat.Size, Retained: h.retained, Size: h.size,
		Writes: h.ListWrites(), ModifyTime: h.modifyTime, Append: h.phase == Appended,
		Mask: h.deferredMask, Attributes: h.deferredAttributes, AdvancesTime: !h.isTimeExplicit, Unfinished: h.condition == interrupted,
		SurvivesRemoval: h.survivesRemoval(), HasInexactBase: h.lineage != Exact, ExtendedChanges: h.deferredChanges,
		IsRewrite: h.isInRewrite,
	}
	if mode := h.base.Stat.Attributes.Mode; h.conflictCopy != nil && mode&h.revokedCopyMode != 0 {
		request.Mask, request.Attributes.Mode = request.Mask|protocol.SetMode, mode&^h.revokedCopyMode
	}
	if needsBase {
		request.BaseSnapshot = &model.Snapshot{Stat: h.base.Stat, Extents: h.base.Extents.Clip(0, h.retained)}
		if index := slices.IndexFunc(h.base.Extents, func(extent model.Extent) bool { return extent.Object != nil }); index >= 0 {
			request.BaseObject = h.base.Extents[index].Object
		}
	}
	return request
}

// NewWithdrawal returns the request that cancels the provisional truncation of a killed writer, or nil.
// A save of written bytes has that effect too.
func (h *Handle) NewWithdrawal() *protocol.SaveRequest {
	if h.condition != interrupted || !h.hasProvisionalSave || h.HasWrites() {
		return nil
	}
	return &protocol.SaveRequest{File: h.Target(), Base: h.base.Stat.Revision, Withdraw: true}
}

// FinishWithdrawal records that the request from NewWithdrawal has applied.
func (h *Handle) FinishWithdrawal() { h.hasProvisionalSave = false }

// FinishSave makes the saved content h's base. relatives lists the handles that were opened by the
// saving process or by one of its ancestors, and have no save in flight.
func (h *Handle) FinishSave(request *protocol.SaveRequest, reply *protocol.FileReply, relatives []*Handle) {
	switch {
	case request.Provisional:
		if h.hasProvisionalSave = true; h.phase.IsBare() {
			h.phase = Durable
		}
		return
	case reply.Outcome == protocol.OutcomeUnlinked && h.hasBaseContent():
		h.phase = Clean // the gateway also discards an empty save of a deleted object, whose later saves count
		return
	case reply.Outcome == protocol.OutcomeUnlinked:
		if len(request.Writes) > 0 { // A truncation alone is also discarded if another host has removed the file.
			h.MarkUnlinked()
		}
		return
	}
	h.hasLostEdit, h.isInRewrite = h.hasLostEdit || reply.HasLostToFileSave && !request.IsRewrite, false
	saved := model.Snapshot{Stat: reply.Snapshot.Stat, Extents: h.base.Extents.Clip(0, request.Retained).Overlay(request.Writes)}
	for index := range saved.Extents {
		if extent := &saved.Extents[index]; extent.Revision == unsavedRevision {
			extent.Revision = saved.Stat.Revision
		}
	}
	if h.lastAppend = nil; request.Append {
		h.lastAppend = &savedAppend{request.BaseSize, saved.Stat.Size - (request.Size - request.BaseSize), saved.Stat.Size}
	}
	if saved.Stat.Inode == h.file.Ref.Inode {
		h.savedRevision = saved.Stat.Revision
		if h.file.RecordStat(reply.Location, &saved.Stat); !request.Locked {
			h.file.unlockedRevision = saved.Stat.Revision
		}
	} else {
		h.conflictCopy = &model.FileRef{Location: reply.Location, Inode: saved.Stat.Inode}
	}
	if h.lineage = Exact; reply.Outcome == protocol.OutcomeMerged || saved.Stat.Size != request.Size {
		h.lineage, saved.Stat.Revision, saved.Stat.Size = Merged, min(request.Base, saved.Stat.Revision-1), request.Size
	}
	if h.isAttached() {
		for _, other := range h.file.handles {
			if other != h && (!h.IsLocal() || other.sharesLocalRevisions()) {
				other.followSave(h, request, &saved, slices.Contains(relatives, other))
			}
		}
	} else if h.IsConflicted() && !request.Unfinished {
		h.freezeConflictedPreviews(&saved)
	}
	h.freezePreviews()
	if h.draft, h.unreadDraft, h.revokedCopyMode = newDraft(saved), nil, 0; h.condition == interrupted {
		h.condition = usable
	}
	h.wasTouched = h.wasEmptied && request.BaseSize == 0 && request.Size == 0
}

// GetSavedRevision returns the revision of the base of h if h has published it, and 0 otherwise.
func (h *Handle) GetSavedRevision() model.Revision {
	if h.savedRevision != h.base.Stat.Revision {
		return 0
	}
	return h.savedRevision
}

// followSave advances h, if it should, to the revision that saver has published with request.
func (h *Handle) followSave(saver *Handle, request *protocol.SaveRequest, saved *model.Snapshot, isRelative bool) {
	if isRelative {
		h.endStreamAt(&saved.Stat)
		defer h.KeepUnreadAppends(saver, &saved.Stat)()
	}
	isTruncator := h.truncator == saver
	if isTruncator {
		h.truncator = nil
	}
	switch {
	case isTruncator && isRelative && h.HasWrites() && h.isAttached() &&
		!saved.Stat.HasImportedBytesAfter(h.base.Stat.Revision):
		h.followTruncator(saved)
	case h.IsPreviewing(saver) && (h.preview.isObserved || !h.isWritable):
		h.replaceDraft(newDraft(*saved), &h.advanceCounts.Extensions)
	case h.IsPreviewing(saver) && isRelative:
		h.replaceEmptyDraft(saved, &h.advanceCounts.Extensions)
	case h.IsPreviewing(saver):
		h.EndPreview()
	case h.HasDeferredMerge() && h.hasBaseContent() && isRelative:
		h.FollowMerge(saved)
	case saved.Stat.CreationRevision != h.creationRevision, !isRelative, !h.isWritable, h.HasWrites(), !h.isAttached(), saved.Stat.Revision <= h.base.Stat.Revision,
		saved.Stat.ImportRevision > h.base.Stat.Revision && !h.hasBaseContent():
		h.onChange()
	case h.hasBaseContent(), h.isOvertaken, h.changeIndex < saver.changeIndex && h.isTruncationObsolete(saver, saved):
		if len(request.Writes) > 0 || h.emptyDraft != nil || h.isInRewrite && h.hasBaseContent() {
			h.replaceEmptyDraft(saved, &h.advanceCounts.Replacements)
		} else {
			h.replaceDraft(newDraft(*saved), &h.advanceCounts.Replacements)
		}
	default:
		// h has a truncation that saver did not see. It does not remove bytes that were written later.
		rebased, emptyDraft := h.rebaseResizes(saver, request, saved), h.findEmptyDraft()
		if h.replaceDraft(rebased, &h.advanceCounts.Replacements); h.HasWrites() {
			h.emptyDraft = emptyDraft
		}
	}
}

// isTruncationObsolete reports whether the unsaved truncation of h, which precedes the last change of saver,
// could only remove bytes of saved that h has never seen.
func (h *Handle) isTruncationObsolete(saver *Handle, saved *model.Snapshot) bool {
	hasTruncatedBytes := slices.ContainsFunc(saved.Extents.Clip(h.retained, saved.Stat.Size), func(extent model.Extent) bool {
		return extent.Revision < saved.Stat.Revision
	})
	endsWithBytes := h.size <= saved.Stat.Size && len(saved.Extents) > 0 && saved.Extents[len(saved.Extents)-1].End() == saved.Stat.Size
	return saver.base.Stat.Revision > h.base.Stat.Revision || !hasTruncatedBytes && (saver.isTruncated() || h.size == 0 || endsWithBytes)
}
