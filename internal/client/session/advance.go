package session

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/handle"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// RefreshInterval is how long a handle may miss what another host has appended.
	RefreshInterval = 20 * time.Millisecond
	// refreshTimeout bounds the delay of a reader whose snapshot needs no gateway.
	refreshTimeout = 2 * time.Second
	// comparedBlockBytes is the memory for each side of a comparison.
	comparedBlockBytes = 64 << 10
)

var errUnknownGuards = status.Errorf(status.DataLoss,
	"the file was saved under locks on over %d files, so it is unknown whether this lock guards it: open it again",
	model.MaxGuardCount)

var byAppend = handle.Advance{Cause: handle.ByAppend}

// Refresh is a use of f by caller, such as a size query. It advances f under a new lock of caller, and over appends.
// A zero caller stands for a query of the file's name, which only follows appends. It advances a shared handle as an
// open would, and can fail only then.
func (f *File) Refresh(caller Caller) error {
	s, h := f.session, f.handle
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ctx := s.remote.NewCallContext()
	if caller == (Caller{}) {
		_ = s.awaitJobs(ctx, makeSaveKey(h.inode))
		var err error
		if newest := &h.inode.newest; s.config.SharesOpens && h.isOutdated() && h.canJoin(newest) {
			err = h.advanceFrom(ctx, nil, handle.Advance{Cause: handle.BySharedLock})
		}
		h.followAppends()
		return err
	}
	h.endAppendCall(caller)
	err := h.use(ctx, caller)
	if err == nil {
		h.followAppends()
		h.ObservePreview(MaxFileSize)
		h.noteSuspectRead(caller, h.Size(), MaxFileSize)
	}
	return h.finishCall(caller, err)
}

// HasNewLock reports whether the next use by caller can advance f. It does no I/O.
func (f *File) HasNewLock(caller Caller) bool {
	f.session.mutex.Lock()
	defer f.session.mutex.Unlock()
	_, hasNewLock := f.handle.findNewLock(caller)
	return hasNewLock
}

// FetchSizeAfterLock returns the size that the next use by caller would give f, or 0 if that would not advance it.
func (f *File) FetchSizeAfterLock(caller Caller) uint64 {
	s, h := f.session, f.handle
	s.mutex.Lock()
	defer s.mutex.Unlock()
	advance, isDue := h.findNewLock(caller)
	if !isDue || h.isLocal() {
		return 0
	}
	reply, _ := s.fetchFile(s.remote.NewCallContext(), h.inode, protocol.GetFileRequest{}) // That use reports an error.
	if reply == nil || !h.CanAdvanceTo(&reply.Snapshot.Stat, advance) {
		return 0
	}
	if h.Kind() == handle.Appended {
		return reply.Snapshot.Stat.Size + h.Size() - h.Base().Stat.Size
	}
	return reply.Snapshot.Stat.Size
}

// findNewLock returns the advance that a use of h by caller is due.
func (h *openHandle) findNewLock(caller Caller) (advance handle.Advance, isDue bool) {
	s := h.session
	if s.lockSequence <= h.lockSequence || s.config.KeepsViews {
		return advance, false
	}
	if s.config.SharesOpens {
		return handle.Advance{Cause: handle.BySharedLock}, true
	}
	advance = handle.Advance{Cause: handle.ByOtherLock, HoldsLock: h.isLockedBy(caller.Actor)}
	advance.LockFiles = h.listNewLockFiles(caller.Actor)
	if !h.IsWritable() {
		return advance, len(advance.LockFiles) > 0
	}
	newest := s.findNewestGrant(caller.Task)
	if newest == nil || newest.sequence <= h.lockSequence {
		return advance, false
	}
	if locked := h.inode.findHolder(func(held *holder) bool { return held.isHeldBy(caller.Task) }); locked != nil {
		advance = handle.Advance{Cause: handle.ByLock, HoldsLock: newest.holder != locked || newest.isConversion}
	}
	return advance, true
}

// use precedes each access of caller to h. It fails if h has failed.
func (h *openHandle) use(ctx context.Context, caller Caller) error {
	return h.useFor(ctx, caller, readByCall)
}

// useFor is use for a read with purpose. One that fills a cache does not wait for a busy appender, whose split call can
// be waiting for that page of its buffer.
func (h *openHandle) useFor(ctx context.Context, caller Caller, purpose readPurpose) error {
	s := h.session
	_, isDue := h.findNewLock(caller)
	if h.IsWritable() || isDue {
		err := s.awaitJobs(ctx, makeSaveKey(h.inode))
		if err == nil {
			err = h.saveOtherAppends(ctx, purpose == readForCache)
		}
		if err != nil && h.State() != handle.Failed {
			return err
		}
		h.recordLockedUse(caller)
	}
	if !isDue && len(h.writing.delayedStores) == 0 {
		return h.checkReadable(ctx)
	}
	err := h.beginTurn(ctx)
	if err != nil {
		return err
	}
	defer h.turn.release()
	advance, isDue := h.findNewLock(caller)
	if !isDue {
		return nil
	}
	sequence := s.lockSequence
	err = h.advanceToNewest(ctx, advance)
	if err == nil { // If the lease has expired meanwhile, h has kept its revision, or has one from after its lock.
		err = h.checkReadable(ctx)
	}
	if err == nil && h.MayBeGuardedBy(&h.inode.newest, advance) {
		err = errUnknownGuards
	}
	if err == nil {
		h.finishLock(sequence)
	}
	return err
}

func (h *openHandle) recordLockedUse(caller Caller) {
	if held := h.session.findNewestGrant(caller.Task); held != nil {
		h.lockedTask, h.lockedUseSequence = caller.Task, held.sequence
		h.reading.lastLockFile = held.holder.inode.Ref.Inode
	}
}

// finishLock records that the grants up to sequence have advanced h as far as they may.
func (h *openHandle) finishLock(sequence uint64) {
	h.lockSequence = max(h.lockSequence, sequence)
	h.FinishLock()
}

// noteSuspectRead follows a read of [start, end) that no lock has preceded, although another task of its actor has one.
func (h *openHandle) noteSuspectRead(caller Caller, start, end uint64) {
	s := h.session
	isUnlocked := h.IsWritable() && s.lockSequence > h.lockSequence && s.findNewestGrant(caller.Task) == nil
	if isUnlocked && len(h.listNewLockFiles(caller.Actor)) > 0 {
		h.RecordSuspectRead(start, end)
	}
}

// advanceFrom follows an open or a grant that has found known, which is nil if the reply had no extents. h also
// advances over the O_APPEND writes of the host's other handles, and the revisions that the host has learned of since.
func (h *openHandle) advanceFrom(ctx context.Context, known *model.Snapshot, advance handle.Advance) error {
	file, err := h.inode, h.saveOtherAppends(ctx, false)
	if err != nil || h.IsAt(file.newest.Revision) {
		return err
	}
	err = h.beginTurn(ctx)
	if err != nil {
		return err
	}
	defer h.turn.release()
	if known == nil || known.Stat.Revision < file.newest.Revision {
		known = file.findLastRevision()
	}
	if known == nil || known.Stat.Revision < file.newest.Revision {
		return h.advanceToNewest(ctx, advance)
	}
	return h.advanceTo(ctx, known, advance)
}

// advanceToNewest asks a gateway for the newest revision, and advances h if it may. It requires the turn.
func (h *openHandle) advanceToNewest(ctx context.Context, advance handle.Advance) error {
	s := h.session
	if s.config.KeepsViews && advance.Cause == handle.ByMerge && (h.HasMergedAppend() || h.hasAppender) {
		return nil
	}
	checksBucket := s.config.Strict && advance.Cause != handle.ByMerge
	newer, err := h.fetchNewer(ctx, advance, checksBucket)
	if newer != nil {
		err = h.advanceTo(ctx, newer, advance)
	}
	if err == nil && checksBucket {
		err = s.awaitExport(ctx, h.inode.Ref)
	}
	return err
}

// fetchNewer returns the newest revision that the host can get. It may return nil if h cannot advance to that.
func (h *openHandle) fetchNewer(
	ctx context.Context, advance handle.Advance, checksBucket bool,
) (*model.Snapshot, error) {
	file := h.inode
	request := protocol.GetFileRequest{Content: h.CanAdvanceTo(&file.newest, advance), CheckBucket: checksBucket}
	for !file.removal.isLocal {
		reply, err := h.session.fetchFile(ctx, file, request)
		switch {
		case err != nil:
			return nil, err
		case reply == nil:
			err = h.fetchRemovedTail(ctx)
			return file.findLastRevision(), err
		case reply.HasExtents:
			h.RecordExtents(&reply.Snapshot)
			return &reply.Snapshot, nil
		case request.Content || !h.CanAdvanceTo(&reply.Snapshot.Stat, advance):
			return nil, nil
		}
		request = protocol.GetFileRequest{Content: true}
	}
	return file.findLastRevision(), nil
}

// advanceTo moves h to newer if the rules permit that, and no write of it would hide a change. It requires the turn.
func (h *openHandle) advanceTo(ctx context.Context, newer *model.Snapshot, advance handle.Advance) error {
	if !h.CanAdvanceTo(&newer.Stat, advance) {
		return nil
	}
	isPermitted, err := h.checkAccess(ctx, &newer.Stat)
	if !isPermitted {
		return err
	}
	if h.IsTailRemoval() {
		advance.HasSameTail, err = h.hasSameTail(newer)
		if err != nil || advance.Cause == handle.ByMerge && !advance.HasSameTail {
			return err
		}
	}
	overlaps := h.ListOverlaps(newer)
	// Appends change no byte of the base, which a restored draft does not have below its writes.
	if base := &h.Base().Stat; h.session.config.KeepsViews && h.IsAttached() && newer.Stat.AppendBase <= base.Revision {
		overlaps = overlaps.Clip(base.Size, newer.Stat.Size)
	}
	differs, err := h.compareExtents(newer, append(overlaps, h.listStoredPageOverlaps(newer)...))
	if !differs {
		h.changeContent(func() bool { return h.AdvanceTo(newer, advance) })
	}
	return err
}

// hasSameTail reports whether only lock holders have saved between the base of h and newer, and have changed neither
// the size nor a byte that h has truncated. An export makes every byte look changed.
func (h *openHandle) hasSameTail(newer *model.Snapshot) (bool, error) {
	base := &h.Base().Stat
	if newer.Stat.Size != base.Size || newer.Stat.UnmergeableRevision > base.Revision {
		return false, nil
	}
	differs, err := h.compareExtents(newer, h.ListChanges(newer).Clip(h.Size(), base.Size))
	return !differs, err
}

// compareExtents is compareRange for parts of newer and the base of h.
func (h *openHandle) compareExtents(newer *model.Snapshot, parts model.Extents) (differs bool, err error) {
	base := *h.Base()
	for _, part := range parts {
		// Only an export, which turns holes into zeros, can add bytes that equal those of the base. A gateway sends the
		// object of a small file as inline bytes.
		mayBeExported := part.Object != nil || part.Chunk == nil && newer.Stat.Size <= model.MaxInlineBytes
		if part.End() > base.Stat.Size && !mayBeExported {
			return true, nil
		}
		differs, err = h.compareRange(base.Extents, newer.Extents, part.Offset, part.End())
		if differs {
			break
		}
	}
	return differs, err
}

// changeContent calls advance, which reports whether it has given h other content than by a write.
func (h *openHandle) changeContent(advance func() bool) {
	shown := h.listPreviewers()
	for _, previewer := range shown {
		previewer.FreezePreview()
	}
	hasAdvanced := advance()
	for _, previewer := range shown {
		previewer.FinishFreeze(h.Handle, hasAdvanced)
	}
	if !hasAdvanced {
		return
	}
	if !h.hasChanges() {
		h.forgetChanges()
	}
	h.notifyChange()
}

// compareRange reports whether a byte of [start, end) differs between two contents of the file, or could not be read.
func (h *openHandle) compareRange(older, newer model.Extents, start, end uint64) (differs bool, err error) {
	s, target := h.session, h.getTarget()
	s.runUnlocked(func() {
		for offset := start; offset < end && !differs; offset += comparedBlockBytes {
			blockEnd := min(offset+comparedBlockBytes, end)
			before, after := make([]byte, blockEnd-offset), make([]byte, blockEnd-offset)
			err = cmp.Or(s.remote.ReadExtents(target, before, offset, older.Clip(offset, blockEnd), nil, false),
				s.remote.ReadExtents(target, after, offset, newer.Clip(offset, blockEnd), nil, false))
			differs = err != nil || !bytes.Equal(before, after)
		}
	})
	if status.Is(err, status.PermissionDenied) { // The host may only write the file.
		return true, nil
	}
	return differs, err
}

// followAppends advances h over the saves that only appended. Without a gateway, h keeps its snapshot.
func (h *openHandle) followAppends() {
	s, file := h.session, h.inode
	h.previewWriters()
	lacksAppends := h.CanAdvanceTo(&file.newest, byAppend) || slices.ContainsFunc(file.writers, h.isBehind)
	if clock.Now()-file.checkTime < RefreshInterval && !lacksAppends || h.State() == handle.Failed {
		return
	}
	ctx, cancel := context.WithTimeout(s.remote.Context(), refreshTimeout)
	defer cancel()
	_ = h.saveOtherAppends(ctx, false) // After a timeout, the next request has none left.
	newer, err := h.fetchNewer(ctx, byAppend, false)
	if newer != nil && h.CanAdvanceTo(&newer.Stat, byAppend) {
		err = s.awaitExport(ctx, file.Ref)
	}
	isPermitted := false
	if err == nil && newer != nil && h.CanAdvanceTo(&newer.Stat, byAppend) {
		isPermitted, err = h.checkAccess(ctx, &newer.Stat)
	}
	if err != nil {
		file.checkTime = clock.Now() + refreshTimeout
		return
	}
	if isPermitted && !h.turn.isTaken { // The call that has the turn can have chosen an offset.
		h.changeContent(func() bool { return h.AdvanceTo(newer, byAppend) })
	}
	h.previewWriters()
}

// isBehind reports whether a save of writer shows h more appends. Its own save merges h with newer revisions.
func (h *openHandle) isBehind(writer *openHandle) bool {
	return writer.hasUnsavedAppends() && (writer != h || h.isOutdated())
}

func (h *openHandle) hasUnsavedAppends() bool {
	return h.Kind() == handle.Appended && h.hasChanges() && h.Copy() == nil
}

func (h *openHandle) isOutdated() bool {
	return h.Copy() == nil && h.inode.newest.Revision > h.Base().Stat.Revision
}

// saveOtherAppends saves the O_APPEND writes that h is behind. Their offset is not final before that. It fails only if
// an outcome is unknown. The appender's own fsync or close reports a refusal.
func (h *openHandle) saveOtherAppends(ctx context.Context, skipsBusy bool) error {
	for _, appender := range h.inode.listWriters(h.isBehind) {
		if skipsBusy && appender.turn.isTaken {
			continue
		}
		err := appender.save(ctx, &saveOptions{isImplicit: true})
		if remote.IsOutcomeUnknown(err) {
			return err
		}
	}
	return nil
}

func (h *openHandle) previewWriters() {
	for _, writer := range h.inode.writers {
		if h.mayPreview() && h.StartPreview(writer.Handle) {
			h.notifyChange()
		}
	}
}

func (h *openHandle) listPreviewers() (previewers []*openHandle) {
	if h.IsVisible() || h.IsNeverSaved() && h.IsWritable() || h.isInherited {
		for _, other := range h.inode.handles {
			if other.IsPreviewing(h.Handle) {
				previewers = append(previewers, other)
			}
		}
	}
	return previewers
}

func (h *openHandle) freezePreviews() {
	for _, previewer := range h.listPreviewers() {
		previewer.FreezePreview()
	}
}

// followSave advances the handles that follow saved, the latest save of h. relatives lists the actors whose handles do.
// An implicit save can fall between two reads of their program, so it then tears none.
func (h *openHandle) followSave(saved *handle.Saved, relatives []ActorID, isImplicit bool) {
	h.saving.postponedRelatives = nil
	for _, other := range slices.Clone(h.inode.writers) {
		switch {
		case other == h || !slices.Contains(relatives, other.opener) || h.session.config.KeepsViews:
		case other.opener != h.opener && other.needsAccessCheck(&saved.Snapshot.Stat):
		case isImplicit && other.CouldMixWith(&saved.Snapshot.Stat):
			h.saving.postponedRelatives = relatives
		default:
			following := handle.Following{
				HoldsLock: other.isLockedBy(other.opener),
				IsLater:   other.authors.lastSequence > h.saving.lastSequence, LaterSize: h.writing.laterSize,
			}
			other.changeContent(func() bool {
				hasFollowed := other.FollowSave(saved, following)
				if hasFollowed { // A truncation that has preceded the saved bytes must not remove them from other either.
					other.writing.laterSize = max(other.writing.laterSize, following.LaterSize)
				}
				return hasFollowed
			})
		}
	}
}
