// Package handle owns the content of one open file: the revision that it reads, its unsaved changes, and the rules by
// which it advances. It has no I/O, clock or mutex. The caller serializes the calls for the handles of one file, sends
// the requests that a Handle builds, and reports the replies.
package handle

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// State says what may happen to a handle next.
//
//	from          event                            to
//	Clean, Dirty  Write, Resize                    Dirty, or Clean if nothing differs from the base
//	Clean, Dirty  AdvanceTo, FollowSave            the same, or Clean if the changes are obsolete
//	Dirty         BeginSave                        Saving
//	Saving        CancelSave, FinishStage          Dirty
//	Saving        FinishSave                       Clean, or Lost
//	any           Fail                             Failed
type State uint8

// The states.
const (
	// Clean has the content of its base.
	Clean State = iota
	// Dirty has something to publish, if only the existence of the file.
	Dirty
	// Saving has a request that may still apply, so its content must not change.
	Saving
	// Lost has an edit in place that lost to another file save. It can only read and lock.
	Lost
	// Failed has lost written bytes or its lease. It publishes and shows nothing more.
	Failed
)

// Handle is one revision of a file plus the changes made through it.
type Handle struct {
	draft
	state State
	// failure is the cause of the states Lost and Failed.
	failure error
	// copy is the conflict copy that holds the base and receives the saves, or nil.
	copy *model.FileRef
	// inode and creationRevision identify the file. The handle never reaches a later file that reuses the inode.
	inode            model.InodeID
	creationRevision model.Revision
	// firstRevision is the revision before the first save. It is not 0 if the create has reused an inode.
	firstRevision model.Revision

	isWritable bool
	// isRewriting lasts from an open with O_TRUNC until the first save.
	isRewriting bool
	// hasRead means that the handle's user has read content, with which later reads must not mix.
	hasRead bool
	// savedRevision is the revision of the file that the handle has last published, or 0.
	savedRevision model.Revision
	// ownStart is the size at the open or the last advance. The handle has written all later bytes itself.
	ownStart uint64
	// ownAppend is where the O_APPEND writes of the save that the handle last made or followed have landed.
	ownAppend byteRange

	// For these, see unread.go.
	origin                origin
	expectsEmpty          bool
	unread                unreadBytes
	suspectRead           model.Range[bool]
	revisionReadElsewhere model.Revision
	// unproven lists the appended bytes that the user may or may not know of. replacesUnproven means that an unsaved
	// change has replaced one.
	unproven         model.Ranges[bool]
	replacesUnproven bool

	// Invariant: preview is nil unless the draft has the content of its base.
	preview  *preview
	advances AdvanceCounts
}

type byteRange struct{ start, end uint64 }

// AdvanceCounts counts the times that a handle's content has changed other than by its own writes.
type AdvanceCounts struct {
	// Extensions counts the changes that kept every byte, and Replacements the others.
	Extensions, Replacements uint64
}

// Open returns a clean handle that reads base.
func Open(base model.Snapshot, isWritable bool) *Handle {
	stat := &base.Stat
	return &Handle{
		draft: newDraft(base), inode: stat.Inode, creationRevision: stat.CreationRevision, isWritable: isWritable,
		ownStart: stat.Size,
	}
}

// Create returns the handle of the open that has created the file of base. It is not writable yet.
func Create(base model.Snapshot) *Handle {
	created := Open(base, false)
	created.expectsEmpty = true
	created.state, created.kind, created.origin = Dirty, Resized, originCreation
	created.firstRevision = base.Stat.Revision
	return created
}

// State returns the state of h.
func (h *Handle) State() State { return h.state }

// Failure returns nil unless h is Lost or Failed.
func (h *Handle) Failure() error { return h.failure }

// IsWritable reports whether h is open for writing.
func (h *Handle) IsWritable() bool { return h.isWritable }

// MakeWritable lets an open for writing share h.
func (h *Handle) MakeWritable() { h.isWritable = true }

// IsRewriting reports whether h was opened with O_TRUNC and has not been saved since.
func (h *Handle) IsRewriting() bool { return h.isRewriting }

// IsEditInPlace reports whether h has written to a saved file, other than by a rewrite or O_APPEND writes.
// newest is a gateway's latest report on the file.
func (h *Handle) IsEditInPlace(newest *model.Stat) bool {
	return h.kind > Appended && !h.isRewriting && (!h.IsNeverSaved() || newest.Revision > h.firstRevision)
}

// Copy returns the conflict copy that receives the saves of h, or nil. Its Inode is 0 if no gateway has it.
func (h *Handle) Copy() *model.FileRef { return h.copy }

// Advances returns the zero value until h first advances.
func (h *Handle) Advances() AdvanceCounts { return h.advances }

// IsExcludedFrom reports whether stat is that of a new file that has reused the inode of h.
func (h *Handle) IsExcludedFrom(stat *model.Stat) bool {
	return stat.Inode == h.inode && stat.CreationRevision > h.creationRevision
}

// IsAttached reports whether the base of h is a revision of its file.
func (h *Handle) IsAttached() bool { return h.copy == nil && !h.isInexact }

// IsAt reports whether an advance to revision would have no effect.
func (h *Handle) IsAt(revision model.Revision) bool {
	return h.IsAttached() && h.base.Stat.Revision >= revision && (h.preview == nil || h.preview.writer != nil)
}

func (h *Handle) canChange() bool { return h.state == Clean || h.state == Dirty }

// Size returns the size of what h reads.
func (h *Handle) Size() uint64 { return h.getShownDraft().size }

// ListExtents returns the sources of what h reads in [start, end). They never change.
func (h *Handle) ListExtents(start, end uint64) model.Extents {
	return h.getShownDraft().listExtents(start, end)
}

// ShowsBase reports whether a read of [start, end) returns a byte that h has not written, or shows an empty file.
func (h *Handle) ShowsBase(start, end uint64) bool {
	if h.preview != nil && h.preview.shown.IsOverwriting() { // It shows inherited changes.
		return false
	}
	if h.copy != nil || h.base.Stat.Size == 0 {
		return h.copy == nil && h.kind == Unchanged
	}
	if start > 0 && start >= h.ownStart {
		return false
	}
	end = min(end, h.retained)
	for _, write := range h.writes.ListOverlaps(start, end) {
		if write.Start <= start {
			start = write.End
		}
	}
	return start < end
}

// Describe returns the attributes of what h reads. newest is a gateway's latest report on the file.
func (h *Handle) Describe(newest *model.Stat) model.Stat {
	stat, shown := *newest, h.getShownDraft()
	if h.copy != nil && h.copy.Inode != 0 {
		stat.Attributes = h.base.Stat.Attributes
	}
	if h.copy != nil && h.copy.Inode != 0 || h.deferred.mask&protocol.SetPermissions != 0 {
		stat.PendingPermissions = nil
	}
	(h.deferred.mask | h.deferred.pendingMask).Copy(&stat.Attributes, &h.deferred.values)
	if shown.kind != Unchanged || stat.Revision != h.base.Stat.Revision || h.copy != nil {
		stat.Attributes.ModifyTime = shown.modifyTime
	}
	stat.Kind, stat.Size, stat.Revision = h.base.Stat.Kind, shown.size, h.base.Stat.Revision
	return stat
}

// Write is the addition of Length bytes of Segment, from SegmentOffset on.
type Write struct {
	// Offset is ignored if IsAppend is set.
	Offset, Length uint64
	IsAppend       bool
	Segment        *Segment
	SegmentOffset  uint64
}

// Write replaces the bytes that write covers. h must not be Saving.
func (h *Handle) Write(write Write, modifyTime int64) {
	if !h.beginChange(write.IsAppend, modifyTime) {
		return
	}
	if write.IsAppend {
		write.Offset = h.size
	}
	if h.retained > 0 && len(h.unread.ranges) == 0 && (write.IsAppend || write.Offset != h.size) {
		h.origin = originOpen // Only a sequential writer is unaware of its saves.
	}
	end := write.Offset + write.Length
	h.addWrite(write.Offset, end, source{write.Segment, write.Offset - write.SegmentOffset}, write.IsAppend)
	h.recordReplacedRange(write.Offset, end)
	h.state, h.isTruncatedAway = Dirty, false
}

// Resize is ftruncate. h must not be Saving.
func (h *Handle) Resize(size uint64, modifyTime int64) {
	h.DropOvertakenTruncation()
	if size == 0 {
		h.ForgetSupersededWrites()
	}
	if !h.beginChange(false, modifyTime) {
		return
	}
	h.setSize(size)
	h.recordReplacedRange(size, endOfFile)
	if size == 0 {
		h.origin, h.expectsEmpty = originTruncation, true
	} else if h.retained > 0 && len(h.unread.ranges) == 0 {
		h.origin = originOpen
	}
	h.updateState()
}

// RepeatResize is Resize for a change that the user of h has made by name, so that no cache of h knows of it.
func (h *Handle) RepeatResize(size uint64, modifyTime int64) {
	h.Resize(size, modifyTime)
	h.advances.Replacements++
}

// LimitExtension shortens an unsaved extension without writes to size, and reports whether it did. It removes no
// retained byte.
func (h *Handle) LimitExtension(size uint64) bool {
	size = max(size, h.retained)
	if h.state != Dirty || !h.IsBare() || h.size <= size {
		return false
	}
	h.size, h.isStaged = size, false
	h.advances.Replacements++
	return true
}

// BeginRewrite is the truncation of an open with O_TRUNC. h must not be Saving.
func (h *Handle) BeginRewrite(modifyTime int64) {
	h.Resize(0, modifyTime)
	h.isRewriting = true
}

func (h *Handle) beginChange(isAppend bool, modifyTime int64) bool {
	if h.state == Saving {
		panic("handle: a change in the state Saving")
	}
	if !h.canChange() {
		return false
	}
	h.leavePreview(isAppend)
	h.LoseCertainRace(isAppend)
	h.unread.isChanged = len(h.unread.ranges) > 0
	h.modifyTime, h.isTimeExplicit, h.isOvertaken, h.isStaged = modifyTime, false, false, false
	h.hasOnlySavedWrites = false
	return true
}

// updateState follows a change of the draft.
func (h *Handle) updateState() {
	switch {
	case !h.canChange():
	case h.kind > Touched:
		h.state = Dirty
	default:
		h.state = Clean
	}
}

// Fail records that written bytes, a lock or the lease are lost. The first cause stays.
func (h *Handle) Fail(cause error) {
	if h.state != Failed {
		h.state, h.failure = Failed, cause
	}
}
