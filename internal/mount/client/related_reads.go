package client

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// Status files are polled and rewritten while other processes write. So a rewrite in place counts as
// a removal only within one program or script. See journal/hidden-writes.md.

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
		if record.file.Inode == base.Inode && record.revision < base.Revision && record.scope == scopeAnyRemoval && !record.hasNewerRead && !record.isOnlyForUnlink &&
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
