package differential

import (
	"slices"
	"strings"
)

// This file has the rules by which a lock on one file advances and saves the handles of another.

// change is one write or resize.
type change struct {
	thread, time int
	// hadLock means that thread held a lock on any file.
	hadLock bool
}

// guards describes the exclusive locks on other files under which a revision was made.
type guards struct {
	// certain lists the files on which the writer itself has held one at each change and at the save.
	certain []*file
	// possible lists those on which any process of its host has held one at any of those times.
	possible []*file
	isKnown  bool
}

// recordGuards precedes each change and the save of h.
func (m *model) recordGuards(h *handle) {
	var held []*file
	for _, granted := range m.grants {
		locker := m.threads[granted.thread]
		if granted.mode == exclusive && (locker == nil || locker.host == m.caller.host) {
			h.guards.possible = append(h.guards.possible, granted.file)
		}
		if granted.mode == exclusive && locker == m.caller {
			held = append(held, granted.file)
		}
	}
	if h.guards.isKnown {
		held = slices.DeleteFunc(held, func(locked *file) bool { return !slices.Contains(h.guards.certain, locked) })
	}
	h.guards.certain, h.guards.isKnown = held, true
}

func (m *model) recordChange(h *handle) {
	hadLock := slices.ContainsFunc(m.grants, func(held *grant) bool { return held.thread == m.thread })
	h.changes, h.truncator = append(h.changes, change{m.thread, m.time, hadLock}), nil
	m.rejectIf(h.wasTruncatedAway && h.openTime < m.time) // Which of its earlier writes does the conflict copy have?
	m.recordGuards(h)
}

// isGuardedBy reports whether each of revisions was made under a lock on one of lockFiles.
func (m *model) isGuardedBy(revisions []revision, lockFiles []*file) bool {
	isUnder := func(listFiles func(guards) []*file) bool {
		return slices.ContainsFunc(lockFiles, func(locked *file) bool {
			return !slices.ContainsFunc(revisions, func(saved revision) bool {
				return !slices.Contains(listFiles(saved.guards), locked)
			})
		})
	}
	isCertain := isUnder(func(saved guards) []*file { return saved.certain })
	m.rejectIf(!isCertain && isUnder(func(saved guards) []*file { return saved.possible })) // Was the lock inherited?
	return isCertain
}

// canFollowOtherLock reports whether a use of the writable handle h under the calling thread's locks advances it.
func (m *model) canFollowOtherLock(h *handle) bool {
	var lockFiles []*file
	for _, held := range m.grants {
		if held.thread == m.thread {
			lockFiles = append(lockFiles, held.file)
		}
	}
	rewrites := slices.DeleteFunc(slices.Clone(h.file.revisions[h.base+1:]), func(saved revision) bool {
		return !saved.isRewrite
	})
	switch {
	case slices.Contains(lockFiles, h.file), !h.isStale():
		return true
	case h.isInRewrite:
		m.rejectIf(h.isUnknown || h.isLagging)
		return false
	case !h.hasRead || len(rewrites) == 0:
		m.rejectIf(h.hasRead && h.isUnknown) // Which revision has it read?
		return true
	}
	// Does a rewrite that keeps every byte append? Does a removed file record its locks?
	m.rejectIf(strings.HasPrefix(h.file.getNewestContent(), h.getBaseContent()) || h.file.remover != nil)
	m.rejectIf(h.isUnknown || h.isLagging || h.conflictCopy != nil || h.content == "")
	return m.isGuardedBy(rewrites, lockFiles)
}

// listEditsAfter returns the revisions after base that change a byte.
func (f *file) listEditsAfter(base int) (edits []revision) {
	for index, saved := range f.revisions[base+1:] {
		if !strings.HasPrefix(saved.content, f.revisions[base+index].content) {
			edits = append(edits, saved)
		}
	}
	return edits
}

// advanceReaders follows the grant of a lock on locked. isHolder means that its owner already had one.
func (m *model) advanceReaders(locked *file, isHolder bool) {
	for _, f := range m.allFiles {
		for _, h := range f.handles {
			if f == locked || h.isWritable() || h.opener != m.caller && !m.caller.hasHandle(h) {
				continue
			}
			newer := f.revisions[h.base+1:]
			if len(newer) == 0 || slices.ContainsFunc(newer, func(saved revision) bool { return saved.isRewrite }) {
				continue
			}
			edits, lockFiles := f.listEditsAfter(h.base), []*file{locked}
			if len(edits) > 0 && m.isGuardedBy(edits, lockFiles) || m.isGuardedBy(newer, lockFiles) {
				m.rejectIf(!m.isGuardedBy(newer, lockFiles)) // Has each revision that keeps every byte appended?
				// Does a request for bytes that are locked acquire a lock? Has the handle followed the earlier appends?
				m.rejectIf(isHolder || f.remover != nil || h.isUnknown || h.isLagging)
				m.advanceHandle(h)
			}
		}
	}
}

// isSavedByUnlock reports whether the end of held, a lock on another file that has guarded h, saves h.
func (m *model) isSavedByUnlock(h *handle, held *grant) bool {
	m.rejectIf(h.isAppending && h.file.isReplacing) // Under which lock was its truncation made?
	if h.isInRewrite {                              // listGuardedRewrites covers it.
		return false
	}
	isOutside := func(made change) bool { return made.thread != held.thread || made.time < held.firstTime }
	if !slices.ContainsFunc(h.changes, isOutside) {
		return true
	}
	// Are locks on parts of one file one lock?
	isRecordLock := func(other *grant) bool { return other.file == held.file && other.isPartial }
	m.rejectIf(slices.ContainsFunc(m.grants, isRecordLock))
	return false
}

// listGuardedRewrites returns the handles of other files whose rewrite began under held, which its end saves.
func (m *model) listGuardedRewrites(held *grant) (rewrites []*handle) {
	for _, f := range m.allFiles {
		for _, h := range f.handles {
			if f == held.file || !h.isInRewrite || held.mode != exclusive || h.openTime < held.firstTime {
				continue
			}
			// Is the opener of a descriptor under a lock that another process has taken through it?
			m.rejectIf(h.opener == held.descriptorOpener && m.threads[held.thread] != h.opener && h.isDirty())
			if h.openThread == held.thread && (h.base > 0 || h.written != 0) {
				m.rejectIf(h.openTime < held.time) // Did it begin under the lock that this one has converted?
				rewrites = append(rewrites, h)
			}
		}
	}
	// In which order are they saved? That matters only if one can lose a race.
	m.rejectIf(len(rewrites) > 1 && slices.ContainsFunc(rewrites, (*handle).isStale))
	return rewrites
}
