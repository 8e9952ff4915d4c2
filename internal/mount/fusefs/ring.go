package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/mount/fusedev"
)

// cacheForRing makes a description cached if an io_uring would repeat its offsets otherwise. If the kernel could not be
// tested, it does that for a process that may use a ring. See journal/io-uring-position.md.
// It follows addDescription, precedes the reply, and must not be called under fs.mutex.
func (fs *fileSystem) cacheForRing(header *fuse.InHeader, out *fuse.OpenOut) {
	fs.device.AwaitRingProbe()
	position := fs.device.GetRingPosition()
	if position == fusedev.RingPositionAdvances {
		return
	}
	opened := fs.getDescription(out.Fh)
	if opened == nil || !opened.isOptionallyDirect {
		return
	}
	if position == fusedev.RingPositionRepeats || getThread(header).MayUseRing() {
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		opened.isDirect, out.OpenFlags = false, out.OpenFlags&^fuse.FOPEN_DIRECT_IO
	}
}
