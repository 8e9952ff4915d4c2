package fusefs

import (
	"runtime"
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/mount/client"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// An open through a bind-mounted file or /proc/self/fd has no lookup, so it cannot be sent to a
// private node. If the node is in use, it gets a secondary description: a handle of its own, with
// direct I/O, whose attributes the kernel passes to the caller without keeping them.

// inspectReopen reports whether an open of the open node target shares
// its handle. That is so for a file without a name, and for a writer that reopens its own descriptor,
// as /dev/stdout does. It requires fs.mutex, and releases it meanwhile.
func (fs *fileSystem) inspectReopen(target *node, options client.OpenOptions) (isShared bool) {
	handle, isWritable := target.handle, target.isWritable
	fs.mutex.Unlock()
	ref := handle.GetFileRef()
	hasDescriptor := options.Thread.HasWritableDescriptor(target.number)
	if newest, err := fs.client.GetStat(ref); err == nil {
		isShared = isWritable && options.Write && newest.Revision == handle.GetStat().Revision &&
			(hasDescriptor || options.Thread == 0 || options.Thread.IsDescendantOf(handle.Opener()))
	} else {
		isShared = fs.convertError(err) == fuse.ENOENT && (isWritable || !options.Write)
	}
	isMapped := handle.Opener().HasMapping(target.number)
	fs.mutex.Lock()
	target.isMapped, target.lookupTime = isMapped, -maxReplyDelay
	return isShared && target.handle == handle
}

// isMappedAtOtherRevision reports whether a program may have mapped other content of target than that of the new
// secondary handle. Their mappings would share pages. It requires fs.mutex, and releases it meanwhile.
func (fs *fileSystem) isMappedAtOtherRevision(target *node, secondary *client.Handle) bool {
	newest := secondary.GetStat()
	var openers []process.Thread
	for _, opened := range target.descriptions {
		if opened.handle.IsOutdatedBy(&newest) && !slices.Contains(openers, opened.handle.Opener()) {
			openers = append(openers, opened.handle.Opener())
		}
	}
	fs.mutex.Unlock()
	defer fs.mutex.Lock()
	return slices.ContainsFunc(openers, func(opener process.Thread) bool {
		return opener.IsRunning() && opener.MayHaveMapping(target.number)
	})
}

// selectHandle returns the handle that a GETATTR of the open node target is about. An fstat names none.
// If the mount may not inspect the caller, the newest description of its process or an ancestor is selected.
func (fs *fileSystem) selectHandle(input *fuse.GetAttrIn, target *node) *client.Handle {
	if input.Flags()&fuse.FUSE_GETATTR_FH != 0 {
		return fs.getDescription(input.Fh()).handle
	}
	selected := target.handle
	if !slices.ContainsFunc(target.descriptions, func(opened *description) bool { return opened.handle != selected }) {
		return selected
	}
	thread := getThread(&input.InHeader)
	descriptor, isKnown := thread.GetCallDescriptor()
	if isKnown && thread.GetInode(descriptor) != target.number {
		return selected
	}
	if isKnown && thread.IsCallingStat() {
		if opened := identifyDescription(thread, descriptor); opened != nil {
			return opened.handle
		}
	}
	ancestry := thread.ListAncestry()
	for _, opened := range slices.Backward(target.descriptions) {
		if slices.Contains(ancestry, opened.handle.Opener()) {
			return opened.handle
		}
	}
	return selected
}

// probes holds, for each thread of this process that is in identifyDescription, its result so far.
var probes sync.Map // process.Thread: *description

// identifyDescription returns what a descriptor of thread refers to, or nil. It closes a duplicate of the
// descriptor, because the FLUSH of that close names the description. thread must not hold the inode's lock.
func identifyDescription(thread process.Thread, descriptor int) *description {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	prober := process.Thread(unix.Gettid())
	probes.Store(prober, (*description)(nil))
	thread.CloseDuplicate(descriptor)
	result, _ := probes.LoadAndDelete(prober)
	return result.(*description)
}

// answerProbe reports whether a FLUSH of opened by thread belongs to identifyDescription.
func answerProbe(thread process.Thread, opened *description) bool {
	return probes.CompareAndSwap(thread, (*description)(nil), opened)
}

// replySecondaryAttributes answers a GETATTR unless it is about the handle of target: that of a
// secondary description, or a stat by path, which describes the newest revision.
func (fs *fileSystem) replySecondaryAttributes(input *fuse.GetAttrIn, target *node, handle *client.Handle, out *fuse.AttrOut) (isAnswered bool) {
	described, hasHandle := node{stat: handle.GetStat(), number: target.number}, input.Flags()&fuse.FUSE_GETATTR_FH != 0
	isAnswered = handle != target.handle
	if !hasHandle && !target.followsLookup() && described.stat.Revision < handle.GetNewestRevision() {
		if descriptor, _ := getThread(&input.InHeader).GetCallDescriptor(); descriptor == unix.AT_FDCWD {
			if newest, err := fs.client.GetStat(handle.GetFileRef()); err == nil {
				described.stat, isAnswered = newest, true
			}
		}
	}
	if described.stat.Revision <= handle.GetStat().Revision {
		handle.NoteSizeRead(getThread(&input.InHeader), hasHandle)
	}
	if isAnswered {
		// The kernel must keep the size for lseek, and a larger one for mmap. The next cached read restores it.
		isKept := hasHandle || handle != target.handle && described.stat.Size >= target.stat.Size
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		fs.nodes[target.id].recordPermissions(described.stat.Attributes)
		if described.fillAttributes(&out.Attr); !isKept {
			return fs.notifyOpenNode(fs.nodes[target.id], target.handle, fs.device.InvalidateAttributes)
		}
		fs.nodes[target.id].kernelSize.includeSize(described.stat.Size)
	}
	return isAnswered
}

// dropSecondaryPages precedes each cached read of a node that has had a secondary description.
func (fs *fileSystem) dropSecondaryPages(header *fuse.InHeader) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if target := fs.nodes[header.NodeId]; target.hasSecondaryPages {
		target.hasSecondaryPages = false
		fs.announceContent(target, getThread(header), isAnyNode) // A short page lowers the kernel's size.
	}
}
