package differential

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// prediction holds the result of a call on the local file system and on the mount.
type prediction struct {
	local, mount string
	// mayLag means that the result includes an append that the handle need not see at once.
	mayLag bool
}

func predictSame(result string) prediction { return prediction{local: result, mount: result} }

type process struct {
	host        int
	parent      *process
	descriptors map[int]*handle
	isKilled    bool
}

func (p *process) isOrDescendsFrom(ancestor *process) bool {
	return p != nil && (p == ancestor || p.parent.isOrDescendsFrom(ancestor))
}

func (p *process) hasHandle(h *handle) bool {
	return slices.Contains(slices.Collect(maps.Values(p.descriptors)), h)
}

// model applies the documented rules to a program.
type model struct {
	threads map[int]*process
	files   map[string]*file
	// allFiles also has the removed files.
	allFiles []*file
	copies   []*string
	grants   []*grant
	// mappings lists the ids in process.descriptors that are mappings.
	mappings []int
	// time counts operations. thread and caller make the current one.
	time, thread int
	caller       *process
	// hasFailed means that the current call returns EIO on the mount.
	hasFailed bool
	// isUnspecified means that the rules permit more than one outcome of the program.
	isUnspecified bool
	// isInvalid means that a call cannot be made, or that not even the local file system has one outcome.
	isInvalid bool
}

func newModel(hostCount int) *model {
	return &model{files: map[string]*file{}, threads: map[int]*process{
		0: {descriptors: map[int]*handle{}},
		1: {descriptors: map[int]*handle{}, host: hostCount - 1},
	}}
}

func (m *model) rejectIf(isUnspecified bool) { m.isUnspecified = m.isUnspecified || isUnspecified }

func (m *model) hasProcess(isSelected func(*process) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(m.threads)), isSelected)
}

func (m *model) isValid(o operation) bool {
	caller := m.threads[o.Thread]
	if caller == nil {
		return false
	}
	switch o.Call {
	case "fork", "thread", "open", "stat", "truncate", "rename", "unlink", "list", "list-copies":
		return true
	case "exit", "kill":
		return caller.parent != nil && !m.hasProcess(func(other *process) bool { return other.parent == caller })
	}
	h := caller.descriptors[o.Descriptor]
	if h == nil {
		return false
	}
	if slices.Contains(m.mappings, o.Descriptor) != strings.HasPrefix(o.Call, "mapped-") && o.Call != "close" {
		return false
	}
	switch o.Call {
	case "read", "load", "map":
		return h.isReadable()
	case "write", "ftruncate":
		return h.isWritable()
	case "store", "mapped-store":
		return h.flags&(unix.O_ACCMODE|unix.O_APPEND) == unix.O_RDWR
	case "setlk", "ofd-setlk":
		return o.Mode == unlocked || o.Mode == shared && h.isReadable() || o.Mode == exclusive && h.isWritable()
	case "getlk":
		return o.Mode != unlocked
	}
	return true
}

func (m *model) applyOperation(o operation) prediction {
	m.time++
	m.thread, m.caller, m.hasFailed = o.Thread, m.threads[o.Thread], false
	result := m.applyCall(o)
	if m.hasFailed && o.Call != "exit" && o.Call != "kill" {
		m.rejectIf(o.skipsEffectOnError()) // The names or locks would differ from those of the local file system.
		result.mount = "EIO"
	}
	return result
}

func (m *model) applyCall(o operation) prediction {
	h := m.caller.descriptors[o.Descriptor]
	if slices.Contains(o.listArguments(), any(&o.Descriptor)) && h.hasLostEdit {
		m.rejectIf(o.Call == "store") // Which of its stores does the mapping keep?
		// A partial unlock does not repeat an error to the thread that has had it.
		m.rejectIf(strings.HasSuffix(o.Call, "setlk") && o.Mode == unlocked && o.Offset+o.Length > 0)
		if m.applyAfterLostEdit(h, o) {
			return prediction{local: o.formatByteCount()}
		}
	}
	// A handle that reads inherited changes is modelled only for reads.
	m.rejectIf(slices.Contains(o.listArguments(), any(&o.Descriptor)) && h.inherited != nil &&
		!slices.Contains([]string{"read", "fstat", "lseek", "dup", "close"}, o.Call))
	// Is an fstat a use of a handle that was opened under the lock?
	m.rejectIf((o.Call == "fstat" || o.Call == "load") && h.isWritable() &&
		slices.ContainsFunc(m.grants, func(held *grant) bool {
			return held.thread == m.thread && held.time < h.openTime && !slices.Contains(held.used, h)
		}))
	switch o.Call {
	case "fork":
		m.threads[o.NewID] = &process{host: m.caller.host, parent: m.caller, descriptors: maps.Clone(m.caller.descriptors)}
	case "thread":
		m.threads[o.NewID] = m.caller
	case "exit", "kill":
		m.endProcess(o.Call == "kill")
	case "open":
		return predictSame(m.openPath(o))
	case "reopen":
		m.rejectIf(h.file.remover != nil) // A removed file has no newest revision.
		m.reopenHandle(h)
		m.caller.descriptors[o.NewID] = m.openHandle(h.file, unix.O_RDONLY)
		m.inheritChanges(m.caller.descriptors[o.NewID])
	case "dup":
		m.caller.descriptors[o.NewID] = h
	case "map":
		m.caller.descriptors[o.NewID], m.mappings = h, append(m.mappings, o.NewID)
	case "mapped-load", "mapped-store":
		return m.accessMapping(h, o)
	case "close":
		m.closeDescriptor(o.Descriptor)
	case "read", "load":
		h.expectsEmpty = h.expectsEmpty && h.getBaseContent() == ""
		result := m.readHandle(h)
		h.recordContentRead()
		return result
	case "fstat", "lseek":
		return convertToSizes(m.readHandle(h))
	case "write":
		m.writeHandle(h, o.Offset, o.Data)
		return predictSame(strconv.Itoa(len(o.Data)))
	case "store":
		seen := m.readHandle(h)
		m.rejectIf(seen.mayLag || o.Offset+len(o.Data) > min(len(seen.local), len(seen.mount))) // SIGBUS
		// A store of equal bytes is undetectable.
		m.rejectIf(strings.HasPrefix(seen.mount[min(o.Offset, len(seen.mount)):], o.Data))
		h.isMapped = true
		h.recordContentRead()
		m.writeHandle(h, o.Offset, o.Data)
		m.saveHandle(h)
	case "ftruncate":
		m.useHandle(h)
		m.resizeHandle(h, o.Length)
	case "fsync":
		m.rejectIf(h.isStale() && m.findNewGrant(h) != nil) // Is an fsync a use?
		m.rejectIf(h.mayReportSiblingFailure)
		m.syncHandle(h)
	case "flock", "setlk", "ofd-setlk", "getlk":
		return predictSame(m.requestLock(h, o))
	case "list":
		return predictSame(strings.Join(slices.Sorted(maps.Keys(m.files)), " "))
	case "list-copies":
		var contents []string
		for _, content := range m.copies {
			contents = append(contents, "["+*content+"]")
		}
		slices.Sort(contents)
		return prediction{mount: strings.Join(contents, "")}
	default:
		return m.applyToPath(o)
	}
	return prediction{}
}

// applyAfterLostEdit refuses a change through h, and reports whether o is one.
func (m *model) applyAfterLostEdit(h *handle, o operation) (isChange bool) {
	switch f := h.file; {
	case o.Call == "ftruncate":
		f.localContent = resizeContent(f.localContent, o.Length)
	case o.Call == "write" && h.flags&unix.O_APPEND != 0:
		f.localContent += o.Data
	case o.Call == "write":
		f.localContent = overwriteContent(f.localContent, o.Offset, o.Data)
	default:
		return false
	}
	m.useHandle(h)
	m.hasFailed = true
	return true
}

func convertToSizes(contents prediction) prediction {
	return prediction{
		local: strconv.Itoa(len(contents.local)), mount: strconv.Itoa(len(contents.mount)), mayLag: contents.mayLag,
	}
}

func (m *model) openPath(o operation) (errno string) {
	isNew := m.files[o.Path] == nil
	switch {
	case isNew && o.Flags&unix.O_CREAT == 0:
		return "ENOENT"
	case isNew:
		m.files[o.Path] = &file{revisions: []revision{{}}}
		m.allFiles = append(m.allFiles, m.files[o.Path])
	case o.Flags&unix.O_EXCL != 0:
		return "EEXIST"
	}
	h := m.openHandle(m.files[o.Path], o.Flags)
	m.caller.descriptors[o.NewID], h.isCreator, h.expectsEmpty = h, isNew, isNew
	if o.Flags&unix.O_TRUNC != 0 {
		m.resizeHandle(h, 0)
		m.recordUse(h)
		h.isInRewrite = true
		h.writers = nil // O_TRUNC is not a write.
	} else {
		m.inheritChanges(h)
	}
	return ""
}

func (m *model) applyToPath(o operation) prediction {
	target := m.files[o.Path]
	if target == nil {
		return predictSame("ENOENT")
	}
	switch o.Call {
	case "stat":
		h := m.openHandle(target, unix.O_RDONLY)
		defer h.removeFromFile()
		m.inheritChanges(h)
		return convertToSizes(m.readHandle(h))
	case "truncate":
		h := m.openHandle(target, unix.O_WRONLY)
		defer h.removeFromFile()
		// Is a truncation of nothing the first save?
		m.rejectIf(h.base == 0 && o.Length == 0)
		for _, other := range target.handles {
			other.mayHaveEndedRewrite = other.mayHaveEndedRewrite || other != h && other.opener == m.caller
		}
		m.resizeHandle(h, o.Length)
		m.saveHandle(h)
		m.repeatTruncation(h, o.Length)
	case "unlink":
		m.removePath(o.Path)
	case "rename":
		if o.NewPath == o.Path { // The kernel sends no request.
			break
		}
		m.saveBeforeRename(target, m.files[o.NewPath] != nil)
		delete(m.files, o.Path)
		m.removePath(o.NewPath)
		m.files[o.NewPath] = target
	}
	return prediction{}
}

// repeatTruncation follows a truncation by path through truncator. It also applies to the caller's unsaved changes.
func (m *model) repeatTruncation(truncator *handle, size int) {
	for _, h := range truncator.file.handles {
		isOwn := h.opener == m.caller || slices.Contains(h.writers, m.caller)
		if h == truncator || !isOwn || h.written == 0 && !h.isResized {
			continue
		}
		m.rejectIf(h.conflictCopy != nil || h.hasLostEdit) // Is a conflict copy the file of that name?
		if len(h.content) != size {
			m.useHandle(h)
			m.resizeHandle(h, size)
		}
	}
}

// syncHandle fails if h has no changes, and cannot publish the unlocked edit in place of another handle.
func (m *model) syncHandle(h *handle) {
	hasOwnChanges := h.isDirty() || h.hasUnsyncedAppends
	h.hasUnsyncedAppends = false
	m.saveVisibleWriters(h)
	m.saveHandle(h)
	for _, other := range h.file.handles {
		isEdit := other.written != 0 && !other.isInRewrite && other.conflictCopy == nil
		if other == h || other.opener.host != h.opener.host || hasOwnChanges {
			continue
		}
		m.rejectIf(other.isAppending && h.file.isReplacing) // Is an append after a truncation an edit in place?
		if isEdit && m.isUnlockedEdit(other) {
			m.rejectIf(h.expectsEmpty || h.file.remover != nil)
			m.hasFailed = true
			continue
		}
		isGuard := func(held *grant) bool { return slices.Contains(held.used, other) }
		// Does a lock cover earlier writes, or those of another process that has inherited the handle?
		m.rejectIf(isEdit && slices.ContainsFunc(m.grants, func(held *grant) bool {
			return isGuard(held) && !slices.ContainsFunc(other.changes, func(made change) bool {
				return made.thread == held.thread && made.time > held.firstTime
			})
		}))
		if isEdit && !slices.ContainsFunc(m.grants, isGuard) {
			// Is a creation a change? Is the edit locked? Has a removed file anything to make durable?
			m.rejectIf(h.expectsEmpty || len(m.grants) > 0 || h.file.remover != nil)
			m.hasFailed = true
		}
	}
}

// isUnlockedEdit reports whether no lock can cover the changes of h: their threads held none, and the file has neither
// a POSIX lock nor one of h.
func (m *model) isUnlockedEdit(h *handle) bool {
	return !slices.ContainsFunc(h.changes, func(made change) bool { return made.hadLock }) &&
		!slices.ContainsFunc(m.grants, func(held *grant) bool {
			return held.file == h.file && (held.owner.process != nil || held.owner.handle == h)
		})
}

// saveVisibleWriters saves the unsaved bytes of other handles that h can read.
func (m *model) saveVisibleWriters(h *handle) {
	if writer := h.findVisibleWriter(); writer != nil {
		// Which bytes does h read, and which handles follow a save that their process has not asked for?
		m.rejectIf(h.isUnknown || h.isDirty() ||
			writer.hasSibling(func(other *handle) bool { return other != h && other.isWritable() }))
		m.rejectIf(h.isWritable() && (!writer.opener.isOrDescendsFrom(h.opener) || !m.caller.isOrDescendsFrom(h.opener)))
		m.saveHandle(writer)
	}
	m.rejectIf(h.hasAppendingSibling() && h.file.isReplacing || h.isUnknown && h.hasSibling((*handle).isDirty))
}

// saveBeforeRename saves what the caller has written to f, and its creation of an f that replaces a file.
func (m *model) saveBeforeRename(f *file, hasTarget bool) {
	for _, h := range f.handles {
		hasWrites := slices.Contains(h.writers, m.caller) && (h.written != 0 || h.isResized && h.content != "")
		if hasWrites || hasTarget && len(f.revisions) == 1 && h.isDirty() && h.written == 0 && h.opener == m.caller {
			m.rejectIf(h.hasSibling((*handle).isDirty)) // The order of the saves is open.
			m.saveHandle(h)
		}
	}
}

func (m *model) removePath(path string) {
	if removed := m.files[path]; removed != nil {
		m.requireVisibleAppends(removed)
		removed.remover = m.caller
		for _, h := range removed.handles { // A save need not reach another host before the removal.
			h.isUnknown = h.isUnknown || h.isLagging && h.isRemovedByOtherHost()
		}
		delete(m.files, path)
	}
}

// closeDescriptor publishes if the caller wrote, and at the last close. It also ends locks.
func (m *model) closeDescriptor(descriptor int) {
	h := m.caller.descriptors[descriptor]
	if slices.Contains(m.mappings, descriptor) {
		m.removeMapping(descriptor)
		return
	}
	m.rejectIf(h.isDirty() && h.isStale() && m.findNewGrant(h) != nil) // Is a close a use?
	// The order of the saves of a close and of its unlock is open.
	m.rejectIf(h.isDirty() && slices.ContainsFunc(m.grants, func(held *grant) bool {
		return held.isWeakenedBy(h, lockOwner{process: m.caller}, allCells, unlocked) &&
			h.hasSibling(func(other *handle) bool { return other.isDirty() && slices.Contains(held.guarded, other) })
	}))
	isWriter := slices.Contains(h.writers, m.caller)
	if h.hasLostEdit || isWriter && (h.written != 0 || h.isAppending && h.writers[len(h.writers)-1] == m.caller) {
		m.saveHandle(h)
	}
	delete(m.caller.descriptors, descriptor)
	if !m.hasProcess(func(other *process) bool { return other.hasHandle(h) }) {
		lostCount := m.countLostEdits()
		m.releaseHandle(h)
		// Has the end of the caller's POSIX locks saved that edit first, and so reported its loss?
		m.rejectIf(m.countLostEdits() > lostCount && slices.ContainsFunc(m.grants, func(held *grant) bool {
			return held.isWeakenedBy(h, lockOwner{process: m.caller}, allCells, unlocked)
		}))
	}
	// Is an ftruncate to a size above 0 a write, or a bare truncation?
	m.rejectIf(isWriter && h.isDirty() && h.content != "")
	isUnlocking := m.weakenLocks(h, lockOwner{process: m.caller}, allCells, unlocked)
	m.rejectIf(isUnlocking && h.isDirty() && !m.isRewrittenBySurvivor(h)) // An unlock publishes, but this close does not.
}

func (m *model) countLostEdits() (count int) {
	for _, f := range m.allFiles {
		for _, h := range f.handles {
			if h.hasLostEdit {
				count++
			}
		}
	}
	return count
}

// releaseHandle follows the last close, which has returned by then.
func (m *model) releaseHandle(h *handle) {
	hadFailed, wasDirty, wasWriter := m.hasFailed, h.isDirty(), slices.Contains(h.writers, m.caller)
	m.saveHandle(h)
	if wasDirty && h.hasLostEdit {
		// Has the close saved it, because it was a write or ended a lock?
		m.rejectIf(wasWriter || m.mayHoldLock(h))
		for _, other := range h.file.handles {
			other.mayReportSiblingFailure = true
		}
	}
	m.weakenLocks(h, lockOwner{handle: h}, allCells, unlocked)
	m.weakenLocks(h, lockOwner{handle: h, isFlock: true}, allCells, unlocked)
	h.removeFromFile()
	m.hasFailed = hadFailed
}

// endProcess turns what a killed process has changed other than by appending into conflict copies.
func (m *model) endProcess(isKilled bool) {
	descriptors := slices.Sorted(maps.Keys(m.caller.descriptors))
	m.caller.isKilled = isKilled
	for _, descriptor := range descriptors {
		h := m.caller.descriptors[descriptor]
		// The kernel chooses the order of the closes.
		m.rejectIf(h.isDirty() && (h.isStale() && m.mayHoldLock(h) ||
			h.hasSibling(func(other *handle) bool { return other.isDirty() && m.caller.hasHandle(other) })))
		m.rejectIf(h.isDirty() && h.hasAppendingSibling())
		if !isKilled {
			continue
		}
		m.rejectIf(h.isAppending && h.file.isReplacing || h.isDirty() && h.conflictCopy != nil)
		if h.isRewriting() {
			m.rejectIf(h.written == 0) // Does a truncation alone overwrite bytes?
			if slices.Contains(h.writers, m.caller) {
				m.rejectIf(h.file.remover != nil) // The previous revision has no name to keep.
				m.saveToCopy(h)
			}
		}
	}
	for _, descriptor := range descriptors {
		m.closeDescriptor(descriptor)
	}
	maps.DeleteFunc(m.threads, func(_ int, owner *process) bool { return owner == m.caller })
}
