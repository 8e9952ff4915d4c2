package client

import "slices"

// checkStream precedes a write of length bytes at offset. A sequential writer returns to its own content instead of continuing in an object write,
// or over another writer's bytes without a lock on the file. An export fills holes, so zeros count as one. It requires h.operation.
func (h *Handle) checkStream(offset uint64, length int) {
	h.file.mutex.Lock()
	continues, isRace := h.state.ContinuesAdvancedStream(offset)
	needsBytes := continues && !isRace && offset < h.state.Size() && !h.isOwnerLocking()
	h.file.mutex.Unlock()
	if needsBytes {
		replaced := make([]byte, length)
		isRace = h.peekContent(replaced, offset) != nil || slices.ContainsFunc(replaced, func(value byte) bool { return value != 0 })
	}
	if isRace {
		h.file.mutex.Lock()
		defer h.file.mutex.Unlock()
		h.state.RestoreStream(offset)
	}
}
