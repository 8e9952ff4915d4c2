package fusedev

import (
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// CachedLookup answers a LOOKUP on the loop if it can do so without a wait. It must not retain name.
type CachedLookup func(header *fuse.InHeader, name string, out *fuse.EntryOut) (isAnswered bool)

// SetCachedLookup precedes Serve. The requests that lookup answers need no worker, and do not reach the file system.
func (d *Device) SetCachedLookup(lookup CachedLookup) {
	d.cachedLookup, d.cachedReply = lookup, takeBuffer(int(outHeaderBytes)+int(unsafe.Sizeof(fuse.EntryOut{})))
}

// answerCachedLookup reports whether it has answered the LOOKUP in the first byteCount bytes of input.
func (d *Device) answerCachedLookup(input *buffer, byteCount int) bool {
	const nameOffset = int(unsafe.Sizeof(fuse.InHeader{}))
	if d.cachedLookup == nil || d.logsRequests || d.moves.count.Load() > 0 || d.renames.isClosed.Load() {
		return false
	}
	header, reply := viewRequest[fuse.InHeader](input), d.cachedReply
	name := unsafe.String(&input.bytes[nameOffset], byteCount-nameOffset-1) // It ends with a zero byte.
	entry, _ := clearPayload[fuse.EntryOut](reply)
	startTime := clock.Now()
	if !d.cachedLookup(header, name, entry) {
		return false
	}
	*viewRequest[fuse.OutHeader](reply) = fuse.OutHeader{Length: uint32(len(reply.bytes)), Unique: header.Unique}
	d.writeNonblocking(reply)
	if clock.Now()-startTime > lateReplyDelay {
		d.expireLateEntry(input, entry)
	}
	return true
}
