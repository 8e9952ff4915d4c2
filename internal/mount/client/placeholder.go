package client

import "duplexfs.dev/duplexfs/internal/mount/process"

// isMappedPlaceholder reports whether closer has set the size of h in order to fill it through a mapping, which
// keeps h open. Like a bare create, such a close must not publish the zeros. See journal/progress-of-a-mapping.md.
func (h *Handle) isMappedPlaceholder(closer process.Thread) bool {
	h.file.mutex.Lock()
	isPlaceholder, inode := h.state.IsPlaceholder() && h.closeFailure == noCloseFailure, h.file.Ref.Inode
	h.file.mutex.Unlock()
	return isPlaceholder && !h.client.config.Strict && !closer.MayLackMapping(uint64(inode))
}
