package filestate

// A *rewrite* lasts from an open with O_TRUNC until the first save of that handle. Every other change, apart from
// O_APPEND writes, is an *edit in place*. A program that edits in place relies on the other bytes of the file, so it
// must be told if its save does not reach the file.

// IsInRewrite reports whether the open of h had O_TRUNC, and h has not been saved since.
func (h *Handle) IsInRewrite() bool { return h.isInRewrite }

// FinishSaveCall follows a call that has asked for a save of h, even if h had nothing to publish. It ends a rewrite.
// With isLocked, the truncation of an empty file then counts as published too, like one that has removed bytes.
func (h *Handle) FinishSaveCall(isLocked bool) {
	if !h.IsDirty() {
		h.isInRewrite, h.isTouchSettled = false, h.isTouchSettled || isLocked
	}
}

// HasLostEdit reports whether an edit in place through h has lost to the save of another handle. That is permanent:
// h can still be read, but must not be changed.
func (h *Handle) HasLostEdit() bool { return h.hasLostEdit }
