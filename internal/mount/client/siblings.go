package client

import (
	"context"
	"errors"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/filestate"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// isUnsavedAppender reports whether h has O_APPEND writes. Their offset is not final before they
// are saved, so another handle saves them instead of previewing them.
func (h *Handle) isUnsavedAppender() bool {
	return h.state.Phase() == filestate.Appended && h.state.NeedsSave()
}

func (h *Handle) isOutdated() bool {
	return !h.state.IsConflicted() && h.file.Newest.Revision > h.state.Base().Stat.Revision
}

// isOwnerLocking is isLocked that also counts the byte-range locks of h's process through other handles.
func (h *Handle) isOwnerLocking() bool {
	return h.isLocked() || slices.ContainsFunc(h.file.holders, func(holder *lockHolder) bool {
		return len(holder.ranges) > 0 && !holder.isFlock && holder.process == h.opener
	})
}

// isClosing reports whether the last close of h has returned, but its changes are not yet saved or abandoned.
func (h *Handle) isClosing() bool {
	return h.referenceCount == 0 && (h.state.IsDirty() || len(h.overdueWriteBacks.delayed) > 0) && (!h.state.IsLocal() || h.state.NeedsSave())
}

// isBehind reports whether a save of other shows h more appends. Its own save merges it with newer revisions.
func (h *Handle) isBehind(other *Handle) bool {
	return other.isUnsavedAppender() && (other != h || h.isOutdated())
}

func (h *Handle) isBehindSibling() bool { return slices.ContainsFunc(h.file.handles, h.isBehind) }

// saveSiblings saves the O_APPEND writes of the file's other handles. It must not be called under h.operation.
func (h *Handle) saveSiblings(ctx context.Context) {
	for _, appender := range h.file.listHandles(h.isBehind) {
		_ = appender.saveChanges(ctx) // the appender's own fsync or close reports the error
	}
}

// listVisibleWriters returns the other handles with unsaved bytes that h can read.
func (h *Handle) listVisibleWriters() []*Handle {
	h.file.mutex.Lock()
	h.previewWriters()
	isConflicted := h.state.IsConflicted()
	h.file.mutex.Unlock()
	return h.file.listHandles(func(other *Handle) bool {
		return other != h && !isConflicted && (h.state.IsPreviewing(other.state) || other.isUnsavedAppender())
	})
}

// mergeAppends adds to stat the O_APPEND writes of the handles that are outdated, which only a save can place.
func (c *Client) mergeAppends(stat model.Stat) model.Stat {
	if file := c.findFile(stat.Inode); file != nil {
		for _, appender := range file.listHandles(func(h *Handle) bool { return h.isBehind(h) }) {
			if appender.saveChanges(c.getContext()) == nil { // the appender's own fsync or close reports an error
				file.mutex.Lock()
				stat = file.GetVisibleStat(file.Newest)
				file.mutex.Unlock()
			}
		}
	}
	return stat
}

// PrepareRead precedes a read up to end for which the kernel has not asked for the size. It saves the
// O_APPEND writes of h that the read would return, because a merge can still move them.
func (h *Handle) PrepareRead(end uint64) error {
	h.file.mutex.Lock()
	_, size := h.state.Content()
	readsAppends := h.isUnsavedAppender() && end > h.state.Base().Stat.Size
	h.file.mutex.Unlock()
	if readsAppends {
		if err := h.saveChanges(h.client.getContext()); err != nil {
			return err
		}
	}
	if end > size {
		return h.Refresh()
	}
	return nil
}

// joinWriters shows a new handle the unsaved bytes that are visible on this host, or truncates it after them.
func (h *Handle) joinWriters(ctx context.Context, options OpenOptions) error {
	_ = h.awaitClosedHandles(ctx)
	if !options.Write {
		defer h.recordOpen()
	} else {
		h.client.recordInheritedReads(h.opener, new(h.GetStat()))
	}
	if options.Prepared == nil {
		if err := h.advanceToLocalSaves(ctx, false); err != nil {
			return err
		}
	}
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	if options.Truncate {
		h.truncateAs(h.opener, 0)
		h.watchRewriter(h.opener)
		if held := h.client.guards.findNewGrant(options.Thread, h); held != nil { // An unlock of this file saves it.
			h.client.guards.recordUse(held, h)
			h.writers = []writer{{process: h.opener}}
		}
	} else {
		h.previewWriters()
		h.state.ObservePreview(MaxFileSize)
	}
	return nil
}

// advanceToLocalSaves follows an open or a lock grant. It adds the O_APPEND writes of the host's other
// handles, and the revisions that the host has learned of meanwhile.
func (h *Handle) advanceToLocalSaves(ctx context.Context, wasLocked bool) error {
	h.saveSiblings(ctx)
	h.file.mutex.Lock()
	isOutdated := h.isOutdated() || h.state.IsLocal() || h.state.IsConflicted() && !wasLocked
	h.file.mutex.Unlock()
	if !isOutdated {
		return nil
	}
	return h.advanceToNewest(ctx, wasLocked)
}

// ObserveContent records that h's user knows of all its bytes, so that its writes do not race with them.
// It also precedes a read from the page cache.
func (h *Handle) ObserveContent() {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	h.state.ObservePreview(MaxFileSize)
}

// previewWriters requires file.mutex.
func (h *Handle) previewWriters() {
	for _, other := range h.file.handles {
		if other.canBePreviewed() {
			h.state.StartPreview(other.state)
		}
	}
}

// showChanges follows a change of h. It requires file.mutex.
func (h *Handle) showChanges() {
	canBePreviewed, isAppender := h.canBePreviewed(), h.isUnsavedAppender()
	for _, other := range h.file.handles {
		if canBePreviewed {
			other.state.StartPreview(h.state)
		} else if isAppender && other != h {
			other.notifyChange() // its next read or fstat saves h
		}
	}
}

func (h *Handle) canBePreviewed() bool {
	return h.state.IsVisible() && !h.isUnsavedAppender() && !h.writeLease.getActive().heldLock.Load()
}

// savePreviewedWriter makes the previewed bytes h's base if a change at offset builds on them. It
// must not be called under h.operation.
func (h *Handle) savePreviewedWriter(ctx context.Context, offset uint64) error {
	writers := h.file.listHandles(func(other *Handle) bool { return h.state.IsPreviewing(other.state) && h.state.PrepareChange(offset) })
	if len(writers) == 0 {
		return nil
	}
	err := writers[0].saveChanges(ctx)
	if errors.Is(err, errEditLost) { // h continues from the copy, and its own save loses the same race.
		return nil
	}
	return err
}

// SaveAncestorHandles precedes a truncating open by thread. The visible bytes that its ancestors have
// written, such as a template for an editor, come before that truncation and do not race with it.
func (c *Client) SaveAncestorHandles(inode model.InodeID, thread process.Thread) {
	if file := c.findFile(inode); file != nil {
		for _, other := range file.listHandles((*Handle).canBePreviewed) {
			if !thread.IsSameProcess(other.opener) && thread.IsDescendantOf(other.opener) {
				_ = other.Save() // its own fsync or close reports the error
			}
		}
	}
}

// recordSaver attributes h's next saves to thread, whose process may have ended when they finish.
func (h *Handle) recordSaver(thread process.Thread) {
	saver := thread.GetProcess()
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	h.setSaver(saver)
}

func (h *Handle) setSaver(saver process.Thread) {
	if len(h.saverAncestry) > 0 && h.saverAncestry[0] == saver {
		return
	}
	if slices.ContainsFunc(h.file.handles, func(other *Handle) bool { return other.opener != h.opener && other.state.IsWritable() }) {
		if ancestry := saver.ListAncestry(); len(ancestry) > 0 {
			h.saverAncestry = ancestry
		}
	}
}

// listRelatives returns the handles that may follow h's save of saved. It requires file.mutex.
func (h *Handle) listRelatives(saved *model.Stat) (relatives []*filestate.Handle) {
	if len(h.writers) == 1 && h.writers[0].owner != UnknownOwner { // The unlock of another file names no saver.
		h.setSaver(h.writers[0].process)
	}
	for _, other := range h.file.handles {
		isRelative := other.opener == h.opener && h.opener != 0 || slices.Contains(h.saverAncestry, other.opener)
		if other != h && isRelative && !other.IsShared() && !other.isSaving && !h.postponeRelative(other, saved) &&
			(saved.ImportRevision <= other.state.Base().Stat.Revision || !other.isOwnerLocking()) {
			relatives = append(relatives, other.state)
		}
	}
	return relatives
}

// HidesWrites reports whether h has unsaved writes that a new reader cannot see.
func (h *Handle) HidesWrites() bool {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	return h.state.HasWrites() && !h.state.IsVisible() && !h.state.IsConflicted()
}
