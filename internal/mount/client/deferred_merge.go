package client

import (
	"context"
	"slices"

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

// extendRelatives follows h's save of saved. If h defers that merge, the relatives to which it only appends still follow it.
func (h *Handle) extendRelatives(ctx context.Context, saved *model.Stat) {
	h.file.mutex.Lock()
	needsSnapshot := h.state.Lineage() == filestate.Deferred && len(h.listExtensibleRelatives(saved)) > 0
	h.file.mutex.Unlock()
	if !needsSnapshot {
		return
	}
	if newer, _ := h.fetchSnapshot(ctx, true); newer != nil { // After an error, a write of a relative becomes a conflict copy.
		h.file.mutex.Lock()
		defer h.file.mutex.Unlock()
		h.advanceRelatives(h.listExtensibleRelatives(&newer.Stat), newer)
	}
}

// listExtensibleRelatives requires file.mutex.
func (h *Handle) listExtensibleRelatives(newer *model.Stat) []*filestate.Handle {
	return slices.DeleteFunc(h.listRelatives(newer), func(relative *filestate.Handle) bool {
		return !relative.CanFollowAppendOf(h.state, newer)
	})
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
