package fuseserver

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/mount/caller"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// A cached read, sendfile, a page fault, a write-back and an append all use the size that the kernel has for
// the node, and most of them without a request. The kernel learns sizes from replies, but discards a reply that
// is in flight when the node is invalidated. These rules keep its size equal to the handle's:
//
//   - An open raises the kernel's size if that may be too small. If it may be too large, the open is retried
//     on a new node.
//   - The first change of a handle invalidates its attributes. They are never cached again.
//   - A request that advances a handle drops the node's pages and sets its size before the reply.

// kernelAttributes bounds what the kernel has cached for a node. Its times are on clock.Now.
type kernelAttributes struct {
	// size holds whichever replies the kernel has discarded.
	size        sizeBounds
	permissions permissionHistory
	// replyThread got the latest reply, at replyTime. It is 0 while the replies of several threads may be in flight.
	replyThread caller.Thread
	replyTime   time.Duration
	// modifyTime is that of the latest reply. hasOlderReply means that the kernel may have kept another.
	modifyTime    int64
	hasOlderReply bool
	// invalidationTime is when the kernel last had reason to discard a reply, or 0.
	invalidationTime time.Duration
	// resizeTime is when a reply first carried the current size, or 0.
	resizeTime time.Duration
}

// sizeBounds is a closed interval of sizes.
type sizeBounds struct{ lower, upper uint64 }

func (b *sizeBounds) includeSize(size uint64) {
	b.lower, b.upper = min(b.lower, size), max(b.upper, size)
}

func (b *sizeBounds) raiseTo(size uint64) { b.lower, b.upper = max(b.lower, size), max(b.upper, size) }

func newKernelAttributes(stat *model.Stat) kernelAttributes {
	return kernelAttributes{
		size:        sizeBounds{stat.Size, stat.Size},
		permissions: permissionHistory{first: getPermissions(stat.GetShownAttributes())},
	}
}

// mayHaveReplyInFlight reports whether another thread than thread may not have applied its reply yet.
func (k *kernelAttributes) mayHaveReplyInFlight(thread caller.Thread) bool {
	return k.replyThread != thread && clock.Now()-k.replyTime < maxReplyDelay
}

// recordReply notes that thread is sent stat.
func (k *kernelAttributes) recordReply(stat *model.Stat, thread caller.Thread) {
	if k.mayHaveReplyInFlight(thread) {
		thread = 0
	}
	k.hasOlderReply = k.hasOlderReply || k.replyTime != 0 && stat.Attributes.ModifyTime != k.modifyTime
	k.replyThread, k.replyTime, k.modifyTime = thread, clock.Now(), stat.Attributes.ModifyTime
	k.size.includeSize(stat.Size)
	k.permissions.recordReply(stat.GetShownAttributes())
}

// narrowSize records that the kernel has size, which the latest reply has carried, if that is certain.
func (k *kernelAttributes) narrowSize(size uint64) {
	wasReplyDiscarded := k.invalidationTime != 0 && k.replyTime-k.invalidationTime < maxReplyDelay
	// The thread that was sent the new size may not have applied it yet, and the kernel discards the
	// opener's own reply if its lookup began before the old size was last applied.
	isResizePending := k.resizeTime != 0 && k.replyThread == 0 && k.replyTime-k.resizeTime < maxReplyDelay
	if !wasReplyDiscarded && !isResizePending {
		k.size = sizeBounds{size, size}
	}
}

// invalidateAttributes requires s.mutex.
func (s *server) invalidateAttributes(target *node) {
	target.kernel.invalidationTime = clock.Now()
	s.device.InvalidateAttributes(target.id)
}

// markChanged ends the caching of the attributes of target, which is in use. It does not require s.mutex.
func (s *server) markChanged(target *node) {
	if !target.hasChanged.Swap(true) {
		s.device.InvalidateAttributes(target.id)
	}
}

// describeHandle updates the stat of the open node n for a reply. A reader's size grows only by announceContent.
func (n *node) describeHandle() {
	announcedSize := n.stat.Size
	n.stat = n.shown.file.GetStat()
	if !n.shown.isWritable {
		n.stat.Size = min(n.stat.Size, announcedSize)
	}
}

// lacksAdvance reports whether the kernel has to be told of an advance of the open node n.
func (n *node) lacksAdvance() bool {
	advances := n.shown.file.GetStatus().Advances
	if advances.Replacements != n.shown.replacementCount {
		return true
	}
	return advances.Replacements+advances.Extensions > 0 && n.shown.file.GetStat().Size > n.kernel.size.lower
}

func isAnyNode(*node) bool { return true }

// announceContent drops the pages of target and gives the kernel the size of its handle, if target is open and
// isNeeded accepts it. thread is the caller of the request. It waits for locked pages, so no cached READ or
// WRITE and no SETATTR may call it. It requires s.mutex, and releases it meanwhile.
func (s *server) announceContent(target *node, thread caller.Thread, isNeeded func(*node) bool) {
	shown := target.shown
	if shown == nil || !isNeeded(target) {
		return
	}
	s.mutex.Unlock()
	shown.announcement.Lock()
	defer shown.announcement.Unlock()
	s.mutex.Lock()
	if target.shown != shown || !isNeeded(target) {
		return
	}
	replacementCount, size := shown.file.GetStatus().Advances.Replacements, shown.file.GetStat().Size
	if !s.dropPages(target) { // first, because the page with the old end has zeros after it
		return
	}
	size = min(size, shown.file.GetStat().Size) // A write-back or a truncation can have changed it.
	if size > 0 && !s.notifyOpenNode(target, func() { s.device.RaiseSize(target.id, size) }) {
		return
	}
	announcedSize := max(target.stat.Size, size)
	target.stat = shown.file.GetStat()
	target.kernel.size.raiseTo(size)
	target.kernel.size.includeSize(min(size, target.stat.Size))
	isTooLarge := target.kernel.size.upper > target.stat.Size
	target.stat.Size = announcedSize
	if isTooLarge && replacementCount != shown.replacementCount {
		s.lowerKernelSize(target, thread)
	}
	shown.replacementCount = replacementCount
}

// announceNode is announceContent for the node of header, and a caller without s.mutex.
func (s *server) announceNode(header *fuse.InHeader, isNeeded func(*node) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.announceContent(s.nodes[header.NodeId], getThread(header), isNeeded)
}

// notifyOpenNode calls notify if target is open, and reports whether it still shows the same handle afterwards. No
// other handle takes the node meanwhile, because an invalidation could discard the reply that carries that handle's
// size. It requires s.mutex, and releases it during notify.
func (s *server) notifyOpenNode(target *node, notify func()) (isOpen bool) {
	shown := target.shown
	if shown == nil {
		return false
	}
	target.useCount++
	s.mutex.Unlock()
	notify()
	s.mutex.Lock()
	target.kernel.invalidationTime = clock.Now()
	target.dropUse()
	return target.shown == shown
}

// raiseSizeDuringRead precedes the reply to a cached READ that has advanced the handle of target. The kernel would
// end a sendfile or a write-back at the old size. It returns once the notification has ended, or waits for a page.
func (s *server) raiseSizeDuringRead(target *node, file *session.File) {
	const pollInterval = 200 * time.Microsecond
	var notifier atomic.Uint32
	done := make(chan struct{})
	go func() { // ends once the READ has its reply
		defer close(done)
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if size := file.GetStat().Size; target.isShowingFile(file) && size > target.kernel.size.lower {
			target.kernel.size.includeSize(size)
			s.notifyOpenNode(target, func() {
				notifier.Store(uint32(unix.Gettid()))
				s.device.RaiseSize(target.id, size)
			})
		}
	}()
	deadline := clock.Now() + maxReplyDelay
	for clock.Now() < deadline && !caller.Thread(notifier.Load()).IsUninterruptible() {
		select {
		case <-done:
			return
		case <-time.After(pollInterval):
		}
	}
}

// No notification lowers the kernel's size of a node. So the mount itself calls stat on a program's
// descriptor, and answers the GETATTR that results.

const (
	// maxSizeProbeCount bounds the attempts whose reply the kernel discards because of other threads' requests.
	maxSizeProbeCount = 100
	// sizeProbeTimeout ends the wait for a process in execve, which locks its /proc files while it closes descriptors.
	sizeProbeTimeout = 2 * time.Second
)

// sizeProbes holds, for each thread of this process that is in probeSize, the id of the node that it has reached.
var sizeProbes sync.Map // caller.Thread: uint64

// lowerKernelSize gives the kernel the smaller size of the handle of target, through a descriptor of thread or of the
// opener. If the mount may inspect neither, the next GETATTR or short READ does. It requires s.mutex, and releases it
// meanwhile.
func (s *server) lowerKernelSize(target *node, thread caller.Thread) {
	file := target.shown.file
	var size uint64
	var isLowered bool
	isOpen := s.notifyOpenNode(target, func() {
		sizes := make(chan uint64, 1)
		go func() { // ends at the latest with the execve of an owner
			defer close(sizes)
			for _, owner := range [...]caller.Thread{thread, getOpener(file)} {
				for _, descriptor := range owner.ListDescriptors(target.number) {
					if size, isLowered := probeSize(owner, descriptor, target.id, file); isLowered {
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
	if isOpen && isLowered {
		target.kernel.size.upper = max(size, file.GetStat().Size) // A write can have extended the file since.
	}
}

// probeSize reports whether descriptor refers to node id, and the kernel now has at most the size of file for it.
func probeSize(owner caller.Thread, descriptor int, id uint64, file *session.File) (size uint64, isLowered bool) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	prober := caller.Thread(unix.Gettid())
	for range maxSizeProbeCount {
		sizeProbes.Store(prober, uint64(0))
		size, err := owner.RefreshKernelSize(descriptor)
		if reached, _ := sizeProbes.LoadAndDelete(prober); err != nil || reached != id {
			break
		}
		if size <= file.GetStat().Size {
			return size, true
		}
	}
	return 0, false
}

// recordSizeProbe reports whether a GETATTR belongs to probeSize.
func recordSizeProbe(header *fuse.InHeader) bool {
	return sizeProbes.CompareAndSwap(getThread(header), uint64(0), header.NodeId)
}
