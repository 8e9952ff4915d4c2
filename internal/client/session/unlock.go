package session

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/handle"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// lockRelease is an unlock or a downgrade, with the saves that must precede it.
type lockRelease struct {
	session *Session
	// handle is the one through which the lock is released.
	handle *openHandle
	holder *holder
	lock   model.Lock
	// firstSequence is that of the oldest grant that the release weakens.
	firstSequence uint64
	// save has the caller of the saves.
	save saveOptions
	// drafts lists the changes that the lock has protected and that are not saved yet. The last can carry the unlock.
	drafts []protectedDraft
	// rewrites began under the lock, and end with it even if they have nothing left to save.
	rewrites []*openHandle
	// saveErr is the first refusal of one of those saves.
	saveErr error
	hasTurn bool
	// request is the unlock once it has been sent alone. A final one must be repeated as it is.
	request *protocol.LockRequest
}

// protectedDraft is the unsaved changes of a handle at one time. A release that continues in the background does not
// publish the changes that its program has begun since.
type protectedDraft struct {
	handle     *openHandle
	generation uint64
	// isForeign means that the handle has only been closed under the lock, possibly by an unrelated actor.
	isForeign bool
}

// planRelease selects the changes that the weakening of held to lock, through f, must save.
func (f *File) planRelease(caller Caller, held *holder, lock model.Lock) *lockRelease {
	s := f.session
	release := &lockRelease{session: s, handle: f.handle, holder: held, lock: lock, save: saveOptions{caller: caller}}
	add := func(h *openHandle, isForeign bool) {
		// No program has finished the rewrite of a killed holder's child, which can be killed next.
		isSurvivor := held.killedCloser != 0 && len(h.files) > 0 && h.IsIncomplete() && len(h.authors.writers) > 0 &&
			!h.authors.includes(Caller{Actor: held.killedCloser})
		isListed := slices.ContainsFunc(release.drafts, func(draft protectedDraft) bool { return draft.handle == h })
		needsSave := h.mayHaveUnsavedChanges() || h == f.handle && h.State() == handle.Lost
		if needsSave && !isSurvivor && !isListed {
			release.drafts = append(release.drafts, protectedDraft{h, h.saving.generation, isForeign})
		}
	}
	add(f.handle, false)
	for _, writer := range held.inode.listWriters(held.covers) {
		add(writer, false)
	}
	release.firstSequence = s.sequence
	for _, weakened := range held.listWeakened(lock) {
		release.firstSequence = min(release.firstSequence, weakened.firstSequence)
		for _, writer := range held.inode.writers {
			isUsed := writer.lockedTask == weakened.task && writer.lockedUseSequence >= weakened.firstSequence
			if isUsed && writer.authors.firstSequence != 0 {
				add(writer, false)
			}
		}
		for h := range cmp.Or(s.tasks[weakened.task], &task{}).guarded {
			if h.isGuardedBy(weakened) {
				add(h, false)
			}
		}
	}
	release.rewrites = s.listGuardedRewrites(held, lock)
	for _, h := range release.rewrites {
		add(h, false)
	}
	if s.config.SharesOpens {
		for h := range s.dirty {
			if !h.IsNeverSaved() || !h.IsEmptied() { // A bare create would reach the bucket as an empty placeholder.
				add(h, false)
			}
		}
	}
	for h, closeSequence := range s.closing {
		if closeSequence >= release.firstSequence {
			add(h, true)
		}
	}
	slices.Reverse(release.drafts)
	// The save of a truncation drops the writes that its process has truncated away, so it must precede theirs.
	var truncatedAway []protectedDraft
	release.drafts = slices.DeleteFunc(release.drafts, func(draft protectedDraft) bool {
		if draft.handle.IsTruncatedAway() {
			truncatedAway = append(truncatedAway, draft)
		}
		return draft.handle.IsTruncatedAway()
	})
	release.drafts = append(release.drafts, truncatedAway...)
	return release
}

// mayHaveUnsavedChanges reports whether a save of h has anything to do or to report.
func (h *openHandle) mayHaveUnsavedChanges() bool {
	return h.hasChanges() || h.saving.needsExport || h.IsMerged() || h.saving.postponedRelatives != nil ||
		h.hasLostChanges()
}

// saveDrafts fails at once if an outcome is unknown, or if unlock is nil. Otherwise it settles each draft. If the last
// has applied unlock, it sets isUnlocked in r.save.
func (r *lockRelease) saveDrafts(ctx context.Context, unlock *protocol.LockRequest) error {
	r.recordReleasedGuards()
	r.handle.FinishEmptyRewrite()
	for _, h := range r.rewrites {
		h.FinishEmptyRewrite()
	}
	r.rewrites = nil
	for h := range r.session.emptied {
		h.FinishEmptyRewrite()
	}
	clear(r.session.emptied)
	for ; len(r.drafts) > 0; r.drafts = r.drafts[1:] {
		draft := r.drafts[0]
		h := draft.handle
		isPending := len(h.writing.delayedStores) > 0 || h.saving.needsExport
		if h.saving.generation != draft.generation && !isPending && (h != r.handle || h.State() != handle.Lost) {
			continue
		}
		r.save.unlock = nil
		if len(r.drafts) == 1 {
			r.save.unlock = unlock
		}
		wasInformed := unlock != nil && h.State() == handle.Failed && h.wasInformed(r.save.caller)
		err := h.save(ctx, &r.save)
		if remote.IsOutcomeUnknown(err) {
			return err
		}
		hasOwnResult := len(h.files) == 0 && errors.Is(err, handle.ErrEditLost) // It lost at its own last close.
		if err == nil || draft.isForeign || wasInformed || hasOwnResult {
			continue
		}
		r.saveErr = cmp.Or(r.saveErr, err)
		if unlock == nil { // A downgrade that fails keeps its lock.
			break
		}
		r.refuseDraft(err)
	}
	return r.saveErr
}

// unlock saves and then unlocks. While the outcome of a save is unknown the lock stays. isClosing means that the call
// is a close.
func (f *File) unlock(ctx context.Context, caller Caller, lock model.Lock, isClosing bool) error {
	s, h, file := f.session, f.handle, f.handle.inode
	held := file.holders[holderKey{lock.Owner, lock.Flock}]
	if held == nil || len(held.listWeakened(lock)) == 0 { // A request in progress takes effect after this one.
		if h.hasLostChanges() && !h.wasInformed(caller) {
			return h.Failure()
		}
		return h.getFencing()
	}
	held.useCount++
	if held.killedCloser != caller.Actor { // The lock has outlasted that close, so the kill does not end it.
		held.killedCloser = 0
	}
	release := f.planRelease(caller, held, lock)
	release.save.isClosing = isClosing
	isPartial := release.isPartial()
	canOmitError := isPartial && release.hasOnlyReportedFailures()
	err := release.run(ctx)
	if !remote.IsOutcomeUnknown(err) {
		return cmp.Or(err, h.getFencing())
	}
	// The program no longer believes that it has the lock, so the timeout does not fail the handle.
	release.save.caller, held.isClosed = Caller{}, !isPartial
	s.startJob(release.listJobKeys(), release.run, nil)
	if canOmitError { // SQLite releases its locks in several calls, and omits the rest after an error.
		s.recordTimeout(caller.Actor)
		return nil
	}
	return err
}

// isPartial reports whether r leaves its owner another lock on the file.
func (r *lockRelease) isPartial() bool {
	ranges := r.holder.ranges
	return len(ranges) > 0 && (ranges[0].Start < r.lock.Start || r.lock.End < ranges[len(ranges)-1].End)
}

// hasOnlyReportedFailures reports whether the caller of r has been told that the changes of the locked file are not
// saved. Other files report theirs at their own fsync or close.
func (r *lockRelease) hasOnlyReportedFailures() bool {
	return !slices.ContainsFunc(r.drafts, func(draft protectedDraft) bool {
		return draft.handle.inode == r.holder.inode && !draft.handle.wasInformed(r.save.caller)
	})
}

// wasInformed reports whether a call of caller on h has failed since the last change.
func (h *openHandle) wasInformed(caller Caller) bool {
	return caller.Task != 0 && h.authors.informedTask == caller.Task
}

// getFencing returns the failure of h if that is the end of its lease.
func (h *openHandle) getFencing() error {
	if status.Is(h.Failure(), status.Fenced) {
		return h.Failure()
	}
	return nil
}

// run can be repeated after an unknown outcome. After any other result it has released the holder.
func (r *lockRelease) run(ctx context.Context) error {
	s, held := r.session, r.holder
	if !r.hasTurn {
		err := s.takeTurn(ctx, &held.turn)
		if err != nil {
			return err
		}
		r.hasTurn = true
		held.changeCount++
	}
	err := r.saveAndUnlock(ctx)
	if remote.IsOutcomeUnknown(err) {
		return err
	}
	r.holdBases(ctx)
	held.turn.release()
	s.releaseHolder(held)
	return err
}

func (r *lockRelease) saveAndUnlock(ctx context.Context) error {
	s, held := r.session, r.holder
	if r.request == nil {
		if len(held.listWeakened(r.lock)) == 0 {
			return nil
		}
		err := r.saveDrafts(ctx, held.newRequest(r.lock))
		if r.save.isUnlocked || held.lease.IsFenced() {
			s.setRange(held, r.lock, nil)
			r.drafts, r.request = nil, &protocol.LockRequest{}
			return err
		}
		if remote.IsOutcomeUnknown(err) {
			return err
		}
		r.request = held.newRequest(r.lock)
		// The turn stays until this has applied, so the gateway may pass the lock on before it commits.
		if r.lock.IsEntire(model.LockNone) && held.acquireCount == 0 {
			r.request.IsFinal = true
			s.remote.PassLock(&held.HandoverState, r.request)
		}
		s.setRange(held, r.lock, nil)
	}
	if r.save.isUnlocked || held.lease.IsFenced() {
		return r.saveErr
	}
	err := s.callUnlocked(func() error {
		_, err := remote.Mutate(ctx, s.remote, held.lease, mountrpc.SetLock, r.request, &r.request.ID)
		return err
	})
	return cmp.Or(err, r.saveErr)
}

// holdBases keeps the chunks that the writers of the file have advanced to. The reply to a lock request stores no hold,
// since an absence under the lock fences the handles.
func (r *lockRelease) holdBases(ctx context.Context) {
	var refs []chunkref.Ref
	for _, writer := range r.holder.inode.writers {
		if len(writer.files) > 0 {
			refs = append(refs, writer.Base().Extents.ListChunks()...)
		}
	}
	if len(refs) > 0 {
		r.session.runUnlocked(func() { r.session.remote.HoldChunks(ctx, refs) })
	}
}

func (r *lockRelease) listJobKeys() []jobKey {
	keys := []jobKey{makeLockKey(r.holder.inode)}
	for _, draft := range r.drafts {
		keys = append(keys, listSaveKeys(draft.handle.inode)...)
	}
	return keys
}

// prepareLockRelease precedes the close of a descriptor of f by caller, which can end locks. Close comes too late to
// ask about the caller, or to stop a cached read that follows at once.
func (f *File) prepareLockRelease(caller Caller) {
	s, file := f.session, f.handle.inode
	var ended []*holder
	var drafts []protectedDraft
	for _, held := range file.holders {
		if len(held.ranges) > 0 && (held.file == f || held.holderKey == holderKey{owner: caller.LockOwner}) {
			held.killedCloser = 0
			if held.file == f && held.owner != caller.LockOwner && held.claim.Opener == caller.Actor {
				s.orphanedHolders.add(held)
			}
			ended = append(ended, held)
			drafts = append(drafts, f.planRelease(caller, held, model.Lock{End: model.LockEnd}).drafts...)
		}
	}
	isIncomplete := func(draft protectedDraft) bool {
		return draft.handle.IsIncomplete() && !draft.handle.hasOtherUsers()
	}
	if slices.ContainsFunc(drafts, isIncomplete) && s.isKilled(caller) {
		for _, held := range ended {
			held.killedCloser = caller.Actor
		}
		for _, draft := range drafts {
			if isIncomplete(draft) && slices.Contains(draft.handle.listAuthors(), caller.Actor) {
				draft.handle.markUnfinished()
			}
		}
	}
	for _, draft := range drafts {
		draft.handle.inode.notifyWriters(draft.handle)
	}
}

// planReleasesAtClose ends, for their program, the locks that were taken through f.
func (f *File) planReleasesAtClose() (releases []*lockRelease) {
	for _, held := range f.handle.inode.holders {
		if held.file == f && len(held.ranges) > 0 {
			unlock := model.Lock{Owner: held.owner, Flock: held.isFlock, End: model.LockEnd}
			held.useCount++
			held.isClosed = true
			f.session.recordClaim(held.claim, ClaimEnded)
			releases = append(releases, f.planRelease(Caller{}, held, unlock))
		}
	}
	return releases
}
