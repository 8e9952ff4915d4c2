package session

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/handle"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// After its directory has vanished more than maxRestoreCount times, a conflict copy goes to the root.
	maxRestoreCount = 8
	// minRebaseCount retries of a save that other lock holders overtake are permitted however long they take.
	minRebaseCount = 16
)

// submission is the state of one save across the refusals whose cause the host can remove.
type submission struct {
	handle  *openHandle
	options *saveOptions
	// inlineLimit is the most bytes that travel in the request. needsBase adds what a conflict copy needs.
	inlineLimit int
	needsBase   bool
	// copyDirectory, if not 0, receives the conflict copy, because the host cannot reach the file or its directory.
	copyDirectory             model.InodeID
	restoreCount, rebaseCount int
	// rebaseDeadline, on clock.Now, leaves the rest of the timeout for a conflict copy.
	rebaseDeadline time.Duration
}

// submitDraft sends the changes of h, if it has any, until a gateway takes them or refuses them for good. It requires
// the turn.
func (h *openHandle) submitDraft(ctx context.Context, options *saveOptions) error {
	s := h.session
	attempt := &submission{
		handle: h, options: options, inlineLimit: s.buffers.getInlineLimit(), needsBase: options.mode == stageMode,
		rebaseDeadline: clock.Now() + s.config.Timeout*3/4,
	}
	for !h.isLocal() {
		request, err := attempt.prepareRequest(ctx)
		if request == nil {
			return err
		}
		err = h.sendSave(ctx, request, options)
		if err == nil && !h.isLocal() {
			return nil
		}
		if err != nil {
			err = attempt.removeCause(ctx, request, err)
		}
		if err != nil {
			return err
		}
	}
	return h.saveLocally(ctx, options)
}

// prepareRequest makes the handle Saving, and uploads what cannot travel inline. It returns nil if it has not.
func (a *submission) prepareRequest(ctx context.Context) (*protocol.SaveRequest, error) {
	h := a.handle
	if len(h.writing.gaps) > 0 && h.State() == handle.Dirty {
		return nil, status.Errorf(status.DataLoss,
			"the change at offset %d timed out and was not repeated", h.writing.gaps[0].offset)
	}
	if !h.beginSave(a.options.mode) {
		return nil, nil
	}
	err := h.storeWrites(ctx, a.inlineLimit)
	if err != nil {
		h.CancelSave()
		return nil, err
	}
	request := h.newSaveRequest(a.options, a.needsBase)
	if a.copyDirectory != 0 {
		if a.copyDirectory != request.File.Location.Directory { // The lost directories no longer protect the content.
			request.Mask, request.Attributes.Mode = request.Mask|protocol.SetMode, 0o600
			request.LacksDirectory = a.copyDirectory == h.session.remote.Root().Inode
		}
		request.File.Location.Directory, request.Unlock, request.IgnoresForwarding = a.copyDirectory, nil, true
	}
	return request, nil
}

func (h *openHandle) beginSave(mode saveMode) bool {
	if mode != publishMode {
		return h.BeginStage()
	}
	advances := h.Advances()
	isSaving := h.BeginSave()
	if h.Advances() != advances {
		h.notifyChange()
	}
	return isSaving
}

// removeCause follows the refusal of request with cause. It returns nil if another request can succeed.
func (a *submission) removeCause(ctx context.Context, request *protocol.SaveRequest, cause error) (err error) {
	h, s, directory := a.handle, a.handle.session, request.File.Location.Directory
	hasLeftPrefix := func() (hasLeft bool) {
		s.runUnlocked(func() { hasLeft = s.remote.HasLeftPrefix(ctx, request.File) })
		return hasLeft
	}
	isDenied := status.Is(cause, status.PermissionDenied)
	switch {
	case errors.Is(cause, errLeaseReplaced):
	case status.Is(cause, status.TooLarge) && a.inlineLimit > 0:
		a.inlineLimit = 0
	case status.Is(cause, status.TooLarge) && h.compactForNewLinks(ctx):
	case status.Is(cause, status.BaseRequired) && !a.needsBase:
		isLate := a.rebaseCount >= minRebaseCount && clock.Now() > a.rebaseDeadline
		a.options.extendedBase = nil
		if h.hasAppender && !isLate {
			a.options.extendedBase = h.findExtendedBase(ctx, request)
		}
		a.needsBase = a.options.extendedBase == nil && (isLate || h.hasAppender || !h.rebaseLockedWrites(ctx, request))
		a.rebaseCount++
		if h.lease.IsFenced() { // The gateway takes a removal under the earlier lease for another host's.
			_, err = s.fetchFile(ctx, h.inode, protocol.GetFileRequest{})
		}
		if err == nil && a.needsBase {
			err = h.checkReplacedBase(ctx, request, a.options)
		}
	case status.Is(cause, status.Stale) && a.copyDirectory != s.remote.Root().Inode && ctx.Err() == nil:
		held, opened := h.lease.GetActive(), h.openLocation.Directory
		s.runUnlocked(func() { a.copyDirectory, err = s.remote.RestoreDirectory(ctx, held, directory, opened) })
		a.restoreCount++
		if !remote.IsOutcomeUnknown(err) && (err != nil || a.restoreCount > maxRestoreCount) {
			a.copyDirectory, err = s.remote.Root().Inode, nil
		}
	case isDenied && a.copyDirectory == 0 && hasLeftPrefix():
		s.runUnlocked(func() { a.copyDirectory, err = s.remote.FindCopyDirectory(ctx, directory) })
	case (isDenied || status.Is(cause, status.DataLoss)) && a.needsBase && a.options.mode == publishMode:
		h.salvageWrites(ctx, request, cause)
		return cause
	default:
		return cause
	}
	return cmp.Or(err, h.Failure())
}

// rebaseLockedWrites follows the refusal to merge request, and reports whether h has advanced. A gateway remembers
// only the latest written ranges, so h compares the bytes if the newer saves are all locked, or all appends.
func (h *openHandle) rebaseLockedWrites(ctx context.Context, request *protocol.SaveRequest) bool {
	isEdit := len(request.Writes) > 0 && request.Retained == request.BaseSize
	isTailRemoval := h.IsTailRemoval() && !h.session.config.KeepsViews
	if !request.Locked || request.Unfinished || !isEdit && !isTailRemoval {
		return false
	}
	advance := handle.Advance{Cause: handle.ByMerge}
	newer, _ := h.fetchNewer(ctx, advance, false) // After an error the writes become a conflict copy.
	if newer == nil {
		return false
	}
	// A gateway records no ranges for the appends that were made without a lock. They race with another extension.
	isInPlace := request.Size == request.BaseSize || h.session.config.KeepsViews
	isExtended := isInPlace && newer.Stat.AppendBase <= request.Base
	hasUnlockedSave := newer.Stat.UnmergeableRevision > request.Base
	if hasUnlockedSave && !isExtended || h.advanceTo(ctx, newer, advance) != nil {
		return false
	}
	hasAdvanced := h.Base().Stat.Revision > request.Base
	if hasAdvanced && hasUnlockedSave && !h.session.config.KeepsViews { // A view moves its writes behind appends itself.
		h.MarkUnreadAppends(request.BaseSize)
	}
	return hasAdvanced
}

// compactForNewLinks shortens a draft whose file has gained names since its writes, and reports whether it did.
func (h *openHandle) compactForNewLinks(ctx context.Context) bool {
	_, err := h.session.fetchFile(ctx, h.inode, protocol.GetFileRequest{})
	excessCount := h.countExcessWrites()
	if err != nil || excessCount <= 0 {
		return false
	}
	for excessCount > 0 {
		if h.compactWrites() != nil || h.countExcessWrites() >= excessCount {
			return false
		}
		excessCount = h.countExcessWrites()
	}
	return true
}

// salvageWrites follows a save that needs a conflict copy and has failed with cause, because a chunk is gone or an
// object is refused. If that belongs to the base, the written bytes still become a copy.
func (h *openHandle) salvageWrites(ctx context.Context, request *protocol.SaveRequest, cause error) {
	prefix := h.session.remote.Terms().Prefix
	request.BaseSnapshot.Extents = slices.DeleteFunc(request.BaseSnapshot.Extents, func(extent model.Extent) bool {
		if status.Is(cause, status.PermissionDenied) {
			return extent.Object != nil && !strings.HasPrefix(extent.Object.Key, prefix)
		}
		return extent.Chunk != nil
	})
	request.Unfinished, request.LacksBase, request.Unlock = true, true, nil
	if !h.BeginSave() {
		return
	}
	err := h.sendSave(ctx, request, &saveOptions{})
	if err == nil || remote.IsOutcomeUnknown(err) {
		h.failWrite(cause) // The copy has zeros where h has read other bytes.
	}
}
