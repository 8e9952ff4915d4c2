package session

import (
	"context"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// With Config.KeepsViews, an appender can share a handle with a lock holder that edits in place. Its appends are then
// part of the draft of that edit, and it has cached the end of the handle.

// SetAppender says whether f has such an appender. No merge then advances f, and the bytes that a locked edit adds to
// its end follow the appends of other handles.
func (f *File) SetAppender(hasAppender bool) {
	f.session.mutex.Lock()
	defer f.session.mutex.Unlock()
	f.handle.hasAppender = hasAppender
}

// findExtendedBase follows the refusal of request. It returns the newest revision if that only appends to the base of a
// locked edit, and otherwise nil.
func (h *openHandle) findExtendedBase(ctx context.Context, request *protocol.SaveRequest) *model.Stat {
	if !request.Locked || request.Unfinished || len(request.Writes) == 0 || request.Retained < request.BaseSize ||
		h.IsExtension() {
		return nil
	}
	reply, _ := h.session.fetchFile(ctx, h.inode, protocol.GetFileRequest{}) // The request then becomes a conflict copy.
	if reply == nil {
		return nil
	}
	newest := &reply.Snapshot.Stat
	if newest.Inode != request.File.Inode || newest.AppendBase > request.Base || newest.Size <= request.BaseSize ||
		newest.HasImportedBytesAfter(request.Base) {
		return nil
	}
	return newest
}

// moveToBase returns request as a change of base, which is nil or a result of findExtendedBase. The writes beyond its
// own base follow the end of that.
func moveToBase(request protocol.SaveRequest, base *model.Stat) protocol.SaveRequest {
	if base == nil {
		return request
	}
	shift, extension := base.Size-request.BaseSize, request.Writes.Clip(request.BaseSize, request.Size)
	for index := range extension {
		extension[index].Offset += shift
	}
	request.Writes = slices.Concat(request.Writes.Clip(0, request.BaseSize), extension)
	request.Base, request.BaseSize, request.Retained = base.Revision, base.Size, base.Size
	request.Size += shift
	return request
}
