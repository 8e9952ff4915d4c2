package client

import (
	"errors"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

var errNameSeparated = errors.New("an object write or delete has separated a hard link, and the name that this descriptor opened no longer has its file: open it again")

// checkSeparation returns the error of a lock that was granted at stat, and would exclude no user of the name
// that h opened. The caller undoes the grant. See journal/locked-hard-link.md.
func (h *Handle) checkSeparation(stat *model.Stat) error {
	if stat.SeparationCount <= h.separationCount.Load() {
		return nil
	}
	err := h.checkName(h.openLocation, errNameSeparated)
	if err == nil {
		h.separationCount.Store(stat.SeparationCount)
	}
	return err
}

// checkName returns mismatch unless location has the file of h.
func (h *Handle) checkName(location model.Location, mismatch error) error {
	current, err := h.client.LookupName(location)
	if isGone(err) || err == nil && current.Inode != h.GetFileRef().Inode {
		return mismatch
	}
	return err
}

// describeOpenName lets the gateway detect that request races with the separation of the name that h opened. It requires file.mutex.
func (h *Handle) describeOpenName(request *protocol.SaveRequest) {
	if request.File.Inode == h.file.Ref.Inode && h.openLocation.Name != "" {
		request.OpenLocation, request.SeparationCount = new(h.openLocation), h.separationCount.Load()
	}
}

// keepSeparatedWrites precedes the removal of the name at location. The saves of a handle whose own name was separated from that file must survive it.
func (c *Client) keepSeparatedWrites(location model.Location) {
	for _, handle := range c.listHandles(func(h *Handle) bool {
		return h.file.Newest.SeparationCount > h.separationCount.Load() && h.file.Ref.Location == location && h.openLocation != location && h.state.IsWritable()
	}) {
		handle.file.mutex.Lock()
		handle.state.MarkSeparated()
		handle.file.mutex.Unlock()
	}
}
