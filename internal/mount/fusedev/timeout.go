package fusedev

import (
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// StatusTimeout is the result of a request that has timed out. Its caller gets EIO.
const StatusTimeout = fuse.Status(syscall.ETIMEDOUT)

// TimeoutObserver is implemented by a file system that returns StatusTimeout.
type TimeoutObserver interface {
	// OnTimeout runs before the thread learns that its request has timed out.
	OnTimeout(thread uint32)
}

func (d *Device) reportTimeout(request *fuse.InHeader, reply *buffer) {
	header := (*fuse.OutHeader)(unsafe.Pointer(&reply.bytes[0]))
	if d.timeoutObserver != nil && header.Status == -int32(StatusTimeout) {
		d.timeoutObserver.OnTimeout(request.Pid)
		header.Status = -int32(fuse.EIO)
	}
}
