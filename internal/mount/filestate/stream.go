package filestate

import "duplexfs.dev/duplexfs/internal/api/model"

// stream follows a handle that has emptied its file and then written it sequentially, as the output of a shell
// group does. Such a writer does not notice an advance between two saves. See journal/stream-after-advance.md.
type stream struct {
	// end is the offset after the last write, or 0 if the handle has changed the file in another way.
	end uint64
	// own is the state before the first advance since the last write, or nil. Invariant: its size is end.
	own *streamState
}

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

// InspectStream describes a write at offset that continues the stream. isImported means that h has advanced across an object write.
// replacesBytes holds only for a write-only handle, because the creator of a table also writes its records in order.
func (h *Handle) InspectStream(offset uint64) (isImported, replacesBytes bool) {
	if offset == 0 || offset != h.stream.end || h.hasRead {
		return false, false
	}
	own := h.stream.own
	return own != nil && h.base.Stat.HasImportedBytesAfter(own.base.Stat.Revision), h.isWriteOnly && offset < h.size
}

// endStreamAt precedes the advance to saved, a save of h's own program. That is no race, unless it builds on an object write.
func (h *Handle) endStreamAt(saved *model.Stat) {
	base := h.base.Stat.Revision
	if own := h.stream.own; own != nil {
		base = own.base.Stat.Revision
	}
	if !saved.HasImportedBytesAfter(base) {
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
	isSequential := !h.hasRead && !isAppend && offset == h.stream.end && (offset > 0 || h.wasEmptied && h.size == 0)
	if h.stream = (stream{}); isSequential {
		h.stream.end = offset + length
	}
}

// GetStreamExtents returns the extents to which h can return, besides those of its base.
func (h *Handle) GetStreamExtents() model.Extents {
	if h.stream.own == nil {
		return nil
	}
	return h.stream.own.extents
}
