package client

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// A program can copy a file that it has not saved yet, itself or by a child, and then remove it, as shutil.move
// does. It expects the copy to have its writes. See journal/own-hidden-writes.md.

// recordOwnReads follows the open of h. It adds a record for each writer from which h's process descends. It requires file.mutex.
func (h *Handle) recordOwnReads() {
	if h.state.IsWritable() || !slices.ContainsFunc(h.file.handles, (*Handle).hasInvisibleWrites) {
		return
	}
	r := &h.client.incompleteReads
	for _, id := range h.opener.ListAncestry() {
		isWriter := func(other *Handle) bool { return other.hasInvisibleWrites() && other.belongsTo(id) }
		if slices.ContainsFunc(h.file.handles, isWriter) && !r.hasOwnRead(id, h.file.Ref.Inode) {
			r.addRecord(&incompleteRead{file: h.file.Ref, revision: h.state.Base().Stat.Revision, reader: id, scope: scopeReader, isOwn: true})
		}
	}
}

func (r *incompleteReads) hasOwnRead(id process.Thread, inode model.InodeID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.records, func(record *incompleteRead) bool {
		return record.isOwn && record.reader == id && record.file.Inode == inode
	})
}

// dropOwnReads follows a call of thread that is based on revision of inode. It ends the older records of thread's process and its ancestors.
func (r *incompleteReads) dropOwnReads(thread process.Thread, inode model.InodeID, revision model.Revision) {
	if !r.hasInode(inode) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, record := range slices.Backward(r.records) {
		if record.isOwn && record.file.Inode == inode && record.revision < revision && thread.IsDescendantOf(record.reader) {
			r.dropRecord(index)
		}
	}
}

// HidesWrites reports whether h has unsaved writes that a new reader cannot see.
func (h *Handle) HidesWrites() bool {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	return h.hasInvisibleWrites()
}
