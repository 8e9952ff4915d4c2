package filestate

import (
	"math"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// resize is one call of Resize. It removes only the bytes beyond size that were written before changeIndex.
type resize struct{ changeIndex, size uint64 }

func (h *Handle) recordResize() {
	if h.HasWrites() || !h.isTruncated() {
		h.resizes = nil
		return
	}
	for len(h.resizes) > 0 && h.resizes[len(h.resizes)-1].size >= h.size {
		h.resizes = h.resizes[:len(h.resizes)-1]
	}
	h.resizes = append(h.resizes, resize{h.changeIndex, h.size})
}

// findLeastSizeAfter returns math.MaxUint64 if no Resize has followed changeIndex.
func (h *Handle) findLeastSizeAfter(changeIndex uint64) uint64 {
	for _, recorded := range h.resizes {
		if recorded.changeIndex > changeIndex {
			return recorded.size
		}
	}
	return math.MaxUint64
}

// rebaseResizes applies the changes of h, which has no writes, to the revision that saver has published
// with request. The writes of request take effect at the time of saver's last change.
func (h *Handle) rebaseResizes(saver *Handle, request *protocol.SaveRequest, saved *model.Snapshot) draft {
	rebased, laterSize := h.rebaseOnto(*saved), h.findLeastSizeAfter(saver.changeIndex)
	if !h.isTruncated() || laterSize <= h.retained {
		return rebased
	}
	if h.isTruncationObsolete(saver, saved) {
		rebased = newDraft(*saved)
	} else {
		for _, write := range request.Writes {
			rebased.addWrite(write, request.Append)
		}
		if saver.isTruncated() || !saver.HasWrites() {
			rebased.setSize(request.Size)
		}
	}
	if h.changeIndex > saver.changeIndex {
		if !request.Append { // A resize first saves the earlier appends, so these are concurrent with it.
			rebased.setSize(min(rebased.size, laterSize))
		}
		rebased.setSize(max(rebased.size, h.size))
		h.copyAttributesTo(&rebased)
	}
	return rebased
}
