package client

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/filestate"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// A handle whose base has grown beyond these limits asks for the gateway's shorter description.
	maxBaseInlineBytes = 4 * model.MaxInlineBytes
	maxBaseExtentCount = 1024
	// After its directory has vanished more than maxRestoreCount times, a conflict copy goes to the root.
	maxRestoreCount = 8
	// minRebaseCount retries of a save that other lock holders overtake are permitted however long they take.
	minRebaseCount = 16
)

var errLeaseReplaced = errors.New("the save was refused under a lease that has a successor")

// Save publishes the unsaved changes atomically on behalf of the opener.
func (h *Handle) Save() error { return h.SaveAs(h.opener) }

// SaveAs publishes the unsaved changes atomically on behalf of thread. It also saves the bytes of other handles
// that h can read.
func (h *Handle) SaveAs(thread process.Thread) (err error) {
	defer func() { h.recordResult(thread, err) }()
	err = h.awaitClosedHandles(h.client.getContext())
	h.recordSaver(thread)
	defer h.followDeferredMerge(h.client.getContext())
	for _, writer := range h.listVisibleWriters() {
		err = cmp.Or(err, writer.saveChanges(h.client.getContext()))
	}
	return cmp.Or(h.saveChanges(h.client.getContext()), err)
}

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
	if err := h.resolveSave(ctx); isOutcomeUnknown(err) {
		return err
	}
	h.applyDelayedWriteBacks(ctx)
	return h.checkUsable(ctx)
}

// publishDraft saves the draft if it is dirty, and reports whether unlock was applied with it. It
// requires h.operation.
func (h *Handle) publishDraft(ctx context.Context, unlock *protocol.LockRequest) (isUnlocked bool, err error) {
	if err := h.prepareOperation(ctx); err != nil {
		return false, err
	}
	if err := h.followMerge(ctx); err != nil {
		return false, err
	}
	h.interruptIfWriterKilled()
	h.file.mutex.Lock()
	h.state.DropOvertakenTruncation()
	h.state.SeparateFromUnreadBase()
	if !h.state.IsDirty() {
		h.storedPages = nil
	}
	h.file.mutex.Unlock()
	if err := h.withdrawTruncation(ctx); err != nil {
		return false, err
	}
	saved, err := h.submitDraft(ctx, func(request *protocol.SaveRequest) {
		if unlock != nil && request.File.Inode == unlock.File.Inode {
			request.Unlock, request.GrantedWaiterID = &unlock.Lock, unlock.GrantedWaiterID
		}
	})
	// The gateway's reply can be the first sign that this host has removed the file.
	err = cmp.Or(err, h.saveRemovedFile(ctx))
	if err != nil {
		return false, err
	}
	h.file.mutex.Lock()
	h.state.FinishSaveCall(h.getWriteLock() != filestate.NoLock)
	h.file.mutex.Unlock()
	return saved != nil && saved.Unlock != nil, cmp.Or(h.awaitOwnExport(ctx), h.checkLostEdit())
}

// withdrawTruncation keeps the end of the lease from publishing what a killed writer has truncated. It requires h.operation.
func (h *Handle) withdrawTruncation(ctx context.Context) error {
	h.file.mutex.Lock()
	request := h.state.NewWithdrawal()
	h.file.mutex.Unlock()
	if request == nil {
		return nil
	}
	if _, err := mutate(ctx, h.client, h.writeLease.getActive(), mountrpc.Save, request, &request.ID); err != nil {
		return err
	}
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	h.state.FinishWithdrawal()
	return nil
}

// saveLocally saves h if this host has removed its file. It requires h.operation.
func (h *Handle) saveLocally() {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	if h.state.IsLocal() && h.state.NeedsSave() && !h.isSaving && len(h.gaps) == 0 {
		h.state.SaveLocally(h.isLocked() || h.client.guards.isGuarded(h), h.listRelatives(&h.file.Newest))
		h.forgetWriters()
	}
}

// submitDraft returns the request that has applied, or nil. It builds another request only after a
// refusal whose cause it has removed. It requires h.operation.
func (h *Handle) submitDraft(ctx context.Context, completeRequest func(*protocol.SaveRequest)) (*protocol.SaveRequest, error) {
	inlineLimit, needsBase := h.client.buffers.getInlineLimit(), false
	var copyDirectory model.InodeID // receives the conflict copy if the host can no longer reach the file or its directory
	// Each rebase follows the save of another lock holder. The rest of the timeout remains for a conflict copy.
	rebaseDeadline := clock.Now() + h.client.config.Timeout*3/4
	for restoreCount, rebaseCount := 0, 0; ; {
		request, err := h.prepareSave(ctx, inlineLimit, needsBase)
		if request == nil { // a handle that has just failed has no request either
			return nil, cmp.Or(err, h.getFailure())
		}
		completeRequest(request)
		if copyDirectory != 0 && copyDirectory != request.File.Location.Directory { // the lost directories no longer protect the content
			request.Mask, request.Attributes.Mode = request.Mask|protocol.SetMode, 0o600
			request.LacksDirectory = copyDirectory == h.client.Root().Inode
		}
		if copyDirectory != 0 {
			request.File.Location.Directory, request.Unlock, request.IgnoresForwarding = copyDirectory, nil, true
		}
		switch err := h.sendSave(ctx, request); {
		case errors.Is(err, errLeaseReplaced):
		case status.Is(err, status.TooLarge) && inlineLimit > 0:
			inlineLimit = 0
		case status.Is(err, status.TooLarge) && h.compactForNewLinks(ctx):
		case status.Is(err, status.BaseRequired) && !needsBase:
			needsBase = rebaseCount >= minRebaseCount && clock.Now() > rebaseDeadline || !h.rebaseLockedWrites(ctx, request)
			rebaseCount++
			if h.writeLease.isFenced() { // The gateway takes a removal under the earlier lease for another host's.
				if _, err := h.fetchSnapshot(ctx, false); err != nil {
					return nil, err
				}
			}
		case status.Is(err, status.Stale) && copyDirectory != h.client.Root().Inode && ctx.Err() == nil:
			if copyDirectory, err = h.restoreCopyDirectory(ctx, request.File.Location.Directory); isOutcomeUnknown(err) {
				return nil, err
			} else if restoreCount++; err != nil || restoreCount > maxRestoreCount {
				copyDirectory = h.client.Root().Inode
			}
		case status.Is(err, status.PermissionDenied) && copyDirectory == 0 && h.client.hasLeftPrefix(ctx, request.File):
			if copyDirectory, err = h.client.findCopyDirectory(request.File.Location.Directory); err != nil {
				return nil, err
			}
		case (status.Is(err, status.DataLoss) || status.Is(err, status.PermissionDenied)) && needsBase:
			h.salvageWrites(ctx, request, err)
			return nil, err
		case err != nil:
			return nil, err
		case !request.SurvivesRemoval && !request.Provisional && h.needsCopyAfterRemoval():
		default:
			return request, nil
		}
	}
}

// needsCopyAfterRemoval reports whether a removal that must keep the writes of h has overtaken their save.
func (h *Handle) needsCopyAfterRemoval() bool {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	return h.state.IsSeparated() && h.state.HasWrites()
}

// rebaseLockedWrites follows the refusal to merge request, and reports whether h has advanced. The gateway remembers
// only the latest written ranges, so h compares the bytes if only lock holders have saved since. It requires h.operation.
func (h *Handle) rebaseLockedWrites(ctx context.Context, request *protocol.SaveRequest) bool {
	if !request.Locked || request.Unfinished || len(request.Writes) == 0 || request.Retained < request.BaseSize {
		return false
	}
	newer, _ := h.fetchSnapshot(ctx, true) // After an error the writes become a conflict copy.
	if newer == nil || max(newer.Stat.UnmergeableRevision, newer.Stat.ImportRevision) > request.Base || h.advanceTo(newer, true) != nil {
		return false
	}
	return h.GetStat().Revision > request.Base
}

// prepareSave uploads what cannot travel inline. It returns nil if there is nothing to publish.
func (h *Handle) prepareSave(ctx context.Context, inlineLimit int, needsBase bool) (*protocol.SaveRequest, error) {
	if h.canSaveInline(inlineLimit) {
		return h.newSaveRequest(needsBase), nil
	}
	if err := h.uploadSegment(ctx, true); err != nil {
		return nil, err
	}
	if err := cmp.Or(h.awaitUploads(ctx), h.checkUsable(ctx)); err != nil {
		return nil, err
	}
	return h.newSaveRequest(needsBase), nil
}

// canSaveInline reports whether the unsaved bytes are all in the open segment, and at most limit.
func (h *Handle) canSaveInline(limit int) bool {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	for _, write := range h.state.ListWrites() {
		if limit -= int(write.Length); limit < 0 || h.openSegment == nil || write.Chunk != &h.openSegment.ref {
			return !h.state.NeedsSave() || h.state.IsLocal()
		}
	}
	return true
}

func (h *Handle) newSaveRequest(needsBase bool) *protocol.SaveRequest {
	lastRead := h.getLastRead()
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	request := h.state.NewSaveRequest(needsBase)
	if h.isSaving = request != nil; h.isSaving {
		request.LastRead, request.ClearsPrivileges = lastRead, h.unprivilegedWriter != 0
		request.RecordLockFiles, request.OmitsEqualStores = h.client.guards.listRecordLockFiles(h), len(h.storedPages) > 0
		request.GuardFiles = h.describeGuards()
		h.describeOpenName(request)
		if base := &h.state.Base().Stat; base.Revision == base.ImportRevision && base.Revision > 0 {
			request.OpenTime = h.shardOpenTime
		}
		request.Writes, request.Locked = h.file.resolveSegments(request.Writes), (h.isLocked() || h.client.guards.isGuarded(h)) && !h.state.IsDisowned()
	}
	return request
}

func (h *Handle) sendSave(ctx context.Context, request *protocol.SaveRequest) (err error) {
	request.User = h.user
	if !request.Provisional {
		request.DraftID = h.staged.id
	}
	held, err := h.authorizeSave(ctx, request)
	if err == nil && len(h.gaps) > 0 {
		err = status.Errorf(status.DataLoss, "the change at offset %d timed out and was not repeated", h.gaps[0].offset)
	}
	if err == nil {
		request.ID, err = held.takeSlot(ctx)
	}
	if err != nil {
		h.cancelSave()
		return err
	}
	h.unresolved, h.unresolvedLease = request, held
	if err = h.resolveSave(ctx); held.canRetry(err) {
		return errLeaseReplaced
	}
	return err
}

// resolveSave sends h.unresolved under its original id, so that it applies once however often it timed out.
func (h *Handle) resolveSave(ctx context.Context) error {
	request := h.unresolved
	reply, err := h.client.sendWatchedSave(withCallers(ctx, h.listChangers()...), h.unresolvedLease, *request, h.planHandover(request))
	if isOutcomeUnknown(err) {
		// A later attempt must not release a lock that the owner has taken again.
		retry := *request
		retry.Unlock, h.unresolved = nil, &retry
		return err
	}
	h.unresolved = nil
	h.unresolvedLease.freeSlot(request.ID)
	if errors.Is(err, errLockLost) {
		h.failFencedSave(request)
	}
	if err != nil || request.Stage {
		h.cancelSave()
		return err
	}
	if request.DraftID != 0 {
		h.staged = stagedDraft{}
	}
	if reply.Outcome == protocol.OutcomeConflict {
		slog.Warn("a save is kept as a conflict copy", "name", request.File.Location.Name, "copy", reply.Location.Name)
	}
	// The save is durable whatever these calls return.
	if h.finishSave(request, reply) {
		_, _ = h.fetchSnapshot(ctx, true)
	}
	_ = h.followMerge(ctx)
	h.extendRelatives(ctx, &reply.Snapshot.Stat)
	return nil
}

// followMerge must succeed before the next save, which would otherwise conflict with the merged one.
func (h *Handle) followMerge(ctx context.Context) error {
	h.file.mutex.Lock()
	lineage := h.state.Lineage()
	h.file.mutex.Unlock()
	if lineage != filestate.Merged {
		return nil
	}
	newer, err := h.fetchSnapshot(ctx, true)
	if newer == nil {
		return err
	}
	return h.advanceTo(newer, true)
}

func (h *Handle) cancelSave() {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	h.isSaving = false
}

// finishSave reports whether the gateway has a much shorter description of h's new base, or must say who removed the file.
func (h *Handle) finishSave(request *protocol.SaveRequest, reply *protocol.FileReply) (needsExtents bool) {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	if h.openSegment != nil && len(h.openSegment.data) > model.MaxInlineBytes {
		for index := range request.Writes {
			request.Writes[index].Data = slices.Clone(request.Writes[index].Data) // frees the overwritten bytes of the segment
		}
	}
	h.recordOwnSave(request, reply)
	if reply.Snapshot.Stat.Inode == h.file.Ref.Inode && !request.MayStayOpen { // The name now outlasts the lease.
		h.file.exclusiveCreator = nil
		h.file.updateRegistry()
	}
	if h.client.config.Strict && !request.Provisional {
		h.needsExport.Store(true)
	}
	previousExtentCount := len(h.state.Base().Extents)
	h.state.FinishSave(request, reply, h.listRelatives(&reply.Snapshot.Stat))
	if h.isSaving = false; h.state.IsDirty() {
		return reply.Outcome == protocol.OutcomeUnlinked && !h.state.IsLocal()
	}
	h.file.checkTime = clock.Now()
	h.dropUnsavedState()
	extents := h.state.Base().Extents
	h.client.buffers.recordSavedBytes(h, extents.CountInlineBytes())
	needsExtents = extents.CountInlineBytes() > maxBaseInlineBytes || len(extents)/maxBaseExtentCount > previousExtentCount/maxBaseExtentCount
	if request.Append { // No gateway can shorten the description of content that is no revision.
		h.state.DeferMerge(&reply.Snapshot.Stat, !needsExtents)
	}
	return needsExtents
}
