package client

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// Programs such as gzip and sed -i copy a file and then remove it. Their copy lacks the unsaved writes of
// other processes, which must therefore survive that removal. See journal/hidden-writes.md.

// recordHiddenWrites follows the read-only open of h. It requires file.mutex.
func (h *Handle) recordHiddenWrites() {
	for _, other := range h.file.handles {
		if other.state.HasWrites() && !other.state.IsVisible() && !other.state.IsConflicted() && !other.belongsTo(h.opener) {
			other.hasHiddenWrites = true
		}
	}
}

// belongsTo reports whether the process id has opened h or has unsaved changes in it. It requires file.mutex.
func (h *Handle) belongsTo(id process.Thread) bool {
	return id == h.opener || h.isChangedBy(writer{id, noOwner})
}

// keepHiddenWrites precedes the removal or replacement of the file at location by thread.
func (c *Client) keepHiddenWrites(thread process.Thread, location model.Location) {
	c.keepSeparatedWrites(location)
	for _, handle := range c.listHandles(func(h *Handle) bool {
		return h.hasHiddenWrites && h.file.Ref.Location == location && !h.file.IsUnlinked
	}) {
		remover := thread.GetProcess()
		handle.file.mutex.Lock()
		if !handle.belongsTo(remover) {
			handle.state.MarkRotated()
		}
		handle.file.mutex.Unlock()
	}
}
