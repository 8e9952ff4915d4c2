package filestate

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// SetWrittenByRemover records whether the process that removes the file has made all unsaved writes of h.
func (h *Handle) SetWrittenByRemover(isWrittenByRemover bool) {
	h.isWrittenByRemover = isWrittenByRemover
}

func (h *Handle) needsRetention() bool { return h.IsLocal() && h.HasWrites() && !h.isWrittenByRemover }

// NewRetentionRequest returns the request that must precede SaveLocally, or nil. It has the content of h. After an
// append, or an extension of an earlier copy, it has only the new bytes, so that the copies of a log repeat no line.
func (h *Handle) NewRetentionRequest() *protocol.SaveRequest {
	if !h.needsRetention() || !h.NeedsSave() {
		return nil
	}
	start := h.base.Stat.Size
	if h.IsOverwriting() || h.phase != Appended && !h.hasRetainedCopy {
		start = 0
	}
	writes := h.extents.Clip(start, h.size)
	for index := range writes {
		writes[index].Offset -= start
	}
	return &protocol.SaveRequest{
		OnlyRetains: true, File: h.Target(), Size: h.size - start, Writes: writes, ModifyTime: h.modifyTime,
		Append: h.phase == Appended, BaseSnapshot: &model.Snapshot{Stat: h.Stat()},
		Base: h.base.Stat.Revision, BaseObject: h.base.Extents.FindObject(),
	}
}
