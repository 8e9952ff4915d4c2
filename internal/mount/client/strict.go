package client

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// awaitOwnExport waits until the bucket has the saves of h, if h.needsExport is set. It requires h.operation.
func (h *Handle) awaitOwnExport(ctx context.Context) error {
	if !h.needsExport.Load() {
		return nil
	}
	h.file.mutex.Lock()
	target := h.state.Target()
	h.file.mutex.Unlock()
	err := h.client.awaitExport(ctx, target)
	h.needsExport.Store(err != nil)
	return err
}

// checkRemovedDirectory compares the directory at location, if there is one, with the bucket under strict consistency.
// So the call that removes it knows whether it is empty.
func (c *Client) checkRemovedDirectory(location model.Location) error {
	if !c.config.Strict {
		return nil
	}
	reply, err := c.sendLookup(c.getContext(), &protocol.LookupRequest{Location: location}, false)
	if err == nil && reply.Found && reply.Snapshot.Stat.Kind == model.KindDirectory {
		_, err = c.ReadDirectory(&protocol.ReadDirectoryRequest{Directory: reply.Snapshot.Stat.Inode, Limit: 1})
	}
	return ignoreGone(err)
}
