package session

import (
	"context"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/handle"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// The gateways keep no revision of a file without a name. Its handles advance to the newest revision that the host
// has. If the host has removed the file itself, it also makes the later revisions, by the usual rules.

// removal is the part of an inode that matters once it has no name.
type removal struct {
	// isLocal means that this host has removed the file. remover is the actor that did, or last tried to.
	isLocal bool
	remover ActorID
	// last is nil, or a revision that stays whether or not a handle has it.
	last *model.Snapshot
	// isTailChecked means that fetchRemovedTail has nothing more.
	isTailChecked bool
}

// isLocal reports whether h is saved by saveLocally.
func (h *openHandle) isLocal() bool {
	if conflictCopy := h.Copy(); conflictCopy != nil {
		return conflictCopy.Inode == 0
	}
	return h.inode.removal.isLocal && !h.isSeparated()
}

// isSeparated reports whether an object write can have taken the name that h opened from its file. The writes of h
// then belong to that name.
func (h *openHandle) isSeparated() bool {
	return h.separationCount < h.inode.newest.SeparationCount && h.openLocation != h.inode.Ref.Location
}

func (i *inode) keepRevision(snapshot *model.Snapshot) {
	if last := i.removal.last; last == nil || snapshot.Stat.Revision > last.Stat.Revision {
		i.removal.last = new(*snapshot)
	}
}

// findLastRevision returns a copy of the newest revision that the host has, or nil.
func (i *inode) findLastRevision() *model.Snapshot {
	last := i.removal.last
	for _, h := range i.handles {
		if h.IsAttached() && (last == nil || h.Base().Stat.Revision >= last.Stat.Revision) {
			last = h.Base()
		}
	}
	if last == nil {
		return nil
	}
	return new(*last)
}

// prepareRemoval precedes the removal of a name of file, which may be nil. Afterwards no gateway has the content, so
// the host keeps the newest revision that it knows of.
func (s *Session) prepareRemoval(ctx context.Context, remover ActorID, file *inode) {
	if file == nil {
		return
	}
	file.removal.remover = remover
	for _, writer := range file.writers {
		writer.authors.mayBeMissed = writer.HasWrites() && writer.authors.hadOtherOpen
	}
	last := file.findLastRevision()
	if last == nil || last.Stat.Revision < file.newest.Revision {
		// After an error, the handles keep what they have.
		reply, _ := s.fetchFile(ctx, file, protocol.GetFileRequest{Content: true})
		if reply != nil {
			file.keepRevision(&reply.Snapshot)
		}
	}
}

// expireStat makes the next use of each handle of file, which may be nil, ask a gateway.
func (i *inode) expireStat() {
	if i != nil {
		i.checkTime = 0
		i.notifyOthers(nil)
	}
}

// fetchRemovedTail gets the last appends to a file that another host has removed, if the gateway still has all that h
// lacks. Strict consistency shows no bytes that were never exported.
func (h *openHandle) fetchRemovedTail(ctx context.Context) error {
	file := h.inode
	if file.removal.isTailChecked || file.removal.isLocal || h.IsWritable() || h.session.config.Strict {
		return nil
	}
	reply, err := h.session.fetchFile(ctx, file, protocol.GetFileRequest{Content: true, RemovedTail: true})
	if remote.IsOutcomeUnknown(err) {
		return err
	}
	if reply == nil || reply.Outcome != protocol.OutcomeUnlinked {
		file.removal.isTailChecked = true
		return nil
	}
	base, last := h.Base(), &reply.Snapshot
	if h.CanAdvanceTo(&last.Stat, byAppend) && len(last.Extents) > 0 && last.Extents[0].Offset <= base.Stat.Size {
		last.Extents = base.Extents.Overlay(last.Extents.Clip(base.Stat.Size, last.Stat.Size))
		file.recordStat(reply.Location, &last.Stat)
		file.keepRevision(last)
		file.isUnlinked = true
	}
	file.removal.isTailChecked = len(file.handles) == 1 || !slices.ContainsFunc(file.handles, (*openHandle).isOutdated)
	return nil
}

// needsRetention reports whether h, which isLocal, has writes whose end with the last close nobody is known to expect.
// Only the remover does, unless it can have copied the file without them.
func (h *openHandle) needsRetention() bool {
	isRemovers := slices.Equal(h.listAuthors(), []ActorID{h.inode.removal.remover}) && !h.authors.mayBeMissed
	return h.HasWrites() && !isRemovers
}

// needsSave reports whether h has changes that anyone else could read, or has raced with.
func (h *openHandle) needsSave() bool {
	return h.hasChanges() && (!h.isLocal() || len(h.inode.handles) > 1 || h.isOutdated() || h.needsRetention())
}

// saveLocally publishes the changes of h to the host's other handles. It requires the turn.
func (h *openHandle) saveLocally(ctx context.Context, options *saveOptions) error {
	file := h.inode
	if options.mode != publishMode {
		h.listRelatives(options) // The last close can follow the end of the caller, which then has no ancestors.
		if h.BeginStage() {
			h.FinishStage()
		}
		return nil
	}
	if !h.needsSave() || len(h.writing.gaps) > 0 {
		return h.discardDraft(ctx, false)
	}
	isLocked, relatives := h.isUnderLock(), h.listRelatives(options)
	last := file.findLastRevision()
	if last != nil && (h.Kind() == handle.Appended || isLocked && h.HasWrites() || h.IsBare() && h.IsNeverSaved()) {
		_ = h.advanceTo(ctx, last, handle.Advance{Cause: handle.ByMerge}) // After an error, h loses.
	}
	truncatedRevision := h.findTruncatedRevision(last)
	if !h.beginSave(publishMode) {
		return nil
	}
	inlineLimit := min(h.session.buffers.getInlineLimit(), maxLocalInlineBytes-h.Base().Extents.CountInlineBytes())
	err := h.storeWrites(ctx, max(inlineLimit, 0))
	if err == nil && h.needsRetention() {
		err = h.retainWrites(ctx)
	}
	if err != nil || h.Failure() != nil {
		h.CancelSave()
		return err
	}
	last = file.findLastRevision()
	hasNewerWrites := last != nil && last.Stat.Revision != truncatedRevision
	request := h.NewSaveRequest(file.Ref, isLocked, false)
	reply := h.AnswerLocally(request, last, hasNewerWrites, &file.newest)
	h.finishSave(ctx, &pendingSave{request: request, options: *options, relatives: relatives}, reply)
	if h.IsAttached() {
		file.keepRevision(h.Base())
	}
	return h.discardDraft(ctx, false)
}

// findTruncatedRevision returns the revision of last, which may be nil, if that has no byte that the base of h lacks.
// Otherwise it returns 0. It can release the mutex.
func (h *openHandle) findTruncatedRevision(last *model.Snapshot) model.Revision {
	if last == nil {
		return 0
	}
	changes := h.ListChanges(last)
	differs := slices.ContainsFunc(changes, func(change model.Extent) bool { return change.Object == nil })
	if !differs { // An export makes every byte look changed.
		differs, _ = h.compareExtents(last, changes)
	}
	if differs {
		return 0
	}
	return last.Stat.Revision
}

// maxLocalInlineBytes is the memory up to which the saves of a removed file need no upload.
const maxLocalInlineBytes = chunkref.MaxSize / 2

// retainWrites makes the content of h, which is Saving, a retained copy. If the save is repeated after a timeout, there
// can be two.
func (h *openHandle) retainWrites(ctx context.Context) error {
	s := h.session
	request := h.NewRetentionRequest(h.inode.Ref, &h.inode.newest, h.saving.hasRetainedCopy)
	request.User = h.user
	if request.Writes.CountInlineBytes() > model.MaxInlineBytes {
		ref, err := h.moveInlineBytes(ctx, request.Writes)
		if err != nil {
			return err
		}
		defer s.remote.RecordChunk(*ref)
	}
	writer := h.listAuthors()[0]
	_, err := mutateAs(ctx, s, writer, mountrpc.Save, request, &request.ID)
	if status.Is(err, status.Stale) || status.Is(err, status.PermissionDenied) {
		// The directory is gone, or has left the host's prefix. It no longer protects the content.
		var root model.Stat
		s.runUnlocked(func() {
			request.FormerDirectories = s.remote.ListKnownDirectories(request.File.Location.Directory)
			_, root, err = s.remote.ResolveRoot(ctx, true)
		})
		request.File.Location.Directory, request.LacksDirectory = root.Inode, true
		request.BaseSnapshot.Stat.Attributes.Mode = 0o600
		if err == nil {
			_, err = mutateAs(ctx, s, writer, mountrpc.Save, request, &request.ID)
		}
	}
	h.saving.hasRetainedCopy = h.saving.hasRetainedCopy || err == nil
	return err
}

// moveInlineBytes replaces the inline bytes of extents, which fit one chunk, with that chunk.
func (h *openHandle) moveInlineBytes(ctx context.Context, extents model.Extents) (*chunkref.Ref, error) {
	var data []byte
	for _, extent := range extents {
		data = append(data, extent.Data...)
	}
	s, directory := h.session, h.inode.Ref.Location.Directory
	ref, err := fetchUnlocked(s, func() (*chunkref.Ref, error) {
		return s.remote.WriteChunk(remote.Upload{
			Directory: directory, Data: data, IsAbandoned: func() bool { return ctx.Err() != nil },
		})
	})
	var offset uint64
	for index := range extents {
		if extent := &extents[index]; len(extent.Data) > 0 {
			extent.Data, extent.Chunk, extent.SourceOffset = nil, ref, offset
			offset += extent.Length
		}
	}
	return ref, err
}

// discardDraft deletes the staged draft of h, if it has one. With keepsCopy that becomes a conflict copy.
func (h *openHandle) discardDraft(ctx context.Context, keepsCopy bool) error {
	if !h.saving.hasDraft {
		return nil
	}
	request := &protocol.SaveRequest{File: h.getTarget(), DraftID: h.getDraftID()}
	request.Abandon, request.Withdraw = keepsCopy, !keepsCopy
	err := h.session.sendControl(ctx, h.lease.GetActive(), request)
	h.saving.hasDraft = err != nil
	return err
}
