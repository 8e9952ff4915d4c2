package session

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/handle"
	"duplexfs.dev/duplexfs/internal/client/remote"
)

// A handle that fails loses its unsaved changes, whose calls have already succeeded. Each call that would have saved
// them fails instead, and what a gateway has staged of them never reaches the file.

// hasLostChanges reports whether h has failed with an unsaved write, store, resize or create.
func (h *openHandle) hasLostChanges() bool {
	hadChanges := h.authors.firstSequence != 0 || h.Kind() > handle.Touched || len(h.writing.delayedStores) > 0
	return h.State() == handle.Failed && hadChanges
}

// checkLostChanges returns the failure of a writer of i that has lost changes, and that isSelected accepts.
func (i *inode) checkLostChanges(isSelected func(*openHandle) bool) error {
	for _, writer := range i.listWriters((*openHandle).hasLostChanges) {
		if isSelected(writer) {
			return fmt.Errorf("the changes of an open handle of the file are lost: %w", writer.Failure())
		}
	}
	return nil
}

// isRestartAfter reports whether the changes of h do not build on those that lost has lost: h was opened afterwards,
// and either under another lease or after a call had reported the loss. Shared opens count as one writer.
func (h *openHandle) isRestartAfter(lost *openHandle) bool {
	isReported := lost.authors.informedTask != 0 || h.lease != nil && h.lease.GetActive() != lost.lease.GetActive()
	return uint64(h.id) > lost.saving.failureSequence && isReported && !h.session.config.SharesOpens
}

// checkLostChangesBeforeRename fails if a new name for file would lack changes of caller or an ancestor, or would have
// no saved content. It can release the mutex.
func (s *Session) checkLostChangesBeforeRename(caller Caller, file *inode) error {
	return file.checkLostChanges(func(lost *openHandle) bool {
		if s.config.SharesOpens || lost.authors.includes(caller) || lost.IsNeverSaved() && !lost.isOutdated() {
			return true
		}
		lineage := s.listLineage(caller.Actor)
		isRelative := func(id ActorID) bool { return slices.Contains(lineage, id) }
		return isRelative(lost.opener) || slices.ContainsFunc(lost.listAuthors(), isRelative)
	})
}

// maxUnreportedLossCount bounds Session.unreportedLosses.
const maxUnreportedLossCount = 4096

// recordUnreportedLoss follows the last close of h, whose changes are lost with cause, if no program has got an error
// for them. A close at an exit, and the save after an unmap, have no caller that could.
func (h *openHandle) recordUnreportedLoss(cause error) {
	losses := h.session.unreportedLosses
	for id := range losses {
		if len(losses) < maxUnreportedLossCount {
			break
		}
		delete(losses, id)
	}
	losses[h.inode.Ref.Inode] = fmt.Errorf("the changes of a closed handle of the file are lost: %w", cause)
}

// takeUnreportedLoss returns the error of recordUnreportedLoss once, unless the host has saved the file since.
func (s *Session) takeUnreportedLoss(id model.InodeID) error {
	err := s.unreportedLosses[id]
	delete(s.unreportedLosses, id)
	return err
}

// recordFailure follows the failure of h. The host can die before the last close, so the withdrawal starts at once.
func (h *openHandle) recordFailure() {
	s := h.session
	h.saving.failureSequence = s.nextSequence()
	if !h.saving.hasProvisional && h.GetAbandonedOverwriteID(true) == 0 || h.lease.GetActive().IsFenced() {
		return
	}
	s.startJob([]jobKey{makeSaveKey(h.inode)}, func(ctx context.Context) error {
		err := s.takeTurn(ctx, &h.turn)
		if err != nil {
			return err
		}
		defer h.turn.release()
		h.dropPendingSave()
		return cmp.Or(h.withdrawResize(ctx), h.withdrawOverwrite(ctx, true))
	}, nil)
}

// withdrawOverwrite ends the wait of permissions for the result of handle.Handle.GetAbandonedOverwriteID.
func (h *openHandle) withdrawOverwrite(ctx context.Context, isClosed bool) error {
	id := h.GetAbandonedOverwriteID(isClosed)
	if id == 0 || !h.session.hasShownPendingPermissions() {
		return nil
	}
	// Base is 0, so the request withdraws no resize.
	request := &protocol.SaveRequest{File: h.inode.Ref, Withdraw: true, OverwriteID: id, OwnsOverwrite: true}
	err := remote.IgnoreGone(h.session.sendControl(ctx, h.lease.GetActive(), request))
	if err == nil {
		h.RecordOverwriteID(0)
	}
	return err
}

// withdrawResize keeps the end of the lease from publishing the resize that h has staged, if there is one.
func (h *openHandle) withdrawResize(ctx context.Context) error {
	if !h.saving.hasProvisional {
		return nil
	}
	request := &protocol.SaveRequest{File: h.getTarget(), Base: h.Base().Stat.Revision, Withdraw: true}
	err := h.session.sendControl(ctx, h.lease.GetActive(), request)
	h.saving.hasProvisional = err != nil
	return err
}

// refuseDraft follows cause, the refusal of the first of r.drafts before an unlock. The lock passes on, so changes that
// replace bytes must not be saved later. Nor must those of the locked file, which can be the index of the refused ones.
func (r *lockRelease) refuseDraft(cause error) {
	if errors.Is(cause, handle.ErrEditLost) { // That is a race, whose loser has a conflict copy.
		return
	}
	for index, draft := range r.drafts {
		h, isLockedFile := draft.handle, draft.handle.inode == r.holder.inode
		isRefused := index == 0 && h.Kind() != handle.Appended && (isLockedFile || !r.session.config.SharesOpens)
		isDependent := isLockedFile && r.drafts[0].handle.inode != h.inode && !r.session.config.SharesOpens
		if (isRefused || isDependent) && h.hasChanges() && h.saving.generation == draft.generation {
			h.failWrite(cause)
		}
	}
}
