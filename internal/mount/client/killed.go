package client

import "duplexfs.dev/duplexfs/internal/mount/process"

// noOwner matches no writer, unlike UnknownOwner.
const noOwner = ^Owner(0)

// interruptIfKilled keeps the unsaved changes of a killed process from replacing the file. With
// isUnlocking it covers all files, because an unlock saves handles that the process has yet to close.
func (h *Handle) interruptIfKilled(thread process.Thread, killed writer, isUnlocking bool) {
	if !thread.IsKilled() {
		return
	}
	handles := []*Handle{h}
	if isUnlocking {
		handles = h.client.listHandles(func(other *Handle) bool { return other.state.IsDirty() })
	}
	for _, handle := range handles {
		handle.interruptChangesOf(killed, killed.process.IsForkOf(handle.opener))
	}
}

// interruptIfWriterKilled precedes each save. Another process can ask for one between a kill and the Flush that results.
func (h *Handle) interruptIfWriterKilled() {
	h.file.mutex.Lock()
	isRewriting := h.state.IsRewriting()
	h.file.mutex.Unlock()
	if !isRewriting {
		return
	}
	for _, changer := range h.listChangers() {
		if changer.HasFatalSignal() {
			h.interruptChangesOf(writer{changer, noOwner}, false)
		}
	}
}

// recordCloser precedes a close of h by thread, which can end locks. posixHolder is the closer's, or nil.
func (h *Handle) recordCloser(thread process.Thread, posixHolder *lockHolder) {
	var killed process.Thread
	if thread.IsKilled() {
		killed = thread.GetProcess()
	}
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	if h.killedCloser = killed; posixHolder != nil {
		posixHolder.killedCloser = killed
	}
}

// isRewrittenBySurvivor reports whether killed is not 0, and only other processes rewrite h. No program has finished
// that rewrite, and its writers can be killed next, so the unlock at the exit must not save it. It requires file.mutex.
func (h *Handle) isRewrittenBySurvivor(killed process.Thread) bool {
	return killed != 0 && h.referenceCount > 0 && !h.isSaving && h.state.IsRewriting() && !h.state.IsInterrupted() &&
		len(h.writers) > 0 && !h.isChangedBy(writer{killed, noOwner})
}

func (h *Handle) interruptChangesOf(killed writer, mayShareMapping bool) {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	if h.hasOtherUsers() {
		return
	}
	if h.isChangedBy(killed) || h.hasMappedStores && mayShareMapping || len(h.writers) == 0 && h.opener == killed.process {
		h.state.Interrupt()
	}
	if len(h.overdueWriteBacks.delayed) > 0 && (mayShareMapping || h.opener == killed.process) {
		h.overdueWriteBacks.isInterrupted = true
	}
}

// interruptIfOpenerKilled covers a mapping whose descriptor is closed, which ends without a Flush.
func (h *Handle) interruptIfOpenerKilled() {
	h.interruptIfKilled(h.opener, writer{process: h.opener}, false)
	h.interruptIfMapperKilled()
}

// finishWriteBack follows a write-back, which the exit of any process with the mapping waits for. The
// kernel does not say whose stores it carries, so they count as those of each fork of the opener.
func (h *Handle) finishWriteBack() {
	h.file.mutex.Lock()
	h.hasMappedStores = h.state.IsDirty()
	h.file.mutex.Unlock()
	h.startForkSearch()
	h.interruptIfOpenerKilled()
	for _, child := range h.opener.ListExitingChildren() {
		h.interruptIfKilled(child, writer{child, noOwner}, false)
	}
}
