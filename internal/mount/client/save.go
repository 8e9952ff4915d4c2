package client

import (
	"context"
	"log/slog"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// A handle whose base has grown beyond these limits asks for the gateway's shorter description.
	maxBaseInlineBytes = 4 * model.MaxInlineBytes
	maxBaseExtentCount = 1024
)

// Save publishes the unsaved changes atomically. It is fsync.
func (h *Handle) Save() error { return h.saveChanges(h.client.getContext()) }

func (h *Handle) saveChanges(ctx context.Context) error {
	h.operation.Lock()
	defer h.operation.Unlock()
	_, err := h.publishDraft(ctx, nil)
	return err
}

// prepareOperation settles a save that timed out, so that the draft's base is known. It requires h.operation.
func (h *Handle) prepareOperation(ctx context.Context) error {
	if err := h.checkUsable(ctx); err != nil || h.unresolved == nil {
		return err
	}
	if err := h.resolveSave(ctx); isOutcomeUnknown(err) || status.Is(err, status.Fenced) {
		return err
	}
	return nil
}

// publishDraft saves the draft if it is dirty, and reports whether unlock was applied with it. It
// requires h.operation.
func (h *Handle) publishDraft(ctx context.Context, unlock *model.Lock) (isUnlocked bool, err error) {
	if err := h.prepareOperation(ctx); err != nil {
		return false, err
	}
	if err := h.followMerge(ctx); err != nil {
		return false, err
	}
	inlineLimit, needsBase := model.MaxInlineBytes, false
	var copyDirectory model.InodeID // replaces a directory that is gone
	for {
		request, err := h.prepareSave(ctx, inlineLimit, needsBase)
		if request == nil {
			return false, err
		}
		if request.File.Inode == h.GetFileRef().Inode {
			request.Unlock = unlock
		}
		if copyDirectory != 0 {
			request.File.Location.Directory, request.Unlock = copyDirectory, nil
		}
		if copyDirectory == h.client.root.Inode { // the lost directories no longer protect the content
			request.Mask, request.Attributes.Mode = request.Mask|protocol.SetMode, 0o600
		}
		switch err := h.sendSave(ctx, request); {
		case status.Is(err, status.TooLarge) && inlineLimit > 0:
			inlineLimit = 0
		case status.Is(err, status.BaseRequired) && !needsBase:
			needsBase = true
		case status.Is(err, status.Stale) && copyDirectory != h.client.root.Inode && ctx.Err() == nil:
			if copyDirectory, err = h.client.restoreDirectory(ctx, h.writeLease, request.File.Location.Directory); isOutcomeUnknown(err) {
				return false, err
			} else if err != nil {
				copyDirectory = h.client.root.Inode
			}
		case err != nil:
			return false, err
		default:
			h.file.mutex.Lock()
			target := h.getSaveTarget()
			h.file.mutex.Unlock()
			return request.Unlock != nil, h.client.awaitExport(ctx, target)
		}
	}
}

// prepareSave uploads what cannot travel inline. It returns nil if there is nothing to publish.
func (h *Handle) prepareSave(ctx context.Context, inlineLimit int, needsBase bool) (*protocol.SaveRequest, error) {
	if h.canSaveInline(inlineLimit) {
		return h.newSaveRequest(needsBase), nil
	}
	if err := h.uploadSegment(ctx); err != nil {
		return nil, err
	}
	h.uploads.Wait()
	if err := h.checkUsable(ctx); err != nil {
		return nil, err
	}
	return h.newSaveRequest(needsBase), nil
}

// canSaveInline reports whether the unsaved bytes are all in the open segment, and at most limit.
func (h *Handle) canSaveInline(limit int) bool {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	for _, write := range h.listWrites() {
		if limit -= int(write.Length); limit < 0 || h.openSegment == nil || write.Chunk != &h.openSegment.ref {
			return h.isDiscarded
		}
	}
	return true
}

func (h *Handle) newSaveRequest(needsBase bool) *protocol.SaveRequest {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	if !h.isDirty || h.isDiscarded {
		return nil
	}
	request := &protocol.SaveRequest{
		File: h.getSaveTarget(), Base: h.base.Stat.Revision, BaseSize: h.base.Stat.Size, Retained: h.retained, Size: h.size,
		Writes: h.file.resolveSegments(h.listWrites()), ModifyTime: h.modifyTime, Append: h.isAppendOnly && h.hasWrites, Locked: h.isLocked(),
		Mask: h.deferredMask, Attributes: h.deferredAttributes,
	}
	if needsBase {
		request.BaseSnapshot = &model.Snapshot{Stat: h.base.Stat, Extents: h.base.Extents.Clip(0, h.retained)}
	}
	return request
}

func (h *Handle) sendSave(ctx context.Context, request *protocol.SaveRequest) (err error) {
	if request.ID, err = h.writeLease.takeSlot(ctx); err != nil {
		return err
	}
	h.unresolved = request
	return h.resolveSave(ctx)
}

// resolveSave sends h.unresolved under its original id, so that it applies once however often it timed out.
func (h *Handle) resolveSave(ctx context.Context) error {
	request := h.unresolved
	reply, err := call(ctx, h.client, mountrpc.Save, request)
	if isOutcomeUnknown(err) {
		// A later attempt must not release a lock that the owner has taken again.
		retry := *request
		retry.Unlock, h.unresolved = nil, &retry
		return err
	}
	h.unresolved = nil
	h.writeLease.freeSlot(request.ID)
	if h.client.noteFencing(h.writeLease, err); err != nil || request.Provisional {
		return err
	}
	// The save is durable whatever these calls return.
	if h.finishSave(request, reply) {
		_, _ = h.fetchSnapshot(ctx, true)
	}
	_ = h.followMerge(ctx)
	return nil
}

// followMerge must succeed before the next save, which would otherwise conflict with the merged one.
func (h *Handle) followMerge(ctx context.Context) error {
	if !h.isBehindMerge {
		return nil
	}
	newer, err := h.fetchSnapshot(ctx, true)
	if newer == nil {
		return err
	}
	return h.advanceTo(newer, true)
}

// finishSave makes the saved content h's base. After a merge that base keeps its old revision. It
// reports whether the gateway has a much shorter description of the base.
func (h *Handle) finishSave(request *protocol.SaveRequest, reply *protocol.FileReply) (needsExtents bool) {
	file := h.file
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if reply.Outcome == protocol.OutcomeUnlinked {
		// The gateway also discards an empty save of a deleted object, whose later saves count.
		h.isDiscarded, h.isDirty = !h.isUnchanged(), !h.isUnchanged()
		return false
	}
	saved := model.Snapshot{Stat: reply.Snapshot.Stat, Extents: h.base.Extents.Clip(0, request.Retained).Overlay(request.Writes)}
	for index := range saved.Extents {
		if extent := &saved.Extents[index]; extent.Revision == unsavedRevision {
			extent.Revision = saved.Stat.Revision
			if h.openSegment != nil && len(h.openSegment.data) > model.MaxInlineBytes {
				extent.Data = slices.Clone(extent.Data) // frees the overwritten bytes of the segment
			}
		}
	}
	if saved.Stat.Inode == file.ref.Inode {
		file.recordStat(reply.Location, &saved.Stat)
	} else {
		h.conflictCopy = &model.FileRef{Location: reply.Location, Inode: saved.Stat.Inode}
	}
	previousExtentCount := len(h.base.Extents)
	if h.isDiverged = reply.Outcome == protocol.OutcomeMerged; h.isDiverged {
		saved.Stat.Revision, saved.Stat.Size = request.Base, request.Size
	}
	h.draft, h.isBehindMerge = newDraft(saved), h.isDiverged
	switch {
	case reply.Outcome == protocol.OutcomeConflict:
		slog.Warn("a save lost a race and is kept as a conflict copy", "name", request.File.Location.Name, "copy", reply.Location.Name)
	case reply.Outcome == protocol.OutcomeApplied && h.conflictCopy == nil:
		h.shareSave(request)
	}
	h.dropUnsavedState()
	return saved.Extents.CountInlineBytes() > maxBaseInlineBytes ||
		len(saved.Extents)/maxBaseExtentCount > previousExtentCount/maxBaseExtentCount
}
