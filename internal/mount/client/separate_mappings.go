package client

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// HasUnsavedStores reports whether the kernel has written back stores to a mapping of h since its last save.
func (h *Handle) HasUnsavedStores() bool {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	return h.hasMappedStores
}

// IsSavedAfter reports whether the opener of other has saved the file of h since the last save of other.
func (h *Handle) IsSavedAfter(other *Handle) bool {
	other.file.mutex.Lock()
	saveTime := other.saveTime
	other.file.mutex.Unlock()
	return len(h.file.listHandles(func(sibling *Handle) bool {
		return sibling.opener == other.opener && sibling.saveTime > saveTime
	})) > 0
}

// IsEditedUnderLock reports whether the process of thread or an ancestor holds an exclusive lock on a part of the file
// of h, or on all of any file.
func (h *Handle) IsEditedUnderLock(thread process.Thread) bool {
	ancestry := thread.ListAncestry()
	return len(h.client.listHandles(func(locked *Handle) bool {
		return slices.ContainsFunc(locked.file.holders, func(holder *lockHolder) bool {
			isRelated := slices.Contains(ancestry, holder.process) || slices.Contains(ancestry, holder.handle.opener)
			return isRelated && holder.hasExclusiveLock() &&
				(locked.file == h.file || holder.ranges[0].Start == 0 && holder.ranges[0].End == model.LockEnd)
		})
	})) > 0
}
