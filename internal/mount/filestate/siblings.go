package filestate

import "slices"

// HasTruncatingSibling reports whether another handle of h's file has an unsaved truncation.
func (h *Handle) HasTruncatingSibling() bool {
	return slices.ContainsFunc(h.file.handles, func(other *Handle) bool { return other != h && other.isTruncated() })
}
