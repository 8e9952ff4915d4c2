package client

// ReadLastByte returns the byte before size. Unlike ReadAt, it does not record that h's user has seen the content.
func (h *Handle) ReadLastByte(size uint64) (value byte, exists bool) {
	h.file.mutex.Lock()
	extents, currentSize := h.state.Content()
	parts, reader := h.file.resolveSegments(extents.Clip(size-1, size)), blockReader{client: h.client, file: h.state.Target()}
	h.file.mutex.Unlock()
	var last [1]byte
	if reader.copyParts(last[:], size-1, parts) != nil { // Only ReadAt finds extents that have moved.
		byteCount, _ := h.ReadAt(last[:], size-1)
		return last[0], byteCount == 1
	}
	return last[0], size <= currentSize
}
