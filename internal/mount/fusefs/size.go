package fusefs

import (
	"cmp"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/mount/client"
	"duplexfs.dev/duplexfs/internal/mount/filestate"
	"duplexfs.dev/duplexfs/internal/mount/process"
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

// changeWatch follows the changes of one handle.
type changeWatch struct {
	// nodeID is 0 until the handle has a node.
	nodeID     atomic.Uint64
	hasChanged atomic.Bool
	// announcement is held while the kernel is told of a change, so that a second caller waits for its end.
	announcement sync.Mutex
}

// sizeBounds is a closed interval of sizes.
type sizeBounds struct{ lower, upper uint64 }

func (b *sizeBounds) includeSize(size uint64) {
	b.lower, b.upper = min(b.lower, size), max(b.upper, size)
}

func (b *sizeBounds) raiseTo(size uint64) { b.lower, b.upper = max(b.lower, size), max(b.upper, size) }

func (fs *fileSystem) watchChanges(options *client.OpenOptions) *changeWatch {
	watch := &changeWatch{}
	options.OnChange = func() { fs.noteChange(watch) }
	return watch
}

func (fs *fileSystem) noteChange(watch *changeWatch) {
	if !watch.hasChanged.Swap(true) {
		fs.device.InvalidateAttributes(watch.nodeID.Load())
	}
}

// narrowKernelSize records that the kernel has the size of the latest reply, if that is certain. n has no handle.
func (n *node) narrowKernelSize() {
	wasReplyDiscarded := n.invalidationTime != 0 && n.replyTime-n.invalidationTime < maxReplyDelay
	// The thread that was sent the new size may not have applied it yet, and the kernel discards the
	// opener's own reply if its lookup began before the old size was last applied.
	isResizePending := n.resizeTime != 0 && n.replyThread == 0 && n.replyTime-n.resizeTime < maxReplyDelay
	// The kernel caches no attributes of a node with a secondary description, whose lseek can be in flight.
	if !wasReplyDiscarded && !isResizePending && len(n.descriptions) == 0 {
		n.kernelSize = sizeBounds{n.stat.Size, n.stat.Size}
	}
}

// bindHandle makes the handle of opened define the size and the pages of its node. It requires fs.mutex.
func (fs *fileSystem) bindHandle(opened *description, truncates bool) {
	target, handle, watch := opened.node, opened.handle, opened.watch
	watch.nodeID.Store(target.id)
	stat := handle.GetStat()
	if truncates {
		target.kernelSize = sizeBounds{}
	}
	isOutdated := target.kernelSize != sizeBounds{stat.Size, stat.Size} || !truncates && !hasSameContent(stat, target.stat)
	if isSecondary := len(target.descriptions) > 0; !isSecondary && (watch.hasChanged.Load() || isOutdated) {
		watch.hasChanged.Store(true)
		fs.device.InvalidateAttributes(target.id)
	} else if !isSecondary && target.hasOlderReply { // An earlier invalidation can have preceded the kernel's inode.
		target.hasOlderReply, target.invalidationTime = false, clock.Now()
		fs.device.InvalidateAttributes(target.id)
	}
	target.hasPages = target.hasPages && hasSameContent(stat, target.stat)
	target.handle, target.watch, target.stat, target.replacementCount = handle, watch, stat, 0
	target.isWritable, target.isExecutable, target.isMapped, target.hasSecondaryPages = opened.isWritable, false, false, false
	fs.open.addNode(target)
}

func (n *node) hasChanged() bool { return n.watch != nil && n.watch.hasChanged.Load() }

// refreshHandle precedes the reply to a GETATTR of an open node. A request without a handle is an
// fstat, or another process's stat, which must neither advance the handle nor fail because it is fenced.
func refreshHandle(input *fuse.GetAttrIn, handle *client.Handle) (err error) {
	thread, hasHandle := getThread(&input.InHeader), input.Flags()&fuse.FUSE_GETATTR_FH != 0
	if hasHandle {
		err = handle.Use(thread)
	} else {
		err = handle.UseIfDescribed(thread)
	}
	if refreshErr := handle.Refresh(); hasHandle {
		err = cmp.Or(err, refreshErr)
		handle.ObserveContent() // The cached read that follows may need no request.
	}
	return err
}

// lacksGrowth reports whether the handle of the open node n has advanced beyond the kernel's size.
func (n *node) lacksGrowth() bool {
	// GetStat is last, because it visits every handle of the file.
	return n.handle.GetAdvanceCounts() != filestate.AdvanceCounts{} && n.handle.GetStat().Size > n.kernelSize.lower
}

// lacksAdvance reports whether the kernel has to be told of an advance of the open node n.
func (n *node) lacksAdvance() bool {
	return n.lacksGrowth() || n.handle.GetAdvanceCounts().Replacements != n.replacementCount
}

func isAnyNode(*node) bool { return true }

// announceContent drops the pages of target and gives the kernel the size of its handle, if target is open and
// isNeeded accepts it. thread is the caller of the request. It waits for locked pages, so no cached READ or
// WRITE and no SETATTR may call it. It requires fs.mutex, and releases it meanwhile.
func (fs *fileSystem) announceContent(target *node, thread process.Thread, isNeeded func(*node) bool) {
	handle, watch := target.handle, target.watch
	if handle == nil || !isNeeded(target) {
		return
	}
	fs.mutex.Unlock()
	watch.announcement.Lock()
	defer watch.announcement.Unlock()
	fs.mutex.Lock()
	if target.handle != handle || !isNeeded(target) {
		return
	}
	replacementCount, size := handle.GetAdvanceCounts().Replacements, handle.GetStat().Size
	if !fs.dropPages(target, handle) { // first, because the page with the old end has zeros after it
		return
	}
	size = min(size, handle.GetStat().Size) // A write-back or a truncation can have changed it.
	if size > 0 && !fs.notifyOpenNode(target, handle, func(id uint64) { fs.device.RaiseSize(id, size) }) {
		return
	}
	announcedSize := max(target.stat.Size, size)
	target.stat = handle.GetStat()
	target.kernelSize.raiseTo(size)
	target.kernelSize.includeSize(min(size, target.stat.Size))
	target.stat.Size = announcedSize
	if replacementCount != target.replacementCount && target.kernelSize.upper > handle.GetStat().Size {
		fs.lowerKernelSize(target, handle, thread)
	}
	if target.handle == handle {
		target.replacementCount = replacementCount
	}
}

// raiseSizeDuringRead precedes the reply to a cached READ that has advanced target's handle. The kernel would
// end a sendfile or a write-back at the old size. It returns once the notification has ended, or waits for a page.
func (fs *fileSystem) raiseSizeDuringRead(target *node, handle *client.Handle) {
	const pollInterval = 200 * time.Microsecond
	var notifier atomic.Uint32
	done := make(chan struct{})
	go func() { // ends once the READ has its reply
		defer close(done)
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		if size := handle.GetStat().Size; target.handle == handle && size > target.kernelSize.lower {
			target.kernelSize.includeSize(size)
			fs.notifyOpenNode(target, handle, func(id uint64) {
				notifier.Store(uint32(unix.Gettid()))
				fs.device.RaiseSize(id, size)
			})
		}
	}()
	for deadline := clock.Now() + maxReplyDelay; clock.Now() < deadline && !process.Thread(notifier.Load()).IsUninterruptible(); {
		select {
		case <-done:
			return
		case <-time.After(pollInterval):
		}
	}
}

// notifyOpenNode calls notify if target still has handle, and reports whether it has it afterwards. No
// other handle takes the node meanwhile, because an invalidation could discard the reply that carries
// that handle's size. It requires fs.mutex, and releases it during notify.
func (fs *fileSystem) notifyOpenNode(target *node, handle *client.Handle, notify func(id uint64)) (isOpen bool) {
	if target.handle != handle {
		return false
	}
	target.useCount++
	fs.mutex.Unlock()
	notify(target.id)
	fs.mutex.Lock()
	target.invalidationTime = clock.Now()
	target.dropUse()
	return target.handle == handle
}
