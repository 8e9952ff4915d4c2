package filestate

import "duplexfs.dev/duplexfs/internal/api/model"

// DeferMerge follows the FinishSave of appends, which the mount can start between two reads of a program. If merged,
// the result, lacks bytes of the base, a handle that has been read keeps its content until the next Advance.
// Without canKeepBase it follows the merge instead, and HasLostSnapshot until the Advance after that.
func (h *Handle) DeferMerge(merged *model.Stat, canKeepBase bool) {
	switch {
	case h.lineage != Merged || h.conflictCopy != nil || !h.hasRead || merged.AppendBase <= h.base.Stat.Revision:
	case canKeepBase:
		h.lineage = Deferred
	default:
		h.hasLostSnapshot = true
	}
}

// CouldMixWith reports whether h has no changes and has been read, and newer lacks some of its bytes.
func (h *Handle) CouldMixWith(newer *model.Stat) bool {
	return h.hasRead && h.hasBaseContent() && h.size > 0 && newer.AppendBase > h.base.Stat.Revision
}

// HasDeferredMerge reports whether h needs an Advance when its program saves the file.
func (h *Handle) HasDeferredMerge() bool { return h.lineage == Deferred || h.hasLostSnapshot }

// HasLostSnapshot reports whether a read could mix with the earlier reads of h.
func (h *Handle) HasLostSnapshot() bool { return h.hasLostSnapshot }

// HasRead reports whether RecordContentRead has been called.
func (h *Handle) HasRead() bool { return h.hasRead }
