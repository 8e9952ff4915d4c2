package filestate

// A *rewrite* lasts from an open with O_TRUNC until the first save of that handle. Every other change, apart from
// O_APPEND writes, is an *edit in place*. A program that edits in place relies on the other bytes of the file, so it
// must be told if its save does not reach the file.

// IsInRewrite reports whether the open of h had O_TRUNC, and h has not been saved since.
func (h *Handle) IsInRewrite() bool { return h.isInRewrite }

// EndRewrite follows a request to save h that has left it without changes.
func (h *Handle) EndRewrite() { h.isInRewrite = h.isInRewrite && h.IsDirty() }

// HasLostEdit reports whether an edit in place through h has lost to the save of another handle. That is permanent:
// h can still be read, but must not be changed.
func (h *Handle) HasLostEdit() bool { return h.hasLostEdit }
