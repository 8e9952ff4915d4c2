package client

import (
	"container/list"
	"slices"
	"sync"
	"sync/atomic"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// grant is one successful lock request. It lasts while any of its bytes is locked.
type grant struct {
	thread process.Thread
	lease  *lease
	// file is the locked file.
	file model.InodeID
	// sequence orders the grants of a host. firstSequence is that of the oldest grant that this one replaced.
	sequence, firstSequence uint64
	// recordLockFile is the locked file if the request was exclusive, and for less than the whole file. Otherwise it is 0.
	recordLockFile model.InodeID
	isExclusive    bool
	// holders has the locking process, and the opener of the description if other processes can inherit the lock.
	holders [2]process.Thread
	// previousRanges lists the parts of the request that its owner held in a lower mode or not at all.
	previousRanges []model.Lock
	// rangeCount is guarded by the mutex of the locked file.
	rangeCount int
	element    *list.Element
	// isClosed means that a last close has ended the lock for its program, and the unlock has not applied yet.
	isClosed  atomic.Bool
	isRemoved atomic.Bool
}

// guardTable records which handles each thread has used while it held a lock, since a lock on one
// file often guards another. Its mutex is taken last.
type guardTable struct {
	sequence atomic.Uint64

	mutex   sync.Mutex
	threads map[process.Thread]*threadGuards
}

type threadGuards struct {
	// Invariant: grants is not empty, and ordered by sequence.
	grants list.List
	// handles holds the sequence of the newest grant under which each handle was used.
	handles map[*Handle]uint64
}

// addGrant records lock, which thread has taken through handle. It requires the mutex of that file.
func (t *guardTable) addGrant(thread process.Thread, held *lease, handle *Handle, lock model.Lock) *grant {
	inode := handle.file.Ref.Inode
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.threads == nil {
		t.threads = map[process.Thread]*threadGuards{}
	}
	if t.threads[thread] == nil {
		t.threads[thread] = &threadGuards{handles: map[*Handle]uint64{}}
	}
	sequence := t.sequence.Add(1)
	added := &grant{thread: thread, lease: held, file: inode, sequence: sequence, firstSequence: sequence}
	added.isExclusive, added.holders[0] = lock.Mode == model.LockExclusive, process.Thread(lock.PID)
	if lock.Flock && !handle.IsShared() { // A shell passes its descriptor to flock(1).
		added.holders[1] = handle.opener
	}
	if added.isExclusive && !lock.IsEntire(model.LockExclusive) {
		added.recordLockFile = inode
	}
	added.element = t.threads[thread].grants.PushBack(added)
	return added
}

func (t *guardTable) hasGrant(thread process.Thread) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.threads[thread] != nil
}

func (t *guardTable) removeGrant(removed *grant) {
	removed.isRemoved.Store(true)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if guards := t.threads[removed.thread]; guards != nil {
		if guards.grants.Remove(removed.element); guards.grants.Len() == 0 {
			delete(t.threads, removed.thread)
		}
	}
}

// findNewGrant returns the newest grant that thread holds, or nil if it has used handle since.
func (t *guardTable) findNewGrant(thread process.Thread, handle *Handle) *grant {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	guards := t.threads[thread]
	if guards == nil {
		return nil
	}
	newest := guards.grants.Back().Value.(*grant)
	for newest.isClosed.Load() && newest.element.Prev() != nil {
		newest = newest.element.Prev().Value.(*grant)
	}
	if newest.lease.isFenced() {
		delete(t.threads, thread)
	} else if !newest.isClosed.Load() && guards.handles[handle] < newest.sequence {
		return newest
	}
	return nil
}

// HasNewGrant reports whether the next Use by thread can advance h.
func (h *Handle) HasNewGrant(thread process.Thread) bool {
	return h.client.guards.findNewGrant(thread, h) != nil
}

func (t *guardTable) recordUse(held *grant, handle *Handle) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if guards := t.threads[held.thread]; guards != nil {
		guards.handles[handle] = max(guards.handles[handle], held.sequence)
		handle.addLockFile(held.file)
	}
}

// listGuarded returns the handles that thread has used under the grant with sequence or a newer one.
func (t *guardTable) listGuarded(thread process.Thread, sequence uint64) (guarded []*Handle) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if guards := t.threads[thread]; guards != nil {
		for handle, useSequence := range guards.handles {
			if useSequence >= sequence {
				guarded = append(guarded, handle)
			}
		}
	}
	return guarded
}

func (t *guardTable) isGuarded(handle *Handle) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, guards := range t.threads {
		if guards.handles[handle] != 0 {
			return true
		}
	}
	return false
}

// listRecordLockFiles returns each recordLockFile among the latest maxInspectedGrantCount grants of the threads that have used handle.
func (t *guardTable) listRecordLockFiles(handle *Handle) (files []model.InodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, guards := range t.threads {
		if guards.handles[handle] == 0 {
			continue
		}
		for held := range guards.visitLatestGrants {
			if file := held.recordLockFile; file != 0 && !slices.Contains(files, file) {
				files = append(files, file)
			}
		}
	}
	return files
}

func (t *guardTable) removeHandle(handle *Handle) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, guards := range t.threads {
		delete(guards.handles, handle)
	}
}
