package session

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/handle"
	"duplexfs.dev/duplexfs/internal/client/reads"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// A handle whose base has grown beyond these limits asks for the gateway's shorter description.
const (
	maxBaseInlineBytes = 4 * model.MaxInlineBytes
	maxBaseExtentCount = 1024
)

var errUnpublishedEdit = status.Errorf(status.DataLoss,
	"another handle has an unlocked edit in place, which this fsync has made durable but cannot publish")

// saveMode says what a gateway does with a handle's changes.
type saveMode uint8

const (
	// publishMode makes them the next revision.
	publishMode saveMode = iota
	// stageMode keeps them out of sight. They become a conflict copy if the lease ends.
	stageMode
	// provisionalMode is stageMode for a resize without writes, which is published if the lease ends.
	provisionalMode
)

// saveOptions describes one save.
type saveOptions struct {
	mode saveMode
	// caller has asked for the save, and is zero if nobody has. isClosing means that the call can be part of its end.
	caller    Caller
	isClosing bool
	// isImplicit means that the save can fall between two reads of the program, so it must not tear them.
	isImplicit bool
	// mayStayOpen and hasExclusiveName are those of protocol.SaveRequest.
	mayStayOpen, hasExclusiveName bool
	// unlock, if not nil, applies atomically after the save if it is for the same file. isUnlocked says that it has.
	unlock     *protocol.LockRequest
	isUnlocked bool
	// extendedBase, if not nil, replaces the base of the request: see File.SetAppender.
	extendedBase *model.Stat
	// reportsExtendedBase is set by File.PublishExtension.
	reportsExtendedBase bool
}

// saveState is the part of a handle that describes its saves.
type saveState struct {
	// pending is the request of a handle in the state Saving. Its outcome is unknown unless the turn is taken.
	pending *pendingSave
	// generation counts the times that the unsaved changes have ended.
	generation uint64
	// lastSequence is the authors.lastSequence of the last save.
	lastSequence uint64
	// postponedRelatives lists the actors whose handles have yet to follow an implicit save.
	postponedRelatives []ActorID
	// hasDraft and hasProvisional say what a gateway can have from a save in stageMode or provisionalMode.
	hasDraft, hasProvisional bool
	hasRetainedCopy          bool
	// announcement is that of File.StageBeforeClose, which each staging of these changes repeats, or nil.
	announcement *announcement
	// needsExport means, under strict consistency, that a save is not known to be in the bucket.
	needsExport  bool
	closeFailure closeFailure
	// hasKilledOpener means that a signal has killed the opener after it had staged a bare resize.
	hasKilledOpener bool
	// failureSequence orders the failure of the handle among the opens of the host.
	failureSequence uint64
	// closeCount counts the closes that continue in the background.
	closeCount int
	// killChecks lists those that have no answer yet.
	killChecks []*killCheck
}

// pendingSave keeps its request slot, so that it applies once however often it is sent.
type pendingSave struct {
	request *protocol.SaveRequest
	lease   *remote.Lease
	options saveOptions
	// relatives lists the actors whose handles follow the save.
	relatives []ActorID
}

// PublishDraft makes the unsaved changes of f durable and visible, atomically.
func (f *File) PublishDraft(caller Caller) error { return f.saveFor(&saveOptions{caller: caller}) }

// SyncWrite is PublishDraft for a synchronous write. A later Sync then has no appends of its own, as after a Sync.
func (f *File) SyncWrite(caller Caller) error {
	f.session.mutex.Lock()
	f.handle.writing.isUnsynced = false
	f.session.mutex.Unlock()
	return f.PublishDraft(caller)
}

// StageDraft makes the unsaved changes of f durable without publishing them.
func (f *File) StageDraft(caller Caller) error {
	return f.saveFor(&saveOptions{mode: stageMode, caller: caller})
}

// StageWrite is StageDraft after a write, which can be a part of an O_APPEND call. That call keeps the turn.
func (f *File) StageWrite(caller Caller) error {
	s, h := f.session, f.handle
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ctx, options, call := s.remote.NewCallContext(), &saveOptions{mode: stageMode, caller: caller}, h.writing.call
	if call == nil || call.task != caller.Task {
		return h.finishCall(caller, h.save(ctx, options))
	}
	call.idleCount = -1
	err := h.saveInTurn(ctx, options)
	call.idleCount = 0
	if err != nil { // No further part follows an error.
		h.endAppendCall(caller)
	}
	return h.finishCall(caller, err)
}

func (f *File) saveFor(options *saveOptions) error {
	f.session.mutex.Lock()
	defer f.session.mutex.Unlock()
	return f.handle.finishCall(options.caller, f.handle.save(f.session.remote.NewCallContext(), options))
}

// AbandonDraft ends unsaved changes that nobody will finish. If they would replace bytes of a saved file, that keeps
// its name and they become a conflict copy.
func (f *File) AbandonDraft(caller Caller) error {
	s, h := f.session, f.handle
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ctx := s.remote.NewCallContext()
	h.endAppendCall(caller)
	err := h.beginTurn(ctx)
	if err == nil {
		h.markUnfinished()
		err = h.saveInTurn(ctx, &saveOptions{caller: caller})
		h.turn.release()
	}
	return h.finishCall(caller, err)
}

// Sync is fsync. It publishes the changes of f and the bytes of other handles that f can read, and makes the host's
// other unsaved writes to the file durable.
func (f *File) Sync(caller Caller) error {
	s, h := f.session, f.handle
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ctx := s.remote.NewCallContext()
	h.endAppendCall(caller)
	err := s.awaitJobs(ctx, makeSaveKey(h.inode))
	hadChanges := h.hasChanges() || h.writing.isUnsynced
	h.writing.isUnsynced = false
	h.previewWriters()
	for _, other := range h.inode.listWriters(h.readsChangesOf) {
		options := &saveOptions{caller: caller}
		if !h.IsPreviewing(other.Handle) && h.inode.newest.AppendBase > h.Base().Stat.Revision {
			options = &saveOptions{isImplicit: true} // h cannot read these appends, so it must not follow their save.
		}
		err = cmp.Or(err, other.save(ctx, options))
	}
	err = cmp.Or(h.save(ctx, &saveOptions{caller: caller}), err)
	for _, other := range h.inode.listWriters(func(other *openHandle) bool { return other != h && other.hasWrites() }) {
		if remote.IsOutcomeUnknown(err) {
			break
		}
		isUnlockedEdit := other.IsEditInPlace(&h.inode.newest) && !other.isUnderLock() && other.Copy() == nil
		stageErr := other.save(ctx, &saveOptions{mode: stageMode})
		if stageErr == nil && isUnlockedEdit && !hadChanges && other.hasWrites() {
			stageErr = errUnpublishedEdit
		}
		err = cmp.Or(err, stageErr)
	}
	lostErr := h.inode.checkLostChanges(func(lost *openHandle) bool { return !hadChanges || !h.isRestartAfter(lost) })
	err, f.siblingFailure = cmp.Or(err, lostErr, f.siblingFailure, s.takeUnreportedLoss(h.inode.Ref.Inode)), nil
	return h.finishCall(caller, err)
}

// readsChangesOf reports whether a read of h can return unsaved bytes of other.
func (h *openHandle) readsChangesOf(other *openHandle) bool {
	return other != h && h.Copy() == nil && (h.IsPreviewing(other.Handle) || other.hasUnsavedAppends())
}

// hasChanges reports whether h has changes that may be saved, and are not known to be.
func (h *openHandle) hasChanges() bool {
	return h.Failure() == nil && (h.State() != handle.Clean || len(h.writing.delayedStores) > 0)
}

func (h *openHandle) hasWrites() bool { return h.hasChanges() && h.HasWrites() && !h.isLocal() }

// beginTurn takes the turn of h, and settles a save that has timed out. After a success h is not Saving or Failed.
func (h *openHandle) beginTurn(ctx context.Context) error {
	h.probeAppendCall()
	err := h.session.takeTurn(ctx, &h.turn)
	if err != nil {
		return err
	}
	err = h.checkReadable(ctx)
	if err == nil && h.saving.pending != nil {
		err = h.sendPendingSave(ctx)
		if !remote.IsOutcomeUnknown(err) { // The changes of a refused save are still there.
			err = h.checkReadable(ctx)
		}
	}
	if err != nil {
		if h.Failure() != nil {
			h.dropPendingSave()
		}
		h.turn.release()
		return err
	}
	h.applyDelayedStores()
	return nil
}

// dropPendingSave gives up a request that has taken effect or never will. No call may be sending it.
func (h *openHandle) dropPendingSave() {
	if pending := h.saving.pending; pending != nil {
		h.saving.pending = nil
		pending.lease.FreeSlot(pending.request.ID)
	}
}

// save succeeds for a handle that has been closed meanwhile. Its own close has saved it, or has reported the loss.
func (h *openHandle) save(ctx context.Context, options *saveOptions) error {
	h.endAppendCall(options.caller)
	err := h.beginTurn(ctx)
	if err == nil {
		err = h.saveInTurn(ctx, options)
		h.turn.release()
	}
	if errors.Is(err, errClosed) { // Both calls release the mutex. An earlier failure of h takes precedence.
		return nil
	}
	return err
}

// saveInTurn requires the turn.
func (h *openHandle) saveInTurn(ctx context.Context, options *saveOptions) error {
	if options.mode != publishMode {
		if h.IsStaged() || h.State() != handle.Dirty {
			return h.Failure()
		}
		return h.submitDraft(ctx, options)
	}
	h.checkKills(options)
	h.changeContent(h.DropOvertakenTruncation)
	h.renewModifyTime()
	var err error
	if h.IsUnfinished() && !h.HasWrites() { // A save of written bytes withdraws the resize too.
		err = h.withdrawResize(ctx)
	}
	if err == nil {
		err = h.withdrawOverwrite(ctx, false)
	}
	err = cmp.Or(err, h.Failure())
	if err == nil {
		err = h.submitDraft(ctx, options)
	}
	if err == nil && !options.isImplicit {
		h.followMerge(ctx, h.saving.postponedRelatives, false)
	}
	if err == nil && h.saving.needsExport {
		err = h.session.awaitExport(ctx, h.getTarget())
		h.saving.needsExport = err != nil
	}
	return cmp.Or(err, h.Failure())
}

// checkKills keeps the unfinished changes of a killed actor from replacing the file. Any actor can ask for a save
// between a kill and the close that results.
func (h *openHandle) checkKills(options *saveOptions) {
	s := h.session
	for len(h.saving.killChecks) > 0 {
		h.applyKillCheck(h.saving.killChecks[0])
	}
	if h.State() != handle.Dirty || !h.IsIncomplete() || h.IsUnfinished() || h.hasOtherUsers() {
		return
	}
	if h.saving.hasKilledOpener && h.IsStaged() && h.IsBare() && (options.isClosing || options.caller.Actor == 0) {
		h.ForgetStage()
		h.markUnfinished()
		return
	}
	for _, id := range h.listAuthors() {
		suspect := Caller{Actor: id}
		if id == options.caller.Actor {
			if !options.isClosing {
				continue
			}
			suspect = options.caller
		}
		if s.isKilled(suspect) {
			h.markUnfinished()
		}
	}
}

// hasOtherUsers reports whether shared opens can rely on the changes of h, so that one kill must not discard them.
func (h *openHandle) hasOtherUsers() bool {
	return h.session.config.SharesOpens && h.authors.hadOtherOpen
}

func (s *Session) isKilled(caller Caller) (isKilled bool) {
	s.runUnlocked(func() { isKilled = s.frontEnd.IsKilled(caller) })
	return isKilled
}

// sendControl sends a request that carries no changes.
func (s *Session) sendControl(ctx context.Context, held *remote.Lease, request *protocol.SaveRequest) error {
	if held.IsFenced() { // The end of the lease settles everything that it has left.
		return nil
	}
	return s.callUnlocked(func() error {
		_, err := remote.Mutate(ctx, s.remote, held, mountrpc.Save, request, &request.ID)
		return err
	})
}

// newSaveRequest describes the changes of h, which is Saving. It can release the mutex.
func (h *openHandle) newSaveRequest(options *saveOptions, needsBase bool) *protocol.SaveRequest {
	s, file := h.session, h.inode
	var lastRead protocol.LastRead
	var guardFiles []model.InodeID
	if options.mode == publishMode {
		lastRead, guardFiles = h.getLastRead(), s.listSavedGuards(h)
	} else if h.draftID != 0 { // A later Session finishes an interrupted unlock by them.
		guardFiles = s.listGuardFiles(h)
	}
	request := h.NewSaveRequest(file.Ref, h.isUnderLock(), needsBase)
	request.User, request.ClearsPrivileges = h.user, h.writing.unprivilegedWriter != 0
	lastRead.IsUnproven = request.LastRead.IsUnproven && options.mode == publishMode
	request.LastRead, request.GuardFiles = lastRead, guardFiles
	request.RecordLockFiles, request.OmitsEqualStores = h.listRecordLockFiles(), len(h.writing.storedPages) > 0
	if base := &h.Base().Stat; base.Revision == base.ImportRevision && base.Revision > 0 {
		request.OpenTime = &h.shardOpenTime
	}
	for _, writer := range file.writers { // The save of another handle can remove the overwritten bytes too.
		request.OverwriteID = cmp.Or(request.OverwriteID, writer.GetOverwriteID())
	}
	request.SurvivesRemoval = request.SurvivesRemoval || h.isSeparated()
	if h.Copy() == nil && h.openLocation.Name != "" {
		request.OpenLocation, request.SeparationCount = &h.openLocation, h.separationCount
	}
	if h.saving.hasDraft || options.mode == stageMode {
		request.DraftID = h.getDraftID()
	}
	if h.postponed.mask != 0 {
		request.PreviousAttributes = new(h.postponed.previous)
	}
	request.Stage, request.Provisional = options.mode == stageMode, options.mode == provisionalMode
	request.HasReadWriteOpen = request.Stage && h.hasReadWriteOpen
	request.MayStayOpen, request.HasExclusiveName = options.mayStayOpen, options.hasExclusiveName
	if announced := h.saving.announcement; announced != nil && request.Stage {
		request.MayStayOpen, request.GuardFiles = true, announced.lockFiles
	}
	if unlock := options.unlock; unlock != nil && unlock.File.Inode == request.File.Inode {
		request.Unlock, request.GrantedWaiterID = &unlock.Lock, unlock.GrantedWaiterID
	}
	return request
}

// getLastRead describes what the opener of h has read. For a shared handle it describes the one of the actors behind
// its changes that has seen the least.
func (h *openHandle) getLastRead() protocol.LastRead {
	h.confirmPageRead()
	s, location, actors := h.session, h.getTarget().Location, []ActorID{h.opener}
	var stat *model.Stat
	if location == h.inode.newestLocation {
		stat = new(h.inode.newest)
	}
	if s.config.SharesOpens {
		actors = slices.Concat(h.listAuthors(), h.authors.truncators)
		slices.Sort(actors)
	}
	importIndex := h.inode.newest.ImportIndex
	var lastReads []protocol.LastRead
	for _, id := range slices.Compact(actors) {
		lastReads = append(lastReads, s.getLastRead(id, location, stat))
	}
	return slices.MinFunc(lastReads, func(a, b protocol.LastRead) int {
		return cmp.Or(cmp.Compare(rankRead(&a, importIndex), rankRead(&b, importIndex)),
			cmp.Compare(a.Known.Revision, b.Known.Revision))
	})
}

// rankRead is lower the more protection the import with importIndex needs from the save of an actor with read.
func rankRead(read *protocol.LastRead, importIndex uint64) int {
	const outdatedRank, unreadRank, currentRank = 0, 1, 2
	switch {
	case !read.Exists:
		return unreadRank
	case read.ImportIndex < importIndex:
		return outdatedRank
	}
	return currentRank
}

// listRelatives returns the actors whose handles follow the save that options describes: its caller and its first
// writer, with their ancestors. It can release the mutex.
func (h *openHandle) listRelatives(options *saveOptions) []ActorID {
	writer := h.listAuthors()[0]
	relatives := []ActorID{cmp.Or(options.caller.Actor, writer), writer, h.opener}
	isForeign := func(other *openHandle) bool { return !slices.Contains(relatives, other.opener) }
	if slices.ContainsFunc(h.inode.writers, isForeign) {
		return slices.Concat(relatives, h.session.listLineage(relatives[0]), h.session.listLineage(writer))
	}
	return relatives
}

// sendSave sends request for h, which is Saving. Afterwards h still is only if the outcome is unknown.
func (h *openHandle) sendSave(ctx context.Context, request *protocol.SaveRequest, options *saveOptions) error {
	s := h.session
	pending := &pendingSave{request: request, options: *options, relatives: h.listRelatives(options)}
	err := h.authorizeSave(ctx, request)
	if err == nil {
		pending.lease = h.lease.GetActive()
		request.ID, err = fetchUnlocked(s, func() (model.RequestID, error) { return pending.lease.TakeSlot(ctx) })
	}
	if err != nil {
		h.CancelSave()
		return err
	}
	h.saving.pending = pending
	h.saving.hasProvisional = h.saving.hasProvisional || request.Provisional
	err = h.sendPendingSave(ctx)
	if pending.lease.CanRetry(err) {
		return errLeaseReplaced
	}
	options.isUnlocked = err == nil && request.Unlock != nil
	return err
}

var errLeaseReplaced = status.Errorf(status.Rejected, "the save was refused under a lease that has a successor")

// sendPendingSave requires the turn.
func (h *openHandle) sendPendingSave(ctx context.Context) error {
	s, pending := h.session, h.saving.pending
	request, planned := pending.request, h.planHandover(pending.request)
	guarded := s.guardChanges(ctx, h.listAuthors()...)
	reply, err := fetchUnlocked(s, func() (*protocol.FileReply, error) {
		return s.remote.SendSave(guarded, pending.lease, moveToBase(*request, pending.options.extendedBase), planned)
	})
	if remote.IsOutcomeUnknown(err) && h.State() == handle.Saving {
		request.Unlock = nil // A later attempt must not release a lock that its owner has taken again.
		return err
	}
	h.dropPendingSave()
	if err != nil {
		h.CancelSave()
		h.checkLostLock(request, err)
		return err
	}
	if reply.Outcome == protocol.OutcomeConflict {
		slog.Warn("a save is kept as a conflict copy", "name", request.File.Location.Name, "copy", reply.Location.Name)
	}
	if reply.Snapshot.Stat.Inode == h.inode.Ref.Inode && !request.MayStayOpen && !request.Stage {
		s.releaseNames(h.inode) // The name now outlasts the lease.
	}
	h.recordSaveReply(ctx, pending, reply)
	return nil
}

func (h *openHandle) recordSaveReply(ctx context.Context, pending *pendingSave, reply *protocol.FileReply) {
	request, state := pending.request, &h.saving
	state.hasDraft = request.Stage
	switch {
	case h.State() != handle.Saving:
	case request.Stage || request.Provisional:
		h.FinishStage()
		if h.session.config.KeepsViews && reply.Snapshot.Stat.Inode == h.inode.Ref.Inode {
			h.inode.recordStat(reply.Location, &reply.Snapshot.Stat)
		}
	case reply.Outcome == protocol.OutcomeUnlinked:
		// A truncation alone is also discarded if another host has removed the file.
		h.inode.removal.isLocal = h.inode.removal.isLocal || len(request.Writes) > 0 && h.Copy() == nil
		h.DiscardSave()
		if !h.isLocal() && len(h.inode.handles) > 1 { // If a rename of this host has replaced the file, they share it.
			_, _ = h.session.fetchFile(ctx, h.inode, protocol.GetFileRequest{})
		}
		if !h.hasChanges() {
			h.forgetChanges()
		}
	default:
		state.needsExport, state.hasProvisional = h.session.config.Strict, false
		if writers := h.listAuthors(); len(writers) == 1 && !h.authors.hadOtherOpen {
			h.session.reads.RecordSave(reads.Actor(writers[0]), request, reply)
		}
		h.finishSave(ctx, pending, reply)
	}
}

// finishSave makes the saved content the base of h, and of the handles that follow it.
func (h *openHandle) finishSave(ctx context.Context, pending *pendingSave, reply *protocol.FileReply) {
	s, file, request, isImplicit := h.session, h.inode, pending.request, pending.options.isImplicit
	if segment := h.writing.segment; segment != nil && cap(segment.Data) > 2*model.MaxInlineBytes {
		for index := range request.Writes { // This frees the rest of the segment.
			request.Writes[index].Data = slices.Clone(request.Writes[index].Data)
		}
	}
	previewers, previousCount := h.listPreviewers(), len(h.Base().Extents)
	saved := h.FinishSave(request, reply)
	h.saving.lastSequence = h.authors.lastSequence
	h.forgetChanges()
	if reply.Outcome == protocol.OutcomeApplied && request.LastRead.IsUnproven { // The retained copy has the saved ones.
		file.hasDisplacedAppends = file.hasDisplacedAppends && slices.ContainsFunc(file.writers, (*openHandle).isAppending)
	}
	if reply.Snapshot.Stat.Inode == file.Ref.Inode {
		file.recordStat(reply.Location, &reply.Snapshot.Stat)
		delete(s.unreportedLosses, file.Ref.Inode)
	}
	for _, previewer := range previewers {
		previewer.FinishPreview(saved, slices.Contains(pending.relatives, previewer.opener))
	}
	if saved.IsExact {
		h.followSave(saved, pending.relatives, isImplicit)
	}
	file.notifyOthers(h)

	// The save is durable whatever the following requests return.
	extents := h.Base().Extents
	s.buffers.recordBaseBytes(h, extents.CountInlineBytes())
	isLong := h.writing.baseBytes > maxBaseInlineBytes ||
		len(extents)/maxBaseExtentCount > previousCount/maxBaseExtentCount
	switch {
	case h.IsMerged() && isImplicit && h.CouldMixWith(&reply.Snapshot.Stat) && !isLong:
		h.saving.postponedRelatives = pending.relatives
	case h.IsMerged():
		// No gateway can shorten the description of content that is no revision.
		h.reading.hasLostSnapshot = h.reading.hasLostSnapshot || isImplicit && h.CouldMixWith(&reply.Snapshot.Stat)
		h.followMerge(ctx, pending.relatives, isImplicit)
	case isLong && !h.isLocal():
		_ = h.refreshExtents(ctx)
	}
}

// followMerge advances h to the revision into which its save was merged, and then the handles of relatives. If that
// fails, only an append can merge again. It requires the turn.
func (h *openHandle) followMerge(ctx context.Context, relatives []ActorID, isImplicit bool) {
	if h.IsMerged() {
		_ = h.advanceToNewest(ctx, handle.Advance{Cause: handle.ByMerge})
		h.session.buffers.recordBaseBytes(h, h.Base().Extents.CountInlineBytes())
	}
	h.reading.hasLostSnapshot = h.reading.hasLostSnapshot && isImplicit
	if merged := h.DescribeBase(); merged != nil && relatives != nil {
		h.followSave(merged, relatives, isImplicit)
	}
}

func (s *Session) awaitExport(ctx context.Context, ref model.FileRef) error {
	if !s.config.Strict {
		return nil
	}
	return s.callUnlocked(func() error { return s.remote.AwaitExport(ctx, ref) })
}
