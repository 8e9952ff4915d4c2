package client

import (
	"cmp"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/filestate"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// A lock on one file often guards another. Its unlock saves that other file only if the lock covers all unsaved
// writes, and each save names the lock files of its writers, so that readers under the same lock can follow it.

const (
	// maxWritingThreadCount bounds the threads that one handle tracks between two saves. Beyond it, no unlock of
	// another file saves the handle.
	maxWritingThreadCount = 1024
	// maxInspectedGrantCount bounds the grants of one thread that a call inspects, newest first.
	maxInspectedGrantCount = 256
)

// unsavedOrigins says under which locks the unsaved changes of a handle were made. It is guarded by file.mutex.
type unsavedOrigins struct {
	// sequenceByThread holds the newest lock grant before each thread's first change. Thread 0 stands for mapped stores.
	sequenceByThread map[process.Thread]uint64
	// guardFiles is the result of listGuardFiles when each writing process made its first change.
	guardFiles []model.InodeID
}

// recordOrigin precedes a change by thread, which belongs to the process changer. It requires file.mutex, and
// precedes the update of h.writers.
func (h *Handle) recordOrigin(thread, changer process.Thread) {
	origins := &h.origins
	if origins.sequenceByThread == nil || !h.state.IsDirty() {
		*origins = unsavedOrigins{map[process.Thread]uint64{}, h.listGuardFiles(changer)}
	} else if !h.isChangedBy(writer{changer, noOwner}) {
		origins.guardFiles = intersectFiles(origins.guardFiles, h.listGuardFiles(changer))
	}
	_, isKnown := origins.sequenceByThread[thread]
	if !isKnown && len(origins.sequenceByThread) <= maxWritingThreadCount {
		origins.sequenceByThread[thread] = h.client.guards.sequence.Load()
	}
}

func intersectFiles(files, others []model.InodeID) []model.InodeID {
	return slices.DeleteFunc(files, func(file model.InodeID) bool { return !slices.Contains(others, file) })
}

// listSavedByUnlock returns the handles that the end of the grants in weakened saves. weakened is a result of
// listWeakened for the file of h.
func (h *Handle) listSavedByUnlock(weakened map[process.Thread]uint64) (saved []*Handle) {
	lockFile := h.GetFileRef().Inode
	for thread, sequence := range weakened {
		for _, used := range h.client.guards.listGuarded(thread, sequence) {
			if used.file == h.file || used.isWrittenUnder(lockFile, thread, sequence) {
				saved = append(saved, used)
			}
		}
	}
	return saved
}

// isWrittenUnder reports whether locker has made all unsaved changes of h after the grant with sequence, which is a
// lock on lockFile. Threads that hold exclusive locks on parts of lockFile count as one, since each of them must find
// its record saved after its unlock.
func (h *Handle) isWrittenUnder(lockFile model.InodeID, locker process.Thread, sequence uint64) bool {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	switch {
	case h.isClosing(), h.state.Phase() == filestate.Appended: // Their save needs no unlock.
		return true
	case h.state.IsInRewrite(), len(h.origins.sequenceByThread) > maxWritingThreadCount:
		return false
	}
	for thread, changeSequence := range h.origins.sequenceByThread {
		isLockers := (thread == locker || thread == 0) && changeSequence >= sequence
		if !isLockers && !h.client.guards.hasRecordLockSince(h, thread, lockFile, changeSequence) {
			return false
		}
	}
	return true
}

// hasRecordLockSince reports whether thread has held an exclusive lock on a part of lockFile since the grant with
// sequence. A thread of 0 matches each that has used handle.
func (t *guardTable) hasRecordLockSince(
	handle *Handle, thread process.Thread, lockFile model.InodeID, sequence uint64,
) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for locker, guards := range t.threads {
		if locker != thread && (thread != 0 || guards.handles[handle] == 0) {
			continue
		}
		for held := range guards.visitLatestGrants {
			if held.recordLockFile == lockFile && held.firstSequence <= sequence {
				return true
			}
		}
	}
	return false
}

// visitLatestGrants is an iterator over up to maxInspectedGrantCount grants, newest first.
func (g *threadGuards) visitLatestGrants(visit func(*grant) bool) {
	element := g.grants.Back()
	for count := 0; count < maxInspectedGrantCount && element != nil && visit(element.Value.(*grant)); count++ {
		element = element.Prev()
	}
}

// listGuardFiles returns the other files on which the process changer or an ancestor holds an exclusive lock, newest
// lock first. It requires file.mutex.
func (h *Handle) listGuardFiles(changer process.Thread) (files []model.InodeID) {
	for _, held := range h.client.guards.listExclusiveGrants(h.file.Ref.Inode) {
		if slices.Contains(files, held.file) {
			continue
		}
		isOwn := slices.Contains(held.holders[:], changer)
		if !isOwn && (len(h.changerAncestry) == 0 || h.changerAncestry[0] != changer) {
			h.changerAncestry = changer.ListAncestry()
		}
		isHolder := func(member process.Thread) bool { return slices.Contains(held.holders[:], member) }
		if isOwn || slices.ContainsFunc(h.changerAncestry, isHolder) ||
			slices.ContainsFunc(held.holders[:], changer.IsMarkedBy) { // A daemon outlives the parent that has locked.
			files = append(files, held.file)
		}
	}
	return files
}

// listExclusiveGrants returns the latest exclusive grants of all threads on files other than excluded, newest first.
func (t *guardTable) listExclusiveGrants(excluded model.InodeID) (grants []*grant) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, guards := range t.threads {
		for held := range guards.visitLatestGrants {
			if held.isExclusive && held.file != excluded && !held.lease.isFenced() {
				grants = append(grants, held)
			}
		}
	}
	slices.SortFunc(grants, func(left, right *grant) int { return cmp.Compare(right.sequence, left.sequence) })
	return grants
}

// describeGuards returns SaveRequest.GuardFiles. An edit also counts as guarded by a lock that has ended since its
// writes. It requires file.mutex.
func (h *Handle) describeGuards() []model.InodeID {
	changers := []process.Thread{h.opener}
	if len(h.writers) > 0 {
		changers = nil
	}
	for _, changer := range h.writers {
		changers = append(changers, changer.process)
	}
	files := h.listGuardFiles(changers[0])
	for _, changer := range changers[1:] {
		files = intersectFiles(files, h.listGuardFiles(changer))
	}
	for _, file := range h.origins.guardFiles {
		if !h.state.IsInRewrite() && !slices.Contains(files, file) {
			files = append(files, file)
		}
	}
	return files[:min(len(files), model.MaxGuardCount)]
}
