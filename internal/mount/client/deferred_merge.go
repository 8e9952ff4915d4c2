package client

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/filestate"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

var errSnapshotLost = status.Errorf(status.DataLoss,
	"the file was rewritten, and the snapshot of its appender exceeds %d inline bytes or %d extents, so it cannot be read before an fsync or a lock", maxBaseInlineBytes, maxBaseExtentCount)

// followDeferredMerge follows a save that the program has requested. See filestate.Handle.DeferMerge.
func (h *Handle) followDeferredMerge(ctx context.Context) {
	h.file.mutex.Lock()
	h.advancePostponedRelatives()
	isDeferred := h.state.HasDeferredMerge() && !h.state.IsDirty()
	h.file.mutex.Unlock()
	if isDeferred {
		_ = h.advanceToNewest(ctx, true) // The save is durable, and the next one repeats this call.
	}
}

// postponeRelative reports whether other must not follow h's save of saved yet, because the append
// timer can fire during a read of other. It requires file.mutex.
func (h *Handle) postponeRelative(other *Handle, saved *model.Stat) bool {
	isPostponed := h.isTimerSaving && h.referenceCount > 0 && other.state.CouldMixWith(saved)
	h.hasPostponedRelatives = h.hasPostponedRelatives || isPostponed
	return isPostponed
}

// advancePostponedRelatives follows a save that the program has requested, or the last close. It requires file.mutex.
func (h *Handle) advancePostponedRelatives() {
	if !h.hasPostponedRelatives || h.state.Lineage() != filestate.Exact {
		return
	}
	h.hasPostponedRelatives = false
	saved := *h.state.Base()
	for _, relative := range h.listRelatives(&saved.Stat) {
		if relative.CouldMixWith(&saved.Stat) {
			relative.FollowMerge(&saved)
		}
	}
}
