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

var errCloseTimeout = status.Errorf(status.Unavailable, "an earlier close of the file did not finish within the timeout")

// deferredClose is work that continues after close has returned. Operations on this host that could
// observe its effect wait for it.
type deferredClose struct {
	file     model.FileRef
	isSaving bool
	// guarded lists the files whose other handles the release of a lock may save.
	guarded []model.FileRef
	// hasSuccessors means that it can start other deferred closes of the file.
	hasSuccessors bool
	// isWithdrawal means that it cancels a queued lock request.
	isWithdrawal bool
	done         chan struct{}
}

// PredictClose reports whether a close of h could now save it, or release a lock.
func (h *Handle) PredictClose() (canSave, canUnlock bool) {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	return h.state.IsDirty(), len(h.file.holders) > 0
}

// Flush is the close of one descriptor. It publishes only if the closing process wrote, and releases
// the caller's POSIX locks.
func (h *Handle) Flush(caller Caller) error {
	c, file := h.client, h.file
	ctx, closer := c.getContext(), writer{caller.Thread.GetProcess(), caller.Owner}
	file.mutex.Lock()
	holder, isDirty := file.findHolder(caller.Owner, false), h.state.IsDirty()
	isHolder := holder != nil && (len(holder.ranges) > 0 || holder.isUncertain || holder.finalUnlock != nil)
	isRewriting, isFileLocked := h.state.IsRewriting(), len(file.holders) > 0
	if isDirty { // Release would be too late for a cached read that follows at once.
		h.notifyWriters()
	}
	file.mutex.Unlock()
	c.forgetLostLocks(func(lost lostLock) bool {
		return lost.handle == h && lost.holder != nil && lost.holder.owner == caller.Owner
	})
	h.recordInheritedRead(closer.process)
	if isFileLocked {
		h.recordCloser(caller.Thread, holder)
		h.notifyGuardedWriters()
	}
	if isHolder || isRewriting {
		h.interruptIfKilled(caller.Thread, closer, isHolder)
	}
	if isDirty {
		_ = h.awaitClosedHandles(ctx)
		h.recordSaver(caller.Thread)
	}
	if isHolder {
		unlock := model.Lock{Owner: uint64(caller.Owner), End: model.LockEnd}
		err := h.unlockRange(ctx, unlock)
		if isOutcomeUnknown(err) {
			h.continueUnlock(unlock)
		}
		if err = cmp.Or(err, h.checkUsable(ctx)); err != nil {
			if !caller.Thread.IsKilled() { // See isRewrittenBySurvivor.
				h.recordCloseFailure(caller.Thread)
			}
			return err
		}
	}
	err := h.saveAtClose(ctx, caller.Thread, closer)
	if closer.process == h.opener {
		h.followDeferredMerge(ctx)
	}
	if isOutcomeUnknown(err) {
		c.pendingCloses.Store(h, c.guards.sequence.Load())
	}
	return err
}

// listPendingCloses returns the handles that a close has left unsaved after the grant with sequence. Release goes
// on saving them, and any process can have written them under that lock.
func (c *Client) listPendingCloses(sequence uint64) (handles []*Handle) {
	for handle, closeSequence := range c.pendingCloses.Range {
		if closeSequence.(uint64) >= sequence {
			handles = append(handles, handle.(*Handle))
		}
	}
	return handles
}

func (h *Handle) saveAtClose(ctx context.Context, thread process.Thread, closer writer) error {
	h.file.mutex.Lock()
	phase, isWriter, hasFailed, isEmpty := h.state.Phase(), h.isChangedBy(closer), h.state.Failure() != nil, h.file.Newest.Size == 0
	needsRetry, hasLostEdit := h.closeFailure != noCloseFailure, h.state.HasLostEdit()
	hasDelayedStores := len(h.overdueWriteBacks.delayed) > 0 && closer.process == h.opener
	h.file.mutex.Unlock()
	// The last close would publish the truncation after the process has ended, when its ancestors are unknown.
	if phase == filestate.Durable && closer.process == h.opener && h.client.checkLostLocks(closer.process) != nil {
		h.file.mutex.Lock()
		defer h.file.mutex.Unlock()
		h.state.Fail(errLockLost)
		h.closeFailure = reportedCloseFailure
		return errLockLost
	}
	var err error
	// Fencing discards the truncation. The close of a fork does not wait for the lease, because the opener's usually follows.
	if phase == filestate.Durable && (closer.process == h.opener || h.writeLease.isFenced() || !h.opener.IsRunning()) {
		err = h.checkUsable(ctx)
	}
	switch {
	case err != nil:
	case hasFailed, hasLostEdit, hasDelayedStores, (isWriter || needsRetry) && phase > filestate.Resized:
		err = h.saveChanges(ctx)
	// The kernel reports the last close only after close has returned, too late to wait for an export.
	case h.client.config.Strict && (phase.IsBare() || phase == filestate.Durable) &&
		!process.MayHaveDescriptor(h.inodeNumber, h.opener, closer.process):
		err = h.saveChanges(ctx)
	case phase.IsBare() && (isWriter || closer.process == h.opener):
		err = h.saveProvisionally(ctx, closer.process)
	case phase == filestate.Touched && isEmpty:
		return h.saveModifyTime(ctx)
	case h.needsExport.Load(): // The append timer or another handle has saved h, or an fsync has timed out.
		h.operation.Lock()
		defer h.operation.Unlock()
		return h.awaitOwnExport(ctx)
	}
	if err != nil {
		h.recordCloseFailure(thread)
	}
	return err
}

// isChangedBy reports whether h has unsaved changes of closer. It requires file.mutex.
func (h *Handle) isChangedBy(closer writer) bool {
	return slices.ContainsFunc(h.writers, func(changer writer) bool {
		return changer.owner == closer.owner || changer.process == closer.process && (closer.process != 0 || changer.owner == UnknownOwner)
	})
}

func (h *Handle) saveModifyTime(ctx context.Context) error {
	h.file.mutex.Lock()
	request := &protocol.SetAttributesRequest{File: h.file.Ref, User: h.user, Mask: protocol.SetModifyTime, Attributes: model.Attributes{ModifyTime: h.state.TakeModifyTime()}}
	h.file.mutex.Unlock()
	if err := h.checkUsable(ctx); err != nil {
		return err
	}
	if _, err := mutateAs(h.client, h.opener, mountrpc.SetAttributes, request, &request.ID); !isGone(err) {
		return err
	}
	return nil
}

// saveProvisionally makes a bare create, truncation or extension durable without publishing it.
func (h *Handle) saveProvisionally(ctx context.Context, closer process.Thread) error {
	mayStayOpen := h.mayStayOpen(closer)
	hasExclusiveName := mayStayOpen && h.client.hasExclusiveName(closer)
	h.operation.Lock()
	defer h.operation.Unlock()
	if err := h.prepareOperation(ctx); err != nil {
		return err
	}
	h.file.mutex.Lock()
	hasWrites := len(h.state.ListWrites()) > 0
	h.state.SaveProvisionallyIfLocal()
	h.file.mutex.Unlock()
	if hasWrites {
		return h.getFailure()
	}
	_, err := h.submitDraft(ctx, func(request *protocol.SaveRequest) {
		request.Provisional, request.MayStayOpen, request.HasExclusiveName = true, mayStayOpen, hasExclusiveName
	})
	return err
}

// hasExclusiveName reports whether thread acts for the creator of a never-saved O_EXCL file.
func (c *Client) hasExclusiveName(thread process.Thread) bool {
	return slices.ContainsFunc(c.listHandles(func(h *Handle) bool { return h.file.exclusiveCreator == h }), func(creator *Handle) bool {
		family := process.Family{Opener: creator.opener, Inode: creator.inodeNumber, OpenTime: creator.openTime}
		return thread == 0 || family.HasMember(thread)
	})
}

// Release is the last close of a description. It does not block: the save and the release of the
// description's locks continue in the background for as long as the lease lasts. It reports whether
// h is closed.
func (h *Handle) Release(description Description) (isLast bool) {
	c, file := h.client, h.file
	var unlocks []model.Lock
	var guarded []*Handle
	file.mutex.Lock()
	for _, holder := range file.holders {
		if holder.handle == h && holder.description == description && (len(holder.ranges) > 0 || holder.isUncertain) {
			for _, held := range holder.ranges {
				held.Value.grant.isClosed.Store(true)
			}
			for thread, sequence := range holder.listWeakened(model.Lock{End: model.LockEnd}) {
				guarded = append(guarded, c.guards.listGuarded(thread, sequence)...)
			}
			holder.isReleasing, holder.guardedAtClose, holder.killedCloser = true, guarded, h.killedCloser
			unlocks = append(unlocks, model.Lock{Owner: uint64(holder.owner), Flock: holder.isFlock, End: model.LockEnd})
		}
	}
	h.referenceCount--
	if isLast = h.referenceCount == 0; isLast {
		h.advancePostponedRelatives()
	}
	ref, isSaving, endsDraft := file.Ref, h.isClosing(), isLast && h.mayHaveStagedDraft
	if isSaving {
		c.pendingCloses.LoadOrStore(h, c.guards.sequence.Load())
	}
	if isSaving {
		h.notifyWriters()
	}
	file.mutex.Unlock()
	c.forgetLostLocks(func(lost lostLock) bool {
		return lost.handle == h && (isLast || lost.holder != nil && lost.holder.description == description)
	})

	var saveErr error
	removeIfLast := func() {
		if isLast {
			h.reportLostChanges(saveErr)
			c.removeHandle(h)
		}
	}
	if !isSaving && !endsDraft && len(unlocks) == 0 {
		removeIfLast()
		return isLast
	}
	pending := &deferredClose{file: ref, isSaving: isSaving}
	for _, other := range guarded {
		if other != h {
			pending.guarded = append(pending.guarded, other.GetFileRef())
		}
	}
	c.startDeferredClose(pending, func(ctx context.Context) (err error) {
		for _, unlock := range unlocks {
			for _, saved := range slices.Concat(guarded, []*Handle{h}) {
				saved.interruptIfMapperKilled()
			}
			if err = h.unlockRange(ctx, unlock); isOutcomeUnknown(err) {
				return err
			}
		}
		if isSaving {
			saveErr = h.saveLastChanges(ctx)
			err = saveErr
		}
		if endsDraft && !isOutcomeUnknown(err) {
			err = cmp.Or(h.endStagedDraft(ctx), err)
		}
		return err
	}, removeIfLast)
	return isLast
}

// maySave reports whether d can save a file that isSelected accepts.
func (d *deferredClose) maySave(isSelected func(model.FileRef) bool) bool {
	return d.isSaving && isSelected(d.file) || slices.ContainsFunc(d.guarded, isSelected)
}

// notifyWriters makes the next use of the file's other writable handles a request, which waits for
// the save at h's last close. It requires file.mutex.
func (h *Handle) notifyWriters() {
	for _, other := range h.file.handles {
		if other != h && other.state.IsWritable() {
			other.notifyChange()
		}
	}
}

// notifyGuardedWriters is notifyWriters for each handle that the end of h's locks would save.
func (h *Handle) notifyGuardedWriters() {
	var guarded []*Handle
	h.file.mutex.Lock()
	for _, holder := range h.file.holders {
		if holder.handle == h {
			for thread, sequence := range holder.listWeakened(model.Lock{End: model.LockEnd}) {
				guarded = append(guarded, h.client.guards.listGuarded(thread, sequence)...)
			}
		}
	}
	h.file.mutex.Unlock()
	for _, saved := range guarded {
		saved.file.mutex.Lock()
		if saved.state.IsDirty() {
			saved.notifyWriters()
		}
		saved.file.mutex.Unlock()
	}
}

// saveLastChanges gives up a draft that can never be saved.
func (h *Handle) saveLastChanges(ctx context.Context) error {
	h.interruptIfOpenerKilled()
	h.operation.Lock()
	defer h.operation.Unlock()
	_, err := h.publishDraft(ctx, nil)
	if err == nil || isOutcomeUnknown(err) || errors.Is(err, errEditLost) {
		return err
	}
	if h.unresolved != nil {
		h.unresolvedLease.freeSlot(h.unresolved.ID)
		h.unresolved = nil
	}
	if len(h.file.listHandles(func(other *Handle) bool { return other != h && other.state.NeedsSave() })) > 0 {
		return err
	}
	return cmp.Or(h.client.abandonFile(ctx, h.writeLease.getActive(), h.GetFileRef()), err)
}

// abandonFile keeps a created name that will never be saved from staying on the mount without an object.
func (c *Client) abandonFile(ctx context.Context, held *lease, ref model.FileRef) (err error) {
	if !held.isFenced() {
		request := &protocol.SaveRequest{File: ref, Abandon: true}
		_, err = mutate(ctx, c, held, mountrpc.Save, request, &request.ID)
	}
	return err
}

// abandonCreate takes over the slot of a create that timed out, and undoes the create if it has applied.
func (c *Client) abandonCreate(held *lease, request *protocol.CreateRequest) {
	request.ID.Deadlines = []model.ShardTime{{}} // valid on no shard, so that it only fetches a stored result
	c.startDeferredClose(&deferredClose{file: model.FileRef{Location: request.Location}, isSaving: true}, func(ctx context.Context) error {
		reply, err := call(ctx, c, mountrpc.Create, request)
		if err != nil || reply.Outcome == protocol.OutcomeLate {
			return err
		}
		return c.abandonFile(ctx, held, model.FileRef{Location: reply.Location, Inode: reply.Snapshot.Stat.Inode})
	}, func() { held.freeSlot(request.ID) })
}

// startDeferredClose repeats attempt in the background until its outcome is known or c closes, and then calls finish.
func (c *Client) startDeferredClose(pending *deferredClose, attempt func(context.Context) error, finish func()) {
	pending.done = make(chan struct{})
	c.mutex.Lock()
	c.deferredCloses = append(c.deferredCloses, pending)
	c.mutex.Unlock()
	go func() {
		err := attempt(c.getContext())
		for isOutcomeUnknown(err) && clock.Sleep(c.ctx, retryDelay) == nil {
			err = attempt(c.getContext())
		}
		if err != nil {
			slog.Warn("a closed file could not be saved or unlocked", "name", pending.file.Location.Name, "error", err)
		}
		finish()
		c.mutex.Lock()
		c.deferredCloses = slices.DeleteFunc(c.deferredCloses, func(other *deferredClose) bool { return other == pending })
		c.mutex.Unlock()
		close(pending.done)
	}()
}

// awaitDeferredCloses waits for the deferred closes that have started and that isRelevant accepts.
func (c *Client) awaitDeferredCloses(ctx context.Context, isRelevant func(*deferredClose) bool) error {
	var relevant []*deferredClose
	c.mutex.Lock()
	for _, pending := range c.deferredCloses {
		if isRelevant(pending) {
			relevant = append(relevant, pending)
		}
	}
	c.mutex.Unlock()
	for _, pending := range relevant {
		if err := awaitDeferredClose(ctx, pending.done); err != nil {
			return err
		}
		if pending.hasSuccessors {
			return c.awaitDeferredCloses(ctx, isRelevant)
		}
	}
	return nil
}

func awaitDeferredClose(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return errCloseTimeout
	}
}

func (c *Client) awaitSaves(ctx context.Context, location model.Location) error {
	return c.awaitSavesOf(ctx, func(saved model.FileRef) bool { return saved.Location == location })
}

func (c *Client) awaitSavesOf(ctx context.Context, isSelected func(model.FileRef) bool) error {
	return c.awaitDeferredCloses(ctx, func(pending *deferredClose) bool { return pending.maySave(isSelected) })
}

// awaitClosedHandles waits for the saves of h's file that earlier last closes have started.
// Only an fsync reports its timeout: other calls continue with the newest saved revision.
func (h *Handle) awaitClosedHandles(ctx context.Context) error {
	inode := h.GetFileRef().Inode
	return h.client.awaitDeferredCloses(ctx, func(pending *deferredClose) bool {
		return pending.maySave(func(saved model.FileRef) bool { return saved.Inode == inode })
	})
}

func (h *Handle) awaitFileCloses(ctx context.Context) error {
	inode := h.GetFileRef().Inode
	return h.client.awaitDeferredCloses(ctx, func(pending *deferredClose) bool { return pending.file.Inode == inode })
}
