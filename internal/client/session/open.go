package session

import (
	"cmp"
	"context"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/handle"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// OpenOptions describes an open.
type OpenOptions struct {
	Write, WriteOnly, Truncate, Exclusive, Append bool
	// Entry, if not nil, is the lookup of the same system call. It spares the open a request if it has the extents.
	Entry *Entry
	// Fallback, if not nil, is opened if the file has lost its name since it was looked up.
	Fallback *model.Snapshot
	// CheckAccess, if not nil, can refuse the revision that the open reaches, before anything is truncated.
	CheckAccess func(model.Attributes) error
	// OnChange, if not nil, is called when GetStat or Refresh may give another result, other than by a write through
	// the same handle. It runs under the Session's mutex, so it must neither block nor call the Session.
	OnChange func()
	// IsInherited, if not nil, selects the File whose unsaved changes the open reads.
	IsInherited InheritanceCheck
	// CallID is that of protocol.CreateRequest.
	CallID uint64
}

// OpenFile opens the newest revision of a file.
func (s *Session) OpenFile(caller Caller, ref model.FileRef, options OpenOptions) (*File, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	opened, err := s.openFile(s.remote.NewCallContext(), caller, ref, &options)
	return opened, s.finishCall(caller, err)
}

func (s *Session) openFile(ctx context.Context, caller Caller, ref model.FileRef, options *OpenOptions) (*File, error) {
	start, err := s.beginOpen(ctx, caller, ref.Location, options)
	if err != nil {
		return nil, err
	}
	if options.Truncate {
		s.saveAncestorHandles(ctx, caller, ref.Inode)
	}
	if options.Entry != nil {
		start.lockSequence = options.Entry.lockSequence
	}
	var base *model.Snapshot
	s.runUnlocked(func() { base, err = s.fetchBase(ctx, &ref, options) })
	if err != nil {
		return nil, err
	}
	file := s.addInode(ref, &base.Stat)
	h := s.findSharedHandle(ctx, file, base)
	file = s.addInode(ref, &base.Stat) // The last close of another handle can have dropped it meanwhile.
	if h == nil {
		h = s.addHandle(file, handle.Open(*base, false), start)
	}
	opened := h.addFile(start, options)
	err = opened.finishOpen(ctx, caller, options, true)
	if err != nil {
		opened.close()
		return nil, err
	}
	if base.Stat.HasExtendedAttributes {
		_, _ = h.fetchExtendedAttributes(ctx) // Only their use after the loss of the name needs this.
	}
	return opened, nil
}

// openStart describes the beginning of an open.
type openStart struct {
	caller   Caller
	location model.Location
	// lease is nil unless the open is for writing.
	lease        *remote.Lease
	lockSequence uint64
	// priorityEnd is the postponedAttributes.deadline of a create.
	priorityEnd time.Duration
}

func (s *Session) beginOpen(
	ctx context.Context, caller Caller, location model.Location, options *OpenOptions,
) (start openStart, err error) {
	start = openStart{caller: caller, location: location, lockSequence: s.lockSequence}
	if options.Write {
		start.lease, err = s.authorizeChange(ctx, caller.Actor)
	}
	return start, err
}

// fetchBase returns the revision from which an open starts, and updates ref. It runs without the mutex.
func (s *Session) fetchBase(ctx context.Context, ref *model.FileRef, options *OpenOptions) (*model.Snapshot, error) {
	var base *model.Snapshot
	if entry := options.Entry; entry != nil && entry.HasExtents && (entry.IsChecked || !options.Write) {
		base = entry.Snapshot
	} else {
		reply, err := s.remote.FetchForOpen(ctx, *ref, options.Write, options.Truncate)
		switch {
		case err == nil:
			ref.Location, base = reply.Location, &reply.Snapshot
		case remote.IsGone(err) && options.Fallback != nil:
			base = options.Fallback
		default:
			return nil, err
		}
	}
	err := s.remote.AwaitExport(ctx, *ref)
	if err == nil && options.Write && !options.Truncate {
		err = s.remote.RetainMovedObjects(ctx, *ref, base)
	}
	return base, err
}

// findSharedHandle returns the handle that an open of base joins, advanced to that, or nil. It can release the mutex.
func (s *Session) findSharedHandle(ctx context.Context, file *inode, base *model.Snapshot) *openHandle {
	if !s.config.SharesOpens {
		return nil
	}
	for _, h := range slices.Backward(slices.Clone(file.handles)) {
		if h.canJoin(&base.Stat) {
			_ = h.advanceFrom(ctx, base, handle.Advance{Cause: handle.BySharedLock}) // After an error it is outdated.
		}
	}
	for _, h := range slices.Backward(file.handles) {
		if h.canJoin(&base.Stat) && h.Base().Stat.Revision >= base.Stat.Revision {
			return h
		}
	}
	return nil
}

func (h *openHandle) canJoin(newest *model.Stat) bool {
	isCurrent := h.Copy() == nil && h.Base().Stat.Revision >= newest.Revision
	// The saves of h, and the appends and edits in place of other hosts, are no reason for a second draft.
	isEdited := newest.RewriteRevision <= h.Base().Stat.Revision
	canFollow := h.State() == handle.Saving && h.Base().Stat.Revision+1 == newest.Revision ||
		h.CanAdvanceTo(newest, byAppend) ||
		isEdited && h.CanAdvanceTo(newest, handle.Advance{Cause: handle.BySharedLock})
	return h.Failure() == nil && !h.IsExcludedFrom(newest) && (isCurrent || canFollow)
}

// CanJoin reports whether a shared open of the revision newest can get the handle of f. It does no I/O.
func (f *File) CanJoin(newest *model.Stat) bool {
	f.session.mutex.Lock()
	defer f.session.mutex.Unlock()
	return f.handle.canJoin(newest)
}

// finishOpen checks the access, and truncates the file or shows the unsaved bytes that are visible on this host.
// With needsNewest, it first advances over what the host has saved or learned of during the open.
func (f *File) finishOpen(ctx context.Context, caller Caller, options *OpenOptions, needsNewest bool) error {
	s, h := f.session, f.handle
	if needsNewest {
		err := s.awaitJobs(ctx, makeSaveKey(h.inode))
		if err == nil {
			err = h.advanceFrom(ctx, h.Base(), handle.Advance{Cause: handle.ByLock, HoldsLock: len(h.files) > 1})
		}
		if err != nil {
			return err
		}
	}
	if options.CheckAccess != nil {
		stat := h.getStat()
		err := s.callUnlocked(func() error {
			if stat.PendingPermissions == nil {
				return options.CheckAccess(stat.Attributes)
			}
			return cmp.Or(options.CheckAccess(stat.Attributes), options.CheckAccess(stat.GetShownAttributes()))
		})
		if err != nil {
			return err
		}
	}
	if options.Write {
		s.recordInheritedReads(caller.Actor, h.inode)
	}
	if options.Truncate {
		defer f.recordResize()
		return h.truncateAtOpen(ctx, caller)
	}
	if options.Write && !options.Append {
		err := h.saveFollowedTruncation(ctx, caller)
		if err != nil {
			return err
		}
	}
	h.previewWriters()
	if needsNewest && options.IsInherited != nil && !s.config.SharesOpens {
		h.inheritChanges(options.IsInherited)
	}
	h.ObservePreview(MaxFileSize)
	if !options.Write {
		h.recordOpen(caller.Actor)
	}
	return nil
}

// saveAncestorHandles precedes a truncating open. The visible bytes that the caller's ancestors have written, such as
// a template for an editor, come before that truncation and do not race with it.
func (s *Session) saveAncestorHandles(ctx context.Context, caller Caller, id model.InodeID) {
	file := s.inodes[id]
	if file == nil || s.config.SharesOpens {
		return
	}
	isForeign := func(h *openHandle) bool { return h.IsVisible() && h.opener != caller.Actor }
	for _, other := range file.listWriters(isForeign) {
		if slices.Contains(s.listLineage(caller.Actor), other.opener) {
			_ = other.save(ctx, &saveOptions{}) // Its own fsync or close reports the error.
		}
	}
}

// CreateFile creates and opens a file. It fails with status.AlreadyExists if the name exists.
func (s *Session) CreateFile(
	caller Caller, location model.Location, attributes model.Attributes, options OpenOptions,
) (*File, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ctx := s.remote.NewCallContext()
	request := &protocol.CreateRequest{
		Location: location, Kind: model.KindFile, Attributes: attributes, User: caller.User,
		Exclusive: true, Resumable: !options.Exclusive, CallID: options.CallID,
	}
	target := s.describeTarget(caller, location)
	request.LastRead = target.lastRead
	for {
		start, err := s.beginOpen(ctx, caller, location, &OpenOptions{Write: true})
		if err == nil && options.Exclusive {
			err = s.reserveClaim()
		}
		if err != nil {
			return nil, s.finishCall(caller, err)
		}
		start.priorityEnd = clock.Now() + remote.DiscountDrift(protocol.CreatorPriority)
		reply, err := s.sendCreate(ctx, start, request)
		if start.lease.CanRetry(err) {
			continue
		}
		if err != nil {
			return nil, s.finishCall(caller, err)
		}
		s.recordReplacement(caller, target, reply)
		return s.openCreated(start, reply, &options)
	}
}

func (s *Session) sendCreate(
	ctx context.Context, start openStart, request *protocol.CreateRequest,
) (reply *protocol.FileReply, err error) {
	held, sendTime := start.lease, clock.Now()
	request.ID, err = fetchUnlocked(s, func() (model.RequestID, error) { return held.TakeSlot(ctx) })
	if err != nil {
		return nil, err
	}
	ctx = s.guardChanges(ctx, start.caller.Actor)
	s.runUnlocked(func() {
		reply, err = remote.SendMutation(ctx, s.remote, held, mountrpc.Create, request, &request.ID)
	})
	if remote.IsOutcomeUnknown(err) {
		s.undoCreate(held, request)
		return nil, err
	}
	held.FreeSlot(request.ID)
	if err == nil {
		s.remote.RecordCreation(model.FileRef{Location: reply.Location, Inode: reply.Snapshot.Stat.Inode}, sendTime)
	}
	return reply, err
}

// undoCreate takes over the slot of a create that has timed out, and removes its name if it has applied.
func (s *Session) undoCreate(held *remote.Lease, request *protocol.CreateRequest) {
	request.ID.Deadlines = []model.ShardTime{{}} // valid on no shard, so that it only fetches a stored result
	s.startJob([]jobKey{{location: request.Location}}, func(ctx context.Context) error {
		reply, err := fetchUnlocked(s, func() (*protocol.FileReply, error) {
			return remote.Call(ctx, s.remote, mountrpc.Create, request)
		})
		if err != nil || reply.Outcome == protocol.OutcomeLate {
			return err
		}
		created := model.FileRef{Location: reply.Location, Inode: reply.Snapshot.Stat.Inode}
		return s.sendControl(ctx, held, &protocol.SaveRequest{File: created, Abandon: true})
	}, func(error) { held.FreeSlot(request.ID) })
}

func (s *Session) openCreated(start openStart, reply *protocol.FileReply, options *OpenOptions) (*File, error) {
	if options.Exclusive && start.lease.IsFenced() {
		return nil, remote.ErrLockLost
	}
	stat := &reply.Snapshot.Stat
	file := s.addInode(model.FileRef{Location: reply.Location, Inode: stat.Inode}, stat)
	h := s.addHandle(file, handle.Create(reply.Snapshot), start)
	opened := h.addFile(start, options)
	s.dirty.add(h)
	h.postponed.deadline = start.priorityEnd
	if options.Truncate {
		h.resize(0, 0, func(uint64, int64) { h.BeginRewrite(stat.Attributes.ModifyTime) })
		h.recordRewrite(start.caller)
	}
	if options.Exclusive {
		h.claimName()
	} else if start.lease.IsFenced() {
		h.resumeFile(start.lease)
	}
	return opened, nil
}

// Reopen returns another open of the handle of f, as through /dev/stdout.
func (f *File) Reopen(caller Caller, options OpenOptions) (*File, error) {
	s := f.session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ctx := s.remote.NewCallContext()
	start, err := s.beginOpen(ctx, caller, f.handle.openLocation, &options)
	if err == nil && len(f.handle.files) == 0 {
		err = status.Errorf(status.NotFound, "the handle to reopen has been closed")
	}
	if err != nil {
		return nil, s.finishCall(caller, err)
	}
	opened := f.handle.addFile(start, &options)
	err = opened.finishOpen(ctx, caller, &options, false)
	if err != nil {
		opened.close()
		return nil, s.finishCall(caller, err)
	}
	f.handle.access.addOpener(caller)
	return opened, nil
}

func (s *Session) addHandle(file *inode, content *handle.Handle, start openStart) *openHandle {
	h := &openHandle{
		Handle: content, session: s, inode: file, id: HandleID(s.nextSequence()),
		opener: start.caller.Actor, user: start.caller.User, openTime: clock.Now(),
		openLocation: start.location, lockSequence: start.lockSequence,
	}
	stat := &content.Base().Stat
	h.access = accessState{
		opener: Opener{start.caller, h.openTime}, location: file.Ref.Location,
		permissions: stat.Attributes.GetPermissions(), importRevision: stat.ImportRevision,
	}
	if start.location == file.Ref.Location {
		h.separationCount = content.Base().Stat.SeparationCount
	}
	file.handles = append(file.handles, h)
	s.addActor(h.opener).handleCount++
	return h
}

func (h *openHandle) addFile(start openStart, options *OpenOptions) *File {
	opened := &File{session: h.session, handle: h, onChange: options.OnChange, isWritable: start.lease != nil}
	if start.caller.Actor != h.opener {
		opened.opener, opened.openTime = start.caller.Actor, clock.Now()
	}
	h.files = append(h.files, opened)
	for _, writer := range h.inode.writers {
		writer.authors.hadOtherOpen = true
	}
	if options.Write {
		h.MakeWritable()
		h.access.access |= model.AccessWrite
	}
	if !options.WriteOnly {
		h.access.access |= model.AccessRead
	}
	if opened.isWritable && h.lease == nil {
		h.lease, h.user = start.lease, start.caller.User
		h.shardOpenTime = h.session.remote.ConvertToShardTime(clock.Now(), h.inode.Ref.Location.Directory.Home())
		h.inode.writers = append(h.inode.writers, h)
	}
	switch opener := h.session.actors[h.opener]; {
	case h.session.config.SharesOpens:
		h.session.unwarned.add(h)
	case h.IsWritable():
		opener.unwarned.add(h)
		delete(opener.readers, h)
	default:
		opener.unwarned.add(h)
		opener.readers.add(h)
	}
	return opened
}

// removeHandle follows the last close of h and its save.
func (s *Session) removeHandle(h *openHandle) {
	file, isRemoved := h.inode, func(other *openHandle) bool { return other == h }
	h.freezePreviews()
	if !h.turn.isTaken { // Otherwise the call that is sending it drops it.
		h.dropPendingSave()
	}
	h.forgetChanges()
	h.releaseName()
	if (file.isUnlinked || file.removal.remover != 0) && h.IsAttached() {
		file.keepRevision(h.Base())
	}
	h.Fail(errClosed) // ends its uploads
	s.buffers.recordBaseBytes(h, 0)
	file.handles, file.writers = slices.DeleteFunc(file.handles, isRemoved), slices.DeleteFunc(file.writers, isRemoved)
	opener := s.actors[h.opener]
	opener.handleCount--
	delete(opener.unwarned, h)
	delete(opener.readers, h)
	delete(s.unwarned, h)
	delete(s.emptied, h)
	delete(s.lockedRewrites, h)
	s.dropUnusedActor(h.opener)
	s.dropUnusedInode(file)
}

var errClosed = status.Errorf(status.InvalidArgument, "the handle is closed")
