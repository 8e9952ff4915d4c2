package client

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/filestate"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// RefreshInterval is how long a handle may miss what another host has appended.
const RefreshInterval = 20 * time.Millisecond

// refreshTimeout bounds the delay of a reader whose snapshot needs no gateway.
const refreshTimeout = 2 * time.Second

// Refresh advances h over saves that only appended, and updates the result of GetStat. It fails
// only if h is fenced: without a gateway, h keeps its snapshot.
func (h *Handle) Refresh() error {
	h.file.mutex.Lock()
	h.previewWriters()
	held := h.getLease()
	isFresh := clock.Now()-h.file.checkTime < RefreshInterval && !h.lacksKnownAppends()
	h.file.mutex.Unlock()
	if held != nil {
		if err := h.client.awaitTrust(h.client.getContext(), held); err != nil {
			return err
		}
	}
	if isFresh {
		return nil
	}
	ctx, cancel := context.WithTimeout(h.client.ctx, refreshTimeout)
	defer cancel()
	if h.followAppends(ctx) != nil {
		h.file.mutex.Lock()
		defer h.file.mutex.Unlock()
		h.file.checkTime = clock.Now() + refreshTimeout
	}
	return nil
}

// followAppendsAt precedes the removal of the file at location, after which no gateway has its content.
// Its handles advance over the appends that this host knows of, and it keeps a known revision that none of them has.
func (c *Client) followAppendsAt(location model.Location) {
	for _, handle := range c.listHandles(func(h *Handle) bool {
		return h.file.Ref.Location == location && (h.lacksKnownAppends() || h.isOutdated() || h.state.IsConflicted())
	}) {
		handle.prepareRemoval()
	}
}

// prepareRemoval ignores errors, which the next call of h reports.
func (h *Handle) prepareRemoval() {
	file := h.file
	file.mutex.Lock()
	last, newest, lacksAppends, isConflicted := h.state.FindLastRevision(), file.Newest, h.lacksKnownAppends(), h.state.IsConflicted()
	file.mutex.Unlock()
	if lacksAppends {
		_ = h.Refresh()
	}
	if last == nil || last.Stat.Revision < newest.Revision {
		if last = h.client.recent.findSnapshot(&newest); last == nil && isConflicted { // fetchSnapshot would read the copy, which a lock leaves.
			if reply, err := call(h.client.getContext(), h.client, mountrpc.GetFile, &protocol.GetFileRequest{File: h.GetFileRef(), Content: true}); err == nil {
				last = &reply.Snapshot
			}
		} else if last == nil {
			last, _ = h.fetchSnapshot(h.client.getContext(), true)
		}
	}
	if last != nil {
		file.mutex.Lock()
		defer file.mutex.Unlock()
		file.RecordLastRevision(last)
	}
}

func (h *Handle) findLastRevision() *model.Snapshot {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	return h.state.FindLastRevision()
}

// lacksKnownAppends requires file.mutex.
func (h *Handle) lacksKnownAppends() bool {
	return h.state.CanExtendTo(&h.file.Newest) || h.isBehindSibling()
}

func (h *Handle) followAppends(ctx context.Context) error {
	h.saveSiblings(ctx)
	snapshot, err := h.fetchSnapshot(ctx, false)
	if snapshot != nil && snapshot.Stat.Revision > h.GetStat().Revision {
		err = h.client.awaitExport(ctx, h.GetFileRef())
	} else if err == nil {
		var last *model.Snapshot
		last, err = h.fetchRemovedTail(ctx)
		snapshot = cmp.Or(last, snapshot)
	}
	if err != nil {
		return err
	}
	h.operation.Lock()
	defer h.operation.Unlock()
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	if snapshot != nil {
		h.state.ExtendTo(snapshot)
	}
	h.previewWriters()
	return nil
}

// fetchSnapshot returns the newest revision of h's save target, or nil if the host cannot get any. Without
// needsExtents it may also return nil if that revision does not extend h.
func (h *Handle) fetchSnapshot(ctx context.Context, needsExtents bool) (*model.Snapshot, error) {
	file := h.file
	file.mutex.Lock()
	request := &protocol.GetFileRequest{File: h.state.Target(), Content: needsExtents || h.state.CanExtendTo(&file.Newest)}
	if slices.ContainsFunc(file.handles, func(handle *Handle) bool { return handle.state.IsWritable() }) {
		request.Holder = h.client.terms.Epoch
	}
	file.mutex.Unlock()
	reply, err := call(ctx, h.client, mountrpc.GetFile, request)
	if err == nil {
		h.client.recordHolds(ctx, request.Holder, reply.Snapshot.Extents)
	} else if !isGone(err) {
		return nil, err
	}
	if h.recordReply(request, reply, err) && !reply.HasExtents && !request.Content {
		return h.fetchSnapshot(ctx, true)
	}
	if reply == nil {
		return h.findLastRevision(), nil
	}
	if !reply.HasExtents {
		return nil, nil
	}
	return &reply.Snapshot, nil
}

// recordReply takes the result of request, where err says that the file has no name. It reports whether reply extends h.
func (h *Handle) recordReply(request *protocol.GetFileRequest, reply *protocol.FileReply, err error) bool {
	file := h.file
	file.mutex.Lock()
	defer file.mutex.Unlock()
	isOriginal := request.File.Inode == file.Ref.Inode
	if err != nil {
		if isRemover := h.writeLease.isOrPrecedes(model.LeaseEpoch(status.GetDetail(err))); isRemover && isOriginal {
			file.MarkLocal()
		} else if isRemover && request.File.Inode == h.state.Target().Inode {
			h.state.MarkUnlinked()
		}
		file.IsUnlinked, file.checkTime = file.IsUnlinked || isOriginal, clock.Now()
		return false
	}
	stat := &reply.Snapshot.Stat
	if isOriginal {
		file.recordStat(reply.Location, stat)
	}
	if reply.HasExtents {
		h.state.RecordExtents(&reply.Snapshot)
	}
	return h.state.CanExtendTo(stat)
}

// advanceTo applies filestate.Handle.Advance. It requires h.operation.
func (h *Handle) advanceTo(newer *model.Snapshot, wasLocked bool) error {
	hidesChanges, err := h.overwritesChanges(newer)
	if err != nil {
		return err
	}
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	if h.state.Lineage() == filestate.Merged {
		h.advanceRelatives(h.listRelatives(&newer.Stat), newer)
	}
	h.state.Advance(newer, filestate.AdvanceOptions{WasLocked: wasLocked || h.IsShared(), HidesChanges: hidesChanges})
	return nil
}

// advanceRelatives moves relatives to newer, into which the latest save of h was merged. It requires file.mutex.
func (h *Handle) advanceRelatives(relatives []*filestate.Handle, newer *model.Snapshot) {
	for _, relative := range relatives {
		finishAdvance := relative.KeepUnreadAppends(h.state, &newer.Stat)
		relative.FollowMerge(newer)
		finishAdvance()
	}
}

// overwritesChanges reports whether newer differs from h's base in a byte that h has written.
func (h *Handle) overwritesChanges(newer *model.Snapshot) (bool, error) {
	h.file.mutex.Lock()
	overlaps, base := append(h.state.ListOverlaps(newer), h.listStoredPageOverlaps(newer)...), *h.state.Base()
	reader := blockReader{client: h.client, file: h.state.Target()}
	if len(overlaps) > 0 && h.state.IsLocal() {
		base.Extents = h.file.resolveSegments(slices.Clone(base.Extents))
		newer = &model.Snapshot{Stat: newer.Stat, Extents: h.file.resolveSegments(slices.Clone(newer.Extents))}
	}
	h.file.mutex.Unlock()
	for _, overlap := range overlaps {
		// An export turns the holes beyond the base into zeros.
		if overlap.End() > base.Stat.Size && overlap.Object == nil || newer.Stat.Inode != base.Stat.Inode {
			return true, nil
		}
		if differs, err := reader.compareRange(base.Extents, newer.Extents, overlap.Offset, overlap.End()); differs {
			return true, err
		}
	}
	return false, nil
}

// compareRange reports whether a byte of [start, end) differs between older and newer, or could not be read.
func (r blockReader) compareRange(older, newer model.Extents, start, end uint64) (differs bool, err error) {
	for offset := start; offset < end; offset += smallBlockBytes {
		blockEnd := min(offset+smallBlockBytes, end)
		before, after := make([]byte, blockEnd-offset), make([]byte, blockEnd-offset)
		err := cmp.Or(r.copyParts(before, offset, older.Clip(offset, blockEnd)), r.copyParts(after, offset, newer.Clip(offset, blockEnd)))
		if err != nil || !bytes.Equal(before, after) {
			return true, err
		}
	}
	return false, nil
}

// Use precedes each access of thread to h. A writable handle advances if the thread holds a lock,
// on any file, that is newer than the handle's content. See canFollowOtherLock and listSavedByUnlock.
func (h *Handle) Use(thread process.Thread) error {
	if !h.state.IsWritable() {
		return nil
	}
	ctx := h.client.getContext()
	_ = h.awaitClosedHandles(ctx)
	h.saveSiblings(ctx)
	if err := h.awaitDelayedWriteBacks(ctx); err != nil {
		return err
	}
	held := h.client.guards.findNewGrant(thread, h)
	if held == nil {
		return nil
	}
	if held.sequence > h.openSequence && !h.IsShared() { // The lock itself has advanced a shared handle.
		if err := h.advanceForGrant(ctx, held); err != nil {
			return err
		}
	}
	h.client.guards.recordUse(held, h)
	return nil
}

// UseIfDescribed is Use for a request that is either an fstat of h, or part of a call on the file's path.
func (h *Handle) UseIfDescribed(thread process.Thread) error {
	if !h.state.IsWritable() {
		return nil
	}
	if held := h.client.guards.findNewGrant(thread, h); held != nil && held.sequence > h.openSequence && h.isDescribedByCall(thread) {
		return h.Use(thread)
	}
	_ = h.awaitClosedHandles(h.client.getContext())
	return nil
}

// isDescribedByCall reports whether the system call of thread names h's file by a descriptor, and not by its path.
func (h *Handle) isDescribedByCall(thread process.Thread) bool {
	descriptor, isKnown := thread.GetCallDescriptor()
	return isKnown && thread.GetInode(descriptor) == h.inodeNumber || !isKnown && thread.IsSameProcess(h.opener)
}

func (h *Handle) advanceToNewest(ctx context.Context, wasLocked bool) error {
	h.operation.Lock()
	defer h.operation.Unlock()
	if err := h.prepareOperation(ctx); err != nil {
		return err
	}
	return h.fetchAndAdvance(ctx, wasLocked)
}

func (h *Handle) fetchAndAdvance(ctx context.Context, wasLocked bool) error {
	return h.fetchAndAdvanceIf(ctx, wasLocked, func(*model.Stat) bool { return true })
}

// fetchAndAdvanceIf advances h to the newest revision if isPermitted accepts that. It requires h.operation.
func (h *Handle) fetchAndAdvanceIf(ctx context.Context, wasLocked bool, isPermitted func(*model.Stat) bool) error {
	request := &protocol.GetFileRequest{File: h.GetFileRef(), Content: true, CheckBucket: h.client.config.Strict}
	if h.state.IsWritable() {
		request.Holder = h.client.terms.Epoch
	}
	reply, err := call(ctx, h.client, mountrpc.GetFile, request)
	if err == nil {
		h.client.recordHolds(ctx, request.Holder, reply.Snapshot.Extents)
		h.client.observeStat(reply.Location, reply.Snapshot.Stat)
		if isPermitted(&reply.Snapshot.Stat) {
			err = h.advanceTo(&reply.Snapshot, wasLocked)
		}
	} else if isGone(err) {
		h.recordReply(request, nil, err)
		if last := h.findLastRevision(); last != nil && isPermitted(&last.Stat) {
			err = h.advanceTo(last, wasLocked)
		}
	}
	if err != nil && !isGone(err) {
		return err
	}
	return h.client.awaitExport(ctx, h.GetFileRef())
}
