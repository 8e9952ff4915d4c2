package fuseserver

import (
	"runtime"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/mount/caller"
	"duplexfs.dev/duplexfs/internal/mount/fusedev"
)

// The kernel sends one write call as several requests, and does not mark the last. An append must not be split by
// another writer's bytes, nor a synchronous write by its own saves. So the mount reads the length of the call from its
// caller. If it cannot, an append lasts until another request holds the lock of the kernel's inode, which the call
// holds throughout. The mount makes such a request itself when a save is due. See journal/bugs/split-append.md.

// splitWrite is a system call of known length, of which the kernel is about to send another piece.
type splitWrite struct {
	thread                    caller.Thread
	start, length, nextOffset uint64
}

// expectsNextPiece reports whether input may not be the last request of its system call, and whether that is certain.
func (d *description) expectsNextPiece(input *fuse.WriteIn) (isPartial, isKnown bool) {
	running, size := d.splitWrite.Swap(nil), uint64(input.Size)
	// A direct request ends after a number of pages, and each buffer of a writev takes one, however short it is.
	if size < fusedev.MaxTransferBytes/pageBytes && d.isDirect {
		return false, true
	}
	thread := getThread(&input.InHeader)
	call := splitWrite{thread, input.Offset, thread.GetWriteLength(), input.Offset + size}
	if call.length == 0 {
		return true, false
	}
	if running != nil && running.thread == thread && running.length == call.length &&
		running.nextOffset == input.Offset {
		call.start = running.start
	}
	isPartial = call.nextOffset < call.start+call.length
	if isPartial {
		d.splitWrite.Store(new(call))
	}
	return isPartial, true
}

// appender has made the latest append to a node, whose call may not have ended.
type appender struct {
	file *session.File
	task session.TaskID
}

// cachePrivateDirectory precedes the first probe, which a call that locks the root can cause.
var cachePrivateDirectory sync.Once

// appendBytes applies an O_APPEND write. It sets the ProbeEnd of options.
func (s *server) appendBytes(
	opened *description, writer session.Caller, data []byte, options session.AppendOptions,
) error {
	if options.IsPartial {
		opened.node.appender.Store(&appender{opened.file, writer.Task})
		cachePrivateDirectory.Do(func() { go s.device.CachePrivateDirectory() })
		options.ProbeEnd = func() { s.probeAppendEnd(opened.node) }
	}
	return opened.file.AppendBytes(writer, data, options)
}

// endAppendCall precedes a request that holds the lock of the kernel's inode of n. continuer, which may be zero, has
// made that request, and can be continuing its call.
func (n *node) endAppendCall(continuer appender) {
	if previous := n.appender.Load(); previous != nil && *previous != continuer {
		n.appender.Store(nil)
		previous.file.EndAppend(session.Caller{Task: previous.task})
	}
}

// lockProbes holds the node of each thread of this process that is in probeAppendEnd, until that has its lock.
var lockProbes sync.Map // caller.Thread: *node

// probeAppendEnd is the session.AppendOptions.ProbeEnd of an append to target.
func (s *server) probeAppendEnd(target *node) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	prober := caller.Thread(unix.Gettid())
	lockProbes.Store(prober, target)
	if s.device.CachePrivateDirectory() {
		s.device.LockPrivateFile()
	}
	if _, hasFailed := lockProbes.LoadAndDelete(prober); hasFailed { // The file is closed, or the mount is detached.
		target.endAppendCall(appender{})
	}
}

// lookupProbedNode answers a lookup in fusedev.PrivateDirectoryID.
func (s *server) lookupProbedNode(header *fuse.InHeader, out *fuse.EntryOut) fuse.Status {
	probed, _ := lockProbes.Load(getThread(header))
	target, _ := probed.(*node)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if target == nil || target.shown == nil {
		return fuse.ENOENT
	}
	target.describeHandle()
	s.fillEntry(out, target, getThread(header))
	return fuse.OK
}

// finishLockProbe reports whether a REMOVEXATTR belongs to probeAppendEnd.
func finishLockProbe(header *fuse.InHeader) bool {
	probed, isProbe := lockProbes.LoadAndDelete(getThread(header))
	if isProbe {
		probed.(*node).endAppendCall(appender{})
	}
	return isProbe
}
