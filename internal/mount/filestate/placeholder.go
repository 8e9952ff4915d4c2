package filestate

// IsPlaceholder reports whether h has created or emptied the file, and then only set a size, so that its content is all zeros.
func (h *Handle) IsPlaceholder() bool {
	return h.phase == Resized && h.retained == 0 && !h.IsLocal() && (h.isTruncated() || h.IsVisible())
}
