package fusefs

import "github.com/hanwen/go-fuse/v2/fuse"

// cacheForRing gives a process that may use an io_uring a cached description. Some kernels do not advance the position
// of an asynchronous call on a direct one, and the ring then repeats the offset. See journal/io-uring-position.md.
// It follows addDescription, precedes the reply, and must not be called under fs.mutex.
func (fs *fileSystem) cacheForRing(header *fuse.InHeader, out *fuse.OpenOut) {
	if opened := fs.getDescription(out.Fh); opened != nil && opened.isOptionallyDirect && getThread(header).MayUseRing() {
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		opened.isDirect, out.OpenFlags = false, out.OpenFlags&^fuse.FOPEN_DIRECT_IO
	}
}
