package client

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/filestate"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// Programs such as gzip and sed -i copy a file and then remove it. Their copy lacks the unsaved writes of
// other processes, which must therefore survive that removal. See journal/hidden-writes.md.

func (h *Handle) hasInvisibleWrites() bool {
	return h.state.HasWrites() && !h.state.IsVisible() && !h.state.IsConflicted()
}

// hidesWritesFrom reports whether h has unsaved writes that the handle of another process cannot show. It requires file.mutex.
func (h *Handle) hidesWritesFrom(reader *Handle) bool {
	return h != reader && h.hasInvisibleWrites() && !h.belongsTo(reader.opener)
}

// recordHiddenWrites follows the open of h. It requires file.mutex.
func (h *Handle) recordHiddenWrites() {
	for _, other := range h.file.handles {
		if !h.state.IsWritable() && other.hidesWritesFrom(h) {
			other.hasHiddenWrites = true
			h.addIncompleteRead(other, scopeAnyRemoval)
		}
	}
	h.recordOwnReads()
	if !h.state.IsWritable() && h.hasRemoteWriter() {
		h.incompleteRead = newRemoteRead(h.file.Ref, &h.state.Base().Stat, h.opener)
		h.client.incompleteReads.addRecord(h.incompleteRead)
	}
	if h.hasEmptyIncompleteRead() { // Its fstat must be a request.
		h.notifyChange()
	}
}

// hasEmptyIncompleteRead requires file.mutex.
func (h *Handle) hasEmptyIncompleteRead() bool { return h.hasIncompleteRead() && h.state.Size() == 0 }

// recordEmptySize follows a GETATTR of thread for h. A program that is told a size of 0 need not read, and its sendfile makes no request.
func (h *Handle) recordEmptySize(thread process.Thread, hasHandle bool) {
	h.file.mutex.Lock()
	isUnread := !h.state.IsWritable() && h.hasEmptyIncompleteRead() && !h.state.WasRead()
	h.file.mutex.Unlock()
	if isUnread && (hasHandle || thread.IsSameProcess(h.opener) && thread.MayBeCallingStat()) {
		h.file.mutex.Lock()
		defer h.file.mutex.Unlock()
		h.state.RecordEndRead()
	}
}

// hasRemoteWriter reports whether the base of h is known to have unsaved changes that are not those of this host. It requires file.mutex.
func (h *Handle) hasRemoteWriter() bool {
	return h.client.mayHaveRemoteWriter(h.file.Ref, &h.state.Base().Stat) && !slices.ContainsFunc(h.file.handles, hasLocalChanges)
}

func (c *Client) mayHaveRemoteWriter(ref model.FileRef, stat *model.Stat) bool {
	return stat.HasUnsavedChanges || stat.Revision == 0 && !c.sightings.hasCreation(ref)
}

func hasLocalChanges(h *Handle) bool { return h.state.IsDirty() && !h.state.IsConflicted() }

func newRemoteRead(ref model.FileRef, stat *model.Stat, reader process.Thread) *incompleteRead {
	return &incompleteRead{
		file: ref, revision: stat.Revision, reader: reader, parent: getParent(reader), scope: scopeAnyRemoval,
		isRemote: true, isOnlyForUnlink: stat.Revision > 0 && !stat.HasLongUnsavedChanges,
	}
}

// RecordEmptyFileLookup follows a lookup by thread that has found a file of size 0. tar archives such a file without an open,
// and sends the same requests as ls -l, so only the name of the program shows that the lookup is a read.
func (c *Client) RecordEmptyFileLookup(thread process.Thread, location model.Location, stat *model.Stat) {
	ref := model.FileRef{Location: location, Inode: stat.Inode}
	if !c.mayHaveRemoteWriter(ref, stat) || !thread.IsTar() {
		return
	}
	if file := c.findFile(stat.Inode); file == nil || len(file.listHandles(hasLocalChanges)) == 0 {
		record := newRemoteRead(ref, stat, thread.GetProcess())
		record.closeTime = c.rotations.clock.getTime()
		c.incompleteReads.addRecord(record)
	}
}

// recordIncompleteReaders follows a change of h. It requires file.mutex.
func (h *Handle) recordIncompleteReaders() {
	for _, other := range h.file.handles {
		if !other.state.IsWritable() && other.referenceCount > 0 && !other.hasIncompleteRead() && h.hidesWritesFrom(other) {
			other.addIncompleteRead(h, scopeReaderRename)
			other.notifyChange() // Its next cached read calls ObserveContent.
		}
	}
}

func (h *Handle) hasIncompleteRead() bool {
	return h.incompleteRead != nil && !h.incompleteRead.isDropped.Load()
}

// addIncompleteRead records that h cannot show the writes of changed. It requires file.mutex.
func (h *Handle) addIncompleteRead(changed *Handle, scope readScope) {
	reads := &h.client.incompleteReads
	if h.hasIncompleteRead() { // The writer of one handle does not know the writes of another.
		reads.updateRecord(h.incompleteRead, func(record *incompleteRead) {
			record.scope, record.isRemote, record.isOnlyForUnlink = max(record.scope, scope), false, false
			record.informedProcesses = slices.DeleteFunc(record.informedProcesses, func(id process.Thread) bool { return !changed.belongsTo(id) })
		})
		return
	}
	added := &incompleteRead{
		file: h.file.Ref, revision: h.state.Base().Stat.Revision, reader: h.opener, scope: scope, informedProcesses: []process.Thread{changed.opener},
	}
	for _, changer := range changed.writers {
		added.informedProcesses = append(added.informedProcesses, changer.process)
	}
	if scope == scopeAnyRemoval {
		added.parent = getParent(h.opener)
	}
	h.incompleteRead = added
	reads.addRecord(added)
}

// updateIncompleteRead follows a read of h up to end. A reader that follows the appends has missed nothing.
func (h *Handle) updateIncompleteRead(end uint64) {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	if base := &h.state.Base().Stat; h.hasIncompleteRead() && end >= base.Size && base.Revision > h.incompleteRead.revision {
		h.client.incompleteReads.recordRead(h.opener, h.file.Ref.Inode, base.Revision)
	}
	h.client.incompleteReads.updateRecord(h.incompleteRead, func(record *incompleteRead) { record.scope = max(record.scope, scopeReader) })
	for _, other := range h.file.handles {
		// The holders of record locks read and write one file at the same time.
		if other.hidesWritesFrom(h) && (!h.state.IsWritable() || h.getWriteLock() == filestate.NoLock || other.getWriteLock() == filestate.NoLock) {
			h.addIncompleteRead(other, scopeReader)
		}
	}
}

// dropUnusedRead follows an advance of h. A handle that has only waited for a lock, as that of flock(1), has missed nothing. It requires file.mutex.
func (h *Handle) dropUnusedRead() {
	if h.hasIncompleteRead() && !h.state.WasRead() && h.state.Base().Stat.Revision > h.incompleteRead.revision {
		h.client.incompleteReads.removeRecord(h.incompleteRead)
	}
}

// closeIncompleteRead follows the last close of h. It requires file.mutex.
func (h *Handle) closeIncompleteRead() {
	h.client.incompleteReads.updateRecord(h.incompleteRead, func(record *incompleteRead) { record.closeTime = h.client.rotations.clock.getTime() })
}

// belongsTo reports whether the process id has opened h or has unsaved changes in it. It requires file.mutex.
func (h *Handle) belongsTo(id process.Thread) bool {
	return id == h.opener || h.isChangedBy(writer{id, noOwner})
}

// keepHiddenWrites precedes the unlink of location by thread, or with isRename a rename over it. It returns the
// IncompleteRead of that request, which keeps the writes that were saved first.
func (c *Client) keepHiddenWrites(thread process.Thread, location model.Location, isRename bool) (*protocol.ReadPosition, error) {
	c.keepSeparatedWrites(location)
	hasReader := func(h *Handle) bool { return h.hasHiddenWrites && h.file.Ref.Location == location }
	if !c.incompleteReads.hasLocation(location) && len(c.listHandles(hasReader)) == 0 {
		return nil, nil
	}
	current, err := c.LookupName(location) // A rename can have replaced the file that had the name.
	if err != nil && !isGone(err) {
		return nil, err
	}
	read := c.findIncompleteRead(thread, model.FileRef{Location: location, Inode: current.Inode}, isRename)
	for _, handle := range c.listHandles(func(h *Handle) bool {
		return h.file.Ref.Inode == current.Inode && (hasReader(h) || read != nil && h.hasInvisibleWrites())
	}) {
		remover := thread.GetProcess()
		handle.file.mutex.Lock()
		if !handle.belongsTo(remover) || c.incompleteReads.hasOwnRead(remover, current.Inode) {
			handle.state.MarkRotated()
		}
		handle.file.mutex.Unlock()
	}
	return read, nil
}
