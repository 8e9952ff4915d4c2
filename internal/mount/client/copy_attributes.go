package client

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/filestate"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// SetCopyAttributes applies an fchmod, fchown, futimens or fsetxattr of thread to the conflict copy of h or to the one that
// its next save will make. The program means the content that it has written, and not that of the winner.
// If isApplied is false and err is nil, the change belongs to the file.
func (h *Handle) SetCopyAttributes(thread process.Thread, request *protocol.SetAttributesRequest) (isApplied bool, err error) {
	h.file.mutex.Lock()
	mayHaveLost := (h.state.IsConflicted() || h.state.HasWrites() || h.state.GetSavedRevision() != 0) && !h.state.IsLocal()
	h.file.mutex.Unlock()
	if !mayHaveLost || !h.isDescribedByCall(thread) {
		return false, nil
	}
	ctx := h.client.getContext()
	h.operation.Lock()
	defer h.operation.Unlock()
	if err := h.prepareOperation(ctx); err != nil {
		return false, err
	}
	h.file.mutex.Lock()
	isConflicted, target := h.state.IsConflicted(), h.state.Target()
	if !isConflicted && !h.state.HasWrites() {
		request.SavedRevision = h.state.GetSavedRevision()
	}
	h.file.mutex.Unlock()
	if request.SavedRevision != 0 {
		return true, h.setSavedAttributes(ctx, thread, request)
	}
	if isConflicted {
		request.File = target
		if _, err = mutateAs(h.client, thread, mountrpc.SetAttributes, request, &request.ID); err == nil {
			err = h.client.awaitExport(ctx, target)
		}
		if err != nil && (!isGone(err) || request.Extended != nil) { // The next save replaces a copy that is gone.
			return false, err
		}
	} else if request.Extended != nil {
		return h.deferExtendedChange(ctx, request)
	} else if willLose, err := h.predictConflict(ctx, request); !willLose {
		return false, err
	}
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	h.state.SetCopyAttributes(request)
	return true, nil
}

// maxExtendedAttributeBytes is the gateways' limit for one file. A save cannot report that it is exceeded.
const maxExtendedAttributeBytes = 64 << 10

// deferExtendedChange leaves request.Extended to the next save of h, if that will lose. It requires h.operation.
func (h *Handle) deferExtendedChange(ctx context.Context, request *protocol.SetAttributesRequest) (isDeferred bool, err error) {
	h.file.mutex.Lock()
	hasDeferred := h.state.HasDeferredChanges()
	h.file.mutex.Unlock()
	if !hasDeferred {
		if willLose, err := h.predictConflict(ctx, request); !willLose {
			return false, err
		}
	}
	stored, err := h.client.GetExtendedAttributes(h.GetFileRef())
	if err != nil && !isGone(err) {
		return false, err
	}
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	attributes, err := request.Extended.Apply(h.state.ApplyDeferredChanges(stored))
	if err != nil {
		return false, err
	}
	byteCount, listByteCount := 0, 0
	for _, attribute := range attributes {
		byteCount += len(attribute.Name) + len(attribute.Value)
		listByteCount += len(attribute.Name) + 1 // listxattr terminates each name
	}
	byteCount = max(byteCount, listByteCount)
	if byteCount > maxExtendedAttributeBytes && !request.Extended.Remove {
		return false, status.Errorf(status.NoSpace,
			"extended attributes would have %d bytes; the limit is %d", byteCount, maxExtendedAttributeBytes)
	}
	h.state.DeferExtendedChange(request.Extended.Defer(stored))
	return true, nil
}

// AddDeferredChanges returns attributes, those of the file, as the system call of thread must see them.
func (h *Handle) AddDeferredChanges(thread process.Thread, attributes []model.ExtendedAttribute) []model.ExtendedAttribute {
	h.file.mutex.Lock()
	hasDeferred, changed := h.state.HasDeferredChanges(), h.state.ApplyDeferredChanges(attributes)
	h.file.mutex.Unlock()
	if hasDeferred && h.isDescribedByCall(thread) {
		return changed
	}
	return attributes
}

// FindDescribedCopy returns the conflict copy of h, if it has one and the system call of thread names h by its descriptor.
func (h *Handle) FindDescribedCopy(thread process.Thread) (model.FileRef, bool) {
	h.file.mutex.Lock()
	isConflicted, target := h.state.IsConflicted(), h.state.Target()
	h.file.mutex.Unlock()
	return target, isConflicted && h.isDescribedByCall(thread)
}

// predictConflict reports whether the unsaved writes of h have lost a race, and the file has the owner that request requires.
func (h *Handle) predictConflict(ctx context.Context, request *protocol.SetAttributesRequest) (bool, error) {
	reply, err := call(ctx, h.client, mountrpc.GetFile, &protocol.GetFileRequest{File: h.GetFileRef(), CheckBucket: h.grantsAccess(request)})
	if isGone(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	newest, base := &reply.Snapshot.Stat, h.state.Base().Stat.Revision
	canMerge := h.state.Phase() == filestate.Appended || h.isLocked() || h.client.guards.isGuarded(h)
	hasOwner := request.RequiredOwner == 0 || request.RequiredOwner == model.MakeUser(newest.Attributes.UID)
	return hasOwner && (newest.ImportRevision > base || newest.Revision > base && newest.Size > 0 && !canMerge), nil
}

// grantsAccess reports whether request can give the file of h to more users.
func (h *Handle) grantsAccess(request *protocol.SetAttributesRequest) bool {
	before := h.GetStat().Attributes
	after := before
	request.Mask.Copy(&after, &request.Attributes)
	return after.Mode&^before.Mode != 0 || after.UID != before.UID || after.GID != before.GID
}

// setSavedAttributes applies request to the inode that has request.SavedRevision. A PUT that has not been imported yet can have displaced that.
func (h *Handle) setSavedAttributes(ctx context.Context, thread process.Thread, request *protocol.SetAttributesRequest) error {
	if h.grantsAccess(request) {
		if _, err := call(ctx, h.client, mountrpc.GetFile, &protocol.GetFileRequest{File: request.File, CheckBucket: true}); err != nil && !isGone(err) {
			return err
		}
	}
	stat, err := h.client.SetAttributes(thread, request)
	if err == nil && stat.Inode != request.File.Inode {
		h.file.mutex.Lock()
		defer h.file.mutex.Unlock()
		h.state.SetCopyAttributes(request)
	}
	return err
}
