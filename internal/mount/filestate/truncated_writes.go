package filestate

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// A process can write a temporary file, rewrite it by name, and then read the result through its first descriptor.
// Its truncation has removed the first writes, so they race with nothing. But two threads that rewrite one file make
// the same calls, until the first one writes again: it then continues in its own content, and loses the race.

// MarkTruncatedBy records that the process of h has truncated the file to size through truncator. If that removes all
// changes of h, h follows the next save of truncator.
func (h *Handle) MarkTruncatedBy(truncator *Handle, size uint64) {
	if !h.HasWrites() || !h.isAttached() || h.condition != usable || size > h.retained {
		return
	}
	if !slices.ContainsFunc(h.ListWrites(), func(write model.Extent) bool { return write.Offset < size }) {
		h.truncator = truncator
		truncator.phase = max(truncator.phase, Bare) // It has an effect even if the base is empty.
	}
}

// followTruncator moves h to saved, which its truncator has published.
func (h *Handle) followTruncator(saved *model.Snapshot) {
	truncated := new(h.draft)
	truncated.isDisowned = true
	h.replaceDraft(newDraft(*saved), &h.advanceCounts.Replacements)
	h.truncatedDraft, h.isInRewriteBeforeTruncation, h.isInRewrite = truncated, h.isInRewrite, false
	h.stream, h.unreadDraft = stream{}, nil
}

// RestoreTruncatedWrites precedes a change of h. If that is a truncation to 0, the earlier writes stay removed.
func (h *Handle) RestoreTruncatedWrites(isEmptying bool) {
	truncated := h.truncatedDraft
	h.truncator, h.truncatedDraft = nil, nil
	if truncated != nil && !isEmptying {
		h.replaceDraft(*truncated, &h.advanceCounts.Replacements)
		h.lineage, h.isInRewrite, h.stream, h.unreadDraft = Exact, h.isInRewriteBeforeTruncation, stream{}, nil
	}
}

// GetTruncatedExtents returns the extents to which RestoreTruncatedWrites can return.
func (h *Handle) GetTruncatedExtents() model.Extents {
	if h.truncatedDraft == nil {
		return nil
	}
	return h.truncatedDraft.extents
}
