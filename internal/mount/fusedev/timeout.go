package fusedev

import (
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// StatusTimeout is the result of a request that has timed out. Its caller gets EIO.
const StatusTimeout = fuse.Status(syscall.ETIMEDOUT)

// ObserveTimeouts makes onTimeout run before a thread learns that its request has timed out. It precedes Serve.
func (d *Device) ObserveTimeouts(onTimeout func(thread uint32)) { d.onTimeout = onTimeout }

func (d *Device) reportTimeout(request *fuse.InHeader, reply *buffer) {
	header := (*fuse.OutHeader)(unsafe.Pointer(&reply.bytes[0]))
	if header.Status == -int32(StatusTimeout) {
		d.onTimeout(request.Pid)
		header.Status = -int32(fuse.EIO)
	}
}
