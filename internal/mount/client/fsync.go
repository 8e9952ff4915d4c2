package client

import (
	"cmp"
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/filestate"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// An fsync covers a file, not a descriptor. The unsaved writes of the host's other handles can be half of a change, so
// it does not publish them. It *stages* them: the gateways keep them as a draft, which the next save of that handle
// deletes, and which the end of the lease turns into a conflict copy.

var errUnpublishedEdit = status.Errorf(status.DataLoss,
	"the handle has nothing to save, and fsync cannot publish the unlocked edit in place of another handle")

// stagedDraft identifies the draft that the gateways may have for a handle. It is the zero value if they have none.
type stagedDraft struct {
	id uint64
	// changeCount is the Handle.changeCount that is known to be durable.
	changeCount uint64
}

// Sync is the fsync of thread. It saves h and the bytes that h can read, and stages the host's other writes.
func (h *Handle) Sync(thread process.Thread) (err error) {
	defer func() { h.recordResult(thread, err) }()
	h.file.mutex.Lock()
	hasOwnChanges := h.state.IsDirty() || h.hasUnsyncedAppends
	h.hasUnsyncedAppends = false
	h.file.mutex.Unlock()
	err = h.SaveAs(thread)

	var calls errgroup.Group
	calls.SetLimit(maintenanceParallelism)
	hasUnlockedEdit := false
	for _, other := range h.file.listHandles(func(other *Handle) bool {
		needsStaging := other != h && other.hasUnsavedWrites()
		hasUnlockedEdit = hasUnlockedEdit || needsStaging && other.hasUnlockedEdit()
		other.mayHaveStagedDraft = other.mayHaveStagedDraft || needsStaging
		return needsStaging
	}) {
		calls.Go(func() error { return other.stageDraft(h.client.getContext()) })
	}
	stageErr := calls.Wait()
	if isGone(stageErr) { // The errno of an absent name would mislead the caller.
		stageErr = status.Errorf(status.DataLoss, "the writes of another handle could not be stored: %v", stageErr)
	}
	err = cmp.Or(err, stageErr)
	if err == nil && hasUnlockedEdit && !hasOwnChanges {
		// A checkpointer takes 0 for the promise that the file has those writes after a crash, but a copy would.
		return errUnpublishedEdit
	}
	return err
}

// hasUnsavedWrites requires file.mutex.
func (h *Handle) hasUnsavedWrites() bool {
	return h.state.HasWrites() && h.state.NeedsSave() && !h.state.IsLocal() && !h.writeLease.getActive().heldLock.Load()
}

// hasUnlockedEdit reports whether the unsaved writes of h are an edit in place of the file that no unlock will
// publish. It requires file.mutex.
func (h *Handle) hasUnlockedEdit() bool {
	return !h.state.IsInRewrite() && h.state.Phase() != filestate.Appended && !h.state.IsConflicted() &&
		h.getWriteLock() == filestate.NoLock
}

// stageDraft makes the unsaved writes of h durable without publishing them.
func (h *Handle) stageDraft(ctx context.Context) error {
	h.operation.Lock()
	defer h.operation.Unlock()
	err := h.prepareOperation(ctx)
	if err != nil {
		return err
	}
	for h.staged.changeCount != h.changeCount {
		request, err := h.prepareSave(ctx, h.client.buffers.getInlineLimit(), true)
		if request == nil { // h has saved the writes itself, or has failed.
			return cmp.Or(err, h.getFailure())
		}
		if h.staged.id == 0 {
			h.staged.id = h.client.draftCount.Add(1)
		}
		request.Stage = true
		err = h.sendSave(ctx, request)
		if err == nil {
			h.staged.changeCount = h.changeCount
		} else if !errors.Is(err, errLeaseReplaced) {
			return err
		}
	}
	return nil
}

// endStagedDraft follows the last close of h, if no save has deleted its draft. The draft becomes a conflict copy if
// the writes of h can never be saved.
func (h *Handle) endStagedDraft(ctx context.Context) error {
	h.operation.Lock()
	defer h.operation.Unlock()
	held := h.writeLease.getActive()
	if h.staged.id == 0 || held.isFenced() { // The end of the lease makes the copy.
		return nil
	}
	h.file.mutex.Lock()
	needsCopy := h.state.HasWrites() && !h.state.IsLocal()
	request := &protocol.SaveRequest{File: h.state.Target(), DraftID: h.staged.id}
	request.Abandon, request.Withdraw = needsCopy, !needsCopy
	h.file.mutex.Unlock()
	_, err := mutate(ctx, h.client, held, mountrpc.Save, request, &request.ID)
	return err
}
