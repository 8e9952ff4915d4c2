package client

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/mount/process"
)

// GetLockRegistry returns the registry that c fills, and whose lost locks it enforces. The caller opens it.
func (c *Client) GetLockRegistry() *process.LockRegistry { return &c.lockRegistry }

// updateRegistry follows a change of the locks of f, or of its exclusive name. It requires f.mutex.
func (f *file) updateRegistry() {
	for _, holder := range f.holders {
		if len(holder.ranges) > 0 && holder.handle.referenceCount > 0 {
			holder.handle.setRegistered(true)
		}
	}
	for _, h := range f.handles {
		h.setRegistered(h == f.exclusiveCreator || h.registration != 0 && (h.lostLease != nil || h.state.Failure() != nil ||
			slices.ContainsFunc(f.holders, func(holder *lockHolder) bool { return holder.handle == h && len(holder.ranges) > 0 })))
	}
}

func (h *Handle) setRegistered(isRegistered bool) {
	switch registry := &h.client.lockRegistry; {
	case isRegistered && h.registration == 0:
		h.registration = registry.Add(process.Family{Opener: h.opener, Inode: uint64(h.file.Ref.Inode), OpenTime: h.openTime})
	case !isRegistered && h.registration != 0:
		registry.Remove(h.registration)
		h.registration = 0
	}
}
