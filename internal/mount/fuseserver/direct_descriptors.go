package fuseserver

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/mount/caller"
)

// An io_uring can keep a file open without a descriptor. Its close then sends no FLUSH, and does not wait for the
// RELEASE that saves the file. So each write through such a file is durable before its reply.

// searchedDescriptorsPerWrite bounds a search, so that it costs about as much as the staged writes so far.
const searchedDescriptorsPerWrite = 64

// descriptorCheck is the result of an inspection of process, which began at a description.flushCount.
type descriptorCheck struct {
	process       session.ActorID
	flushCount    uint64
	hasDescriptor bool
	// writeCount counts the writes until hasDescriptor is set. The search is repeated at each power of 2.
	writeCount int
}

// mayLackFlush follows a write of writer through opened. It reports whether no FLUSH may come that saves it.
func (s *server) mayLackFlush(header *fuse.InHeader, opened *description, writer session.Caller) bool {
	thread := getThread(header)
	if !thread.IsRingWorker() {
		return false
	}
	check, flushCount := opened.descriptorCheck.Load(), opened.flushCount.Load()
	if check == nil || check.process != writer.Actor || check.flushCount != flushCount {
		check = &descriptorCheck{process: writer.Actor, flushCount: flushCount}
	}
	if check.hasDescriptor {
		return false
	}
	next := *check
	next.writeCount++
	if next.writeCount&check.writeCount == 0 {
		next.hasDescriptor = s.hasDescriptor(thread, opened, writer.Actor, next.writeCount*searchedDescriptorsPerWrite)
	}
	opened.descriptorCheck.Store(&next)
	return !next.hasDescriptor
}

// hasDescriptor reports whether process, to which thread belongs, has a descriptor of opened. /proc names only the file
// of a descriptor, so the process must have one for each of its other writable opens too, among its first
// limit descriptors.
func (s *server) hasDescriptor(thread caller.Thread, opened *description, process session.ActorID, limit int) bool {
	openCount := 1
	s.mutex.Lock()
	for _, sibling := range opened.node.siblings.open {
		for _, other := range sibling.descriptions {
			if other != opened && other.isWritable() && other.file.IsOpenedBy(process) {
				openCount++
			}
		}
	}
	s.mutex.Unlock()
	return thread.HasWritableDescriptors(opened.node.number, openCount, limit)
}
