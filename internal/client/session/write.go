package session

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/handle"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// MaxFileSize is the size limit of an object.
	MaxFileSize = 5 << 40
	// appendOffset is the offset of an O_APPEND write.
	appendOffset = math.MaxUint64

	// A draft with more than maxWriteCount separate writes rewrites its densest compactedWriteCount. The gateway
	// stores the extents for each name of the file, so the names share both counts.
	maxWriteCount       = 32768
	compactedWriteCount = 1024
	// Full chunks cannot be joined, so a handle that has written one may have a further write for each chunk of its size,
	// up to maxChunkWriteCount. The gateway accepts the sum of both counts beside the extents of an exported file.
	maxChunkWriteCount = 2 * maxWriteCount
	// A rewrite stores the holes between them as zeros: up to minHoleAllowance, or maxHoleRatio times their own bytes.
	minHoleAllowance  = 16 << 20
	maxHoleRatio      = 256
	rewriteBlockBytes = 1 << 20
	// Writes that span more than this on average would become almost as many chunks, which the next write rewrites.
	maxJoinedWriteBytes = chunkref.MaxSize * 3 / 4

	// Beyond maxAuthorCount, every actor counts as a writer of the handle.
	maxAuthorCount = 64
	// Beyond maxLockedTaskCount, the unlocks of further tasks do not save it.
	maxLockedTaskCount = 1024
	maxGapCount        = 1024
)

var errFileTooLarge = status.Errorf(status.TooLarge, "the file would exceed %d bytes", uint64(MaxFileSize))

// authors describes who has made the unsaved changes of a handle.
type authors struct {
	writers []writer
	// truncators have opened a shared handle with O_TRUNC. Beyond maxAuthorCount, every opener counts as one.
	truncators []ActorID
	// firstSequence and lastSequence are those of the first and the last change.
	firstSequence, lastSequence uint64
	// task has made every change, or is 0.
	task TaskID
	// recordLockFile is 0 unless every change was made under an exclusive lock on a part of that file.
	recordLockFile model.InodeID
	// lockedTasks have made changes under a lock on any file, and have the handle in task.guarded.
	lockedTasks []TaskID
	// hadOtherOpen means that the host has had another open of the file since the first change.
	hadOtherOpen bool
	// mayBeMissed means that it had when the file was removed.
	mayBeMissed bool
	// informedTask has been told that the changes could not be saved, or is 0.
	informedTask TaskID
	// hasProgress means that a report of progress has advanced the mtime.
	hasProgress bool
	// releasedGuards are the guards that the changes had at an unlock after the last of them.
	releasedGuards []model.InodeID
}

// writer is an actor with unsaved changes in a handle. Stores to a mapping count as the opener's, without a lockOwner.
type writer struct {
	actor     ActorID
	lockOwner uint64
}

func (a *authors) includes(caller Caller) bool {
	return len(a.writers) == maxAuthorCount || slices.ContainsFunc(a.writers, func(other writer) bool {
		return other.actor == caller.Actor || other.lockOwner == caller.LockOwner && caller.LockOwner != 0
	})
}

func (h *openHandle) isTruncator(id ActorID) bool {
	return len(h.authors.truncators) == maxAuthorCount || slices.Contains(h.authors.truncators, id)
}

// listAuthors returns the writers of h, or its opener if the only change is that of the open.
func (h *openHandle) listAuthors() (actors []ActorID) {
	for _, other := range h.authors.writers {
		if !slices.Contains(actors, other.actor) {
			actors = append(actors, other.actor)
		}
	}
	if len(actors) == 0 {
		actors = slices.Clone(h.authors.truncators)
	}
	if len(actors) == 0 {
		return []ActorID{h.opener}
	}
	return actors
}

// writeState is the part of a handle that describes its writes in progress.
type writeState struct {
	segmentState
	appendState
	mappingState
	// gaps lists the changes that have failed without an effect, and have not been repeated. No save may lack them.
	gaps []span
	// laterSize is the least size to which another handle has set the file since the last change.
	laterSize uint64
	// hasRepeatedSize means that the last change is that of RepeatSize.
	hasRepeatedSize bool
	// unprivilegedWriter, if not 0, makes saves clear setuid and setgid.
	unprivilegedWriter model.User
}

// span is the range of a change. The length of a resize is 0.
type span struct{ offset, length uint64 }

// WriteAt adds data to the unsaved changes.
func (f *File) WriteAt(caller Caller, data []byte, offset uint64) error {
	if offset > MaxFileSize || offset+uint64(len(data)) > MaxFileSize {
		return errFileTooLarge
	}
	f.session.mutex.Lock()
	defer f.session.mutex.Unlock()
	h := f.handle
	return h.change(caller, span{offset, uint64(len(data))}, func() error {
		h.checkUnreadBytes(offset, offset+uint64(len(data)))
		h.withdrawSiblingPadding()
		h.bufferBytes(data, offset)
		return h.compactWrites()
	})
}

// SetSize is ftruncate.
func (f *File) SetSize(caller Caller, size uint64) error {
	if size > MaxFileSize {
		return errFileTooLarge
	}
	f.session.mutex.Lock()
	defer f.session.mutex.Unlock()
	h := f.handle
	return h.change(caller, span{offset: size}, func() error {
		h.checkUnreadBytes(size, math.MaxUint64)
		h.resize(h.getActor(caller), size, h.Resize)
		f.recordResize()
		if h.State() == handle.Clean && h.isUnderLock() {
			h.ForgetTruncation()
		}
		return nil
	})
}

// RepeatSize follows the save of a truncation by name, which caller has made through f. The handles with unsaved
// changes of caller get that size too, since their saves would undo it. Those that have lost all their writes to it
// continue from the truncated file.
func (f *File) RepeatSize(caller Caller, size uint64) (err error) {
	s := f.session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, h := range f.handle.inode.writers {
		if h.opener == caller.Actor && h.IsAt(f.handle.Base().Stat.Revision) {
			h.ForgetSupersededWrites()
		}
	}
	undoesSize := func(h *openHandle) bool {
		isOwn := h.opener == caller.Actor || h.authors.includes(Caller{Actor: caller.Actor})
		return h != f.handle && isOwn && h.IsWritable() && h.hasChanges() && h.Kind() != handle.Appended &&
			h.Copy() == nil && !h.IsTruncatedAway() && h.Size() != size
	}
	for _, h := range f.handle.inode.listWriters(undoesSize) {
		changeErr := h.change(caller, span{offset: size}, func() error {
			h.checkUnreadBytes(size, math.MaxUint64)
			h.followExtension(f.handle)
			h.resize(0, size, h.RepeatResize)
			h.writing.hasRepeatedSize = true
			return nil
		})
		if !errors.Is(changeErr, errClosed) {
			err = cmp.Or(err, changeErr)
		}
	}
	return err
}

// followExtension advances the locked writes of h over the save of resizer, if that has only extended their base. Their
// save would otherwise merge with it, which keeps the larger size whatever h has set since. It requires the turn.
func (h *openHandle) followExtension(resizer *openHandle) {
	saved, base := resizer.Base(), &h.Base().Stat
	isNext := resizer.GetSavedRevision() == base.Revision+1 && resizer.IsAttached() && h.IsAttached()
	if isNext && saved.Stat.Size > base.Size && h.HasWrites() && h.isUnderLock() && len(h.ListChanges(saved)) == 0 {
		h.changeContent(func() bool { return h.AdvanceTo(saved, handle.Advance{Cause: handle.ByMerge}) })
	}
}

// ExtendTo is SetSize that never shrinks the file.
func (f *File) ExtendTo(caller Caller, size uint64) error {
	if size > MaxFileSize {
		return errFileTooLarge
	}
	f.session.mutex.Lock()
	defer f.session.mutex.Unlock()
	h := f.handle
	return h.change(caller, span{offset: size}, func() error {
		if size > h.Size() {
			h.changeContent(h.DropOvertakenTruncation)
		}
		if size > h.Size() {
			h.resize(0, size, h.Resize)
			f.recordResize()
		}
		return nil
	})
}

// ZeroRange overwrites the bytes in [start, end) with zeros, without changing the size.
func (f *File) ZeroRange(caller Caller, start, end uint64) error {
	f.session.mutex.Lock()
	defer f.session.mutex.Unlock()
	h := f.handle
	return h.change(caller, span{start, end - start}, func() error {
		h.checkUnreadBytes(start, end)
		for _, extent := range h.ListExtents(start, end) {
			err := h.rewriteRange(extent.Offset, extent.End(), func([]byte, uint64) error { return nil })
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// RecordUnprivilegedWriter precedes a change of content by a caller of user that may not keep setuid and setgid.
func (f *File) RecordUnprivilegedWriter(user model.User) {
	f.session.mutex.Lock()
	defer f.session.mutex.Unlock()
	f.handle.writing.unprivilegedWriter = user
}

// truncateAtOpen is O_TRUNC. It does not make the caller a writer, so that its close publishes nothing early.
func (h *openHandle) truncateAtOpen(ctx context.Context, caller Caller) error {
	err := h.beginTurn(ctx)
	if err != nil {
		return err
	}
	defer h.turn.release()
	if h.Failure() != nil {
		return h.Failure()
	}
	h.recordLockedUse(caller)
	h.resize(caller.Actor, 0, func(_ uint64, modifyTime int64) { h.BeginRewrite(modifyTime) })
	h.authors.lastSequence, h.writing.laterSize = h.session.nextSequence(), math.MaxUint64
	if a := &h.authors; h.session.config.SharesOpens && !h.isTruncator(caller.Actor) {
		a.truncators = append(a.truncators, caller.Actor)
	}
	h.finishChange()
	h.recordRewrite(caller)
	return nil
}

// resize calls apply. If truncator is not 0, the writes beyond size through its other handles are obsolete, and so are
// the extensions that RepeatSize has given them.
func (h *openHandle) resize(truncator ActorID, size uint64, apply func(size uint64, modifyTime int64)) {
	if !h.IsNeverSaved() {
		h.freezePreviews()
	}
	apply(size, getWallTime())
	if size == 0 && h.session.config.SharesOpens {
		h.session.emptied.add(h)
	}
	for _, other := range h.inode.writers {
		if other == h || truncator == 0 {
			continue
		}
		other.writing.laterSize = min(other.writing.laterSize, size)
		if other.opener == truncator || h.session.config.KeepsViews {
			other.MarkTruncatedAway(h.Handle, size)
		}
		if other.opener == truncator && other.writing.hasRepeatedSize && other.LimitExtension(size) {
			other.notifyChange()
			other.finishChange()
		}
	}
}

// change runs apply under the turn. If it is refused or times out before that, h cannot be saved until the change has
// been repeated. After a failure of apply, h can never be saved again.
func (h *openHandle) change(caller Caller, changed span, apply func() error) error {
	ctx := h.session.remote.NewCallContext()
	err := h.beginChange(ctx, caller, changed)
	if err == nil {
		err = h.applyChange(caller, apply)
		h.turn.release()
	}
	return h.finishCall(caller, err)
}

// beginChange takes the turn unless it fails.
func (h *openHandle) beginChange(ctx context.Context, caller Caller, changed span) error {
	h.endAppendCall(caller)
	err := h.prepareChange(ctx, caller, changed)
	if err == nil {
		err = h.beginTurn(ctx)
	}
	if err == nil && h.Failure() != nil {
		h.turn.release()
		return h.Failure()
	}
	isRepeatable := remote.IsOutcomeUnknown(err) || errors.Is(err, remote.ErrLockLost) && h.hasChanges()
	if changed.offset != appendOffset && (err == nil || isRepeatable) { // Appends are independent of each other.
		h.recordGaps(changed, err != nil)
	}
	return err
}

func (h *openHandle) prepareChange(ctx context.Context, caller Caller, changed span) error {
	s := h.session
	if !h.IsWritable() {
		return status.Errorf(status.InvalidArgument, "the handle is not open for writing")
	}
	err := h.use(ctx, caller)
	if err == nil {
		_, err = s.authorizeChange(ctx, caller.Actor)
	}
	if err != nil {
		return err
	}
	err = h.savePreviewedWriter(ctx, changed.offset)
	if err == nil {
		err = h.protectDisplacedBytes(ctx, caller, changed)
	}
	if err != nil {
		return err
	}
	return h.awaitBufferSpace(ctx, changed.length)
}

// savePreviewedWriter makes the bytes that h previews its base, if a change at offset builds on them.
func (h *openHandle) savePreviewedWriter(ctx context.Context, offset uint64) error {
	index := slices.IndexFunc(h.inode.writers, func(other *openHandle) bool { return h.IsPreviewing(other.Handle) })
	if index < 0 || !h.BuildsOnPreview(offset) {
		return nil
	}
	err := h.inode.writers[index].save(ctx, &saveOptions{})
	if errors.Is(err, handle.ErrEditLost) { // h continues from the copy, and loses the same race.
		return nil
	}
	return err
}

// recordGaps removes what changed repeats from the gaps of h. With isMissed, changed becomes a gap itself.
func (h *openHandle) recordGaps(changed span, isMissed bool) {
	var gaps []span
	for _, gap := range h.writing.gaps {
		if gap.offset != changed.offset || (gap.length == 0) != (changed.length == 0) {
			gaps = append(gaps, gap)
		} else if gap.length > changed.length {
			gaps = append(gaps, span{gap.offset + changed.length, gap.length - changed.length})
		}
	}
	if isMissed {
		gaps = append(gaps, changed)
	}
	h.writing.gaps = gaps
	if len(gaps) > maxGapCount {
		h.fail(status.Errorf(status.DataLoss, "over %d changes have timed out and were not repeated", maxGapCount))
	}
}

// applyChange requires the turn.
func (h *openHandle) applyChange(caller Caller, apply func() error) error {
	hadAppends, advances := h.hasUnsavedAppends(), h.Advances()
	h.recordAuthor(caller)
	err := apply()
	if err != nil || h.Failure() != nil {
		h.failWrite(cmp.Or(err, h.Failure()))
		return cmp.Or(err, h.Failure())
	}
	if h.Advances() != advances {
		h.notifyChange()
	}
	if !hadAppends && h.hasUnsavedAppends() {
		h.inode.notifyOthers(h) // Their next use saves h.
	}
	h.postponeAppendSave()
	h.finishChange()
	return nil
}

func (h *openHandle) finishChange() {
	if !h.hasChanges() { // The authors of a change without an effect must not count for later ones.
		h.forgetChanges()
		return
	}
	h.session.dirty.add(h)
	if h.Kind() == handle.Appended || !h.IsVisible() && !h.IsNeverSaved() && !h.isInherited {
		return
	}
	for _, other := range h.inode.handles {
		if other.mayPreview() && other.StartPreview(h.Handle) || other.IsPreviewing(h.Handle) {
			other.notifyChange()
		}
	}
}

func (h *openHandle) recordAuthor(caller Caller) {
	s, a := h.session, &h.authors
	if h.IsEmptied() { // Like O_TRUNC, a truncation to 0 does not make its actor a writer of later bytes.
		a.writers = nil
	}
	a.lastSequence, a.informedTask, h.writing.laterSize = s.nextSequence(), 0, math.MaxUint64
	a.releasedGuards, h.writing.hasRepeatedSize = nil, false
	var recordLockFile model.InodeID
	if held := s.findNewestGrant(caller.Task); held != nil {
		if held.isRecordLock {
			recordLockFile = held.holder.inode.Ref.Inode
		}
		if !slices.Contains(a.lockedTasks, caller.Task) && len(a.lockedTasks) < maxLockedTaskCount {
			a.lockedTasks = append(a.lockedTasks, caller.Task)
		}
		if slices.Contains(a.lockedTasks, caller.Task) {
			s.tasks[caller.Task].guarded.add(h)
		}
	}
	if a.firstSequence == 0 {
		a.firstSequence, a.task, a.recordLockFile = a.lastSequence, caller.Task, recordLockFile
		a.hadOtherOpen = len(h.inode.handles) > 1 || len(h.files) > 1
	}
	if a.task != caller.Task {
		a.task = 0
	}
	if a.recordLockFile != recordLockFile {
		a.recordLockFile = 0
	}
	added := writer{h.getActor(caller), caller.LockOwner}
	if !slices.Contains(a.writers, added) && len(a.writers) < maxAuthorCount {
		a.writers = append(a.writers, added)
	}
	h.saving.closeFailure = noCloseFailure
}

// isGuardedBy reports whether the end of held, a lock on another file, saves h. Its changes must be made by that task
// alone and under that lock, or be records that each task must find saved after its unlock.
func (h *openHandle) isGuardedBy(held *grant) bool {
	a, lockFile := &h.authors, held.holder.inode
	if h.Kind() == handle.Appended {
		return a.lastSequence > held.firstSequence
	}
	isOwn := a.task == held.task && a.firstSequence > held.firstSequence
	return !h.IsRewriting() && (isOwn || a.recordLockFile == lockFile.Ref.Inode)
}

// isUnderLock reports whether the changes of h are those of a lock holder, which merge with disjoint ones.
func (h *openHandle) isUnderLock() bool { return len(h.authors.lockedTasks) > 0 || h.isLocked() }

// forgetChanges follows the end of the unsaved changes of h.
func (h *openHandle) forgetChanges() {
	for _, id := range h.authors.lockedTasks {
		delete(cmp.Or(h.session.tasks[id], &task{}).guarded, h)
	}
	h.dropSegment()
	h.stopAppendTimer()
	h.forgetPostponed()
	h.authors, h.writing.storedPages, h.writing.hasStores = authors{}, nil, false
	h.saving.closeFailure, h.saving.hasKilledOpener = noCloseFailure, false
	h.saving.announcement = nil
	h.saving.generation++
	delete(h.session.dirty, h)
	delete(h.session.closing, h)
	if !h.IsRewriting() {
		delete(h.session.lockedRewrites, h)
	}
}

// checkUnreadBytes precedes a change of [start, end). If that replaces bytes that the program has not seen, the next
// save becomes a conflict copy. It requires the turn.
func (h *openHandle) checkUnreadBytes(start, end uint64) {
	if h.inode.removal.isLocal {
		return
	}
	for _, doubt := range h.ListDoubts(start, end) {
		differs, _ := h.compareRange(doubt.Expected, doubt.Actual, doubt.Start, doubt.End) // An error counts as a race.
		if differs {
			h.freezePreviews()
			h.RecordRace()
			return
		}
	}
}

// getWriteLimit returns how many separate writes the draft of h may have.
func (h *openHandle) getWriteLimit() int {
	nameCount := 1 + int(h.inode.newest.ExtraLinkCount)
	if h.writing.fullCount == 0 {
		return maxWriteCount / nameCount
	}
	return maxWriteCount/nameCount + min(int(h.Size()/chunkref.MaxSize), maxChunkWriteCount/nameCount)
}

// countExcessWrites returns by how many writes the draft of h exceeds its limit.
func (h *openHandle) countExcessWrites() int { return h.CountWrites() - h.getWriteLimit() }

// compactWrites bounds the memory and the request size of a draft under scattered writes. It requires the turn.
func (h *openHandle) compactWrites() error {
	excessCount, nameCount := h.countExcessWrites(), 1+int(h.inode.newest.ExtraLinkCount)
	if excessCount <= 0 {
		return nil
	}
	joinedCount := min(max(excessCount, compactedWriteCount/nameCount), compactedWriteCount)
	start, end, dataBytes := h.FindDensestRange(joinedCount)
	if end-start > uint64(joinedCount)*maxJoinedWriteBytes {
		return status.Errorf(status.TooLarge, "over %d unsaved writes are too long or too far apart to join: "+
			"%d of them span %d bytes", h.getWriteLimit(), joinedCount, end-start)
	}
	if holeBytes := end - start - dataBytes; holeBytes > max(minHoleAllowance, maxHoleRatio*dataBytes) {
		return status.Errorf(status.TooLarge,
			"over %d unsaved writes are too sparse to join: %d bytes have %d bytes of holes between them",
			h.getWriteLimit(), dataBytes, holeBytes)
	}
	return h.rewriteRange(start, end, h.copyContent)
}

// rewriteRange writes [start, end) with what fill puts in a buffer that starts as zeros. It requires the turn.
func (h *openHandle) rewriteRange(start, end uint64, fill func(buffer []byte, offset uint64) error) error {
	buffer := make([]byte, min(end-start, rewriteBlockBytes))
	for offset := start; offset < end; offset += rewriteBlockBytes {
		buffer = buffer[:min(end-offset, rewriteBlockBytes)]
		err := h.awaitBufferSpace(h.session.remote.NewCallContext(), uint64(len(buffer)))
		if err == nil {
			err = fill(buffer, offset)
		}
		if err != nil {
			return err
		}
		h.bufferBytes(buffer, offset)
	}
	return nil
}

// failWrite records that bytes whose write has returned or begun are lost.
func (h *openHandle) failWrite(cause error) {
	code := status.GetCode(cause)
	if remote.IsOutcomeUnknown(cause) {
		code = status.DataLoss
	}
	h.fail(status.Errorf(code, "an earlier write through the handle failed: %v", cause))
}
