package fusefs

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/fusedev"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// A lookup that returns another node, or on most kernels an error, makes the kernel detach each mount on or below that
// name, in all namespaces, which uncovers what a container masks. The kernel does not report mounts, but each begins
// with a lookup by mount, move_mount or an open with O_PATH. A name that has had one keeps its node while a mount table
// lists it, and its further opens get secondary descriptions. See journal/bugs/uncovered-mask.md.

// mountCheckInterval is how long a name counts as a mount point without another reading of the mount tables.
const mountCheckInterval = time.Second

// mountRecord describes the lookups of a node that can have preceded a mount on it.
type mountRecord struct {
	// thread has made all of them, with O_PATH, or is 0.
	thread process.Thread
	// expiry is until when the node is known to be a mount point, on clock.Now.
	expiry time.Duration
}

// lookupPurpose is what the system call of a file's lookup is known to do next.
type lookupPurpose struct {
	call process.Call
	// flags is 0 unless the call is an open.
	flags int
	// sendsOpen means that the call leads to OPEN, and isPathOpen that it has O_PATH.
	sendsOpen, isPathOpen bool
	mayMount              bool
}

// readLookupPurpose requires that thread waits for the lookup of a file.
func readLookupPurpose(thread process.Thread) lookupPurpose {
	call := thread.ReadLookupCall()
	flags, isOpen := thread.ReadOpenFlags(call)
	purpose := lookupPurpose{call: call, flags: flags}
	purpose.sendsOpen = isOpen && flags&(unix.O_PATH|unix.O_DIRECTORY|unix.O_EXCL) == 0
	purpose.isPathOpen = isOpen && flags&(unix.O_PATH|unix.O_DIRECTORY) == unix.O_PATH
	purpose.mayMount = call.IsMount() || (purpose.isPathOpen || call == process.Call{}) && thread.MayMount()
	return purpose
}

// recordPossibleMount follows a lookup of n by thread. It requires fs.mutex.
func (n *node) recordPossibleMount(thread process.Thread, purpose lookupPurpose) {
	switch {
	case !purpose.mayMount:
	case n.mount == nil && purpose.isPathOpen:
		n.mount = &mountRecord{thread: thread}
	case n.mount == nil:
		n.mount = &mountRecord{}
	case n.mount.thread != thread || !purpose.isPathOpen:
		n.mount.thread = 0
	}
}

// findMountPoint returns the node at location if it belongs to stat, a lookup could replace it, and a mount covers
// it. It requires fs.mutex, and releases it meanwhile.
func (fs *fileSystem) findMountPoint(location model.Location, stat *model.Stat, needsPrivateNode bool) *node {
	known := fs.entries[location]
	if known == nil || known.mount == nil || known.stat.Inode != stat.Inode || known.stat.Kind != stat.Kind ||
		known.useCount == 0 && !needsPrivateNode && fs.hasCurrentNumber(known) && !fs.client.SharesOpens() {
		return nil
	}
	if record := *known.mount; clock.Now() >= record.expiry {
		fs.mutex.Unlock()
		// Samba opens each file with O_PATH. Its own table spares a search of all processes.
		isCovered, isKnown := record.thread.HasMountAt(fs.device.GetNumber(), location.Name)
		isCovered = isCovered || !isKnown && process.HasMountInAnyNamespace(fs.device.GetNumber(), location.Name)
		fs.mutex.Lock()
		if !isCovered || fs.entries[location] != known {
			return nil
		}
		known.mount.expiry = clock.Now() + mountCheckInterval
	}
	return known
}

// keepMountPoint is selectNode for the result of findMountPoint. It requires fs.mutex.
func (fs *fileSystem) keepMountPoint(covered *node, stat *model.Stat, thread process.Thread) {
	covered.lookedUp = *stat
	if covered.useCount == 0 {
		fs.updateFileStat(covered, stat, thread)
	} else if covered.handle != nil { // The GETATTR that follows describes the newest revision.
		fs.noteChange(covered.watch)
		covered.describeHandle()
	}
	if fs.client.SharesOpens() && fs.sharedNodes[stat.Inode] == nil {
		fs.sharedNodes[stat.Inode] = covered
	}
}

// protectMounts returns the result for a lookup of location that has failed with code. Unless the name is gone, it
// is ENOMEM above a mount: most kernels keep an entry only after that error and EINTR, which programs repeat
// for ever. It requires fs.mutex, and releases it meanwhile.
func (fs *fileSystem) protectMounts(code fuse.Status, location model.Location, thread process.Thread) fuse.Status {
	if code != fusedev.StatusTimeout && code != fuse.EIO || fs.entries[location] == nil {
		return code
	}
	fs.mutex.Unlock()
	defer fs.mutex.Lock()
	if !process.HasMountInAnyNamespace(fs.device.GetNumber(), location.Name) {
		return code
	}
	if code == fusedev.StatusTimeout {
		fs.client.FailLockedHandles(thread)
	}
	return fuse.Status(unix.ENOMEM)
}
