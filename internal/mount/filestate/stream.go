package filestate

import "duplexfs.dev/duplexfs/internal/api/model"

// stream follows a handle that has emptied its file and then written it sequentially, as the output of a shell
// group does. Such a writer does not notice an advance between two saves. See journal/stream-after-advance.md.
type stream struct {
	// end is the offset after the last write, or 0 if the handle has changed the file in another way.
	end uint64
	// own is the state before the first advance since the last write, or nil. Invariant: its size is end.
	own *streamState
	// readRevision is the newest revision of another writer that the process has read through another handle since the last write.
	readRevision model.Revision
	// hasUnlockedWrite means that a write had NoLock.
	hasUnlockedWrite bool
	// wasReplaced is the result of isStreamReplaced at the last write.
	wasReplaced bool
}

// WriteLock says under which lock a program writes.
type WriteLock uint8

// The values of WriteLock.
const (
	NoLock WriteLock = iota
	LockOnOtherFile
	LockOnFile
)

type streamState struct {
	draft
	lineage      Lineage
	conflictCopy *model.FileRef
}

// keepStream precedes an advance.
func (h *Handle) keepStream() {
	if h.stream.own == nil && h.stream.end > 0 && h.stream.end == h.size && h.hasBaseContent() {
		h.stream.own = &streamState{h.draft, h.lineage, h.conflictCopy}
	}
}

// MarkWriteOnly records that the open of h had O_WRONLY.
func (h *Handle) MarkWriteOnly() { h.isWriteOnly = true }

// InspectStream precedes a write at offset under lock, and describes it if it continues the stream. isImported means that h has
// advanced across an object write. replacesBytes means that the write loses a race unless the bytes under it are zeros.
func (h *Handle) InspectStream(offset uint64, lock WriteLock) (isImported, replacesBytes bool) {
	mayEditRecord := lock == LockOnFile || lock == LockOnOtherFile && !h.isWriteOnly
	if mayEditRecord && h.stream.readRevision >= h.base.Stat.Revision && h.stream.readRevision > 0 {
		h.stream = stream{}
	}
	if h.stream.hasUnlockedWrite = h.stream.hasUnlockedWrite || lock == NoLock; offset == 0 || offset != h.stream.end {
		return false, false
	}
	// The creator of a table also writes its records in order, but either it or the other writers always hold a lock.
	isRecord := lock == LockOnFile || mayEditRecord && (!h.stream.hasUnlockedWrite || !h.isStreamReplaced())
	return h.stream.own != nil && h.base.Stat.HasImportedBytesAfter(h.getStreamRevision()), !isRecord && offset < h.size
}

// getStreamRevision returns the revision on which the last write of h is based, or that has saved it.
func (h *Handle) getStreamRevision() model.Revision {
	if own := h.stream.own; own != nil {
		return own.base.Stat.Revision
	}
	return h.base.Stat.Revision
}

// isStreamReplaced reports whether the stream has advanced across a truncation, or a write without a lock.
func (h *Handle) isStreamReplaced() bool {
	return h.stream.wasReplaced || h.stream.own != nil && h.base.Stat.UnmergeableRevision > h.getStreamRevision()
}

// showsOtherWriter reports whether a read of revision that has returned the bytes before end can include some that the stream did not write.
func (h *Handle) showsOtherWriter(revision *model.Stat, end uint64) bool {
	own := h.stream.own
	return end > h.stream.end || revision.AppendBase > h.getStreamRevision() || own != nil && own.base.Stat.Inode != revision.Inode
}

// endStreamAt precedes the advance to saved, a save of h's own program. That is no race, unless it builds on the save of another.
func (h *Handle) endStreamAt(saved *model.Stat) {
	if base := h.getStreamRevision(); saved.Revision <= base+1 && !saved.HasImportedBytesAfter(base) {
		h.stream = stream{}
	}
}

// SeparateStream makes the next save of h lose its race. h returns to its own content, unless it has written since the advance.
func (h *Handle) SeparateStream() {
	if own := h.stream.own; own != nil && h.hasBaseContent() {
		h.replaceDraft(own.draft, &h.advanceCounts.Replacements)
		h.lineage, h.conflictCopy = own.lineage, own.conflictCopy
	} else if h.conflictCopy == nil && !h.IsLocal() {
		h.DisownBase()
	}
}

// continueStream precedes a write of length bytes at offset.
func (h *Handle) continueStream(offset, length uint64, isAppend bool) {
	if !isAppend && offset == h.stream.end && (offset > 0 || h.wasEmptied && h.size == 0) {
		h.stream = stream{end: offset + length, hasUnlockedWrite: h.stream.hasUnlockedWrite, wasReplaced: h.isStreamReplaced()}
	} else {
		h.stream = stream{}
	}
}

// GetStreamExtents returns the extents to which h can return, besides those of its base.
func (h *Handle) GetStreamExtents() model.Extents {
	if h.stream.own == nil {
		return nil
	}
	return h.stream.own.extents
}
