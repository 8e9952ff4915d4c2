package client

import (
	"context"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// uploadSegment starts to store the open segment, if there is one, as a chunk. It requires h.operation.
func (h *Handle) uploadSegment(ctx context.Context, isAwaited bool) error {
	h.file.mutex.Lock()
	// The last segment of a small save does not queue behind bulk uploads.
	needsSlot := h.openSegment != nil && (!isAwaited || len(h.openSegment.data) >= minSegmentBytes)
	h.file.mutex.Unlock()
	if needsSlot {
		select {
		case h.client.uploadSlots <- struct{}{}:
		case <-ctx.Done():
			return errUploadTimeout
		}
	}
	if !h.startUpload(needsSlot) && needsSlot {
		<-h.client.uploadSlots
	}
	return nil
}

// startUpload reports false if no segment is open. It requires h.operation.
func (h *Handle) startUpload(hasSlot bool) bool {
	file := h.file
	file.mutex.Lock()
	defer file.mutex.Unlock()
	uploaded, stripe := h.openSegment, h.streamedCount
	if uploaded == nil {
		return false
	}
	if h.closeSegment(); len(uploaded.data) == chunkref.MaxSize {
		h.streamedCount++
	}
	request, done := &protocol.WriteChunkRequest{Directory: h.state.Target().Location.Directory, Data: uploaded.data, Holder: h.client.terms.Epoch}, make(chan struct{})
	h.uploads = append(slices.DeleteFunc(h.uploads, isUploadDone), done)
	go func() {
		defer close(done)
		ref, err := h.writeChunk(request, stripe)
		if hasSlot {
			<-h.client.uploadSlots
		}
		file.mutex.Lock()
		defer file.mutex.Unlock()
		if h.recordFailure(err); err == nil {
			uploaded.ref = *ref
			h.client.heldChunks.Store(*ref, time.Duration(0))
		}
		delete(file.segments, &uploaded.ref)
		if err == nil && !uploaded.isShared && cap(uploaded.data) == chunkref.MaxSize {
			segmentBuffers.Put((*segmentBuffer)(uploaded.data[:chunkref.MaxSize]))
		}
		uploaded.data = nil // Extents keep the segment reachable through ref.
	}()
	return true
}

// writeChunk outlasts any timeout while h can still be saved, because the writes in request have returned.
func (h *Handle) writeChunk(request *protocol.WriteChunkRequest, stripe uint64) (*chunkref.Ref, error) {
	c := h.client
	for {
		ref, err := membership.CallShard(c.getContext(), c.router.Bulk(), c.spreadShard(request.GetShard(), stripe), mountrpc.WriteChunk, request)
		if !isOutcomeUnknown(err) || h.getFailure() != nil || h.writeLease.getActive().heldLock.Load() || clock.Sleep(c.ctx, retryDelay) != nil {
			return ref, err
		}
	}
}

func isUploadDone(done chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}

// awaitUploads requires h.operation.
func (h *Handle) awaitUploads(ctx context.Context) error {
	h.uploads = slices.DeleteFunc(h.uploads, isUploadDone)
	for _, done := range h.uploads {
		select {
		case <-done:
		case <-ctx.Done():
			return errUploadTimeout
		}
	}
	h.uploads, h.isStalled = nil, false
	return nil
}
