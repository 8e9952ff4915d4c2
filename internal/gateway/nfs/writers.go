package nfs

// Write-only opens share a view because they can be appenders. If they overwrite instead, their host mixes their bytes
// in its cache, and no request says which of one user's descriptors has written or closed. These rules keep such a mix,
// and half of another user's edit, from being published.

// writers describes the OPENs for writing of one openState. The mutex of the openFile guards it.
type writers struct {
	// count includes closed descriptors, which Linux does not report while the user has another. unprovenCount has the
	// write-only ones since the last publication or lock.
	count, unprovenCount int
	// isCloseHidden and mayTruncate describe the last: no request will show its close, and it may share its O_TRUNC.
	isCloseHidden, mayTruncate bool
	// isOvertaken means that another user has overwritten bytes since the write-only open.
	isOvertaken bool
}

// recordWriter precedes the addition of the mode of call to o.
func (o *openState) recordWriter(call *openCall) {
	if !call.mode.hasWrite() {
		return
	}
	w := &o.writers
	o.view.usage.hasWriteOnlyOpen = o.view.usage.hasWriteOnlyOpen || call.mode == writeMode
	w.count, o.view.draft.hasUnmatchedResize = w.count+1, false
	w.isCloseHidden, w.mayTruncate = o.getStrongestMode() >= call.mode, call.mode == readWriteMode || call.isReopen
	if call.isExclusive {
		o.view.usage.exclusiveCreator = o
	} else if call.mode == writeMode && o.view.file != nil && o.view.file.GetStat().Revision == 0 {
		w.mayTruncate = w.mayTruncate || o.view.acceptsChild(call)
		o.view.usage.hasUncommittedChild = true
	}
	if call.isReclaim && o.view.isLog() { // It stands for any number of descriptors.
		w.count, w.isCloseHidden = w.count+1, true
	}
	if call.mode == writeMode && !call.isReopen {
		w.unprovenCount++
		w.isOvertaken = w.isOvertaken || o.view.isEditing() && o.view.draft.editor != nil && o.view.draft.editor != o
	}
}

// recordTouch follows a change of the time by uid, with which touch(1) shows that its open has no writes.
func (v *view) recordTouch(uid uint32) {
	for _, open := range v.opens {
		if open.uid == uid && open.writers.unprovenCount > 1 {
			open.writers.unprovenCount--
		}
	}
}

// resetWriters follows the grant of a lock, which orders the changes of v and makes the host drop its pages.
func (v *view) resetWriters() {
	for _, open := range v.opens {
		open.writers.unprovenCount, open.writers.isOvertaken = 0, false
	}
	v.usage.mayBeRewrite = false
}

// checkSharedTruncation refuses the O_TRUNC of a write-only open that shares its view. Linux closes that open and
// repeats it, and the repetition gets its own view.
func (c *client) checkSharedTruncation(open *openState) error {
	v, w := open.view, &open.writers
	isShared := w.count > 1 || open.mode.hasRead() || len(v.opens) > 1
	if !isShared || w.mayTruncate {
		return nil
	}
	w.count, w.unprovenCount = max(w.count-1, 1), max(w.unprovenCount-1, 0)
	v.usage.hasRefusedTruncation = true
	return c.refuseHandle(v.handle, 1)
}

// recordOverwrite follows a change by editor, which is nil without an open, of bytes that v had before its draft.
func (c *compound) recordOverwrite(v *view, editor *openState) {
	v.usage.hasOverwritten = !c.client.isLockedEditOfLog(v, editor)
	if editor == nil {
		return
	}
	mayHaveOtherAuthor := editor.writers.unprovenCount > 1 || editor.writers.isOvertaken
	// The writers of a file that has no revision yet count as appenders, like those of an empty one.
	mayHaveOtherAuthor = mayHaveOtherAuthor && v.file.GetStat().Revision > 0
	if mayHaveOtherAuthor && !editor.hasReadWriteOpen && !c.client.hasLockOf(editor.uid) {
		v.draft.isMixed = true
	}
	for _, other := range v.opens {
		other.writers.isOvertaken = other.writers.isOvertaken || other != editor && other.mode == writeMode
	}
	v.draft.editor = editor
}

// hasLockOf reports whether uid holds a lock on any file, which can order its writers.
func (c *client) hasLockOf(uid uint32) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, candidate := range c.states {
		if candidate.lockLease != nil && candidate.open.uid == uid {
			return true
		}
	}
	return false
}

// awaitsEditor reports whether the draft of v has the unfinished edit of another user than that of closed.
func (v *view) awaitsEditor(closed *openState) bool {
	editor := v.draft.editor
	return editor != nil && editor != closed && editor.mode.hasWrite() && v.isEditing() && !v.draft.isMixed
}
