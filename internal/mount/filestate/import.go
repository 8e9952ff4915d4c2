package filestate

// ShowsBase reports whether a read of [start, end) returns a byte of a revision of the file, or shows that it is empty.
func (h *Handle) ShowsBase(start, end uint64) bool {
	if h.conflictCopy != nil || h.base.Stat.Size == 0 {
		return h.conflictCopy == nil && h.phase == Clean
	}
	if end = min(end, h.retained); start >= end {
		return false
	}
	writtenBytes := uint64(0)
	for _, extent := range h.extents.Clip(start, end) {
		if extent.Revision == unsavedRevision {
			writtenBytes += extent.Length
		}
	}
	return writtenBytes < end-start
}

// IsOwnExtension reports whether h has itself added all the bytes from start on.
func (h *Handle) IsOwnExtension(start uint64) bool { return start > 0 && start >= h.ownBytesStart }
