package fusefs

import (
	"runtime"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/mount/client"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// No notification lowers the kernel's size of a node. So the mount itself calls stat on a program's
// descriptor, and answers the GETATTR that results.

const (
	// maxSizeProbeCount bounds the attempts whose reply the kernel discards because of other threads' requests.
	maxSizeProbeCount = 100
	// sizeProbeTimeout ends the wait for a process in execve, which locks its /proc files while it closes descriptors.
	sizeProbeTimeout = 2 * time.Second
)

// sizeProbes holds, for each thread of this process that is in probeSize, the id of the node that it has reached.
var sizeProbes sync.Map // process.Thread: uint64

// lowerKernelSize gives the kernel the smaller size of handle, through a descriptor of thread or of the opener. If
// the mount may inspect neither, the next GETATTR or short READ does. It requires fs.mutex, and releases it meanwhile.
func (fs *fileSystem) lowerKernelSize(target *node, handle *client.Handle, thread process.Thread) {
	var size uint64
	var isLowered bool
	isOpen := fs.notifyOpenNode(target, handle, func(id uint64) {
		sizes := make(chan uint64, 1)
		go func() { // ends at the latest with the execve of an owner
			defer close(sizes)
			for _, owner := range [...]process.Thread{thread, handle.Opener()} {
				for _, descriptor := range owner.ListDescriptors(handle.GetInodeNumber()) {
					if size, isLowered := probeSize(owner, descriptor, id, handle); isLowered {
						sizes <- size
						return
					}
				}
			}
		}()
		select {
		case size, isLowered = <-sizes:
		case <-time.After(sizeProbeTimeout):
		}
	})
	if isOpen && isLowered { // A write can have extended the file since.
		target.kernelSize.upper = max(size, handle.GetStat().Size)
	}
}

// probeSize reports whether descriptor refers to node id, and the kernel now has at most the size of handle for it.
func probeSize(owner process.Thread, descriptor int, id uint64, handle *client.Handle) (size uint64, isLowered bool) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	prober := process.Thread(unix.Gettid())
	for range maxSizeProbeCount {
		sizeProbes.Store(prober, uint64(0))
		size, err := owner.RefreshKernelSize(descriptor)
		if reached, _ := sizeProbes.LoadAndDelete(prober); err != nil || reached != id {
			break
		}
		if size <= handle.GetStat().Size {
			return size, true
		}
	}
	return 0, false
}

// recordSizeProbe reports whether a GETATTR belongs to probeSize.
func recordSizeProbe(header *fuse.InHeader) bool {
	return sizeProbes.CompareAndSwap(getThread(header), uint64(0), header.NodeId)
}
