package client

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/reads"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// A gateway keeps content that a process removes or replaces without knowing it. A process knows what it has read,
// what it has saved alone, and what it holds a lock on. The kernel looks a name up before each change of it, so
// Client.lookups says which file the request concerns.

// getLastReadOfName returns the LastRead of a create, a rename or a link to location by thread.
func (c *Client) getLastReadOfName(thread process.Thread, location model.Location) protocol.LastRead {
	reader, stat := thread.GetProcess(), c.lookups.findLookup(location)
	if stat != nil {
		c.recordInheritedReads(reader, stat)
	}
	read := c.reads.GetLastRead(reads.Actor(reader), c.describeName(location), stat)
	read.LockedInode = c.getLockedInode(reader, stat, &read)
	return read
}

// getLastReadForUnlink returns the LastRead of an unlink of location by thread.
func (c *Client) getLastReadForUnlink(thread process.Thread, location model.Location) protocol.LastRead {
	reader, stat := thread.GetProcess(), c.lookups.findLookup(location)
	read := c.reads.GetLastReadForUnlink(reads.Actor(reader), c.describeName(location), stat)
	read.LockedInode = c.getLockedInode(reader, stat, &read)
	if !read.Exists && (stat == nil || stat.ImportRevision != 0) { // It can have read through an earlier mount.
		read.MayBeForgotten = read.MayBeForgotten || reader.MayPrecede(c.startTime)
	}
	return read
}

// getLastRead returns the LastRead of a save of h. It must not be called under file.mutex.
func (h *Handle) getLastRead() protocol.LastRead { return h.getLastReadBy(h.opener) }

func (h *Handle) getLastReadBy(reader process.Thread) protocol.LastRead {
	h.file.mutex.Lock()
	location, stat := h.state.Target().Location, new(h.file.Newest)
	if location != h.file.NewestLocation { // Its ImportIndex is that of another name.
		stat = nil
	}
	h.file.mutex.Unlock()
	read := h.client.reads.GetLastRead(reads.Actor(reader), h.client.describeName(location), stat)
	read.LockedInode = h.client.getLockedInode(reader, stat, &read)
	return read
}

// getLockedInode returns the inode of stat, which may be nil, if the process locker holds a lock on it. A lock
// does not count after a read of an earlier revision: the process can have copied that, and taken the lock later.
func (c *Client) getLockedInode(locker process.Thread, stat *model.Stat, read *protocol.LastRead) model.InodeID {
	if stat == nil || read.Exists && read.Known.Revision < stat.Revision {
		return 0
	}
	file := c.findFile(stat.Inode)
	if file == nil {
		return 0
	}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	isLocked := slices.ContainsFunc(file.holders, func(holder *lockHolder) bool {
		return holder.process == locker && len(holder.ranges) > 0 && !holder.lease.isFenced()
	})
	if !isLocked {
		return 0
	}
	return stat.Inode
}

// transferStaleRead precedes a rename or a link of source by thread.
func (c *Client) transferStaleRead(thread process.Thread, source model.Location) {
	stat := c.lookups.findLookup(source)
	if stat != nil && stat.ImportRevision != 0 {
		c.reads.TransferStaleRead(reads.Actor(thread.GetProcess()), c.describeName(source), stat)
	}
}

// recordFormerName follows the rename by thread of the file that source had with stat, which may be nil.
// moved is the gateway's reply.
func (c *Client) recordFormerName(thread process.Thread, source model.Location, stat, moved *model.Stat) {
	renamer := reads.Actor(thread.GetProcess())
	c.reads.RecordBackup(renamer, source, moved)
	if stat != nil {
		c.reads.RecordRename(renamer, c.describeName(source), stat)
	}
}

// settleLastRead follows the reply to a request of thread with read. If that has put another inode at location, the
// unread import of read.Inode has a conflict copy.
func (c *Client) settleLastRead(
	thread process.Thread, location model.Location, read protocol.LastRead, reply *protocol.FileReply,
) {
	if !read.Exists || reply.Location != location || reply.Outcome == protocol.OutcomeConflict {
		return
	}
	actor, stat := reads.Actor(thread.GetProcess()), c.lookups.findLookup(location)
	c.reads.RecordSuccessor(actor, location, &read, reply.Snapshot.Stat.Inode)
	wasUnread := stat != nil && stat.Inode == read.Inode && read.Revision < stat.ImportRevision
	if wasUnread && reply.Snapshot.Stat.Inode != read.Inode {
		c.reads.RecordPreservedImport(actor, stat)
	}
}
