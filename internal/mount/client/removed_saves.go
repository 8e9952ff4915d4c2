package client

import (
	"context"
	"errors"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// The handles of a file that this host has removed go on sharing it, as on a local disk. That ends with the last close,
// and only the remover is known to expect it. So each save with writes of another process also becomes a retained copy.

// recordRemover precedes an unlink of location by thread, or a rename over it.
func (c *Client) recordRemover(thread process.Thread, location model.Location) {
	stat := c.lookups.findLookup(location)
	if stat == nil {
		return
	}
	file := c.findFile(stat.Inode)
	if file == nil {
		return
	}
	remover := thread.GetProcess()
	file.mutex.Lock()
	defer file.mutex.Unlock()
	file.remover = remover
	for _, handle := range file.handles {
		// Through another open, the remover can have copied the file without its own unsaved writes.
		handle.state.SetWrittenByRemover(handle.getSoleWriter() == remover && !handle.hadOtherOpen)
	}
}

// recordWriterAfterRemoval precedes a change of h by the process changer. It requires file.mutex.
func (h *Handle) recordWriterAfterRemoval(changer process.Thread) {
	if changer != h.file.remover || !h.state.HasWrites() {
		h.state.SetWrittenByRemover(changer == h.file.remover)
	}
}

// saveRemovedFile saves h if this host has removed its file. It requires h.operation.
func (h *Handle) saveRemovedFile(ctx context.Context) error {
	h.file.mutex.Lock()
	request, isRemoved := h.state.NewRetentionRequest(), h.state.IsLocal() && !h.isSaving
	if request != nil {
		request.Writes = h.file.resolveSegments(request.Writes)
	}
	h.file.mutex.Unlock()
	if !isRemoved {
		return nil
	}
	if request != nil {
		err := h.retainSave(ctx, request)
		if err != nil {
			return err
		}
	}
	h.saveLocally()
	return nil
}

func (h *Handle) retainSave(ctx context.Context, request *protocol.SaveRequest) error {
	request.User = h.user
	if request.Writes.CountInlineBytes() > h.client.buffers.getInlineLimit() {
		err := h.storeInlineWrites(request)
		if err != nil {
			return err
		}
	}
	err := h.sendRetention(ctx, request)
	if !status.Is(err, status.Stale) && !status.Is(err, status.PermissionDenied) {
		return err
	}
	// The directory is gone, or has left the host's prefix. It no longer protects the content.
	_, root, err := h.client.ResolveRoot(true)
	if err != nil {
		return err
	}
	request.File.Location.Directory, request.LacksDirectory = root.Inode, true
	request.BaseSnapshot.Stat.Attributes.Mode = 0o600
	return h.sendRetention(ctx, request)
}

// sendRetention can make a second copy after a timeout, when the program repeats its save.
func (h *Handle) sendRetention(ctx context.Context, request *protocol.SaveRequest) error {
	held, err := h.authorizeSave(ctx, request)
	if err != nil {
		return err
	}
	_, err = mutate(withCallers(ctx, h.listChangers()...), h.client, held, mountrpc.Save, request, &request.ID)
	if held.canRetry(err) {
		return h.sendRetention(ctx, request)
	}
	if errors.Is(err, errLockLost) {
		h.failFencedSave(request)
	}
	return err
}

// storeInlineWrites moves the inline bytes of request to chunks.
func (h *Handle) storeInlineWrites(request *protocol.SaveRequest) error {
	upload := &protocol.WriteChunkRequest{Directory: request.File.Location.Directory, Holder: h.client.terms.Epoch}
	chunk := &chunkref.Ref{}
	storeChunk := func() error {
		stored, err := h.writeChunk(upload, 0)
		if err != nil {
			return err
		}
		*chunk = *stored
		h.client.heldChunks.Store(*stored, clock.Now()+h.client.config.Timeout)
		upload.Data, chunk = nil, &chunkref.Ref{}
		return nil
	}
	for index := range request.Writes {
		write := &request.Writes[index]
		if len(upload.Data)+len(write.Data) > chunkref.MaxSize {
			err := storeChunk()
			if err != nil {
				return err
			}
		}
		if len(write.Data) > 0 {
			write.Chunk, write.SourceOffset = chunk, uint64(len(upload.Data))
			upload.Data, write.Data = append(upload.Data, write.Data...), nil
		}
	}
	return storeChunk()
}
