package client

import "duplexfs.dev/duplexfs/internal/mount/process"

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
		handle.file.mutex.Lock()
		if handle.isChangedBy(killed) || len(handle.writers) == 0 && handle.opener == killed.process {
			handle.state.Interrupt()
		}
		handle.file.mutex.Unlock()
	}
}

// interruptIfOpenerKilled covers a mapping whose descriptor is closed, which ends without a Flush.
func (h *Handle) interruptIfOpenerKilled() {
	h.interruptIfKilled(h.opener, writer{process: h.opener}, false)
}
