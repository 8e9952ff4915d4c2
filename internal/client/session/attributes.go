package session

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/handle"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// maxExtendedAttributeBytes is the gateway's limit for one file. A save cannot report that it is exceeded.
const maxExtendedAttributeBytes = 64 << 10

// GetExtendedAttributes returns the user.* attributes of an inode.
func (s *Session) GetExtendedAttributes(ref model.FileRef) ([]model.ExtendedAttribute, error) {
	return s.fetchExtendedAttributes(s.remote.NewCallContext(), ref)
}

func (s *Session) fetchExtendedAttributes(ctx context.Context, ref model.FileRef) ([]model.ExtendedAttribute, error) {
	if s.remote.LacksExtendedAttributes(ref) {
		return nil, nil
	}
	reply, err := s.remote.FetchFile(ctx, &protocol.GetFileRequest{File: ref, ExtendedAttributes: true}, false)
	if err != nil {
		return nil, err
	}
	return reply.ExtendedAttributes, nil
}

// GetExtendedAttributes returns the user.* attributes that belong to the content of f.
func (f *File) GetExtendedAttributes() ([]model.ExtendedAttribute, error) {
	s, h := f.session, f.handle
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stored, err := h.fetchExtendedAttributes(s.remote.NewCallContext())
	return h.ApplyExtendedChanges(stored), err
}

// fetchExtendedAttributes returns the last known ones if the file has no name.
func (h *openHandle) fetchExtendedAttributes(ctx context.Context) ([]model.ExtendedAttribute, error) {
	s, file, target := h.session, h.inode, h.getTarget()
	fetch := func() ([]model.ExtendedAttribute, error) { return s.fetchExtendedAttributes(ctx, target) }
	stored, err := fetchUnlocked(s, fetch)
	if remote.IsGone(err) {
		return file.extended, nil
	}
	if err == nil && target.Inode == file.Ref.Inode {
		file.extended = stored
	}
	return stored, err
}

// SetAttributes changes the attributes of an inode, and returns them as LookupName does.
func (s *Session) SetAttributes(caller Caller, request *protocol.SetAttributesRequest) (model.Stat, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stat, err := s.setAttributesAfter(s.remote.NewCallContext(), s.findOverwriter(caller, request), caller, request)
	return stat, s.finishCall(caller, err)
}

// setAttributesAfter orders request after the unsaved overwrite of overwriter, which may be nil.
func (s *Session) setAttributesAfter(
	ctx context.Context, overwriter *openHandle, caller Caller, request *protocol.SetAttributesRequest,
) (model.Stat, error) {
	if overwriter == nil || overwriter.beginTurn(ctx) != nil {
		return s.setAttributes(ctx, caller, request)
	}
	defer overwriter.turn.release()
	return overwriter.setFileAttributes(ctx, caller, request)
}

// findOverwriter returns a handle with an unsaved overwrite that precedes request, if that changes permissions. It
// prefers one of the caller or its ancestors. It can release the mutex.
func (s *Session) findOverwriter(caller Caller, request *protocol.SetAttributesRequest) *openHandle {
	file := s.inodes[request.File.Inode]
	if file == nil || request.Mask&protocol.SetPermissions == 0 {
		return nil
	}
	overwriters := file.listOverwriters()
	for _, h := range overwriters {
		if h.isWrittenBy(caller) {
			return h
		}
	}
	if len(overwriters) == 0 || !s.hasShownPendingPermissions() && !s.config.SharesOpens {
		return nil
	}
	return overwriters[0]
}

// hasShownPendingPermissions reports whether the gateways show a waiting change, and apply it whichever save wins.
func (s *Session) hasShownPendingPermissions() bool { return s.remote.GetClusterVersion() >= 5 }

// listOverwriters returns the handles with an unsaved overwrite of bytes that the file still has.
func (i *inode) listOverwriters() []*openHandle {
	return i.listWriters(func(h *openHandle) bool {
		return h.DescribeOverwrite(0) != nil && h.Base().Stat.Revision >= i.newest.RewriteRevision
	})
}

// isWrittenBy reports whether caller or an ancestor has written through h, or has opened it for itself. It can release
// the mutex.
func (h *openHandle) isWrittenBy(caller Caller) bool {
	lineage := h.session.listLineage(caller.Actor)
	isRelative := func(id ActorID) bool { return slices.Contains(lineage, id) }
	return !h.session.config.SharesOpens && isRelative(h.opener) || slices.ContainsFunc(h.listAuthors(), isRelative)
}

func (o observer) DescribeOverwrite(id model.InodeID) *protocol.OverwriteReply {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	file := cmp.Or(o.inodes[id], &inode{})
	reply := &protocol.OverwriteReply{}
	if overwriters := file.listOverwriters(); len(overwriters) > 0 {
		h := overwriters[0]
		reply.Overwrite = h.DescribeOverwrite(rand.Uint64() | 1)
		reply.Overwrite.Epoch, reply.Overwrite.IsForeign = h.lease.GetActive().Epoch(), true
		h.RecordOverwriteID(reply.Overwrite.ID)
	}
	return reply
}

// setFileAttributes is setAttributes that gives no user access to the bytes that h has replaced. It requires the turn.
func (h *openHandle) setFileAttributes(
	ctx context.Context, caller Caller, request *protocol.SetAttributesRequest,
) (model.Stat, error) {
	request.Overwrite = nil
	if request.Mask&protocol.SetPermissions != 0 {
		isForeign := !h.isWrittenBy(caller)
		request.Overwrite = h.DescribeOverwrite(rand.Uint64() | 1)
		if request.Overwrite != nil {
			request.Overwrite.IsForeign = isForeign
			h.RecordOverwriteID(request.Overwrite.ID) // A gateway can ask for it during the call.
		}
	}
	stat, err := h.session.setAttributes(ctx, caller, request)
	if request.Overwrite != nil && (err == nil && stat.Inode == request.File.Inode || remote.IsGone(err)) {
		h.RecordPendingPermissions(request)
		h.notifyChange()
	}
	return stat, err
}

func (s *Session) setAttributes(
	ctx context.Context, caller Caller, request *protocol.SetAttributesRequest,
) (model.Stat, error) {
	request.User, request.IsCreator = caller.User, s.inodes[request.File.Inode].hasCreator()
	reply, err := mutateAs(ctx, s, caller.Actor, mountrpc.SetAttributes, request, &request.ID)
	if err == nil && reply.Outcome != protocol.OutcomeApplied { // It has reached a conflict copy instead of the file.
		return reply.Snapshot.Stat, nil
	}
	file := s.inodes[request.File.Inode]
	if file != nil && remote.IgnoreGone(err) == nil {
		applied := *request
		if err == nil && (request.Overwrite != nil || request.OnlyRestricts ||
			reply.Snapshot.Stat.PendingPermissions != nil) {
			protocol.SetPermissions.Copy(&applied.Attributes, &reply.Snapshot.Stat.Attributes)
		}
		file.recordAttributes(&applied)
		if err == nil && request.Extended != nil {
			change := request.Extended.Defer(nil) // It copies the value, which the caller reuses.
			file.extended, _ = change.Apply(file.extended)
		}
		if err != nil && request.Extended == nil { // An open file without a name has its attributes on this host only.
			return file.addVisibleChanges(file.newest), nil
		}
	}
	if err != nil {
		return model.Stat{}, err
	}
	stat := s.observeStat(reply.Location, reply.Snapshot.Stat)
	return stat, s.awaitExport(ctx, model.FileRef{Location: reply.Location, Inode: stat.Inode})
}

// recordAttributes keeps a later save from undoing request.
func (i *inode) recordAttributes(request *protocol.SetAttributesRequest) {
	request.Mask.Copy(&i.newest.Attributes, &request.Attributes)
	for _, h := range i.handles {
		h.RecordAttributes(request)
		// The chmod of another user does not cover unsaved bytes, which that user cannot have seen.
		isChmod := request.Mask&protocol.SetMode != 0 && !request.ClearsPrivileges
		if isChmod && request.User == h.writing.unprivilegedWriter {
			h.writing.unprivilegedWriter = 0
		}
		h.notifyChange()
	}
}

// ResumeProgress follows a touch of an inode. The current time is no choice of a program, so the mtime advances again
// with the unsaved writes, and with their save.
func (s *Session) ResumeProgress(id model.InodeID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if file := s.inodes[id]; file != nil {
		for _, writer := range file.writers {
			writer.ResumeModifyTime()
		}
	}
}

// SetAttributes is Session.SetAttributes through a descriptor. Its program means the content that it has written, so
// the change follows that to a conflict copy, and only restricts the winner of a race that it has already lost.
func (f *File) SetAttributes(caller Caller, request *protocol.SetAttributesRequest) (model.Stat, error) {
	s, h := f.session, f.handle
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ctx := s.remote.NewCallContext()
	request.File = h.inode.Ref
	var err error
	var overwriter *openHandle
	isUnchanged := h.Copy() == nil && !h.HasWrites() && !h.IsTruncated()
	isForeign := h.isForeignChange(caller, request)
	if isUnchanged || isForeign {
		overwriter = s.findOverwriter(caller, request)
	}
	if h.isLocal() || isForeign || isUnchanged && (overwriter != nil || h.GetSavedRevision() == 0) {
		_, err = s.setAttributesAfter(ctx, overwriter, caller, request)
	} else if err = h.beginTurn(ctx); err == nil {
		err = h.setOwnAttributes(ctx, caller, request)
		h.turn.release()
	}
	return h.getStat(), h.finishCall(caller, err)
}

// isForeignChange reports whether request changes the permissions of a saved file through a shared handle, for a caller
// that has written nothing to it. That caller means the file. It can release the mutex.
func (h *openHandle) isForeignChange(caller Caller, request *protocol.SetAttributesRequest) bool {
	isChmod := request.Mask&protocol.SetMode != 0 && !request.ClearsPrivileges
	return h.session.config.SharesOpens && (isChmod || request.Mask&(protocol.SetUID|protocol.SetGID) != 0) &&
		!h.IsNeverSaved() && !h.isWrittenBy(caller)
}

// restrictWinner takes from the file of h, whose content has lost a race, the access that request takes from the group
// and from other users. It requires the turn.
func (h *openHandle) restrictWinner(ctx context.Context, caller Caller, request *protocol.SetAttributesRequest) error {
	const sharingBits = 0o077
	if request.Mask&protocol.SetMode == 0 || request.ClearsPrivileges || !h.session.hasShownPendingPermissions() {
		return nil
	}
	removedBits := h.getStat().Attributes.Mode &^ request.Attributes.Mode & sharingBits
	if removedBits == 0 {
		return nil
	}
	_, err := h.session.setAttributes(ctx, caller, &protocol.SetAttributesRequest{
		File: h.inode.Ref, Mask: protocol.SetMode, RequiredOwner: request.RequiredOwner, OnlyRestricts: true,
		Attributes: model.Attributes{Mode: h.inode.newest.Attributes.Mode &^ removedBits},
	})
	if status.Is(err, status.PermissionDenied) { // The caller owns only the copy.
		return nil
	}
	return remote.IgnoreGone(err)
}

// setOwnAttributes requires the turn.
func (h *openHandle) setOwnAttributes(
	ctx context.Context, caller Caller, request *protocol.SetAttributesRequest,
) error {
	s := h.session
	if h.postponeAttributes(request) {
		return nil
	}
	err := h.sendPostponed(ctx)
	if err != nil {
		return err
	}
	if h.Copy() != nil {
		err = h.restrictWinner(ctx, caller, request)
		if err != nil {
			return err
		}
		request.File = h.getTarget()
		_, err = s.setAttributes(ctx, caller, request)
		if request.Extended == nil && remote.IgnoreGone(err) == nil { // The next save replaces a copy that is gone.
			h.DeferAttributes(request)
			return nil
		}
		return err
	}
	// A PUT that has not been imported must not get wider permissions.
	newest, err := h.fetchStatFor(ctx, request)
	if err != nil {
		return err
	}
	if h.HasWrites() && (h.HasExtendedChanges() && request.Extended != nil || h.willLose(newest, request)) {
		err = h.restrictWinner(ctx, caller, request)
		if err != nil {
			return err
		}
		return h.deferAttributes(ctx, request)
	}
	if !h.HasWrites() {
		request.SavedRevision = h.GetSavedRevision()
	}
	stat, err := h.setFileAttributes(ctx, caller, request)
	if err == nil && stat.Inode != request.File.Inode {
		h.DeferAttributes(request)
	}
	return err
}

// fetchStatFor returns the newest state of the file of h. It is nil if the file has no name, or request cannot need it.
func (h *openHandle) fetchStatFor(ctx context.Context, request *protocol.SetAttributesRequest) (*model.Stat, error) {
	before := h.getStat().Attributes
	after := before
	request.Mask.Copy(&after, &request.Attributes)
	grantsAccess := after.Mode&^before.Mode != 0 || after.UID != before.UID || after.GID != before.GID
	if !grantsAccess && !h.HasWrites() {
		return nil, nil
	}
	reply, err := h.session.fetchFile(ctx, h.inode, protocol.GetFileRequest{CheckBucket: grantsAccess})
	if reply == nil {
		return nil, err
	}
	return &reply.Snapshot.Stat, nil
}

// willLose reports whether the unsaved writes of h have lost a race with newest, which may be nil, and the file has the
// owner that request requires.
func (h *openHandle) willLose(newest *model.Stat, request *protocol.SetAttributesRequest) bool {
	if newest == nil || request.RequiredOwner != 0 && request.RequiredOwner != model.MakeUser(newest.Attributes.UID) {
		return false
	}
	base := h.Base().Stat.Revision
	canMerge := h.Kind() == handle.Appended || h.isUnderLock()
	return newest.ImportRevision > base || newest.Revision > base && newest.Size > 0 && !canMerge
}

// deferAttributes leaves request to the next save of h. It requires the turn.
func (h *openHandle) deferAttributes(ctx context.Context, request *protocol.SetAttributesRequest) error {
	if request.Extended == nil {
		h.DeferAttributes(request)
		return nil
	}
	stored, err := h.fetchExtendedAttributes(ctx)
	if err != nil {
		return err
	}
	attributes, err := request.Extended.Apply(h.ApplyExtendedChanges(stored))
	if err != nil {
		return err
	}
	byteCount, listBytes := 0, 0
	for _, attribute := range attributes {
		byteCount += len(attribute.Name) + len(attribute.Value)
		listBytes += len(attribute.Name) + 1 // listxattr terminates each name
	}
	byteCount = max(byteCount, listBytes)
	if byteCount > maxExtendedAttributeBytes && !request.Extended.Remove {
		return status.Errorf(status.NoSpace,
			"extended attributes would have %d bytes; the limit is %d", byteCount, maxExtendedAttributeBytes)
	}
	h.DeferExtendedChange(request.Extended.Defer(stored))
	return nil
}
