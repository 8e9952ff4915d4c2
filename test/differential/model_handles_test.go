package differential

import (
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// cells is a set of offsets.
type cells uint64

const allCells = ^cells(0)

func makeCells(offset, length int) cells { return (1<<length - 1) << offset }

func resizeContent(content string, size int) string {
	return (content + strings.Repeat("_", size))[:size]
}

func overwriteContent(content string, offset int, data string) string {
	content = resizeContent(content, max(len(content), offset+len(data)))
	return content[:offset] + data + content[offset+len(data):]
}

// revision is content, and how it was made from the previous revision.
type revision struct {
	content   string
	written   cells
	isResized bool
	// isShortened means that a resize has removed cells.
	isShortened bool
	// isUnordered means that a change was not a write at the end.
	isUnordered bool
	// replacesTruncation means that the content was made from a revision before the previous one.
	replacesTruncation bool
	// replacesUnreadAppends means that the changes lose a race with cells of the base.
	replacesUnreadAppends bool
	// isMapped means that the kernel has written whole pages.
	isMapped bool
	// mayBeLocked and mayBeUnlocked are both true if the rules do not say whether a lock holder wrote.
	mayBeLocked, mayBeUnlocked bool
	// isRestoring means that the save has undone a truncation or an extension.
	isRestoring bool
	// isRewrite means that this is the first save after an open with O_TRUNC.
	isRewrite bool
	changes   []change
	guards    guards
}

type file struct {
	// localContent is the content on the local file system.
	localContent string
	// revisions starts with the empty content of the never-saved file.
	revisions []revision
	handles   []*handle
	remover   *process
	saveTime  int
	// renumberCount counts the opens that may have given the file another st_ino on their host.
	renumberCount int
	// isReplacing means that a truncation is published with the pending O_APPEND writes.
	isReplacing bool
}

func (f *file) getNewestContent() string { return f.revisions[len(f.revisions)-1].content }

// handle is an open file description. Its revision is the one at index base plus the unsaved changes.
type handle struct {
	revision
	file   *file
	flags  openFlags
	opener *process
	base   int
	// retainedSize is how much of the base no truncation has removed.
	retainedSize          int
	writers               []*process
	conflictCopy          *string
	openTime, advanceTime int
	// isInRewrite lasts from an open with O_TRUNC until the first save. Any other save is an edit in place.
	isInRewrite bool
	// inherited is the handle whose unsaved changes the open has read, and inheritedRevision what it had then.
	inherited         *handle
	inheritedRevision revision
	inheritedBase     int
	// hasLaterLock means that a process with this handle has been granted a lock since the open.
	hasLaterLock bool
	// openThread has made the open.
	openThread int
	// mayHaveEndedRewrite follows a truncation by path of the opener, which can count as a save of the handle.
	mayHaveEndedRewrite bool
	// hasLostEdit means that an edit in place has lost to another save, so that each write and save fails.
	hasLostEdit bool
	// mayReportSiblingFailure means that another handle has lost an edit after its last close had returned.
	mayReportSiblingFailure bool
	// truncator has removed the unsaved writes for the same process. wasTruncatedAway follows its save.
	truncator        *handle
	wasTruncatedAway bool
	// hasUnsyncedAppends means that O_APPEND writes follow the last fsync.
	hasUnsyncedAppends bool
	// renumberCount is that of the file after the open.
	renumberCount int
	// mayHaveSettled means that a save under a lock has followed the truncation of an empty file.
	mayHaveSettled bool
	// isCreator means that the creation of the file is unsaved.
	isCreator bool
	// expectsEmpty means that the handle has created or truncated an empty file, and has read no byte since.
	expectsEmpty bool
	// wasEmptied follows O_TRUNC or a truncation to 0. hasUnreadBase means that a lock has advanced such a handle
	// while it expected an empty file, and that it has neither read nor saved since.
	wasEmptied, hasUnreadBase bool
	// streamed is all that such a handle has written, if that was sequential. streamBase is the revision that saved it, or
	// -1.
	streamed   string
	streamBase int
	// mayHaveEndedStream means that a read has returned no byte of another writer, although the handle has advanced.
	mayHaveEndedStream bool
	// unreadAppends lists the cells over which a writable handle has advanced because they were appended, until it reads
	// them.
	unreadAppends      cells
	mayHaveReadAppends bool
	hasRead            bool
	// isAppending means that O_APPEND writes are pending: the model has published them, and the mount will within 250 ms.
	isAppending bool
	// isLagging means that the handle has advanced over an append, and has not shown that yet. mayLag permits a delay.
	isLagging, mayLag bool
	// isUnknown means that the rules permit more than one content until the next advance.
	isUnknown bool
}

func (h *handle) isReadable() bool       { return h.flags&unix.O_ACCMODE != unix.O_WRONLY }
func (h *handle) isWritable() bool       { return h.flags&unix.O_ACCMODE != unix.O_RDONLY }
func (h *handle) isDirty() bool          { return h.written != 0 || h.isResized || h.isCreator }
func (h *handle) getBaseContent() string { return h.file.revisions[h.base].content }
func (h *handle) isTruncated() bool      { return h.isResized && h.retainedSize < len(h.getBaseContent()) }

func (h *handle) isOverwriting() bool {
	return h.isTruncated() || h.written&makeCells(0, len(h.getBaseContent())) != 0
}

func (h *handle) isRewriting() bool { return h.isOverwriting() || h.base > 0 && h.isUnordered }

func (h *handle) isStale() bool {
	return h.base < len(h.file.revisions)-1 || h.isUnknown || h.isLagging || h.conflictCopy != nil
}

func (h *handle) hasSibling(isSelected func(*handle) bool) bool {
	return slices.ContainsFunc(h.file.handles, func(other *handle) bool { return other != h && isSelected(other) })
}

func (h *handle) hasAppendingSibling() bool {
	return h.hasSibling(func(other *handle) bool { return other.isAppending })
}

func (h *handle) removeFromFile() {
	h.file.handles = slices.DeleteFunc(h.file.handles, func(other *handle) bool { return other == h })
}

// applyWrites returns content with the unsaved writes of h.
func (h *handle) applyWrites(content string) string {
	for offset := range len(h.content) {
		if h.written&makeCells(offset, 1) != 0 {
			content = overwriteContent(content, offset, h.content[offset:offset+1])
		}
	}
	return content
}

// findVisibleWriter returns a handle on h's host whose unsaved bytes cannot mix with what h has read.
// h must see them if the file was never saved, and may see them otherwise.
func (h *handle) findVisibleWriter() *handle {
	for _, other := range h.file.handles {
		if other != h && other.opener.host == h.opener.host && other.getBaseContent() == "" && other.conflictCopy == nil &&
			h.content == "" && h.getBaseContent() == "" && other.content != "" {
			return other
		}
	}
	return nil
}

func (f *file) markOptionalPreviews() {
	for _, h := range f.handles {
		h.isUnknown = h.isUnknown || len(f.revisions) > 1 && h.findVisibleWriter() != nil
	}
}

// requireVisibleAppends rejects a call whose result depends on when pending O_APPEND writes are published.
func (m *model) requireVisibleAppends(f *file) {
	for _, h := range f.handles {
		m.rejectIf(h.isAppending && (f.isReplacing || h.opener.host != m.caller.host))
	}
}

// mayGetNewNumber reports whether host has an outdated read-only handle of f, and no writable one.
func (f *file) mayGetNewNumber(host int) bool {
	hasHandle := func(isSelected func(*handle) bool) bool {
		return slices.ContainsFunc(f.handles, func(h *handle) bool { return h.opener.host == host && isSelected(h) })
	}
	return hasHandle((*handle).isStale) && !hasHandle((*handle).isWritable)
}

func (m *model) openHandle(f *file, flags openFlags) *handle {
	if f.mayGetNewNumber(m.caller.host) {
		f.renumberCount++
	}
	h := &handle{file: f, flags: flags, opener: m.caller, openTime: m.time, renumberCount: f.renumberCount}
	h.openThread = m.thread
	f.handles = append(f.handles, h)
	m.resetHandle(h)
	m.advanceHandle(h)
	return h
}

// resetHandle makes h a clean handle of the newest revision.
func (m *model) resetHandle(h *handle) {
	h.revision, h.base, h.advanceTime = revision{content: h.file.getNewestContent()}, len(h.file.revisions)-1, m.time
	h.retainedSize, h.isLagging, h.mayLag, h.isUnknown = len(h.content), false, false, false
	h.expectsEmpty = h.expectsEmpty && h.content == ""
	if !h.isAppending {
		h.writers = nil
	}
}

// advanceHandle makes h read the newest revision plus its own writes.
func (m *model) advanceHandle(h *handle) {
	m.requireVisibleAppends(h.file)
	h.unreadAppends = 0
	m.rejectIf(h.replacesUnreadAppends)
	// Only a lock of its own is said to end the saves to the copy.
	m.rejectIf(h.conflictCopy != nil)
	// Only the host that removed a file has its newest revision.
	m.rejectIf(h.isRemovedByOtherHost() && (h.isStale() || h.expectsEmpty && h.base > 0))
	if h.written == 0 && !h.isResized {
		// Was that lock the handle's?
		m.rejectIf(h.mayHaveSettled && h.expectsEmpty && h.wasEmptied && h.file.getNewestContent() != "")
		h.hasUnreadBase = h.hasUnreadBase || h.expectsEmpty && h.wasEmptied
		m.resetHandle(h)
	}
	if h.written != 0 && !m.canMergeWithNewer(h) {
		h.advanceTime = m.time
		return
	}
	for _, newer := range h.file.revisions[h.base+1:] {
		// The handle must advance, but it must not drop a change that raced with its own.
		m.rejectIf(h.isResized || newer.isResized || newer.written&h.written != 0)
		m.rejectIf(newer.isRestoring) // It has also changed the bytes that it restores or removes.
		h.content, h.retainedSize = h.applyWrites(newer.content), len(newer.content)
		// The writes are repeated in the order of their offsets.
		h.isUnordered = h.written != makeCells(h.retainedSize, len(h.content)-h.retainedSize)
		h.base++
	}
	h.advanceTime = m.time
	h.file.markOptionalPreviews()
}

// canMergeWithNewer reports whether the revisions after the base of h are all appends, or all lock holders' writes.
func (m *model) canMergeWithNewer(h *handle) bool {
	hasEdit, hasUnlockedSave, mayHaveUnlockedSave := false, false, false
	previous := h.getBaseContent()
	for _, newer := range h.file.revisions[h.base+1:] {
		hasEdit = hasEdit || newer.written&makeCells(0, len(previous)) != 0
		hasUnlockedSave = hasUnlockedSave || !newer.mayBeLocked && newer.written != 0
		mayHaveUnlockedSave = mayHaveUnlockedSave || newer.mayBeUnlocked
		m.rejectIf(newer.isMapped && previous != "") // Do the unchanged bytes of its pages count as written?
		previous = newer.content
	}
	m.rejectIf(hasEdit && mayHaveUnlockedSave && !hasUnlockedSave) // Was its writer a lock holder?
	return !hasEdit || !hasUnlockedSave
}

// inheritChanges follows the open of h. Its process reads the unsaved changes of a descriptor that it has inherited.
func (m *model) inheritChanges(h *handle) {
	for _, other := range h.file.handles {
		hasChanges := other.written != 0 || other.isResized && !h.isWritable()
		if !hasChanges || other.opener == m.caller || !m.caller.hasHandle(other) || other == h.findVisibleWriter() {
			continue
		}
		// Which of two does it read? Can it read changes that will lose a race?
		m.rejectIf(h.inherited != nil || other.isStale() || other.truncator != nil || h.findVisibleWriter() != nil)
		m.rejectIf(!m.hasDescriptor(other)) // Does a descriptor count that the process has closed since its fork?
		h.inherited, h.inheritedRevision, h.inheritedBase = other, other.revision, other.base
	}
}

// readInheritedChanges predicts a read of h until the inherited handle changes, or h can have advanced.
func (m *model) readInheritedChanges(h *handle) prediction {
	other, seen := h.inherited, &h.inheritedRevision
	newer := h.file.revisions[h.inheritedBase+1:]
	isUnsaved := len(newer) == 0 && other.isDirty() && len(other.changes) == len(seen.changes)
	isSaved := len(newer) == 1 && !other.isDirty() && slices.Equal(newer[0].changes, seen.changes)
	m.rejectIf(other.isStale() || !isUnsaved && !isSaved || h.hasLaterLock)
	return prediction{local: h.file.localContent, mount: seen.content}
}

func (m *model) readHandle(h *handle) prediction {
	if h.inherited != nil {
		return m.readInheritedChanges(h)
	}
	m.useHandle(h)
	if m.rejectIf(h.isUnknown); h.isLagging {
		m.requireVisibleAppends(h.file)
	}
	result := prediction{local: h.file.localContent, mount: h.content, mayLag: h.mayLag}
	if writer := h.findVisibleWriter(); writer != nil {
		result.mount = writer.content
	}
	h.isLagging, h.mayLag = false, false
	return result
}

// beginChange precedes each change at offset, other than an O_APPEND write.
func (m *model) beginChange(h *handle, offset int) {
	// A change of bytes that are visible, but unsaved or unexpected, both races with them and begins after them.
	m.rejectIf(h.isUnknown || h.isLagging || h.findVisibleWriter() != nil ||
		h.expectsEmpty && offset < len(h.getBaseContent()))
	m.requireVisibleAppends(h.file)
	for _, other := range h.file.handles { // A change comes after the appends that its handle sees.
		m.rejectIf(other.isAppending && (other == h || h.isStale()))
		m.rejectIf(other.isAppending && other.mayHaveReadAppends) // A handle that has read can postpone its merge.
		other.isAppending = false
	}
}

func (m *model) resizeHandle(h *handle, size int) {
	m.beginChange(h, size)
	m.rejectIf(h.expectsEmpty && h.getBaseContent() != "") // Does the handle know of those bytes afterwards?
	if h.hasRead {
		m.checkUnreadAppends(h, allCells<<size)
	}
	h.unreadAppends &^= allCells << size
	// A truncation by path may come after the unsaved bytes of its own process or an ancestor, or race with them.
	m.rejectIf(h.openTime == m.time && h.hasSibling(func(other *handle) bool {
		return other.isDirty() && other.content != "" && m.caller.isOrDescendsFrom(other.opener) &&
			other.getBaseContent() == ""
	}))
	h.file.localContent, h.wasEmptied = resizeContent(h.file.localContent, size), h.wasEmptied || size == 0
	h.streamed = ""
	m.recordChange(h)
	for _, other := range h.file.handles {
		if other != h && other.opener == m.caller && other.written != 0 && other.conflictCopy == nil &&
			size <= other.retainedSize && other.written&makeCells(0, size) == 0 {
			m.rejectIf(size == len(h.content) || other.isStale()) // Does a truncation that changes nothing need a save?
			other.truncator = h
		}
	}
	if size == len(h.content) {
		h.expectsEmpty = h.getBaseContent() == ""
		h.mayHaveSettled = h.mayHaveSettled || h.expectsEmpty && h.openTime < m.time && m.mayHoldLock(h)
		m.rejectIf(h.written != 0 && !slices.Contains(h.writers, m.caller)) // Has the caller written?
		return
	}
	h.isShortened = h.isShortened || size < len(h.content)
	h.content, h.retainedSize, h.isResized, h.isUnordered = resizeContent(h.content, size), min(h.retainedSize,
		size), true, true
	// Do undone changes count?
	m.rejectIf(h.written != 0 && h.written&makeCells(0, size) == 0 || h.content == h.getBaseContent())
	h.written &= makeCells(0, size)
	isCallers := func(held *grant) bool { return held.thread == m.thread }
	h.mayBeUnlocked = h.mayBeUnlocked || !slices.ContainsFunc(m.grants, isCallers)
	h.writers = append(h.writers, m.caller)
	h.file.markOptionalPreviews()
}

func (m *model) writeHandle(h *handle, offset int, data string) {
	if m.useHandle(h); h.content == "" {
		h.writers = nil // A truncation to 0 has the same effect as O_TRUNC.
	}
	h.writers = append(h.writers, m.caller)
	if !h.isDirty() {
		h.changes, h.guards = nil, guards{}
	}
	m.recordChange(h)
	if h.flags&unix.O_APPEND != 0 {
		h.streamed = ""
		m.appendToHandle(h, data)
	} else {
		m.beginChange(h, offset)
		m.continueStream(h, offset, data)
		m.checkUnreadAppends(h, makeCells(offset, len(data)))
		h.isUnordered = h.isUnordered || offset != len(h.content)
		h.file.localContent, h.content = overwriteContent(h.file.localContent, offset,
			data), overwriteContent(h.content, offset, data)
		h.written |= makeCells(offset, len(data))
		h.mayBeLocked = h.mayBeLocked || m.mayHoldLock(h)
		h.mayBeUnlocked = h.mayBeUnlocked ||
			!slices.ContainsFunc(m.grants, func(held *grant) bool { return held.thread == m.thread })
		h.file.markOptionalPreviews()
	}
	if h.flags&unix.O_SYNC != 0 {
		h.hasUnsyncedAppends = false // The write includes an fsync.
		m.saveHandle(h)
	}
}

// checkUnreadAppends precedes a change of changed.
func (m *model) checkUnreadAppends(h *handle, changed cells) {
	if h.unreadAppends&changed != 0 {
		// Is a lock holder's write a record of its own? Which handles see a truncation that is followed by appends?
		m.rejectIf(h.mayHaveReadAppends || m.mayHoldLock(h) || h.file.remover != nil || h.flags&unix.O_APPEND != 0 ||
			strings.Contains(h.getBaseContent(), "_"))
		h.replacesUnreadAppends = true
	}
}

// continueStream returns a sequential writer to its own content, instead of overwriting bytes that it has not read.
func (m *model) continueStream(h *handle, offset int, data string) {
	if offset != len(h.streamed) || offset == 0 && (!h.wasEmptied || h.content != "") {
		h.streamed = ""
		return
	}
	if offset < len(h.content) && strings.Trim(h.content[offset:min(offset+len(data), len(h.content))], "_") != "" {
		// Which content has a handle kept that was advanced while it had unsaved writes? Whose lock on the file exempts it?
		m.rejectIf(slices.ContainsFunc(m.grants, func(held *grant) bool { return held.file == h.file }))
		m.rejectIf(h.isReadable() && (m.mayHoldLock(h) || h.mayHaveEndedStream)) // Is it a record of a table?
		m.rejectIf(h.streamBase < 0 || h.isDirty() || h.file.remover != nil ||
			h.file.revisions[h.streamBase].content != h.streamed)
		h.base = max(h.streamBase, 0)
		h.content, h.retainedSize, h.unreadAppends = h.getBaseContent(), len(h.getBaseContent()), 0
	}
	h.streamed, h.streamBase = h.streamed+data, -1
}

// appendToHandle merges data into the newest revision. Handles on the same host see it at once.
func (m *model) appendToHandle(h *handle, data string) {
	f := h.file
	if !h.isAppending {
		m.requireVisibleAppends(f)
		f.isReplacing = h.isResized
	}
	m.rejectIf(h.conflictCopy != nil || h.isRemovedByOtherHost() || h.findVisibleWriter() != nil ||
		h.isUnknown && !h.isAppending)
	appended := revision{
		content: f.getNewestContent(), isResized: h.isResized, isShortened: h.isShortened, mayBeLocked: true,
		mayBeUnlocked: true,
	}
	if h.isResized {
		m.rejectIf(h.isStale()) // The append merges, but the truncation conflicts.
		appended.content = h.content
	}
	appended.written = makeCells(len(appended.content), len(data))
	appended.content += data
	f.localContent += data
	appended.guards, appended.isRewrite = h.guards, h.isInRewrite
	appended.guards.certain = nil // The save comes later.
	h.isAppending, h.hasUnsyncedAppends, h.isInRewrite = true, true, false
	m.publishRevision(h, appended)
}

func (h *handle) isRemovedByOtherHost() bool {
	return h.file.remover != nil && h.file.remover.host != h.opener.host
}

// saveHandle publishes the changes of h, merges them, or keeps them as a conflict copy.
func (m *model) saveHandle(h *handle) {
	f := h.file
	h.mayHaveSettled = h.mayHaveSettled || h.expectsEmpty && m.mayHoldLock(h)
	defer func() { h.isInRewrite, m.hasFailed = false, m.hasFailed || h.hasLostEdit }()
	if h.isAppending {
		h.isAppending, f.saveTime = false, m.time
	}
	if !h.isDirty() {
		// Does a creator save the file if another handle has saved it first?
		m.rejectIf(h.expectsEmpty && h.hasSibling(func(other *handle) bool {
			return other.isWritable() && other.base < len(f.revisions)-1 && m.caller.isOrDescendsFrom(other.opener)
		}))
		h.writers = nil
		return
	}
	// The order of two saves in one call, or of a save and a pending append, is open.
	m.rejectIf(f.saveTime == m.time || h.hasAppendingSibling())
	f.saveTime, h.isRewrite = m.time, h.isInRewrite
	m.recordGuards(h)
	h.mayBeLocked = h.mayBeLocked || m.mayHoldLock(h)
	intervening := revision{mayBeLocked: true}
	for _, newer := range f.revisions[h.base+1:] {
		intervening.written |= newer.written
		intervening.mayBeLocked = intervening.mayBeLocked && (newer.mayBeLocked || newer.written == 0)
		intervening.mayBeUnlocked = intervening.mayBeUnlocked || newer.mayBeUnlocked || newer.isResized || newer.isMapped
	}
	switch saved := h.revision; {
	case h.conflictCopy != nil:
		m.saveToCopy(h)
	case h.mixesWithUnreadBase(), h.replacesUnreadAppends:
		m.rejectIf(f.remover != nil) // No other host can have written a removed file since.
		m.loseToSave(h)
	case h.isRemovedByOtherHost():
		m.rejectIf(h.written == 0) // Only writes are said to be kept.
		m.saveToCopy(h)
	case intervening.written == 0 && h.mayMergeWithTruncations():
		m.rejectIf(h.mayBeUnlocked || h.isResized || h.isMapped ||
			slices.ContainsFunc(f.revisions[h.base+1:], func(newer revision) bool {
				// A truncation can have preceded an extension.
				return newer.mayBeUnlocked || !strings.HasPrefix(h.getBaseContent(), newer.content)
			}))
		saved.content = h.applyWrites(f.getNewestContent())
		m.publishRevision(h, saved)
	case h.base == len(f.revisions)-1, h.written != 0 && intervening.written == 0:
		// A truncation alone never beats written bytes.
		// Does a lock holder's extension merge, like an append?
		m.rejectIf(h.mayBeLocked && len(f.getNewestContent()) > len(h.getBaseContent()) &&
			!slices.ContainsFunc(f.revisions[h.base+1:], func(newer revision) bool { return !newer.mayBeLocked }))
		newestSize := len(f.getNewestContent())
		saved.isRestoring = h.base < len(f.revisions)-1 && (newestSize < h.retainedSize || newestSize > len(h.content))
		saved.replacesTruncation = h.base < len(f.revisions)-1 && f.getNewestContent() != ""
		m.publishRevision(h, saved)
	case h.mayBeLocked && intervening.mayBeLocked && h.removesUnchangedTail():
		m.rejectIf(h.mayBeUnlocked || intervening.mayBeUnlocked || f.remover != nil)
		saved.content = f.getNewestContent()[:h.retainedSize]
		m.publishRevision(h, saved)
	case h.mayBeLocked && h.isEditBesideExtensions():
		m.rejectIf(h.mayBeUnlocked || h.isResized || h.isMapped || f.remover != nil ||
			slices.ContainsFunc(f.revisions[h.base+1:], func(newer revision) bool { return newer.isResized || newer.isMapped }))
		saved.content = h.applyWrites(f.getNewestContent())
		m.publishRevision(h, saved)
	case h.written&intervening.written == 0 && h.mayBeLocked && intervening.mayBeLocked:
		m.rejectIf(h.mayBeUnlocked || h.isResized || h.isMapped || intervening.mayBeUnlocked)
		saved.content = h.applyWrites(f.getNewestContent())
		m.publishRevision(h, saved)
	default:
		m.rejectIf(f.remover != nil && h.mayBeLocked && m.threads[1].host > 0) // A removed file can have no conflict copy.
		m.rejectIf(h.written == 0 && intervening.written == 0)                 // Two truncations leave nothing to keep.
		// Does a lock holder's write merge with an unlocked extension of a removed file?
		m.rejectIf(f.remover != nil && h.mayBeLocked && strings.HasPrefix(f.getNewestContent(), h.getBaseContent()))
		m.loseToSave(h)
	}
	h.hasUnreadBase = false
}

// removesUnchangedTail reports whether h has only removed cells, but not all, and the newest revision ends with those.
func (h *handle) removesUnchangedTail() bool {
	base, newest := h.getBaseContent(), h.file.getNewestContent()
	return h.written == 0 && h.isTruncated() && h.content != "" && len(h.content) == h.retainedSize &&
		len(newest) == len(base) && strings.HasSuffix(newest, base[h.retainedSize:])
}

// isEditBesideExtensions reports whether h has only written cells of its base, and each newer revision only later ones.
func (h *handle) isEditBesideExtensions() bool {
	previous := h.getBaseContent()
	for _, newer := range h.file.revisions[h.base+1:] {
		if newer.written&makeCells(0, len(previous)) != 0 || !strings.HasPrefix(newer.content, previous) {
			return false
		}
		previous = newer.content
	}
	return h.written != 0 && !h.isTruncated() && len(h.content) == len(h.getBaseContent())
}

// mayMergeWithTruncations reports whether lock holders have shortened the file since the base of h, and have kept the
// cells that h has written under a lock.
func (h *handle) mayMergeWithTruncations() bool {
	newer := h.file.revisions[h.base+1:]
	isShortened := slices.ContainsFunc(newer, func(saved revision) bool { return saved.isShortened })
	return h.written != 0 && h.mayBeLocked && isShortened && !slices.ContainsFunc(newer, func(saved revision) bool {
		return !saved.mayBeLocked || h.written&^makeCells(0, len(saved.content)) != 0
	})
}

// recordContentRead follows a read. One that follows an overwrite of the base is too late.
func (h *handle) recordContentRead() {
	h.hasRead, h.unreadAppends = true, 0
	if !strings.HasPrefix(h.streamed, h.content) {
		h.streamed = ""
	}
	h.mayHaveEndedStream = h.streamed != "" && (h.mayHaveEndedStream || h.streamBase >= 0 && h.base != h.streamBase)
	for _, other := range h.file.handles {
		if other.opener == h.opener && other.base <= h.base && h.conflictCopy == nil && !h.isDirty() {
			other.mayHaveReadAppends = other.unreadAppends != 0 // The mount extends a handle only when it is used.
		}
	}
	h.hasUnreadBase = h.hasUnreadBase && (h.content == "" || h.written&makeCells(0, h.retainedSize) != 0)
}

// mixesWithUnreadBase reports whether a save of h would replace some, but not all, of the bytes that it has never read.
func (h *handle) mixesWithUnreadBase() bool {
	retained := makeCells(0, h.retainedSize)
	return h.hasUnreadBase && h.written&makeCells(0, len(h.getBaseContent())) != 0 && retained&^h.written != 0
}

// loseToSave keeps the changes of h, which have raced with the save of another handle.
func (m *model) loseToSave(h *handle) {
	m.rejectIf(h.isInRewrite && h.flags&unix.O_APPEND != 0) // Have its appends been saved before?
	// Does an edit of a removed file lose to writes that a truncation has removed?
	m.rejectIf(h.file.remover != nil && h.file.revisions[len(h.file.revisions)-1].isShortened)
	m.rejectIf(h.isInRewrite && h.mayHaveEndedRewrite)
	h.hasLostEdit = !h.isInRewrite && !h.isRemovedByOtherHost()
	m.saveToCopy(h)
}

func (m *model) saveToCopy(h *handle) {
	if h.conflictCopy == nil && h.mixesWithUnreadBase() {
		// Does a hole count as a saved byte?
		m.rejectIf(h.isResized || h.isRemovedByOtherHost() || strings.Contains(h.getBaseContent(), "_"))
		h.content = h.applyWrites("")
	}
	h.hasUnreadBase = false
	for _, other := range h.file.handles {
		m.rejectIf(other.truncator == h) // Does a truncation that lost count?
		other.isUnknown = other.isUnknown || other.findVisibleWriter() == h
	}
	if h.conflictCopy == nil {
		if h.conflictCopy = new(string); h.file.remover == nil || h.isRemovedByOtherHost() {
			m.copies = append(m.copies, h.conflictCopy)
		}
	}
	*h.conflictCopy, h.expectsEmpty = h.content, h.expectsEmpty && h.content == ""
	h.revision, h.writers, h.isCreator = revision{content: h.content}, nil, false
}

// publishRevision adds saved, and advances the handles that follow a save by the caller or an append.
func (m *model) publishRevision(saver *handle, saved revision) {
	f, writers := saver.file, saver.writers
	previousIndex, previous := len(f.revisions)-1, f.getNewestContent()
	keepsBytes := strings.HasPrefix(saved.content, previous)
	isAppend := keepsBytes && (previousIndex == 0 || !saved.isResized && !saved.isMapped && !saved.replacesTruncation &&
		saved.written == makeCells(len(previous), len(saved.content)-len(previous)))
	f.revisions, saver.streamBase = append(f.revisions, saved), previousIndex+1
	visibleWriters := map[*handle]*handle{}
	for _, h := range f.handles {
		visibleWriters[h] = h.findVisibleWriter()
	}
	for _, h := range f.handles {
		writer := visibleWriters[h]
		followsCaller := h.isWritable() && h.written == 0 && h.conflictCopy == nil
		// Does the save of an earlier truncation by the same process publish the later one?
		m.rejectIf(h != saver && h.truncator != nil && h.truncator != saver && m.caller.isOrDescendsFrom(h.opener))
		if h.truncator == saver {
			m.rejectIf(m.caller != h.opener || saver.isAppending) // Who saves, and when?
			m.resetHandle(h)
			h.truncator, h.wasTruncatedAway, h.isInRewrite, h.streamed = nil, true, false, ""
			continue
		}
		// Who saves, if one process publishes what another wrote?
		m.rejectIf(h != saver && followsCaller && slices.ContainsFunc(writers, func(other *process) bool {
			return other.isOrDescendsFrom(h.opener) != m.caller.isOrDescendsFrom(h.opener)
		}))
		switch h.isCreator = false; {
		case writer != nil && writer != saver, h.isRemovedByOtherHost():
			h.isUnknown = true
		case h == saver, followsCaller && m.caller.isOrDescendsFrom(h.opener):
			// An unsaved truncation ends here if the save already has its effect.
			m.rejectIf(h != saver && h.isResized && (saved.content != f.localContent || saver.isAppending))
			// A truncation to 0 that is published as such ends, whichever handle has saved it.
			isEmptying := h.isResized && h.retainedSize == 0 && saved.content != ""
			expectsEmpty := h.expectsEmpty && saved.content == "" || h != saver && (h.expectsEmpty || isEmptying)
			isUnknown := saver.isAppending && (h.isUnknown || h.base != previousIndex || h != saver && f.isReplacing)
			mayLag := saver.isAppending && h.mayLag // Pending appends need not be merged yet.
			m.rejectIf(h.replacesUnreadAppends)
			// The program's own append shows it nothing. Which earlier appends were those of its other handles?
			if saver.isAppending && h.hasRead && (h.base != previousIndex || h != saver && h.unreadAppends != 0) {
				h.unreadAppends, h.mayHaveReadAppends = makeCells(0, len(previous)), true
			} else if h != saver {
				h.unreadAppends = 0
			}
			if m.resetHandle(h); h != saver && h.streamBase == previousIndex {
				h.streamed = ""
			}
			h.isUnknown, h.mayLag, h.expectsEmpty = isUnknown, mayLag, expectsEmpty
		case h.written != 0 || h.isResized || h.conflictCopy != nil || h.base != previousIndex:
		case isAppend:
			if h.isWritable() {
				h.unreadAppends |= makeCells(len(previous), len(saved.content)-len(previous))
			}
			h.base, h.content, h.retainedSize = h.base+1, saved.content, len(saved.content)
			if saved.content != previous {
				h.isLagging = true
				h.mayLag = h.mayLag || h.opener.host != saver.opener.host || !saver.isAppending && previousIndex > 0
			}
		default:
			h.isUnknown = h.isUnknown || h.isLagging || keepsBytes
		}
	}
	f.markOptionalPreviews()
}
