package client

import (
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// A lock on another file can be unrelated to a handle, and its program can be in the middle of a read. So that lock
// advances the handle only across revisions that the gateways have recorded as made under the same lock file, or that
// cannot tear a read.

// readerTable indexes the read-only handles by their opener. Its mutex is taken last.
type readerTable struct {
	mutex           sync.Mutex
	handlesByOpener map[process.Thread]map[*Handle]struct{}
}

func (t *readerTable) addHandle(h *Handle) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.handlesByOpener == nil {
		t.handlesByOpener = map[process.Thread]map[*Handle]struct{}{}
	}
	if t.handlesByOpener[h.opener] == nil {
		t.handlesByOpener[h.opener] = map[*Handle]struct{}{}
	}
	t.handlesByOpener[h.opener][h] = struct{}{}
}

func (t *readerTable) removeHandle(h *Handle) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.handlesByOpener[h.opener], h)
	if len(t.handlesByOpener[h.opener]) == 0 {
		delete(t.handlesByOpener, h.opener)
	}
}

// listCandidates returns the handles of other files than locked that the process locker has opened or can have
// inherited: those of an ancestor, and those of an opener that has exited.
func (t *readerTable) listCandidates(locker process.Thread, locked *file) (candidates []*Handle) {
	t.mutex.Lock()
	openers := slices.Collect(maps.Keys(t.handlesByOpener))
	t.mutex.Unlock()
	listAncestry := sync.OnceValue(locker.ListAncestry)
	openers = slices.DeleteFunc(openers, func(opener process.Thread) bool {
		return opener == 0 || opener != locker && !slices.Contains(listAncestry(), opener) && opener.GetProcess() != 0
	})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, opener := range openers {
		for handle := range t.handlesByOpener[opener] {
			if handle.file != locked {
				candidates = append(candidates, handle)
			}
		}
	}
	return candidates
}

// advanceGuardedReaders follows the grant of a lock through h. It advances the read-only handles that the locking
// process has on other files, in one round trip. A use by the page cache sends no request, so that cannot wait.
func (h *Handle) advanceGuardedReaders(options LockOptions) error {
	ctx, lockFile := h.client.getContext(), h.GetFileRef().Inode
	readers := h.client.readers.listCandidates(options.Thread.GetProcess(), h.file)
	var calls errgroup.Group
	calls.SetLimit(maintenanceParallelism)
	for _, reader := range readers {
		calls.Go(func() error {
			hasAdvanced, err := reader.advanceReader(ctx, lockFile, options.Thread)
			if hasAdvanced && options.OnAdvance != nil {
				options.OnAdvance(reader.GetFileRef().Inode)
			}
			return err
		})
	}
	return calls.Wait()
}

// advanceReader moves the read-only handle h across the edits and appends under lockFile, if locker has h.
func (h *Handle) advanceReader(ctx context.Context, lockFile model.InodeID, locker process.Thread) (bool, error) {
	err := h.awaitClosedHandles(ctx)
	if err != nil || h.IsUnlinked() {
		return false, err
	}
	h.saveSiblings(ctx)
	request := &protocol.GetFileRequest{File: h.GetFileRef(), CheckBucket: h.client.config.Strict}
	reply, err := call(ctx, h.client, mountrpc.GetFile, request)
	if err == nil && h.isGuardedBy(lockFile, reply) && !reply.HasExtents {
		request.Content = true
		reply, err = call(ctx, h.client, mountrpc.GetFile, request)
	}
	if isGone(err) || status.Is(err, status.PermissionDenied) { // The host can reach no newer revision.
		return false, nil
	}
	if err != nil || !h.isGuardedBy(lockFile, reply) || !h.isHeldBy(locker) {
		return false, err
	}
	err = h.client.awaitExport(ctx, h.GetFileRef())
	if err != nil {
		return false, err
	}
	h.operation.Lock()
	defer h.operation.Unlock()
	return true, h.advanceTo(&reply.Snapshot, false)
}

// isGuardedBy records reply, and reports whether that is newer than h only by edits and appends under lockFile.
func (h *Handle) isGuardedBy(lockFile model.InodeID, reply *protocol.FileReply) bool {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	newest, base := &reply.Snapshot.Stat, h.state.Base().Stat.Revision
	h.file.recordStat(reply.Location, newest)
	return h.referenceCount > 0 && newest.Revision > base &&
		(newest.HasOnlyGuardedEditsAfter(base, lockFile) || h.state.CanExtendTo(newest))
}

// isHeldBy reports whether the process of thread has opened h, or has a descriptor of it.
func (h *Handle) isHeldBy(thread process.Thread) bool {
	frontEnd := h.client.frontEnd.Load()
	if thread.IsSameProcess(h.opener) || frontEnd == nil {
		return thread.IsSameProcess(h.opener)
	}
	handles, isComplete := (*frontEnd).ListHandles(thread, h.GetFileRef().Inode)
	return slices.Contains(handles, h) || !isComplete
}

// canFollowOtherLock reports whether the locks of thread let the writable handle h advance to newer at a use.
func (h *Handle) canFollowOtherLock(thread process.Thread, newer *model.Stat) bool {
	lockFiles := h.client.guards.listLockFiles(thread)
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	base := h.state.Base().Stat.Revision
	switch {
	case slices.Contains(lockFiles, h.file.Ref.Inode):
		return true
	case h.state.IsInRewrite():
		return false
	case !h.state.WasRead():
		return true
	case h.state.IsConflicted(): // Its base is a revision of the copy.
		return false
	}
	return newer.AppendBase <= base || slices.ContainsFunc(lockFiles, func(lockFile model.InodeID) bool {
		return !newer.HasUnguardedRewriteAfter(base, lockFile)
	})
}

// listLockFiles returns the files of the latest grants of thread, with repetitions.
func (t *guardTable) listLockFiles(thread process.Thread) (files []model.InodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	guards := t.threads[thread]
	if guards == nil {
		return nil
	}
	for held := range guards.visitLatestGrants {
		if !held.isClosed.Load() {
			files = append(files, held.file)
		}
	}
	return files
}
