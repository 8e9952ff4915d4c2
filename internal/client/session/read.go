package session

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/handle"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/platform/failpoint"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

var errSnapshotLost = status.Errorf(status.DataLoss,
	"the file was rewritten, and the handle has appended too much to keep the revision that it has read: call fsync")

// readState is the part of a handle that describes its reads.
type readState struct {
	readAhead remote.ReadAhead
	// recorded is the revision that the table of reads has for reader, who has last read the handle.
	recorded protocol.FileRevision
	reader   ActorID
	// pageUser has last begun to use the handle by ReadPages, under a lock on pageLockFile.
	pageUser     Caller
	pageLockFile model.InodeID
	// guardCheckSequence is the Session.lockSequence at which findGuardingLocker has last found none.
	guardCheckSequence uint64
	// lastLockFile has the lock under which a task has last used the handle in any way.
	lastLockFile model.InodeID
	// pageRead is the last ReadPages of a writable handle, or nil. It counts as a read unless hasHadStores is set.
	pageRead     *observedRead
	hasHadStores bool
	// awaitsRead means that the open has not counted as a read, which would end the protection of an object write.
	awaitsRead bool
	// hasLostSnapshot means that an implicit save had to advance the handle to content that could mix with its reads.
	hasLostSnapshot bool
}

// ReadAt is a read call. It fills buffer from offset, and returns a short count only at the end of the file.
func (f *File) ReadAt(caller Caller, buffer []byte, offset uint64) (int, error) {
	s, h := f.session, f.handle
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ctx, end := s.remote.NewCallContext(), offset+uint64(len(buffer))
	err := h.use(ctx, caller)
	if err == nil && h.hasUnsavedAppends() && end > h.Base().Stat.Size { // A merge can still move those bytes.
		err = h.save(ctx, &saveOptions{isImplicit: true})
	}
	if err != nil {
		return 0, h.finishCall(caller, err)
	}
	if end > h.Size() {
		h.followAppends()
	}
	byteCount, err := h.read(ctx, caller, buffer, offset, readByCall)
	return byteCount, h.finishCall(caller, err)
}

// ReadPages is ReadAt for a cache of the front end, which expects the size that it has last been told.
func (f *File) ReadPages(caller Caller, buffer []byte, offset uint64) (int, error) {
	s, h := f.session, f.handle
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ctx := s.remote.NewCallContext()
	err := h.usePages(ctx, caller)
	if err != nil {
		return 0, s.finishCall(caller, err)
	}
	byteCount, err := h.read(ctx, caller, buffer, offset, readForCache)
	return byteCount, s.finishCall(caller, err)
}

// FindReturningLocker returns another task than that of caller which has used f under a lock on some file, has locked
// that file again, and has not used f since. It does no I/O.
func (f *File) FindReturningLocker(caller Caller) (locker Caller, isFound bool) {
	s, h := f.session, f.handle
	s.mutex.Lock()
	defer s.mutex.Unlock()
	newest := s.findNewestGrant(h.lockedTask)
	if newest == nil || h.lockedTask == caller.Task || newest.sequence <= h.lockSequence ||
		newest.holder.inode.Ref.Inode != h.reading.lastLockFile {
		return Caller{}, false
	}
	return Caller{Actor: newest.holder.locker, Task: h.lockedTask, User: caller.User}, true
}

// usePages is use for a read that fills a cache, which then serves every task without a call. So it also counts as a
// use by the task that has begun with such a read under its previous lock on the same file, or whose lock has guarded
// the newer revisions.
func (h *openHandle) usePages(ctx context.Context, caller Caller) error {
	s, state := h.session, &h.reading
	if newest := s.findNewestGrant(caller.Task); newest != nil && newest.sequence > h.lockSequence {
		state.pageUser, state.pageLockFile = caller, newest.holder.inode.Ref.Inode
	}
	err := h.useFor(ctx, caller, readForCache)
	newest := s.findNewestGrant(state.pageUser.Task)
	if err == nil && h.IsWritable() && newest != nil && newest.holder.inode.Ref.Inode == state.pageLockFile {
		err = h.useFor(ctx, state.pageUser, readForCache)
	}
	if err != nil || !h.IsWritable() {
		return err
	}
	locker, isFound, err := h.findGuardingLocker(ctx, caller)
	if isFound {
		return h.useFor(ctx, locker, readForCache)
	}
	return err
}

// PeekAt is ReadAt that neither advances f nor counts as a read.
func (f *File) PeekAt(buffer []byte, offset uint64) (int, error) {
	s, h := f.session, f.handle
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ctx := s.remote.NewCallContext()
	err := h.checkReadable(ctx)
	if err != nil {
		return 0, err
	}
	return h.read(ctx, Caller{}, buffer, offset, readInternally)
}

// readPurpose says what a read shows the program.
type readPurpose uint8

const (
	readInternally readPurpose = iota
	// readForCache can precede a store or a write, which shows nothing, if the handle is writable.
	readForCache
	readByCall
)

func (h *openHandle) read(
	ctx context.Context, caller Caller, buffer []byte, offset uint64, purpose readPurpose,
) (byteCount int, err error) {
	s := h.session
	if failpoint.IsDisabled(failpoint.SnapshotReads) && !h.IsWritable() {
		_ = h.advanceToNewest(ctx, handle.Advance{Cause: handle.ByLock})
	}
	for isRetry := false; ; isRetry = true {
		if h.reading.hasLostSnapshot {
			return 0, errSnapshotLost
		}
		end := max(offset, min(offset+uint64(len(buffer)), h.Size()))
		seen := h.observeRead(caller, offset, end, purpose)
		err = h.copyContent(buffer[:end-offset], offset)
		if err == nil && seen != nil {
			s.recordRead(seen)
		}
		if err == nil {
			return int(end - offset), nil
		}
		// An export or a move may have given the same revision other extents.
		if isRetry || remote.IsOutcomeUnknown(err) || h.refreshExtents(ctx) != nil {
			return 0, err
		}
	}
}

// copyContent fills buffer with what h reads at offset, and with zeros after its end.
func (h *openHandle) copyContent(buffer []byte, offset uint64) error {
	if len(buffer) == 0 {
		return nil
	}
	s, end, target := h.session, offset+uint64(len(buffer)), h.getTarget()
	plan := s.remote.PlanRead(&h.reading.readAhead, offset, end, h.Size())
	parts, upcoming := h.ListExtents(offset, end), h.ListExtents(plan.PrefetchStart, plan.PrefetchEnd)
	return s.callUnlocked(func() error {
		return s.remote.ReadExtents(target, buffer, offset, parts, upcoming, plan.IsSequential)
	})
}

// refreshExtents asks for the gateway's description of the base of h, which can be shorter or more durable.
func (h *openHandle) refreshExtents(ctx context.Context) error {
	s := h.session
	request, isWritable := &protocol.GetFileRequest{File: h.getTarget(), Content: true}, h.IsWritable()
	reply, err := fetchUnlocked(s, func() (*protocol.FileReply, error) {
		return s.remote.FetchFile(ctx, request, isWritable)
	})
	if err == nil {
		s.observeStat(reply.Location, reply.Snapshot.Stat)
		h.RecordExtents(&reply.Snapshot)
		s.buffers.recordBaseBytes(h, h.Base().Extents.CountInlineBytes())
	}
	return err
}
