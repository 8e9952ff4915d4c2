package client

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// Pollers query sizes, and status files are rewritten, while other processes write. So a stat counts as an incompleteRead,
// and a rewrite in place as a removal, only within one program or script. See journal/hidden-writes.md.

// isRelatedTo reports whether id is the reader, or follows it in a script. That is the reader's parent, or its
// grandparent if each command has its own shell, as under make.
func (r *incompleteRead) isRelatedTo(id process.Thread) bool {
	if id == r.reader || r.reader.IsRunning() {
		return id == r.reader
	}
	script, depth := r.parent, 1
	if !script.IsRunning() {
		script, depth = r.grandparent, 2
	}
	index := slices.Index(id.ListAncestry(), script)
	return script > 1 && index >= 0 && index <= depth
}

// RecordFileLookup follows a lookup by thread. An archiver such as tar does not open a file whose size is 0,
// which is all that it sees of a file that another host has never saved.
func (c *Client) RecordFileLookup(thread process.Thread, location model.Location, stat *model.Stat) {
	r, file := &c.incompleteReads, model.FileRef{Location: location, Inode: stat.Inode}
	isHidden := stat.Revision == 0 && !c.sightings.hasCreation(file) && !c.hasWritableHandle(stat.Inode)
	if !isHidden && !r.hasInode(stat.Inode) {
		return
	}
	reader := thread.GetProcess()
	isOwn := func(record *incompleteRead) bool {
		return record.isStat && record.file.Inode == stat.Inode && record.reader == reader
	}
	r.mutex.Lock()
	hasRecord := slices.ContainsFunc(r.records, isOwn)
	r.mutex.Unlock()
	if !isHidden && !hasRecord || !thread.MayBeCallingStat() {
		return
	}
	r.mutex.Lock()
	if index := slices.IndexFunc(r.records, isOwn); index >= 0 {
		r.dropRecord(index)
	}
	r.mutex.Unlock()
	if isHidden {
		r.addRecord(&incompleteRead{file: file, reader: reader, parent: getParent(reader), scope: scopeAnyRemoval, closeTime: c.rotations.clock.getTime(), isStat: true})
	}
}

func (c *Client) hasWritableHandle(inode model.InodeID) bool {
	file := c.findFile(inode)
	return file != nil && len(file.listHandles(func(h *Handle) bool { return h.state.IsWritable() })) > 0
}

// noteTruncation precedes a truncation of h by the process changer. If that replaces a save whose writes were hidden from
// a related reader, the next save of h keeps that as a conflict copy. It requires file.mutex.
func (h *Handle) noteTruncation(changer process.Thread) {
	r, base := &h.client.incompleteReads, &h.state.Base().Stat
	if !r.hasInode(base.Inode) {
		return
	}
	now := h.client.rotations.clock.getTime()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, record := range r.records {
		if record.file.Inode == base.Inode && record.revision < base.Revision && record.scope == scopeAnyRemoval && !record.isStat &&
			record.isRecent(now) && !slices.Contains(record.informedProcesses, changer) && record.isRelatedTo(changer) {
			h.truncatedRead = &protocol.ReadPosition{Inode: base.Inode, Revision: record.revision}
			return
		}
	}
}

// dropReadsBefore follows a save that has kept revision of inode as a conflict copy.
func (r *incompleteReads) dropReadsBefore(inode model.InodeID, revision model.Revision) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, record := range slices.Backward(r.records) {
		if record.file.Inode == inode && record.revision < revision {
			r.dropRecord(index)
		}
	}
}
