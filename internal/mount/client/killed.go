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

func (h *Handle) interruptChangesOf(killed writer, mayShareMapping bool) {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	if h.isChangedBy(killed) || h.hasMappedStores && mayShareMapping || len(h.writers) == 0 && h.opener == killed.process {
		h.state.Interrupt()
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
	h.interruptIfOpenerKilled()
	for _, child := range h.opener.ListExitingChildren() {
		h.interruptIfKilled(child, writer{child, noOwner}, false)
	}
}
