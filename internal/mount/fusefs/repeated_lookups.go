package fusefs

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// After a reply with another node, the kernel drops its entry and repeats the lookup. It runs one such lookup for a
// name at a time, and wakes the others in no order. If each took a round trip, the opens of a popular file would
// starve. So the lookups of one open share one answer of the gateway. See journal/bugs/popular-file.md.

const openLookupSlotCount = 1021

// openLookup is the answer for a read-only open whose OPEN has not arrived. The caller may read the file, so that no
// other result can end its system call.
type openLookup struct {
	thread   process.Thread
	uid      uint32
	call     process.Call
	location model.Location
	stat     model.Stat
	content  *model.Snapshot
	// expiry is on clock.Now.
	expiry time.Duration
}

// openLookups is direct-mapped by thread: a collision costs one round trip. It is guarded by fileSystem.mutex.
type openLookups [openLookupSlotCount]*openLookup

// recordOpenLookup requires fs.mutex.
func (fs *fileSystem) recordOpenLookup(header *fuse.InHeader, purpose lookupPurpose, found openLookup) {
	const otherOutcomes = unix.O_ACCMODE | unix.O_CREAT | unix.O_TRUNC | unix.O_NOATIME
	caller := fs.getCaller(header)
	if !purpose.sendsOpen || purpose.flags&otherOutcomes != 0 ||
		!isEvidentlyPermitted(caller, found.stat.Attributes, fuse.R_OK) {
		return
	}
	found.thread, found.uid, found.call = getThread(header), header.Uid, purpose.call
	found.expiry = clock.Now() + maxReplyDelay
	fs.openLookups[found.thread%openLookupSlotCount] = &found
}

// findOpenLookup returns the answer that the current system call of header's caller has got for location, or nil. It
// requires fs.mutex.
func (fs *fileSystem) findOpenLookup(header *fuse.InHeader, location model.Location, needsContent bool) *openLookup {
	thread := getThread(header)
	found := fs.openLookups[thread%openLookupSlotCount]
	if found == nil || found.thread != thread || found.uid != header.Uid || found.location != location ||
		needsContent && found.content == nil || clock.Now() > found.expiry || thread.PeekCall() != found.call {
		return nil
	}
	return found
}

// dropOpenLookup follows the OPEN of thread. It requires fs.mutex.
func (fs *fileSystem) dropOpenLookup(thread process.Thread) {
	fs.openLookups[thread%openLookupSlotCount] = nil
}
