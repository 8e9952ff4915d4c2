package client

import (
	"cmp"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/reads"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// This file fills the table of reads, in which each process is an actor. last_read.go reports it to the gateways.

// readerSweepInterval is far below the time after which the kernel reuses a process id.
const readerSweepInterval = time.Second

// sweepReaders removes the processes that have ended from the table.
func (c *Client) sweepReaders() {
	for clock.Sleep(c.ctx, readerSweepInterval) == nil {
		for _, actor := range c.reads.ListActors() {
			// Process 0 stands for all callers outside the mount's PID namespace.
			if actor != 0 && process.Thread(actor).GetProcess() == 0 {
				c.reads.RemoveActor(actor)
			}
		}
	}
}

// describeName adds the last known path to location. It must not be called under Client.mutex or file.mutex.
func (c *Client) describeName(location model.Location) *reads.Name {
	name, frontEnd := &reads.Name{Location: location}, c.frontEnd.Load()
	for frontEnd != nil && len(name.Directories) < keymap.MaxKeyBytes { // Outdated locations can form a cycle.
		parent, _, isKnown := (*frontEnd).DescribeDirectory(location.Directory)
		if !isKnown {
			break
		}
		name.Directories, location = append(name.Directories, parent.Name), parent
	}
	slices.Reverse(name.Directories)
	return name
}

// describeBaseRead returns the read of the base of h. It must not be called under file.mutex.
func (h *Handle) describeBaseRead() *reads.Read {
	h.file.mutex.Lock()
	base, location := &h.state.Base().Stat, h.file.NewestLocation
	read := &reads.Read{
		Newest: new(h.file.Newest), Revision: base.Revision, CompleteRevision: reads.GetUnappendedRevision(base),
	}
	if h.state.IsConflicted() { // The base is a revision of the copy.
		read.CompleteRevision = 0
	}
	h.file.mutex.Unlock()
	read.Name = *h.client.describeName(location)
	return read
}

// recordBaseRead notes that reader has seen the base of h. If it has read earlier content, that happens only if
// isCertain returns true. It reports whether it has recorded the read.
func (h *Handle) recordBaseRead(reader process.Thread, isCertain func() bool) bool {
	h.isRead.Store(true)
	read := h.describeBaseRead()
	if h.client.reads.WouldSupersede(reads.Actor(reader), read) && !isCertain() {
		return false
	}
	h.client.reads.RecordRead(reads.Actor(reader), read)
	return true
}

// recordOpen counts a read-only open as a read, because the page cache hides reads, unless that
// would outdate what the opener has read before.
func (h *Handle) recordOpen() {
	awaitsRead := !h.recordBaseRead(h.opener, func() bool { return false })
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	h.awaitsRead = awaitsRead || h.hasDependentSibling()
}

// RecordRead follows a READ request of thread for [start, end). One that fills the page cache of a writable
// handle can also come from a store or a write, which shows the program nothing.
func (h *Handle) RecordRead(thread process.Thread, start, end uint64, fillsPages bool) {
	h.recordReadRange(thread, start, end, fillsPages)
	h.file.mutex.Lock()
	base, showsBase := &h.state.Base().Stat, h.state.ShowsBase(start, end)
	isNew := showsBase && (h.state.IsWritable() || h.state.GetAdvanceCounts().Replacements > 0 || h.awaitsRead)
	h.awaitsRead = h.awaitsRead && !isNew
	isOwnAppend := h.state.IsOwnExtension(start)
	// Read-ahead hides where the program stops, so only a direct read shows that it has reached the end.
	isAtEnd := showsBase && !fillsPages && end >= base.Size
	revision := protocol.FileRevision{Inode: h.file.Ref.Inode, Revision: base.Revision}
	h.file.mutex.Unlock()
	if isNew {
		isCertain := func() bool {
			return !isOwnAppend && (!fillsPages || !h.state.IsWritable() || thread.IsCallingRead())
		}
		for _, reader := range slices.Compact([]process.Thread{h.opener, cmp.Or(thread.GetProcess(), h.opener)}) {
			h.recordBaseRead(reader, isCertain)
		}
	}
	if isAtEnd && !isOwnAppend {
		h.client.reads.RecordEndRead(reads.Actor(h.opener), revision)
	}
}

// AwaitsRead reports whether the first read of h must reach it instead of the page cache.
func (h *Handle) AwaitsRead() bool {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	return h.awaitsRead
}

// recordOtherOpens follows the addition of a handle to f. It requires f.mutex.
func (f *file) recordOtherOpens() {
	if len(f.handles) > 1 {
		for _, handle := range f.handles {
			handle.hadOtherOpen = true
		}
	}
}

// getSoleWriter returns the process that has made all unsaved changes of h, or 0. It requires file.mutex.
func (h *Handle) getSoleWriter() process.Thread {
	if len(h.writers) == 0 {
		return h.opener
	}
	first := h.writers[0].process
	if slices.ContainsFunc(h.writers, func(other writer) bool { return other.process != first }) {
		return 0
	}
	return first
}

// recordOwnSave makes the result of request known to its writer, unless another open can have copied the file
// without these writes. It requires file.mutex, and that h still has its writers.
func (h *Handle) recordOwnSave(request *protocol.SaveRequest, reply *protocol.FileReply) {
	if request.Provisional || request.Stage || reply.Outcome == protocol.OutcomeUnlinked {
		return
	}
	saver := h.getSoleWriter()
	if saver != 0 && !h.hadOtherOpen {
		h.client.reads.RecordSave(reads.Actor(saver), request, reply)
	}
	h.hadOtherOpen = len(h.file.handles) > 1
}
