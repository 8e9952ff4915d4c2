package fuseserver

import (
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/caller"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// An O_PATH descriptor and a mount both use a node without any request but the lookup that precedes them.

// reservation is the latest lookup of a node by an open with O_PATH. Samba reopens such a descriptor through /proc,
// without a lookup, so no other process may use its node.
type reservation struct {
	thread, process caller.Thread
	// lookupTime is on clock.Now.
	lookupTime time.Duration
}

// reserveNode is selectFileNode for the lookup of an open with O_PATH. It requires s.mutex, and releases it meanwhile.
func (s *server) reserveNode(location model.Location, stat *model.Stat, thread caller.Thread) *node {
	for known := s.entries[location]; known != nil; known = s.entries[location] {
		if known.useCount > 0 || s.isReservedByOther(known, thread) {
			s.removeEntry(known)
		} else if s.entries[location] == known && known.useCount == 0 {
			break
		}
	}
	selected := s.selectFileNode(location, stat, thread, false)
	selected.reservation = &reservation{thread, thread.GetProcess(), clock.Now()}
	return selected
}

// isReservedByOther reports whether another process than that of thread may have an O_PATH descriptor of target.
// It requires s.mutex, and releases it meanwhile.
func (s *server) isReservedByOther(target *node, thread caller.Thread) bool {
	for checked := target.reservation; checked != nil; checked = target.reservation {
		if thread.GetProcess() == checked.process {
			return false
		}
		opener := checked.thread
		if clock.Now()-checked.lookupTime > maxReplyDelay {
			opener = 0
		}
		s.mutex.Unlock()
		isValid := caller.MayUsePathDescriptor(checked.process, opener, target.number)
		s.mutex.Lock()
		if isValid {
			return true
		}
		if target.reservation == checked {
			target.reservation = nil
		}
	}
	return false
}

// A lookup that returns another node or an error makes the kernel detach each mount on or below that name, in all
// namespaces, which uncovers what a container masks. So a mount point keeps its node, and its further opens get
// secondary descriptions.

// mountCheckInterval is how long a node counts as a mount point without another reading of the mount tables.
const mountCheckInterval = time.Second

// mountRecord describes the lookups of a node that can have preceded a mount on it.
type mountRecord struct {
	// lookupTime is that of the latest on clock.Now, or 0.
	lookupTime time.Duration
	// mounter has made all of them, with O_PATH, or is 0. Samba opens each file that way, and its own mount table
	// spares a search of all processes.
	mounter caller.Thread
	// expiry is until when the node is known to be a mount point, on clock.Now.
	expiry time.Duration
}

func (r *mountRecord) recordLookup(request *lookup) {
	isSoleMounter := request.isPathOpen() && (r.lookupTime == 0 || r.mounter == request.thread)
	r.lookupTime, r.mounter = clock.Now(), 0
	if isSoleMounter {
		r.mounter = request.thread
	}
}

// findMountPoint returns the node of the file that request has found, if the lookup could replace it and a mount
// covers it. It requires s.mutex, and releases it meanwhile.
func (s *server) findMountPoint(request *lookup) *node {
	known, stat := s.entries[request.location], &request.entry.Stat
	if known == nil || known.mount.lookupTime == 0 || known.stat.Inode != stat.Inode {
		return nil
	}
	isKept := known.useCount == 0 && known.hasCurrentNumber() && !request.isRetry && !request.isPathOpen()
	if isKept && (!s.config.SharesOpens || known.siblings.shared == known) {
		return nil
	}
	if mounter := known.mount.mounter; clock.Now() >= known.mount.expiry {
		s.mutex.Unlock()
		isCovered := caller.HasMountAt(mounter, s.device.GetNumber(), request.location.Name)
		s.mutex.Lock()
		// A mount follows its lookup at once, unless that is for a descriptor.
		if !isCovered && known.reservation == nil && clock.Now()-known.mount.lookupTime > maxReplyDelay {
			known.mount = mountRecord{}
		}
		if !isCovered || s.entries[request.location] != known {
			return nil
		}
		known.mount.expiry = clock.Now() + mountCheckInterval
	}
	return known
}

// keepMountPoint is selectFileNode for the result of findMountPoint. It requires s.mutex.
func (s *server) keepMountPoint(covered *node, stat *model.Stat, thread caller.Thread) {
	if covered.useCount == 0 {
		s.updateFileStat(covered, stat, thread)
	} else if covered.shown != nil { // The GETATTR that follows describes the newest revision.
		s.markChanged(covered)
		covered.describeHandle()
	}
	if s.config.SharesOpens && covered.siblings.shared == nil {
		covered.siblings.shared = covered
	}
}

// protectMounts returns the result of request, which has failed with EIO. The kernel keeps an entry only after ENOMEM
// and EINTR, and programs repeat the latter for ever.
func (s *server) protectMounts(request *lookup) fuse.Status {
	s.mutex.Lock()
	hasEntry := s.entries[request.location] != nil
	s.mutex.Unlock()
	if hasEntry && caller.HasMountAt(0, s.device.GetNumber(), request.location.Name) {
		return fuse.Status(syscall.ENOMEM)
	}
	return fuse.EIO
}
