package client

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/mount/filestate"
)

// checkStream precedes a write of length bytes at offset. A sequential writer loses its race instead of continuing in an object write,
// or over another writer's bytes without a lock on the file. An export fills holes, so zeros count as one. It requires h.operation.
func (h *Handle) checkStream(offset uint64, length int) {
	h.file.mutex.Lock()
	isRace, replacesBytes := h.state.InspectStream(offset, h.getWriteLock())
	h.file.mutex.Unlock()
	if replacesBytes && !isRace {
		replaced := make([]byte, length)
		isRace = h.peekContent(replaced, offset) != nil || slices.ContainsFunc(replaced, func(value byte) bool { return value != 0 })
	}
	if isRace {
		h.file.mutex.Lock()
		defer h.file.mutex.Unlock()
		h.state.SeparateStream()
	}
}

// getWriteLock requires file.mutex.
func (h *Handle) getWriteLock() filestate.WriteLock {
	switch {
	case h.isOwnerLocking():
		return filestate.LockOnFile
	case h.client.guards.isGuarded(h):
		return filestate.LockOnOtherFile
	}
	return filestate.NoLock
}
