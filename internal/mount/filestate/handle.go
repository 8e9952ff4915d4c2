package filestate

import "duplexfs.dev/duplexfs/internal/api/model"

// Lineage relates a handle's base to the revisions of its Target.
type Lineage uint8

// The lineages.
const (
	// Exact means that the base has the content of the revision that it names.
	Exact Lineage = iota
	// Merged follows a save that was merged into a newer revision. The base has the handle's own
	// content under the old revision number, so the next save would conflict before an Advance.
	Merged
	// Diverged is Merged after an Advance was refused.
	Diverged
	// Unlinked means that the Target is a conflict copy without a name.
	Unlinked
	// Deferred is Merged after DeferMerge. Further appends merge too.
	Deferred
)

// condition says whether a handle's changes may be published.
type condition uint8

const (
	usable condition = iota
	// interrupted means that a writer was killed, so the changes must not replace the base.
	interrupted
	// failed and closed are permanent, and publish nothing.
	failed
	closed
)

// Handle is one revision of a file plus the changes made through one open.
type Handle struct {
	draft
	lineage   Lineage
	condition condition
	// failure is the cause of the condition failed.
	failure error
	// conflictCopy receives the saves after a conflict.
	conflictCopy *model.FileRef
	// revokedCopyMode has the mode bits that the next save removes from conflictCopy, after a chmod of the file.
	revokedCopyMode uint32
	// Invariant: preview is nil unless hasBaseContent.
	preview *preview
	// emptyDraft is the create or truncation that the save of another handle has replaced, until h reads that save.
	emptyDraft *draft
	// hasForeignExtension means that emptyDraft precedes bytes that may come from another process.
	hasForeignExtension bool
	// unreadDraft is the first emptyDraft since the last read or save, or nil. See unread.go.
	unreadDraft *draft
	// mayReplaceUnread means that an Advance has followed the latest ExtendTo.
	mayReplaceUnread bool
	// hasRead follows RecordContentRead. For hasLostSnapshot, see DeferMerge.
	hasRead, hasLostSnapshot bool
	// hasReadEnd follows RecordEndRead.
	hasReadEnd bool
	// wasEmptied follows MarkEmptied or a truncation to 0.
	wasEmptied bool
	// For isInRewrite and hasLostEdit, see lost_edit.go.
	isInRewrite, hasLostEdit bool
	// truncator has removed the writes of h, which truncatedDraft keeps after its save. See truncated_writes.go.
	truncator                   *Handle
	truncatedDraft              *draft
	isInRewriteBeforeTruncation bool
	// unreadAppends is empty unless a writable handle has advanced over appends. A lock ends it, but a save does not.
	unreadAppends model.Ranges[bool]
	// lastAppend describes the latest save of h, if that had only O_APPEND writes, and is otherwise nil.
	lastAppend *savedAppend
	// ownBytesStart is the size of the base at the open or the last advance. h has written all later bytes itself.
	ownBytesStart uint64
	// readAppends lists the bytes beyond size that the process has read through another handle, until an advance other than ExtendTo.
	readAppends model.Ranges[bool]
	stream      stream
	// isSeparated follows MarkSeparated, and isWrittenByRemover follows SetWrittenByRemover.
	isSeparated, isWrittenByRemover bool
	// hasRetainedCopy means that the last SaveLocally has followed a NewRetentionRequest.
	hasRetainedCopy bool

	// savedRevision is the revision of the file that h has last published, or 0.
	savedRevision model.Revision
	// creationRevision is that of the base at the open. h never reaches a revision with another.
	creationRevision model.Revision

	file        *File
	isWritable  bool
	isWriteOnly bool
	onChange    func()
	// changeIndex is file.changeCount after the handle's latest change.
	changeIndex   uint64
	advanceCounts AdvanceCounts
	// resizes is empty unless the latest Resize left a truncation without writes. Invariant: the sizes increase.
	resizes []resize
}

// AdvanceCounts counts the times that a handle's content changed other than by its own writes.
type AdvanceCounts struct {
	// Extensions counts the changes that kept every byte, and Replacements the others.
	Extensions, Replacements uint64
}

// GetAdvanceCounts returns the zero value until h first advances.
func (h *Handle) GetAdvanceCounts() AdvanceCounts { return h.advanceCounts }

// Lineage relates Base to the revisions of Target.
func (h *Handle) Lineage() Lineage { return h.lineage }

// IsWritable reports whether h was opened for writing. It never changes.
func (h *Handle) IsWritable() bool { return h.isWritable }

// IsConflicted reports whether Target is a conflict copy.
func (h *Handle) IsConflicted() bool { return h.conflictCopy != nil }

// Target returns the file that holds h's base revision and receives its saves.
func (h *Handle) Target() model.FileRef {
	if h.conflictCopy != nil {
		return *h.conflictCopy
	}
	return h.file.Ref
}

// isAttached reports whether h's base is a revision of the file.
func (h *Handle) isAttached() bool { return h.lineage == Exact && h.conflictCopy == nil }

// Content returns what h reads. The extents are valid until the next change of the File.
func (h *Handle) Content() (extents model.Extents, size uint64) {
	shown := h.getShownDraft()
	return shown.extents, shown.size
}

// Stat describes Content, with the newest known owner and mode of Target.
func (h *Handle) Stat() model.Stat {
	stat, shown := h.file.Newest, h.getShownDraft()
	if h.conflictCopy != nil && !h.IsLocal() {
		permissionMask.Copy(&stat.Attributes, &h.base.Stat.Attributes)
	}
	h.deferredMask.Copy(&stat.Attributes, &h.deferredAttributes)
	if shown.IsDirty() || stat.Revision != h.base.Stat.Revision || h.conflictCopy != nil {
		stat.Attributes.ModifyTime = shown.modifyTime
	}
	stat.Kind, stat.Size, stat.Revision = h.base.Stat.Kind, shown.size, h.base.Stat.Revision
	return stat
}

// MarkCreated records that the open of h created the file.
func (h *Handle) MarkCreated() { h.phase, h.file.createdRevision = Bare, h.base.Stat.Revision }

// IsRewriting reports whether h has changed a saved file other than by appending, so that it is incomplete until the save.
func (h *Handle) IsRewriting() bool {
	return (h.IsConflicted() || h.base.Stat.Revision != h.file.createdRevision) && (h.isTruncated() || h.phase == Resized || h.phase == Modified)
}

// Write replaces the bytes that write covers. With isAppend, its offset is the handle's size.
func (h *Handle) Write(write model.Extent, isAppend bool, modifyTime int64) {
	if isAppend {
		write.Offset = h.size
	}
	h.restoreEmptyDraft(write.Offset)
	h.continueStream(write.Offset, write.Length, isAppend)
	h.beginChange(h.getPhaseAfterWrite(write.Offset, isAppend), modifyTime)
	h.addWrite(write, isAppend)
}

// Resize is O_TRUNC and ftruncate.
func (h *Handle) Resize(size uint64, modifyTime int64) {
	h.changeSize(size, modifyTime)
	h.recordResize()
}

// Extend is fallocate. Unlike Resize, it removes no byte that another handle has written beyond size.
func (h *Handle) Extend(size uint64, modifyTime int64) {
	if size > h.size {
		h.DropOvertakenTruncation()
	}
	if size > h.size {
		h.changeSize(size, modifyTime)
	}
}

func (h *Handle) changeSize(size uint64, modifyTime int64) {
	h.DropOvertakenTruncation()
	if size == 0 && !h.hasForeignExtension { // This mixes nothing, and follows the saves of its own process.
		h.emptyDraft = nil
	}
	h.wasEmptied, h.stream = h.wasEmptied || size == 0, stream{}
	h.restoreEmptyDraft(size)
	h.beginChange(h.getPhaseAfterResize(size), modifyTime)
	h.setSize(size)
}

func (h *Handle) beginChange(next Phase, modifyTime int64) {
	h.EndPreview()
	if !h.isVisibleIn(next) {
		h.freezePreviews()
	}
	for _, other := range h.file.handles {
		if other.IsPreviewing(h) {
			other.onChange()
		}
	}
	h.file.changeCount++
	h.isTouchSettled = false
	h.changeIndex, h.modifyTime, h.isTimeExplicit, h.isOvertaken = h.file.changeCount, modifyTime, false, false
}

// AdvanceModifyTime records that h is still being written. It reports false if a program has set the time.
func (h *Handle) AdvanceModifyTime(modifyTime int64) bool {
	if !h.isTimeExplicit {
		h.modifyTime = modifyTime
		h.onChange()
	}
	return !h.isTimeExplicit
}

// Interrupt records that a signal killed a process that was changing h. If h IsRewriting, its next
// save becomes a conflict copy, and a truncation alone is not published.
func (h *Handle) Interrupt() {
	if h.condition == usable && h.IsRewriting() && h.phase != Durable {
		h.condition = interrupted
	}
}

// IsInterrupted reports whether Interrupt applies to the next save.
func (h *Handle) IsInterrupted() bool { return h.condition == interrupted }

// Fail records that written bytes or the lease are lost. Nothing more of h is ever published or shown.
func (h *Handle) Fail(cause error) {
	if h.condition < failed {
		h.freezePreviews()
		h.condition, h.failure = failed, cause
		h.onChange()
	}
}

// Failure returns the cause that was first given to Fail, or nil.
func (h *Handle) Failure() error { return h.failure }
