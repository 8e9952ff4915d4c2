package client

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// A page that one thread has faulted in serves all threads and forks without a request, so the mount would
// miss the first use by another thread under its lock. See journal/page-filled-by-another-thread.md.

const maxLockFileCount = 256

// UsePages is Use for a READ of thread that fills the page cache. It also counts as a use by each
// thread that can reach those pages, and has locked a file under whose lock h was used before.
// isDirect describes the description of the READ. If it is false, read calls fill pages too.
func (h *Handle) UsePages(thread process.Thread, isDirect bool) error {
	if !isDirect && h.state.IsWritable() && h.HasNewGrant(thread) {
		h.hasPageUser.Store(true)
	}
	if err := h.Use(thread); err != nil || !h.state.IsWritable() {
		return err
	}
	for _, locker := range h.client.guards.listExpectedUsers(h) {
		if id := locker.GetProcess(); (id == h.opener || h.client.mappers.isWatching(id, h)) && (isDirect || h.mayUsePagesFirst(locker)) {
			if err := h.Use(locker); err != nil {
				return err
			}
		}
	}
	return nil
}

// mayUsePagesFirst reports whether the first use of h by locker may need no request. A read call always begins with a GETATTR.
func (h *Handle) mayUsePagesFirst(locker process.Thread) bool {
	return h.hasPageUser.Load() || locker.MayHaveMapping(h.inodeNumber)
}

// addLockFile requires the mutex of the guardTable.
func (h *Handle) addLockFile(file model.InodeID) {
	if !slices.Contains(h.lockFiles, file) {
		h.lockFiles = append(h.lockFiles[max(0, len(h.lockFiles)+1-maxLockFileCount):], file)
	}
}

// listExpectedUsers returns the threads that have not used handle under their newest grant, if that is on one of its lockFiles.
func (t *guardTable) listExpectedUsers(handle *Handle) (threads []process.Thread) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for thread, guards := range t.threads {
		if newest := guards.grants.Back().Value.(*grant); guards.handles[handle] < newest.sequence && slices.Contains(handle.lockFiles, newest.file) {
			threads = append(threads, thread)
		}
	}
	return threads
}
