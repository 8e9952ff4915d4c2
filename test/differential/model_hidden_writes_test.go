package differential

import "slices"

// incompleteRead is a handle from which another process has hidden writes.
type incompleteRead struct {
	handle *handle
	base   int
	// writers are those of every handle with such writes.
	writers []*process
	// precedesOpen means that the writes preceded the open. Otherwise they survive only a rename by the reader.
	precedesOpen bool
	// mayBeComplete means that a later call can have shown the writes to the reader or the remover.
	mayBeComplete bool
	// copier is the writer if it or a descendant has opened handle. Only its removal then keeps the writes.
	copier *process
}

func (h *handle) hasInvisibleWrites() bool {
	return h.written != 0 && h.conflictCopy == nil && h.base > 0 && (h.getBaseContent() != "" || h.isUnordered) || h.isAppending && h.file.isReplacing
}

func (h *handle) hidesWritesFrom(reader *handle) bool {
	return h.hasInvisibleWrites() && h != reader && h.opener.host == reader.opener.host && !h.belongsTo(reader.opener)
}

// recordHiddenWrites follows the open of reader.
func (m *model) recordHiddenWrites(reader *handle) {
	m.recordFileUse(reader.file)
	for _, h := range reader.file.handles {
		reader.recordOwnReads(h)
		if !reader.isWritable() && h.hidesWritesFrom(reader) {
			h.hasHiddenWrites = h.hasHiddenWrites || h.written != 0
			reader.addIncompleteRead(h, true)
		} else if !reader.isWritable() && h.opener.host != reader.opener.host && (h.isDirty() || h.isAppending) {
			// The gateway knows of a file that was never saved. It learns of other changes only after a delay.
			isKnown := reader.base == 0 && !reader.hasSibling(func(other *handle) bool { return other.opener.host == reader.opener.host && other.isWritable() })
			h.file.incompleteReads = append(h.file.incompleteReads, &incompleteRead{handle: reader, base: reader.base, precedesOpen: true, mayBeComplete: !isKnown})
		}
	}
}

// recordOwnReads follows the open of h, for the writes of changed.
func (h *handle) recordOwnReads(changed *handle) {
	for copier := h.opener; copier != nil && !h.isWritable() && changed.hasInvisibleWrites(); copier = copier.parent {
		if changed.belongsTo(copier) {
			h.file.incompleteReads = append(h.file.incompleteReads, &incompleteRead{
				handle: h, base: h.base, writers: []*process{copier}, copier: copier,
				mayBeComplete: changed.isAppending || changed.base != h.base || copier != h.opener && copier != h.opener.parent, // A process between them can have ended.
			})
		}
	}
}

// checkTruncatedWrites precedes a truncation of h. It keeps a save of hidden writes only if the caller is their reader or follows it in a script, and has not read since.
// The model does not track all of that, so the copy is optional.
func (m *model) checkTruncatedWrites(h *handle, size int) {
	h.mayKeepReplaced = h.mayKeepReplaced || size < len(h.getBaseContent()) && slices.ContainsFunc(h.file.incompleteReads, func(read *incompleteRead) bool {
		reader := read.handle.opener
		isRelated := reader == m.caller || !m.hasProcess(func(other *process) bool { return other == reader })
		return read.precedesOpen && read.base < h.base && reader.host == m.caller.host && isRelated && !slices.Contains(read.writers, m.caller)
	})
}

func (m *model) permitCopy(content string) {
	if content != "" {
		m.optionalCopies = append(m.optionalCopies, content)
	}
}

// recordIncompleteReaders follows a change of h.
func (h *handle) recordIncompleteReaders() {
	for _, reader := range h.file.handles {
		if !reader.isWritable() && h.hidesWritesFrom(reader) {
			reader.addIncompleteRead(h, false)
		}
	}
}

// recordHandleRead precedes a read through reader, which can add a removal that keeps the writes, or end it.
func (m *model) recordHandleRead(reader *handle) {
	for _, h := range reader.file.handles {
		if reader.isWritable() && h.hidesWritesFrom(reader) {
			reader.addIncompleteRead(h, false)
		}
	}
	m.recordFileUse(reader.file)
}

func (h *handle) addIncompleteRead(changed *handle, precedesOpen bool) {
	h.file.incompleteReads = append(h.file.incompleteReads, &incompleteRead{
		handle: h, base: h.base, writers: append(slices.Clone(changed.writers), changed.opener), precedesOpen: precedesOpen, mayBeComplete: changed.isAppending,
	})
}

// recordFileUse precedes an open or a read of f.
func (m *model) recordFileUse(f *file) {
	for _, read := range f.incompleteReads {
		isNewer := read.base < len(f.revisions)-1
		read.mayBeComplete = read.mayBeComplete || isNewer || m.caller.hasHandle(read.handle) && !read.precedesOpen && read.copier == nil
	}
}

// keepHiddenWrites precedes the unlink of f, or with isRename a rename over it.
func (m *model) keepHiddenWrites(f *file, isRename bool) {
	var isIncomplete, isOutdated, mayBeOutdated, isCopier bool
	// Whether the save of such a handle is kept also decides what it reads.
	hasLocalWriter := slices.ContainsFunc(f.handles, func(h *handle) bool {
		return h.opener.host == m.caller.host && (h.hasHiddenWrites || h.hasInvisibleWrites())
	})
	for _, read := range f.incompleteReads {
		isReader, isNewer := read.handle.opener == m.caller, read.base < len(f.revisions)-1
		isOwn := read.copier == m.caller
		if !isOwn && (read.copier != nil || read.handle.opener.host != m.caller.host || !isReader && !read.precedesOpen || slices.Contains(read.writers, m.caller)) {
			continue
		}
		m.rejectIf(isNewer && slices.ContainsFunc(f.handles, func(h *handle) bool { return h.isAppending }))
		if read.mayBeComplete || isOwn && read.base < len(f.revisions)-2 { // A second save of the copier ends the record.
			m.rejectIf(hasLocalWriter)
			mayBeOutdated = mayBeOutdated || isNewer
			continue
		}
		isCopier = isCopier || isOwn
		if read.precedesOpen || isRename || read.copier != nil {
			isIncomplete, isOutdated = true, isOutdated || isNewer
		}
	}
	if isOutdated && f.getNewestContent() != "" {
		m.copies = append(m.copies, new(f.getNewestContent()))
	} else if mayBeOutdated {
		m.permitCopy(f.getNewestContent())
	}
	for _, h := range f.handles {
		isUnread := h.hasHiddenWrites || isIncomplete && h.hidesWritesFrom(&handle{opener: m.caller})
		h.isRotated = h.isRotated || isUnread && !h.belongsTo(m.caller) || isCopier && h.opener.host == m.caller.host && (h.hasHiddenWrites || h.hasInvisibleWrites())
	}
}
