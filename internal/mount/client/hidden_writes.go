package client

import (
	"sync/atomic"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// Programs such as gzip and sed -i copy a file and then remove it. Their copy lacks the unsaved writes of
// other processes, which must therefore survive that removal. See journal/hidden-writes.md.

// recordHiddenWrites follows the read-only open of h. It requires file.mutex.
func (h *Handle) recordHiddenWrites() {
	for _, other := range h.file.handles {
		if other.state.HasWrites() && !other.state.IsVisible() && !other.state.IsConflicted() && !other.belongsTo(h.opener) {
			other.hasHiddenWrites = true
			h.client.incompleteReaders.getSlot(h.opener).Store(h)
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

// incompleteReaders holds the latest handle of a process from which writes were hidden, also after its close. It is direct-mapped.
type incompleteReaders [1021]atomic.Pointer[Handle]

func (r *incompleteReaders) getSlot(id process.Thread) *atomic.Pointer[Handle] {
	return &r[int(id)%len(r)]
}

// forgetIncompleteRead follows the open of h, which supersedes its opener's earlier read of the file.
func (h *Handle) forgetIncompleteRead() {
	slot := h.client.incompleteReaders.getSlot(h.opener)
	if reader := slot.Load(); reader != nil && reader.opener == h.opener && reader.GetFileRef().Inode == h.GetFileRef().Inode {
		slot.CompareAndSwap(reader, nil)
	}
}

// findIncompleteRead returns RemoveRequest.IncompleteRead for thread.
func (c *Client) findIncompleteRead(thread process.Thread) *protocol.ReadPosition {
	remover := thread.GetProcess()
	reader := c.incompleteReaders.getSlot(remover).Load()
	if reader == nil || reader.opener != remover {
		return nil
	}
	stat := reader.GetStat()
	return &protocol.ReadPosition{Inode: stat.Inode, Revision: stat.Revision, Size: stat.Size}
}
