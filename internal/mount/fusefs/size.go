package fusefs

import (
	"cmp"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/mount/client"
	"duplexfs.dev/duplexfs/internal/mount/filestate"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// A cached read ends at the size that the kernel has for the node, and returns zeros between the
// handle's size and that one. The kernel learns sizes from replies, but discards a reply that is in
// flight when the node is invalidated. These rules keep the two sizes equal:
//
//   - An open that cannot be sure of the kernel's size uses direct I/O.
//   - The first change of a handle invalidates its attributes. They are never cached again, so no
//     later change needs an invalidation, which could discard the reply that a read waits for.
//   - Growth is announced explicitly, after the page that held the old end has been dropped.

// changeWatch follows the changes of one handle.
type changeWatch struct {
	// nodeID is 0 until the handle has a node.
	nodeID     atomic.Uint64
	hasChanged atomic.Bool
}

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

// bindHandle makes the handle of opened define the size and the pages of its node. It requires fs.mutex.
func (fs *fileSystem) bindHandle(opened *description, truncates bool) {
	target, handle, watch := opened.node, opened.handle, opened.watch
	watch.nodeID.Store(target.id)
	stat := handle.GetStat()
	wasReplyDiscarded := target.invalidationTime != 0 && target.replyTime-target.invalidationTime < maxReplyDelay
	// The thread that was sent the new size may not have applied it yet, and the kernel discards the
	// opener's own reply if its lookup began before the old size was last applied.
	isResizePending := target.resizeTime != 0 && target.replyThread == 0 && target.replyTime-target.resizeTime < maxReplyDelay
	// The kernel caches no attributes of a node with a secondary description, whose lseek can be in flight.
	isSecondary := len(target.descriptions) > 0
	if !isSecondary && (watch.hasChanged.Load() || wasReplyDiscarded || isResizePending || stat.Size != target.stat.Size && !truncates) {
		watch.hasChanged.Store(true)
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

// announceGrowth raises the kernel's size if the node's handle has advanced to longer content.
func (fs *fileSystem) announceGrowth(before *node) {
	if before.handle.GetStat().Size > before.stat.Size && before.handle.GetAdvanceCounts() != (filestate.AdvanceCounts{}) {
		fs.announceSize(before)
	}
}

// announceSize raises the kernel's size to that of the node's handle.
func (fs *fileSystem) announceSize(before *node) {
	size := before.handle.GetStat().Size
	if size == 0 {
		return
	}
	lastByte, exists := before.handle.ReadLastByte(size)
	if !exists {
		return
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	raiseSize := func(id uint64) {
		fs.device.InvalidatePages(id)
		fs.device.RaiseSize(id, size, lastByte)
	}
	if target := fs.nodes[before.id]; fs.notifyOpenNode(target, before.handle, raiseSize) {
		target.stat.Size = max(target.stat.Size, size)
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
