package session

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/handle"
	"duplexfs.dev/duplexfs/internal/client/remote"
)

// closeFailure describes the closes of a handle since its last change or save. No program sees the result of a close
// at its exit, or of the save after a last close. The next close of the handle repeats that save, and the next Sync of
// the file's other handles reports its loss.
type closeFailure uint8

const (
	noCloseFailure closeFailure = iota
	unseenCloseFailure
	reportedCloseFailure
)

// FlushOptions has the questions that a Flush rarely needs answered. Each may be nil.
type FlushOptions struct {
	// MayStayOpen reports whether another descriptor of the File can remain. The default is false.
	MayStayOpen func() bool
	// CanReceiveResult reports whether the caller will see an error. The default is true.
	CanReceiveResult func() bool
	// IsTerminated reports whether a signal is known to end the caller before its work is done. The default is false.
	IsTerminated func() bool
}

// Flush is the close of one descriptor of f. It publishes only if the caller has written, and it releases the POSIX
// locks of the caller's LockOwner.
func (f *File) Flush(caller Caller, options FlushOptions) error {
	s, h := f.session, f.handle
	s.mutex.Lock()
	defer s.mutex.Unlock()
	h.endAppendCall(caller)
	err := f.flush(s.remote.NewCallContext(), caller, &options)
	failure := noCloseFailure
	if err != nil {
		failure = reportedCloseFailure
		if !s.ask(options.CanReceiveResult, true) {
			failure = unseenCloseFailure
		}
		h.saving.closeFailure = max(h.saving.closeFailure, failure)
	}
	if remote.IsOutcomeUnknown(err) && h.hasChanges() {
		s.closing[h] = s.lockSequence
	}
	if failure == unseenCloseFailure && !errors.Is(err, handle.ErrEditLost) { // A losing edit has its conflict copy.
		return s.finishCall(caller, err)
	}
	return h.finishCall(caller, err)
}

// ask returns the answer to question, or fallback if that is nil. It can release the mutex.
func (s *Session) ask(question func() bool, fallback bool) (answer bool) {
	if question == nil {
		return fallback
	}
	s.runUnlocked(func() { answer = question() })
	return answer
}

func (f *File) flush(ctx context.Context, caller Caller, options *FlushOptions) error {
	s, h, file := f.session, f.handle, f.handle.inode
	h.endLostClaims(func(lost *lostClaim) bool {
		return lost.file == f && lost.isLock && lost.owner == caller.LockOwner
	})
	h.confirmPageRead()
	if caller.Actor != f.getOwnOpener() {
		h.recordInheritedRead(caller.Actor)
	}
	if h.hasChanges() {
		file.notifyWriters(h) // Their next use must wait for the save at the last close, which comes too late for that.
		_ = s.awaitJobs(ctx, makeSaveKey(file))
	}
	// A shell opens the file of `cmd > file`, closes a duplicate, and becomes the command.
	if caller.Actor == h.opener && h.IsStaged() && h.IsBare() && h.IsTruncated() &&
		s.ask(options.IsTerminated, false) {
		h.saving.hasKilledOpener = true
	}
	f.prepareLockRelease(caller)
	if held := file.holders[holderKey{owner: caller.LockOwner}]; held != nil {
		unlock := model.Lock{Owner: caller.LockOwner, End: model.LockEnd}
		err := f.unlock(ctx, caller, unlock, true)
		if err != nil {
			return err
		}
	}
	if !f.isWritable {
		return nil
	}
	return f.saveAtClose(ctx, caller, options)
}

func (i *inode) notifyWriters(except *openHandle) {
	for _, other := range i.writers {
		if other != except {
			other.notifyChange()
		}
	}
}

func (f *File) saveAtClose(ctx context.Context, caller Caller, options *FlushOptions) error {
	s, h, save := f.session, f.handle, &saveOptions{caller: caller, isClosing: true}
	opener := h.opener
	if s.config.SharesOpens {
		opener = f.getOwnOpener()
	}
	isOpener, isWriter := caller.Actor == opener, h.authors.includes(caller)
	switch {
	case h.Failure() != nil:
		return h.Failure()
	case len(h.writing.delayedStores) > 0 && isOpener:
	case h.hasChanges() && !h.IsBare():
		if !isWriter && h.saving.closeFailure == noCloseFailure {
			return nil
		}
	case h.hasChanges():
		if s.config.SharesOpens && !h.isResizedByOpenOf(opener) && !isWriter { // The resize is that of another open.
			return nil
		}
		// The front end reports the last close after it has returned, too late to wait for an export.
		if !s.config.Strict || h.mayStayOpen(caller, opener, options) {
			return h.stageResize(ctx, save, options, opener, isOpener || isWriter)
		}
	case h.Kind() == handle.Touched && h.inode.newest.Size == 0:
		return h.publishModifyTime(ctx)
	case !h.saving.needsExport && (!isOpener || h.saving.postponedRelatives == nil):
		return nil
	}
	return h.save(ctx, save)
}

// isResizedByOpenOf reports whether a shared open by opener has created the file of h or truncated it, since its last
// save.
func (h *openHandle) isResizedByOpenOf(opener ActorID) bool {
	return opener == h.opener && h.IsNeverSaved() || h.isTruncator(opener)
}

// mayStayOpen reports whether another close of the File of opener can follow that of caller. It can release the mutex.
func (h *openHandle) mayStayOpen(caller Caller, opener ActorID, options *FlushOptions) bool {
	s := h.session
	isOpenerRunning := func() bool { return !s.frontEnd.HasEnded(opener) }
	return caller.Actor != opener && s.ask(isOpenerRunning, false) || s.ask(options.MayStayOpen, false)
}

// stageResize makes a create or a resize without writes durable. Only the last close publishes it, because a shell
// closes the file of a redirection before the command writes. isOwn means that the caller has made the change.
func (h *openHandle) stageResize(
	ctx context.Context, save *saveOptions, options *FlushOptions, opener ActorID, isOwn bool,
) error {
	s := h.session
	if h.IsStaged() {
		return h.checkStagedResize(ctx, save.caller, opener)
	}
	if !isOwn {
		return nil
	}
	h.checkKills(save)
	if h.IsUnfinished() {
		return nil
	}
	// An exclusive name is kept in any case, because its creator no longer counts as having lost it.
	save.mode, save.mayStayOpen = provisionalMode, h.nameClaim.ID == 0 && s.ask(options.MayStayOpen, false)
	save.hasExclusiveName = save.mayStayOpen && s.hasExclusiveName(save.caller.Actor)
	err := h.beginTurn(ctx)
	if err != nil {
		return err
	}
	defer h.turn.release()
	if !h.IsBare() { // Another actor has written meanwhile.
		return nil
	}
	return h.saveInTurn(ctx, save)
}

// checkStagedResize fails if the last close will not publish the resize of h, since nobody can be told of that later.
// The close of a fork does not wait for the lease, because that of the opener usually follows.
func (h *openHandle) checkStagedResize(ctx context.Context, caller Caller, opener ActorID) error {
	s := h.session
	if caller.Actor != opener {
		if h.lease.IsTrusted() || !s.ask(func() bool { return s.frontEnd.HasEnded(opener) }, false) {
			return nil
		}
		return h.checkReadable(ctx)
	}
	err := cmp.Or(h.checkReadable(ctx), s.checkClaims(ctx, caller.Actor))
	if errors.Is(err, remote.ErrLockLost) {
		h.fail(err)
	}
	return err
}

// publishModifyTime follows the truncation of an empty file.
func (h *openHandle) publishModifyTime(ctx context.Context) error {
	request := &protocol.SetAttributesRequest{File: h.inode.Ref, User: h.user, Mask: protocol.SetModifyTime}
	request.Attributes.ModifyTime = h.TakeModifyTime()
	err := h.checkReadable(ctx)
	if err == nil {
		_, err = mutateAs(ctx, h.session, h.opener, mountrpc.SetAttributes, request, &request.ID)
	}
	return remote.IgnoreGone(err)
}

// Close ends f, and does not block. The release of the locks that were taken through f, and the save of what the last
// writer of a handle has left, continue in the background for as long as the lease lasts.
func (f *File) Close() {
	f.session.mutex.Lock()
	defer f.session.mutex.Unlock()
	f.close()
}

// CloseWithKillCheck is Close for a front end that cannot wait to learn whether a writer of f was killed. isKilled is
// called once, without the Session's mutex, before the unsaved changes of f are saved.
func (f *File) CloseWithKillCheck(isKilled func() bool) {
	s, h := f.session, f.handle
	s.mutex.Lock()
	defer s.mutex.Unlock()
	check := &killCheck{sync.OnceValue(isKilled), h.saving.generation}
	h.saving.killChecks = append(h.saving.killChecks, check)
	s.startJob([]jobKey{makeSaveKey(h.inode)}, func(context.Context) error {
		h.applyKillCheck(check)
		return nil
	}, nil)
	f.close()
}

// killCheck is the question of a CloseWithKillCheck about the changes with generation.
type killCheck struct {
	isKilled   func() bool
	generation uint64
}

// applyKillCheck releases the mutex.
func (h *openHandle) applyKillCheck(check *killCheck) {
	if h.session.ask(check.isKilled, false) && h.saving.generation == check.generation {
		h.markUnfinished()
	}
	h.saving.killChecks = slices.DeleteFunc(h.saving.killChecks, func(other *killCheck) bool { return other == check })
}

func (f *File) close() {
	s, h, file := f.session, f.handle, f.handle.inode
	if !slices.Contains(h.files, f) {
		return
	}
	h.files = slices.DeleteFunc(h.files, func(other *File) bool { return other == f })
	h.endLostClaims(func(lost *lostClaim) bool { return lost.file == f || len(h.files) == 0 })
	isLastWriter := f.isWritable && !slices.ContainsFunc(h.files, func(other *File) bool { return other.isWritable })
	needsSave := isLastWriter && (h.needsSave() || h.saving.hasDraft || h.IsNeverSaved() && h.Failure() != nil)
	if isLastWriter && h.saving.postponedRelatives != nil && !needsSave && h.IsAttached() {
		h.followSave(h.DescribeBase(), h.saving.postponedRelatives, false)
	}
	if !isLastWriter && f.isWritable && h.isResizeEndedBy(f) {
		s.startJob([]jobKey{makeSaveKey(file)}, h.saveResize, nil)
	}
	var keys []jobKey
	if needsSave {
		keys = listSaveKeys(file)
		s.closing[h] = cmp.Or(s.closing[h], s.lockSequence)
		file.notifyWriters(h)
	}
	releases := f.planReleasesAtClose()
	for _, release := range releases {
		keys = append(keys, release.listJobKeys()...)
	}
	if len(keys) == 0 {
		h.finishClose(isLastWriter, nil)
		return
	}
	var saveErr error
	h.saving.closeCount++
	s.startJob(keys, func(ctx context.Context) error {
		for ; len(releases) > 0; releases = releases[1:] {
			err := releases[0].run(ctx)
			if remote.IsOutcomeUnknown(err) {
				return err
			}
		}
		if needsSave {
			saveErr = h.saveLastChanges(ctx)
		}
		return saveErr
	}, func(error) {
		h.saving.closeCount--
		h.finishClose(isLastWriter, saveErr)
	})
}

// isResizeEndedBy reports whether the only change of the shared handle h is a resize, and closed was the last File
// through which that was made. Another, idle open must not delay its publication.
func (h *openHandle) isResizeEndedBy(closed *File) bool {
	if !h.session.config.SharesOpens || !h.hasChanges() || !h.IsBare() || h.IsNeverSaved() {
		return false
	}
	return closed.hasResized() && !slices.ContainsFunc(h.files, (*File).hasResized)
}

// recordResize follows a resize through f.
func (f *File) recordResize() {
	if f.handle.hasChanges() {
		f.resizeGeneration = f.handle.saving.generation + 1
	}
}

func (f *File) hasResized() bool { return f.resizeGeneration == f.handle.saving.generation+1 }

// saveResize publishes h unless an actor has written meanwhile. After a refusal, the last close tries again.
func (h *openHandle) saveResize(ctx context.Context) error {
	err := h.beginTurn(ctx)
	if errors.Is(err, errClosed) {
		return nil
	}
	if err != nil {
		return err
	}
	defer h.turn.release()
	if !h.IsBare() {
		return nil
	}
	return h.saveInTurn(ctx, &saveOptions{})
}

// saveLastChanges gives up changes that can never be saved.
func (h *openHandle) saveLastChanges(ctx context.Context) error {
	s, file := h.session, h.inode
	err := h.save(ctx, &saveOptions{})
	if remote.IsOutcomeUnknown(err) {
		return err
	}
	discardErr := h.discardDraft(ctx, h.HasWrites() && !h.isLocal())
	if discardErr == nil && err != nil && (h.HasWrites() || h.hasLostChanges()) { // Abandon would publish the resize.
		discardErr = cmp.Or(h.withdrawResize(ctx), h.withdrawOverwrite(ctx, true))
	}
	if discardErr != nil || err == nil || errors.Is(err, handle.ErrEditLost) {
		return cmp.Or(discardErr, err)
	}
	if slices.ContainsFunc(file.writers, func(other *openHandle) bool { return other != h && other.hasChanges() }) {
		return err
	}
	// A created name must not stay on the mount without an object.
	return cmp.Or(s.sendControl(ctx, h.lease.GetActive(), &protocol.SaveRequest{File: file.Ref, Abandon: true}), err)
}

// finishClose follows the close of a File of h. saveErr is the result of its save, if it had one.
func (h *openHandle) finishClose(wasLastWriter bool, saveErr error) {
	err := cmp.Or(saveErr, h.Failure())
	if wasLastWriter && err != nil && h.saving.closeFailure != reportedCloseFailure && h.authors.informedTask == 0 {
		if (h.hasChanges() || h.hasLostChanges()) && !h.session.config.KeepsViews {
			h.recordUnreportedLoss(err)
		}
		for _, other := range h.inode.handles {
			// A writer that was opened after h was fenced does not rely on its changes.
			if other.lease != nil && other.lease.GetActive() != h.lease.GetActive() {
				continue
			}
			for _, opened := range other.files {
				opened.siblingFailure = fmt.Errorf("the changes of a closed handle of the file are lost: %w", err)
			}
		}
	}
	if len(h.files) == 0 && h.saving.closeCount == 0 {
		h.session.removeHandle(h)
	}
}
