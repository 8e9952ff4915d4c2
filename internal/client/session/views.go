package session

import (
	"cmp"
	"context"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/handle"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// With Config.KeepsViews, the front end decides when a handle advances, and what becomes of an outdated one.

// ErrBaseReplaced refuses the publication of an extension after a file save has removed or replaced bytes of its base.
// The changes remain, for PublishAppend or PublishCopy.
var ErrBaseReplaced = status.Errorf(status.Rejected, "the file was truncated or changed in place before an append")

// ErrBaseExtended is ErrBaseReplaced after saves that have only appended. Only File.PublishExtension returns it.
var ErrBaseExtended = status.Errorf(status.Rejected, "another handle has appended to the file first")

// DeferredAdvance carries a grant with LockOptions.DeferredAdvance to File.AdvanceForLock.
type DeferredAdvance struct{ granted *model.Snapshot }

func (d *DeferredAdvance) recordGrant(reply *protocol.FileReply) {
	d.granted = nil
	if reply.HasExtents {
		d.granted = &reply.Snapshot
	}
}

// AdvanceForLock makes the advance that a grant has left in deferred. wasLocked means that f had a lock before it.
func (f *File) AdvanceForLock(caller Caller, deferred *DeferredAdvance, wasLocked bool) error {
	s, h := f.session, f.handle
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sequence, advance := s.lockSequence, handle.Advance{Cause: handle.ByLock, HoldsLock: wasLocked}
	err := h.advanceForLock(s.remote.NewCallContext(), deferred.granted, advance)
	if err == nil {
		h.finishLock(sequence)
	}
	return h.finishCall(caller, err)
}

// undoGrant releases lock without a save.
func (f *File) undoGrant(ctx context.Context, caller Caller, lock model.Lock) error {
	s, held := f.session, f.handle.inode.holders[holderKey{lock.Owner, lock.Flock}]
	if held == nil || len(held.listWeakened(lock)) == 0 {
		return nil
	}
	held.useCount++
	release := &lockRelease{session: s, handle: f.handle, holder: held, lock: lock, save: saveOptions{caller: caller}}
	err := release.run(ctx)
	if remote.IsOutcomeUnknown(err) {
		s.startJob(release.listJobKeys(), release.run, nil)
	}
	return err
}

// GetNewestStat returns a gateway's latest report on the file of f. It does no I/O.
func (f *File) GetNewestStat() model.Stat {
	f.session.mutex.Lock()
	defer f.session.mutex.Unlock()
	return f.handle.inode.newest
}

// RecordOtherOpen follows a write beside an open that has no File of its own. The saver then does not count as having
// read the write.
func (f *File) RecordOtherOpen() {
	f.session.mutex.Lock()
	defer f.session.mutex.Unlock()
	f.handle.authors.hadOtherOpen = true
}

// HasCopy reports whether f saves to a conflict copy.
func (f *File) HasCopy() bool {
	f.session.mutex.Lock()
	defer f.session.mutex.Unlock()
	return f.handle.Copy() != nil
}

// IsExtension reports whether the only unsaved change of f is a write of every byte from its saved end on.
func (f *File) IsExtension() bool {
	f.session.mutex.Lock()
	defer f.session.mutex.Unlock()
	return f.handle.IsExtension()
}

// DescribeContent returns what f reads, with its unsaved changes. It does no I/O.
func (f *File) DescribeContent() model.Snapshot {
	f.session.mutex.Lock()
	defer f.session.mutex.Unlock()
	content := f.handle.DescribeContent()
	content.Extents = slices.Clone(content.Extents)
	return content
}

// DropBytesBelow frees the description of the saved bytes below offset, which then read as zeros. Only PublishAppend
// can give f the name of its file afterwards, until a lock advances it.
func (f *File) DropBytesBelow(offset uint64) {
	f.session.mutex.Lock()
	defer f.session.mutex.Unlock()
	f.handle.DropBytesBelow(offset)
}

// PublishExtension is PublishDraft that fails with ErrBaseExtended instead of making a conflict copy.
func (f *File) PublishExtension(caller Caller) error {
	return f.saveFor(&saveOptions{caller: caller, reportsExtendedBase: true})
}

// PublishAppend publishes an extension at the end of the newest revision. f goes on reading it at its own offset.
func (f *File) PublishAppend(caller Caller) error {
	return f.publishAfter(caller, f.handle.MarkAppended, func() {})
}

// PublishCopy publishes the writes of f as a conflict copy. With isEdit it fails, as does each later change of f.
func (f *File) PublishCopy(caller Caller, isEdit bool) error {
	return f.publishAfter(caller, f.handle.DivertToCopy, func() {
		if isEdit {
			f.handle.MarkLost()
		}
	})
}

// announcement says that other programs expect the changes of a handle before its close.
type announcement struct{ lockFiles []model.InodeID }

// StageBeforeClose is StageDraft that also makes the lookups of the file wait for its close, even if f is unchanged.
// Until then the holders of a lock on lockFile, unless that is 0, cannot read the file.
func (f *File) StageBeforeClose(caller Caller, lockFile model.InodeID) error {
	h := f.handle
	f.session.mutex.Lock()
	h.RequireStage()
	h.finishChange()
	h.saving.announcement = cmp.Or(h.saving.announcement, &announcement{})
	if lockFiles := h.saving.announcement.lockFiles; lockFile != 0 && !slices.Contains(lockFiles, lockFile) {
		if len(lockFiles) >= model.MaxGuardCount {
			lockFiles, lockFile = lockFiles[:model.MaxGuardCount], model.UnlistedGuard
		}
		h.saving.announcement.lockFiles = append(slices.Clip(lockFiles), lockFile)
	}
	f.session.mutex.Unlock()
	return f.saveFor(&saveOptions{mode: stageMode, caller: caller})
}

// publishAfter calls prepare before a publication, and finish after its success, both under the turn.
func (f *File) publishAfter(caller Caller, prepare, finish func()) error {
	s, h := f.session, f.handle
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ctx := s.remote.NewCallContext()
	err := h.beginTurn(ctx)
	if err != nil {
		return h.finishCall(caller, err)
	}
	defer h.turn.release()
	prepare()
	err = h.saveInTurn(ctx, &saveOptions{caller: caller})
	if err == nil {
		finish()
		err = h.Failure()
	}
	return h.finishCall(caller, err)
}

// checkReplacedBase follows the refusal of request, whose base is outdated. Its repetition with that base would make a
// conflict copy, or restore the bytes that a truncation has removed.
func (h *openHandle) checkReplacedBase(ctx context.Context, request *protocol.SaveRequest, options *saveOptions) error {
	isPlainExtension := h.IsExtension() && !request.Append && !request.Unfinished && !h.IsNeverSaved() && h.Copy() == nil
	if !h.session.config.KeepsViews || !isPlainExtension || options.caller == (Caller{}) || options.unlock != nil {
		return nil
	}
	reply, err := h.session.fetchFile(ctx, h.inode, protocol.GetFileRequest{})
	if reply == nil {
		return err
	}
	switch newest := &reply.Snapshot.Stat; {
	case newest.HasImportedBytesAfter(request.Base):
	case newest.AppendBase > request.Base:
		return ErrBaseReplaced
	case options.reportsExtendedBase:
		return ErrBaseExtended
	}
	return nil
}

// mayPreview is false for a writer whose front end would go on writing at the end that it has cached.
func (h *openHandle) mayPreview() bool { return !h.session.config.KeepsViews || !h.IsWritable() }
