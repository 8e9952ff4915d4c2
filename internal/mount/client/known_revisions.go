package client

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/reads"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// A gateway retains content that a process removes or replaces without knowing it. A process knows what it has read,
// what it has saved alone, and what it holds a lock on.

// describeKnowledge completes read, the LastRead of the process reader for the name of file, which may be nil.
func (c *Client) describeKnowledge(read protocol.LastRead, reader process.Thread, file *namedStat) protocol.LastRead {
	if file == nil {
		return read
	}
	read.Known = c.readTable.GetLastRead(reads.Actor(reader), &reads.Name{Location: file.location}, &file.stat).Known
	read.MayBeForgotten = !read.Exists && file.stat.ImportRevision != 0 && reader.MayPrecede(c.startTime)
	if c.holdsLock(reader, file.stat.Inode) {
		read.LockedInode = file.stat.Inode
	}
	return read
}

// holdsLock reports whether the process locker holds a lock on inode.
func (c *Client) holdsLock(locker process.Thread, inode model.InodeID) bool {
	file := c.findFile(inode)
	if file == nil {
		return false
	}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	return slices.ContainsFunc(file.holders, func(holder *lockHolder) bool {
		return holder.process == locker && len(holder.ranges) > 0 && !holder.lease.isFenced()
	})
}

// recordOtherOpens follows the addition of a handle to f. It requires f.mutex.
func (f *file) recordOtherOpens() {
	if len(f.handles) > 1 {
		for _, handle := range f.handles {
			handle.hadOtherOpen = true
		}
	}
}

// recordOwnSave makes the result of request known to its writer, unless another open can have copied the file
// without these writes. It requires file.mutex, and that h still has its writers.
func (h *Handle) recordOwnSave(request *protocol.SaveRequest, reply *protocol.FileReply) {
	if request.Provisional || request.Stage {
		return
	}
	saver := h.opener
	if len(h.writers) > 0 {
		saver = h.writers[0].process
	}
	isSoleWriter := !slices.ContainsFunc(h.writers, func(other writer) bool { return other.process != saver })
	if isSoleWriter && !h.hadOtherOpen && saver != 0 {
		h.client.readTable.RecordSave(reads.Actor(saver), request, reply)
	}
	h.hadOtherOpen = len(h.file.handles) > 1
}

// sweepReaders removes the processes that have ended from the table of reads.
func (c *Client) sweepReaders() {
	for clock.Sleep(c.ctx, readerSweepInterval) == nil {
		for _, actor := range c.readTable.ListActors() {
			// Process 0 stands for all callers outside the mount's PID namespace.
			if actor != 0 && process.Thread(actor).GetProcess() == 0 {
				c.readTable.RemoveActor(actor)
			}
		}
	}
}
