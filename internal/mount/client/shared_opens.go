package client

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/mount/filestate"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// With Config.SharedOpens, all opens of one revision use one Handle, and so one draft. Its state is writable from the
// start, because a writer can join at any time. Each lock of the mount advances it, except across an import, and
// each unlock saves it. See journal/decisions/shared-opens.md.

// ErrCannotJoin means that an open needs a handle of its own: the shared one is outdated, or can no longer save.
var ErrCannotJoin = status.Errorf(status.Unavailable, "the shared handle does not have the newest revision")

// sharing is the state of a handle that several opens can use. It is guarded by file.mutex.
type sharing struct {
	// writerCount counts the descriptions that are open for writing.
	writerCount int
	// hadWriter is false while the handle serves only readers, which do not depend on the lease.
	hadWriter bool
	// isJoined means that a second open has had access to the unsaved changes.
	isJoined bool
}

// SharesOpens returns Config.SharedOpens.
func (c *Client) SharesOpens() bool { return c.config.SharedOpens }

// IsShared reports whether other opens can join h.
func (h *Handle) IsShared() bool { return h.sharing != nil }

// beginSharing completes a new handle for options with IsShared. It requires file.mutex.
func (h *Handle) beginSharing(options OpenOptions) {
	h.sharing = &sharing{hadWriter: options.Write}
	if options.Write {
		h.sharing.writerCount = 1
	} else {
		h.writeLease = h.client.lease.Load()
	}
}

// getWriteLease returns nil unless a program has opened h for writing. It requires file.mutex.
func (h *Handle) getWriteLease() *lease {
	if h.sharing != nil && !h.sharing.hadWriter {
		return nil
	}
	return h.writeLease
}

// hasOtherUsers reports whether other opens may rely on the unsaved changes, so that the death of one writer must
// not discard them. It requires file.mutex.
func (h *Handle) hasOtherUsers() bool { return h.sharing != nil && h.sharing.isJoined }

// noteSharedSave follows a save. It requires file.mutex.
func (h *Handle) noteSharedSave() {
	if h.sharing != nil {
		h.sharing.isJoined = h.referenceCount > 1
	}
}

// CanShow reports whether an open that has found newest may join the shared handle h. It follows appends first.
func (h *Handle) CanShow(newest *model.Stat) bool {
	if h.IsJoinableAt(newest) {
		return true
	}
	ctx := h.client.getContext()
	h.operation.Lock() // newest can be the result of a save of h that has not returned yet.
	err := h.prepareOperation(ctx)
	h.operation.Unlock()
	if err == nil && !h.IsJoinableAt(newest) {
		h.followUnchangedBytes(ctx, newest)
	}
	return h.IsJoinableAt(newest)
}

// followUnchangedBytes advances h if newest has every byte that h has shown. After an error h stays outdated.
func (h *Handle) followUnchangedBytes(ctx context.Context, newest *model.Stat) {
	h.file.mutex.Lock()
	h.file.recordStat(h.file.Ref.Location, newest)
	base, isMerged := h.state.Base().Stat.Revision, h.state.Lineage() != filestate.Exact
	isExtension := newest.AppendBase <= base && !h.state.IsOverwriting()
	h.file.mutex.Unlock()
	isCopyInPlace := newest.Revision == base+1 && newest.ImportRevision > base && !newest.HasImportedBytesAfter(base)
	if isExtension && isMerged { // Only a save places the appends of h among those of other hosts.
		_ = h.saveChanges(ctx)
	}
	if isExtension || isCopyInPlace {
		_ = h.advanceToNewest(ctx, true)
	}
}

// IsJoinableAt is CanShow without any request.
func (h *Handle) IsJoinableAt(newest *model.Stat) bool {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	held, state := h.getLease(), h.state
	isFenced := held != nil && held.getActive().heldLock.Load()
	return !isFenced && state.Failure() == nil && !state.IsInterrupted() && !state.IsConflicted() &&
		!state.IsExcludedFrom(newest) && state.Base().Stat.Revision >= newest.Revision
}

// Join adds an open to the shared handle h, or fails with ErrCannotJoin. lookedUp is that of OpenFile. The caller
// has called Retain. After a success, a writer calls ReleaseWriter before its Release.
func (h *Handle) Join(lookedUp *model.Stat, options OpenOptions) error {
	ctx := h.client.getContext()
	if options.Write {
		if _, err := h.client.authorizeChange(ctx, options.Thread); err != nil {
			return err
		}
	}
	newest, err := h.findNewestForJoin(ctx, lookedUp, options)
	if err != nil {
		return err
	}
	if !h.CanShow(newest) || options.Write && h.writeLease.getActive().heldLock.Load() {
		return ErrCannotJoin
	}
	if err := h.client.awaitExport(ctx, h.GetFileRef()); err != nil {
		return err
	}
	if options.CheckAccess != nil {
		if err := options.CheckAccess(h.GetStat().Attributes); err != nil {
			return err
		}
	}
	if !h.addUser(options) {
		return ErrCannotJoin
	}
	if !options.Write { // The page cache hides the reads.
		h.recordBaseRead(options.Thread.GetProcess(), func() bool { return false })
	}
	if options.Truncate {
		err = h.BeginRewrite(options.Thread)
	}
	if err != nil {
		h.ReleaseWriter()
	}
	return err
}

// findNewestForJoin returns the revision that a new handle would start from, or that of h if the file has no name.
func (h *Handle) findNewestForJoin(ctx context.Context, lookedUp *model.Stat, options OpenOptions) (
	*model.Stat, error,
) {
	if lookedUp != nil && (!options.Write || h.client.takeCheckedSnapshot(options.Thread, lookedUp) != nil) {
		return lookedUp, nil
	}
	reply, err := h.client.fetchForOpen(ctx, h.GetFileRef(), options)
	if isGone(err) {
		return new(h.GetStat()), nil
	}
	if err != nil {
		return nil, err
	}
	h.client.observeStat(reply.Location, reply.Snapshot.Stat)
	return &reply.Snapshot.Stat, nil
}

// addUser reports false if the only other user has been killed meanwhile.
func (h *Handle) addUser(options OpenOptions) bool {
	if options.Write {
		h.operation.Lock() // A save reads h.user.
		defer h.operation.Unlock()
	}
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	if h.state.IsInterrupted() {
		return false
	}
	h.sharing.isJoined = true
	if !options.Write {
		return true
	}
	if h.sharing.writerCount == 0 {
		home := []statemachine.ShardID{h.file.Ref.Location.Directory.Home()}
		h.user, h.shardOpenTime = options.User, &h.client.clocks.convertTime(h.openTime, home)[0]
	}
	h.sharing.writerCount++
	h.sharing.hadWriter = true
	return true
}

// ReleaseWriter precedes the Release of a writable description of a shared handle. The last one publishes what is
// left, such as a bare truncation or mapped stores, although readers keep h open. It does not block.
func (h *Handle) ReleaseWriter() {
	h.file.mutex.Lock()
	h.sharing.writerCount--
	needsSave := h.sharing.writerCount == 0 && h.referenceCount > 1 && h.state.IsDirty()
	ref := h.file.Ref
	h.file.mutex.Unlock()
	if needsSave {
		h.client.startDeferredClose(&deferredClose{file: ref, isSaving: true}, h.saveWithoutWriters, func() {})
	}
}

// saveWithoutWriters leaves the changes to a writer that has joined meanwhile, and may have begun a rewrite.
func (h *Handle) saveWithoutWriters(ctx context.Context) error {
	h.operation.Lock()
	defer h.operation.Unlock()
	h.file.mutex.Lock()
	hasWriter := h.sharing.writerCount > 0
	h.file.mutex.Unlock()
	if hasWriter {
		return nil
	}
	_, err := h.publishDraft(ctx, nil)
	return err
}

// HasRecordLocks reports whether a close by owner releases POSIX locks of the file.
func (h *Handle) HasRecordLocks(owner Owner) bool {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	return h.file.findHolder(owner, false) != nil || h.lostLease != nil
}

// listUnsavedSharedHandles returns the handles that each unlock saves.
func (c *Client) listUnsavedSharedHandles() []*Handle {
	if !c.config.SharedOpens {
		return nil
	}
	return c.listHandles(func(h *Handle) bool { return h.sharing != nil && h.state.IsDirty() })
}

// saveSharedHandles precedes an unlock through h. It returns only an error that leaves an outcome unknown: the
// programs that have the other files open learn of the others.
func (h *Handle) saveSharedHandles(ctx context.Context) error {
	unsaved := h.client.listUnsavedSharedHandles()
	return visitHandles(unsaved, h, func(other *Handle) error { return other.saveChanges(ctx) })
}

// refreshSharedHandles follows the grant of a lock through h. Its errors are those of saveSharedHandles.
func (h *Handle) refreshSharedHandles() error {
	if !h.client.config.SharedOpens {
		return nil
	}
	ctx := h.client.getContext()
	handles := h.client.listHandles(func(other *Handle) bool { return other.sharing != nil && other.referenceCount > 0 })
	return visitHandles(handles, h, func(other *Handle) error { return other.advanceToNewest(ctx, true) })
}

// visitHandles calls visit concurrently for the handles besides excluded. It returns an error with an unknown outcome.
func visitHandles(handles []*Handle, excluded *Handle, visit func(*Handle) error) error {
	handles = slices.DeleteFunc(handles, func(handle *Handle) bool { return handle == excluded })
	errs := make([]error, len(handles))
	var calls errgroup.Group
	calls.SetLimit(maintenanceParallelism)
	for index, handle := range handles {
		calls.Go(func() error {
			if err := visit(handle); isOutcomeUnknown(err) {
				errs[index] = err
			}
			return nil
		})
	}
	return cmp.Or(calls.Wait(), cmp.Or(errs...))
}
