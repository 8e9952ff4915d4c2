package handle

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// ErrEditLost is the Failure of a Lost handle.
var ErrEditLost = status.Errorf(status.DataLoss,
	"another handle saved the file first, so an edit in place through this handle became a conflict copy")

// IsIncomplete reports whether h has changed a saved file other than by appending, so that the file is not whole
// before its program says so.
func (h *Handle) IsIncomplete() bool {
	return !h.IsNeverSaved() && (h.kind == Edited || h.kind == Resized && !h.hasBaseContent())
}

// MarkUnfinished records that the writer of h will never finish it. If h IsIncomplete, its next save becomes a conflict
// copy. A resize that is staged has been confirmed, and stays.
func (h *Handle) MarkUnfinished() {
	if h.state == Dirty && h.IsIncomplete() && (h.HasWrites() || !h.isStaged) {
		h.isUnfinished = true
	}
}

// IsUnfinished reports whether MarkUnfinished applies to the next save.
func (h *Handle) IsUnfinished() bool { return h.isUnfinished }

// BeginSave freezes the changes of h, and reports false if it has none that may be saved. A truncation alone never
// outlasts a kill.
func (h *Handle) BeginSave() bool {
	if h.state != Dirty {
		h.isRewriting = false
		return false
	}
	if h.isUnfinished && !h.HasWrites() {
		return false
	}
	h.settleUnreadBytes()
	return h.BeginStage()
}

// BeginStage is BeginSave for a request that publishes nothing.
func (h *Handle) BeginStage() bool {
	if h.state != Dirty {
		return false
	}
	h.state = Saving
	return true
}

// DropOvertakenTruncation precedes a save, and reports whether it has changed h. A truncation alone never beats
// written bytes, even after an advance over them.
func (h *Handle) DropOvertakenTruncation() bool {
	isDropped := h.state == Dirty && h.isOvertaken
	if isDropped {
		overwriteID, next := h.deferred.overwriteID, newDraft(h.base)
		next.isInexact, next.isRacing = h.isInexact, h.isRacing // A race of the next change can already be recorded.
		h.replaceDraft(next, false)
		h.RecordOverwriteID(overwriteID) // for GetAbandonedOverwriteID
	}
	return isDropped
}

// NewRetentionRequest describes the content of h as a retained copy of file. It has only the new bytes of an append,
// or of any extension if hasEarlierCopy, so that the copies of a log do not repeat its lines.
func (h *Handle) NewRetentionRequest(
	file model.FileRef, newest *model.Stat, hasEarlierCopy bool,
) *protocol.SaveRequest {
	var start uint64
	if h.kind == Appended || hasEarlierCopy && !h.IsOverwriting() {
		start = h.base.Stat.Size
	}
	request := &protocol.SaveRequest{
		File: file, OnlyRetains: true, Size: h.size - start, Writes: h.listExtents(start, h.size),
		Append: h.kind == Appended, ModifyTime: h.modifyTime, BaseSnapshot: &model.Snapshot{Stat: h.Describe(newest)},
		Base: h.base.Stat.Revision, BaseObject: h.base.Extents.FindObject(),
	}
	for index := range request.Writes {
		request.Writes[index].Offset -= start
	}
	return request
}

// NewSaveRequest describes the changes of h to file, which is the current location of its inode. With needsBase, a
// gateway can build a conflict copy from the request alone.
func (h *Handle) NewSaveRequest(file model.FileRef, isLocked, needsBase bool) *protocol.SaveRequest {
	base := &h.base
	request := &protocol.SaveRequest{
		File: file, Base: base.Stat.Revision, BaseSize: base.Stat.Size, HasInexactBase: h.isInexact,
		Retained: h.retained, Size: h.size, Writes: h.listWrites(0, endOfFile),
		Append: h.kind == Appended && !h.isRacing, Locked: isLocked && !h.isRacing,
		IsRewrite: h.isRewriting, Unfinished: h.isUnfinished,
		ModifyTime: h.modifyTime, AdvancesTime: !h.isTimeExplicit,
		Mask: h.deferred.mask, Attributes: h.deferred.values, ExtendedChanges: h.deferred.changes,
		OverwriteID: h.deferred.overwriteID, OwnsOverwrite: h.deferred.overwriteID != 0,
	}
	request.LastRead.IsUnproven = h.replacesUnproven && !isLocked
	if h.copy != nil {
		request.File, request.SurvivesRemoval = *h.copy, true
	}
	if needsBase {
		request.BaseSnapshot = &model.Snapshot{Stat: base.Stat, Extents: base.Extents.Clip(0, h.retained)}
		index := slices.IndexFunc(base.Extents, func(extent model.Extent) bool { return extent.Object != nil })
		if index >= 0 {
			request.BaseObject = base.Extents[index].Object
		}
	}
	return request
}

// CancelSave records that no request since BeginSave has applied, or ever will.
func (h *Handle) CancelSave() {
	if h.state == Saving {
		h.state = Dirty
	}
}

// FinishStage records that a gateway has stored the changes without publishing them.
func (h *Handle) FinishStage() {
	if h.state == Saving {
		h.state, h.isStaged = Dirty, true
	}
}

// ForgetStage records that no gateway has the changes any more.
func (h *Handle) ForgetStage() { h.isStaged = false }

// Saved describes a save to the other handles of its file.
type Saved struct {
	Snapshot model.Snapshot
	// IsExact means that Snapshot is a revision of the file. Otherwise it is a conflict copy, or lacks merged bytes.
	IsExact bool
	// changes is the draft that was saved, or nil.
	changes *draft
	// appended is where its O_APPEND writes have landed, if it had no others.
	appended byteRange
}

// FinishSave makes the content that request has saved the base of h, which must be Saving. After a merge, the caller
// advances h with ByMerge.
func (h *Handle) FinishSave(request *protocol.SaveRequest, reply *protocol.FileReply) *Saved {
	stat := reply.Snapshot.Stat
	writes := slices.Clone(request.Writes)
	for index := range writes {
		writes[index].Revision = stat.Revision
	}
	base := model.Snapshot{Stat: stat, Extents: h.base.Extents.Clip(0, request.Retained).Overlay(writes)}
	// The conflict copy of an append to a removed file has only the appended bytes.
	isMerged := reply.Outcome == protocol.OutcomeMerged || stat.Size != request.Size
	if isMerged {
		base.Stat.Revision, base.Stat.Size = min(request.Base, stat.Revision-1), request.Size
	}
	if stat.Inode == h.inode {
		h.savedRevision = stat.Revision
	} else {
		h.copy = &model.FileRef{Location: reply.Location, Inode: stat.Inode}
	}
	if h.copy != nil || len(h.unread.ranges) > 0 {
		h.origin = originOpen
	}
	if h.unread.isUnexpected {
		h.unread = unreadBytes{}
	}
	h.unread.before, h.replacesUnproven = nil, false
	h.expectsEmpty = h.origin == originTruncation && request.BaseSize == 0 && request.Size == 0
	if request.Locked {
		h.ForgetTruncation()
	}
	h.ownAppend = byteRange{}
	if request.Append && h.copy == nil {
		h.ownAppend = byteRange{stat.Size - (request.Size - request.BaseSize), stat.Size}
	}
	isLost := reply.HasLostToFileSave && !h.isRewriting && !h.isUnfinished
	saved := &Saved{Snapshot: base, IsExact: !isMerged && h.copy == nil, changes: new(h.draft), appended: h.ownAppend}
	h.draft, h.state, h.isRewriting = newDraft(base), Clean, false
	h.isInexact = isMerged
	if isLost {
		h.state, h.failure = Lost, ErrEditLost
	}
	return saved
}

// DiscardSave records that a gateway has dropped a save, because the file has no name. h keeps its content.
func (h *Handle) DiscardSave() {
	h.CancelSave()
	if h.state == Dirty && h.hasBaseContent() {
		h.kind, h.state = Unchanged, Clean
	}
}

// DescribeBase returns the base of h as a save, or nil if that is no revision of the file.
func (h *Handle) DescribeBase() *Saved {
	if !h.IsAttached() {
		return nil
	}
	return &Saved{Snapshot: h.base, IsExact: true, appended: h.ownAppend}
}

// IsMerged reports whether the base of h lacks bytes with which a gateway has merged it.
func (h *Handle) IsMerged() bool { return h.isInexact && !h.isRacing && h.copy == nil }

// CouldMixWith reports whether the user of h has read bytes that newer may lack.
func (h *Handle) CouldMixWith(newer *model.Stat) bool {
	return h.hasRead && h.base.Stat.Size > 0 && newer.AppendBase > h.base.Stat.Revision
}

// AnswerLocally decides request as a gateway would, for a file without a name. last is the newest revision that the
// host has, and newest the newest that it knows of. A save that loses becomes a copy that only h can read.
// hasNewerWrites is false if only resizes have led from the base of h to last.
func (h *Handle) AnswerLocally(
	request *protocol.SaveRequest, last *model.Snapshot, hasNewerWrites bool, newest *model.Stat,
) *protocol.FileReply {
	reply := &protocol.FileReply{Location: request.File.Location, Snapshot: model.Snapshot{Stat: h.Describe(newest)}}
	stat, isOutdated := &reply.Snapshot.Stat, last != nil && last.Stat.Revision > request.Base
	stat.Revision, stat.AppendBase = newest.Revision+1, h.base.Stat.AppendBase
	stat.UnmergeableRevision, stat.RewriteRevision = h.base.Stat.UnmergeableRevision, h.base.Stat.RewriteRevision
	if h.IsOverwriting() || isOutdated {
		stat.AppendBase = stat.Revision
	}
	if !request.Locked {
		stat.UnmergeableRevision = stat.Revision
	}
	if request.IsRewrite {
		stat.RewriteRevision = stat.Revision
	}
	// As at a gateway, written bytes beat a truncation.
	hasLost := isOutdated && (!h.HasWrites() || hasNewerWrites)
	if hasLost || h.copy != nil || h.isUnfinished || h.isRacing {
		reply.Outcome, stat.Inode = protocol.OutcomeConflict, 0
		reply.HasLostToFileSave = hasLost && h.copy == nil && !last.Stat.HasImportedBytesAfter(request.Base)
	}
	return reply
}
