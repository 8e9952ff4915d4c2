package client

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/reads"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// The page cache hides the reads of a process that has inherited a descriptor. It is suspected of one
// when it closes the descriptor, or still has it when it is about to replace the file.

// recordInheritedRead notes that the process reader can have read the base of h, unless it has a read of its own.
func (h *Handle) recordInheritedRead(reader process.Thread) {
	if reader != h.opener && reader != 0 && h.isRead.Load() && !h.getLastReadBy(reader).Exists {
		read := h.describeBaseRead()
		read.IsSuspected = true
		if !h.client.reads.WouldSupersede(reads.Actor(reader), read) {
			h.client.reads.RecordRead(reads.Actor(reader), read)
		}
	}
}

// recordInheritedReads runs before the process reader replaces the file with stat.
func (c *Client) recordInheritedReads(reader process.Thread, stat *model.Stat) {
	file := c.findFile(stat.Inode)
	if file == nil {
		return
	}
	outdated := file.listHandles(func(h *Handle) bool { return h.opener != reader && h.state.Base().Stat.Revision < stat.ImportRevision })
	for _, handle := range outdated {
		if reader.MayHaveOwnDescriptor(handle.inodeNumber) {
			handle.recordInheritedRead(reader)
		}
	}
}
