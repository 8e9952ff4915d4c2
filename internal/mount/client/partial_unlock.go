package client

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// SQLite releases its locks in several calls, and omits the rest after an error. It does not close the descriptor while
// its process has another connection, so those locks would stay. See journal/lock-after-faults.md.

// canOmitUnlockError reports whether unlock leaves its owner another lock on the file, and saves only changes whose
// failure thread has already been told of. For a timeout that need only hold for the locked file: the unlock continues
// in the background, and the other files' own fsync or close reports theirs.
func (h *Handle) canOmitUnlockError(unlock model.Lock, thread process.Thread) (canOmitTimeout, canOmitFailure bool) {
	h.file.mutex.Lock()
	holder := h.file.findHolder(Owner(unlock.Owner), unlock.Flock)
	if holder == nil || holder.isCoveredBy(unlock) {
		h.file.mutex.Unlock()
		return false, false
	}
	// The oldest grant counts too, because the unlock can be the repetition of one whose range has already ended on this host.
	weakened := holder.listWeakened(model.Lock{End: model.LockEnd})
	h.file.mutex.Unlock()
	saved := slices.Concat(h.file.listHandles(holder.isWriterOf), []*Handle{h}, h.listSavedByUnlock(weakened))
	unreported := slices.DeleteFunc(saved, func(other *Handle) bool { return !other.hasUnreportedChanges(thread) })
	isSibling := func(other *Handle) bool { return other.file == h.file }
	return !slices.ContainsFunc(unreported, isSibling), len(unreported) == 0
}

// hasUnreportedChanges reports whether h has changes that are not known to be saved, and no call has failed for thread since the last of them.
func (h *Handle) hasUnreportedChanges(thread process.Thread) bool {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	return h.mayHaveUnsavedChanges() && (thread == 0 || h.informedThread != thread)
}

// mayHaveUnsavedChanges requires file.mutex.
func (h *Handle) mayHaveUnsavedChanges() bool {
	return h.state.IsDirty() || h.isSaving || omitCleanTimeout(h.state.Failure()) != nil ||
		len(h.overdueWriteBacks.delayed) > 0 || h.needsExport.Load()
}

// recordResult notes that thread gets err from a write, an fsync or a downgrade through h.
func (h *Handle) recordResult(thread process.Thread, err error) {
	if err != nil && thread != 0 {
		h.file.mutex.Lock()
		defer h.file.mutex.Unlock()
		h.informedThread = thread
	}
}
