package client

import "slices"

// checkStream precedes a write of length bytes at offset. A sequential writer loses its race instead of continuing in an object write,
// or over another writer's bytes without a lock on the file. An export fills holes, so zeros count as one. It requires h.operation.
func (h *Handle) checkStream(offset uint64, length int) {
	h.file.mutex.Lock()
	isRace, replacesBytes := h.state.InspectStream(offset)
	needsBytes := replacesBytes && !isRace && !h.isOwnerLocking()
	h.file.mutex.Unlock()
	if needsBytes {
		replaced := make([]byte, length)
		isRace = h.peekContent(replaced, offset) != nil || slices.ContainsFunc(replaced, func(value byte) bool { return value != 0 })
	}
	if isRace {
		h.file.mutex.Lock()
		defer h.file.mutex.Unlock()
		h.state.SeparateStream()
	}
}
