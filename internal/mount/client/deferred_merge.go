package client

import (
	"context"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

var errSnapshotLost = status.Errorf(status.DataLoss,
	"the file was rewritten, and the snapshot of its appender exceeds %d inline bytes or %d extents, so it cannot be read before an fsync or a lock", maxBaseInlineBytes, maxBaseExtentCount)

// followDeferredMerge follows a save that the program has requested. See filestate.Handle.DeferMerge.
func (h *Handle) followDeferredMerge(ctx context.Context) {
	h.file.mutex.Lock()
	isDeferred := h.state.HasDeferredMerge() && !h.state.IsDirty()
	h.file.mutex.Unlock()
	if isDeferred {
		_ = h.advanceToNewest(ctx, true) // The save is durable, and the next one repeats this call.
	}
}
