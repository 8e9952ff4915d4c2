package fusefs

import (
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// Samba opens a file with O_PATH, and then reopens that descriptor through /proc. Only the first call has a lookup,
// so that must return a node which no other process uses before the reopen. See journal/reopen-of-path-descriptor.md.

// reservation is the latest lookup of a node by an open with O_PATH. The kernel reports neither that open nor its close.
type reservation struct {
	thread, process process.Thread
	// lookupTime is on clock.Now.
	lookupTime time.Duration
}

// isReservedByOther reports whether another process than that of thread may have an O_PATH
// descriptor of target. It requires fs.mutex, and releases it meanwhile.
func (fs *fileSystem) isReservedByOther(target *node, thread process.Thread) bool {
	for target.reservation != nil {
		checked, inode := target.reservation, target.number
		fs.mutex.Unlock()
		isOwn := thread.GetProcess() == checked.process
		isValid := isOwn || clock.Now()-checked.lookupTime < maxReplyDelay && checked.thread.MayBeOpeningPath() ||
			process.MayHavePathDescriptor(checked.process, inode)
		fs.mutex.Lock()
		if target.reservation == checked {
			if isValid {
				return !isOwn
			}
			target.reservation = nil
		}
	}
	return false
}

// reserveNode is selectNode for the lookup of an open with O_PATH. It requires fs.mutex, and releases it meanwhile.
func (fs *fileSystem) reserveNode(location model.Location, stat *model.Stat, thread process.Thread) *node {
	for {
		known := fs.entries[location]
		isShared := known != nil && (known.useCount == 0 && fs.isReservedByOther(known, thread) || known.useCount > 0)
		if fs.entries[location] != known {
			continue
		}
		if isShared {
			fs.removeEntry(known)
		}
		selected := fs.selectNode(location, stat, thread, false)
		selected.reservation = &reservation{thread, thread.GetProcess(), clock.Now()}
		return selected
	}
}
