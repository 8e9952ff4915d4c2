package differential

import "slices"

// lockOwner is a process for POSIX locks, and otherwise a handle.
type lockOwner struct {
	process *process
	handle  *handle
	isFlock bool
}

// grant is what remains of one successful lock request.
type grant struct {
	owner        lockOwner
	file         *file
	cells        cells
	mode         lockMode
	thread, time int
	// firstTime is that of the oldest grant that this one replaced. isPartial means that it was for less than the file.
	firstTime int
	isPartial bool
	// renumberCount is that of the handle of the request.
	renumberCount int
	// descriptorOpener has opened that handle.
	descriptorOpener *process
	// used lists the writable handles that thread has used since time, and guarded adds those of the grants that this one
	// replaced.
	used, guarded []*handle
}

// mayHoldLock reports whether a process that has h also has any lock.
func (m *model) mayHoldLock(h *handle) bool {
	return m.hasProcess(func(user *process) bool {
		return (user == m.caller || user.hasHandle(h)) && slices.ContainsFunc(m.grants, func(held *grant) bool {
			return held.owner.process == user || m.threads[held.thread] == user || held.owner.handle == h ||
				user.hasHandle(held.owner.handle)
		})
	})
}

// findNewGrant returns the newest lock that the calling thread has taken since it opened or used the writable handle h.
func (m *model) findNewGrant(h *handle) *grant {
	for _, held := range slices.Backward(m.grants) {
		if h.isWritable() && held.thread == m.thread && held.time > h.openTime && !slices.Contains(held.used, h) {
			return held
		}
	}
	return nil
}

// useHandle advances a writable handle if the calling thread holds a lock that is newer than its last advance.
func (m *model) useHandle(h *handle) {
	if held := m.findNewGrant(h); held != nil {
		m.rejectIf(held.time < h.advanceTime && h.isStale()) // Does an advance that changed nothing count as the last one?
		if m.canFollowOtherLock(h) {
			m.advanceHandle(h)
		}
	}
	m.recordUse(h)
}

// reopenHandle is a use of h, because the kernel's permission check is the request of an fstat. A current handle that
// expects an empty file keeps its advance for the next use, after which it knows of what its relatives have saved.
func (m *model) reopenHandle(h *handle) {
	held := m.findNewGrant(h)
	switch {
	case held == nil:
	case h.expectsEmpty && !h.isStale():
		held.guarded = append(held.guarded, h)
	default:
		m.useHandle(h)
	}
}

func (m *model) recordUse(h *handle) {
	for _, held := range m.grants {
		if held.thread == m.thread && h.isWritable() {
			held.used, held.guarded = append(held.used, h), append(held.guarded, h)
		}
	}
}

func (m *model) requestLock(h *handle, o operation) (errno string) {
	requested := &grant{
		owner: lockOwner{process: m.caller}, file: h.file, cells: allCells << o.Offset, mode: o.Mode,
		thread: m.thread, time: m.time,
	}
	if o.Call == "flock" || o.Call == "ofd-setlk" {
		requested.owner = lockOwner{handle: h, isFlock: o.Call == "flock"}
	}
	if o.Length > 0 {
		requested.cells = makeCells(o.Offset, o.Length)
	}
	requested.firstTime, requested.isPartial = m.time, requested.cells != allCells
	requested.renumberCount, requested.descriptorOpener = h.renumberCount, h.opener
	m.requireOneNumber(h, requested.owner)
	isHolder := slices.ContainsFunc(m.grants, func(held *grant) bool {
		return held.file == h.file && held.owner == requested.owner
	})
	isWeakening := slices.ContainsFunc(m.grants, func(held *grant) bool {
		return held.isWeakenedBy(h, requested.owner, requested.cells, o.Mode)
	})
	for _, held := range m.grants {
		switch {
		case held.file != h.file || held.owner.isFlock != requested.owner.isFlock || held.cells&requested.cells == 0 ||
			o.Mode == unlocked:
		case held.owner == requested.owner:
			// Which thread holds a lock that two have taken?
			m.rejectIf(held.thread != m.thread && slices.ContainsFunc(m.grants, func(other *grant) bool {
				return (other == held || other.thread == m.thread) && slices.ContainsFunc(other.guarded, (*handle).isDirty)
			}))
			requested.firstTime = min(requested.firstTime, held.firstTime)
			if held.thread == m.thread {
				requested.guarded = append(requested.guarded, held.guarded...)
			}
		case max(held.mode, o.Mode) == exclusive:
			m.isInvalid = m.isInvalid || isHolder && o.Call == "flock" // flock(2) may drop the old lock when a conversion fails.
			m.rejectIf(isWeakening && o.Call != "getlk")               // Does a downgrade that fails save?
			return "EAGAIN"
		}
	}
	if o.Call == "getlk" {
		return ""
	}
	holdsNoLock := !m.mayHoldLock(h)
	if isWeakening {
		m.saveHandle(h)
	}
	m.weakenLocks(h, requested.owner, requested.cells, o.Mode)
	if o.Mode == unlocked {
		m.rejectIf(h.isDirty()) // Does an unlock of nothing publish?
		return ""
	}
	if h.conflictCopy != nil && holdsNoLock && !h.isRemovedByOtherHost() {
		if !h.hasLostEdit {
			m.saveHandle(h)
			m.isInvalid = m.isInvalid || m.hasFailed // The lock is not granted.
		}
		h.conflictCopy = nil
	}
	m.grants = append(m.grants, requested)
	for _, f := range m.allFiles {
		for _, other := range f.handles {
			other.hasLaterLock = other.hasLaterLock || other.opener == m.caller || m.caller.hasHandle(other)
		}
	}
	m.advanceReaders(h.file, isHolder)
	for _, other := range h.file.handles {
		if other == h || o.Call == "setlk" && other.opener == m.caller {
			if other.conflictCopy == nil || !isHolder {
				m.advanceHandle(other)
			}
			m.recordUse(other)
		} else if o.Call == "setlk" && m.caller.hasHandle(other) {
			m.rejectIf(other.isStale()) // Is a process that inherited a handle "its process"?
		}
	}
	return ""
}

// requireOneNumber rejects a call through h if owner has locked the file under what may be another st_ino. Each number
// has its own lock owners, and the rules do not say at which call a file gets one.
func (m *model) requireOneNumber(h *handle, owner lockOwner) {
	m.rejectIf(slices.ContainsFunc(m.grants, func(held *grant) bool {
		return held.file == h.file && held.owner == owner && held.renumberCount != h.renumberCount
	}))
}

func (g *grant) isWeakenedBy(h *handle, owner lockOwner, changed cells, mode lockMode) bool {
	return g.file == h.file && g.owner == owner && g.cells&changed != 0 && g.mode > mode
}

// isRewrittenBySurvivor reports whether the caller is killed while only other processes rewrite h.
func (m *model) isRewrittenBySurvivor(h *handle) bool {
	return m.caller.isKilled && h.isRewriting() && len(h.writers) > 0 && !slices.Contains(h.writers, m.caller)
}

// weakenLocks removes changed from the locks of owner on h's file. If that is an unlock or a downgrade
// to mode, it first saves the handles that those locks guard, and returns true.
func (m *model) weakenLocks(h *handle, owner lockOwner, changed cells, mode lockMode) (isWeakened bool) {
	m.requireOneNumber(h, owner)
	weakened := slices.DeleteFunc(slices.Clone(m.grants), func(held *grant) bool {
		return !held.isWeakenedBy(h, owner, changed, mode)
	})
	for _, held := range weakened {
		for _, other := range m.listGuardedRewrites(held) {
			m.rejectIf(other.isDirty() && other.hasSibling((*handle).isDirty)) // Which save comes first?
			m.rejectIf(!other.isDirty())                                       // Does it still expect an empty file?
			if !m.isRewrittenBySurvivor(other) {
				m.saveHandle(other)
			}
		}
		for _, other := range held.guarded {
			if other.file != h.file && !m.isSavedByUnlock(other, held) {
				continue
			}
			m.rejectIf(other.isDirty() && other.content == "") // An unlock publishes, but never an empty placeholder.
			// Whose unlock saves a handle that two holders have used?
			m.rejectIf(other != h && other.isDirty() && slices.ContainsFunc(m.grants, func(later *grant) bool {
				return other.file == h.file && later.thread != held.thread && slices.Contains(later.used, other)
			}))
			if !m.isRewrittenBySurvivor(other) && (other == h || len(other.writers) > 0) {
				m.saveHandle(other)
			}
		}
		for _, other := range h.file.handles {
			m.rejectIf(other.isCreator && !other.isWritable()) // Does an unlock publish a read-only create?
			if slices.Contains(other.writers, owner.process) {
				m.rejectIf(other.isDirty() && other.content == "")
				m.saveHandle(other)
			}
		}
	}
	for _, held := range m.grants {
		// Does an unlock save a handle of its file that the thread used only under another lock?
		isDirtySibling := func(other *handle) bool { return other.isDirty() && other.file == h.file }
		m.rejectIf(len(weakened) > 0 && held.thread == m.thread && slices.ContainsFunc(held.guarded, isDirtySibling))
		if held.file == h.file && held.owner == owner {
			held.cells &^= changed
		}
	}
	m.grants = slices.DeleteFunc(m.grants, func(held *grant) bool { return held.cells == 0 })
	return len(weakened) > 0
}
