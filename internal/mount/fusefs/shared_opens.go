package fusefs

import (
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/client"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// With --shared-opens each file has one current node, which all its names and opens use, so that they share the
// kernel's pages, size, watches and leases, and one handle. The node is retired when that handle cannot show the
// newest revision. Its descriptions keep it, and the next lookup makes another. See journal/decisions/shared-opens.md.

// retireOutdatedNode precedes selectNode for a lookup that has found stat. It does not require fs.mutex.
func (fs *fileSystem) retireOutdatedNode(stat *model.Stat) {
	if !fs.client.SharesOpens() || stat.Kind == model.KindDirectory {
		return
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	current := fs.sharedNodes[stat.Inode]
	if current == nil || current.useCount == 0 {
		current = fs.reinstateRefreshedNode(stat)
	}
	if current == nil || current.handle == nil {
		return
	}
	handle := current.handle
	fs.mutex.Unlock()
	canShow := stat.Kind == model.KindFile && handle.CanShow(stat)
	fs.mutex.Lock()
	if !canShow && current.handle == handle {
		fs.retireNode(current)
	}
}

// reinstateRefreshedNode makes a retired node current again if a lock has since advanced its handle to stat, and
// returns it or nil. The file must have no current node that is in use. It requires fs.mutex.
func (fs *fileSystem) reinstateRefreshedNode(stat *model.Stat) *node {
	for _, retired := range fs.open.byInode[stat.Inode] {
		if retired.handle.IsShared() && retired.handle.IsJoinableAt(stat) && fs.hasCurrentNumber(retired) {
			fs.sharedNodes[stat.Inode] = retired
			return retired
		}
	}
	return nil
}

// retireNode requires fs.mutex.
func (fs *fileSystem) retireNode(retired *node) {
	if fs.sharedNodes[retired.stat.Inode] == retired {
		delete(fs.sharedNodes, retired.stat.Inode)
	}
}

// selectSharedNode is selectNode for a regular file. It requires fs.mutex.
func (fs *fileSystem) selectSharedNode(location model.Location, stat *model.Stat, thread process.Thread) *node {
	selected := fs.sharedNodes[stat.Inode]
	switch {
	case selected == nil || !fs.hasCurrentNumber(selected) && selected.useCount == 0:
		selected = fs.addNode(location, stat)
		fs.sharedNodes[stat.Inode] = selected
	case selected.handle != nil:
		selected.describeHandle()
	case selected.useCount == 0:
		fs.updateFileStat(selected, stat, thread)
	}
	selected.lookedUp = *stat
	fs.setEntry(location, selected)
	return selected
}

// describeHandle updates the stat of the open node n for a reply. A reader's size grows only by announceContent.
func (n *node) describeHandle() {
	announcedSize := n.stat.Size
	n.stat = n.handle.GetStat()
	if !n.isWritable {
		n.stat.Size = min(n.stat.Size, announcedSize)
	}
}

// openShared answers an OPEN, unless that has no lookup and the node's handle is outdated. It then needs a secondary
// description. It requires fs.mutex, and releases it meanwhile.
func (fs *fileSystem) openShared(input *fuse.OpenIn, options client.OpenOptions, out *fuse.OpenOut) (
	code fuse.Status, isAnswered bool,
) {
	target := fs.nodes[input.NodeId]
	_, isRetry := fs.findRetry(options.Thread)
	if fs.sharedNodes[target.stat.Inode] != target && !isRetry {
		return fs.requestRetry(options), true
	}
	if fallback := fs.retries[options.Thread].fallback; fallback != nil && fallback.Stat.Inode == target.stat.Inode {
		options.Fallback = fallback
	}
	target.useCount++
	hasLookup := target.lookupThread == options.Thread
	handle, err := fs.acquireSharedHandle(input, target, options, isRetry)
	if errors.Is(err, client.ErrCannotJoin) {
		target.dropUse()
		fs.retireNode(target)
		if isRetry {
			target.fallback = options.Fallback
			return fuse.OK, false
		}
		return fs.requestRetry(options), true
	}
	delete(fs.retries, options.Thread)
	if err != nil {
		target.dropUse()
		return fs.convertOpenError(err, options, isRetry), true
	}
	if fs.sharedNodes[target.stat.Inode] == nil {
		fs.sharedNodes[target.stat.Inode] = target
	}
	// The node may be bind-mounted, so other revisions would share the size at which a cached read ends.
	if !hasLookup && target.handle == nil && input.Flags&openFlagExecute == 0 {
		target.firstWatch.hasChanged.Store(true)
	}
	fs.addSharedDescription(target, handle, input.Flags, out)
	fs.announceContent(target, options.Thread, func(opened *node) bool {
		return opened.lacksAdvance() || opened.stat.Size > opened.kernelSize.lower
	})
	return fuse.OK, true
}

// acquireSharedHandle returns a reference to the handle of target, which it opens if necessary. It requires fs.mutex,
// and releases it meanwhile. The caller binds a new handle to target before it releases fs.mutex.
func (fs *fileSystem) acquireSharedHandle(input *fuse.OpenIn, target *node, options client.OpenOptions, isRetry bool) (
	handle *client.Handle, err error,
) {
	var lookedUp *model.Stat
	isRecent := clock.Now()-target.lookupTime < typicalReplyDelay
	if target.lookupThread == options.Thread && target.isLookupForOpen && isRecent {
		lookedUp, target.lookupThread = new(target.lookedUp), 0
	}
	fs.awaitOpening(target)
	before := *target
	options.CheckAccess = func(attributes model.Attributes) error {
		return fs.checkOpenAccess(input, &before, attributes)
	}
	if handle = target.handle; handle != nil {
		err = fs.joinHandle(target, lookedUp, options)
	} else {
		defer fs.beginOpening(target)()
		handle, err = fs.openFirstHandle(target, lookedUp, options, isRetry)
	}
	losesPrivileges := input.Mode&fuse.OPEN_KILL_SUIDGID != 0 || options.Truncate && fs.isSquashed(&input.InHeader)
	if err != nil || !losesPrivileges {
		return handle, err
	}
	fs.mutex.Unlock()
	err = fs.removePrivileges(&input.InHeader, handle)
	fs.mutex.Lock()
	if err != nil {
		handle.ReleaseWriter()
		fs.releaseHandle(target, handle, 0)
	}
	return handle, err
}

// joinHandle adds a user to the handle of target. It requires fs.mutex, and releases it meanwhile.
func (fs *fileSystem) joinHandle(target *node, lookedUp *model.Stat, options client.OpenOptions) error {
	handle := target.handle
	if !handle.IsShared() {
		return client.ErrCannotJoin
	}
	handle.Retain()
	fs.mutex.Unlock()
	err := handle.Join(lookedUp, options)
	fs.mutex.Lock()
	if err != nil {
		fs.releaseHandle(target, handle, 0)
	}
	return err
}

// openFirstHandle fails with client.ErrCannotJoin if the kernel's size of target may be too large, which no
// notification can lower. It requires fs.mutex, and releases it meanwhile.
func (fs *fileSystem) openFirstHandle(target *node, lookedUp *model.Stat, options client.OpenOptions, isRetry bool) (
	*client.Handle, error,
) {
	ref, watch := target.getRef(), fs.watchChanges(&options)
	fs.mutex.Unlock()
	handle, err := fs.client.OpenFile(ref, lookedUp, options)
	fs.mutex.Lock()
	if err != nil {
		return nil, err
	}
	target.narrowKernelSize()
	if target.kernelSize.upper > handle.GetStat().Size && !options.Truncate && !isRetry {
		handle.Release(0)
		return nil, client.ErrCannotJoin
	}
	target.firstWatch = watch
	return handle, nil
}

// awaitOpening waits until no other request is opening the first handle of target. It requires fs.mutex, and releases
// it meanwhile.
func (fs *fileSystem) awaitOpening(target *node) {
	for target.opening != nil {
		done := target.opening
		fs.mutex.Unlock()
		<-done
		fs.mutex.Lock()
	}
}

// beginOpening follows awaitOpening. It and the returned function require fs.mutex.
func (fs *fileSystem) beginOpening(target *node) (endOpening func()) {
	target.opening = make(chan struct{})
	return func() {
		close(target.opening)
		target.opening = nil
	}
}

// addSharedDescription is addDescription for the result of acquireSharedHandle.
func (fs *fileSystem) addSharedDescription(target *node, handle *client.Handle, flags uint32, out *fuse.OpenOut) {
	watch := target.watch
	if target.handle != handle {
		watch = target.firstWatch
	} else if getAccessMask(flags)&fuse.W_OK != 0 {
		fs.markWritable(target)
	}
	fs.addDescription(target, handle, watch, flags, out)
	if flags&syscall.O_TRUNC != 0 {
		target.kernelSize, target.stat.Size = sizeBounds{}, 0
	}
}

// markWritable follows the arrival of a writer at the open node target. It requires fs.mutex.
func (fs *fileSystem) markWritable(target *node) {
	fs.noteChange(target.watch)
	if !target.isWritable {
		fs.open.removeNode(target)
		target.isWritable, target.isExecutable = true, false
		fs.open.addNode(target)
	}
}

// mayHaveUncopiedPages reports whether a READ of another open can be filling a page with the bytes before a write
// through opened, and has not recorded its copy yet.
func (fs *fileSystem) mayHaveUncopiedPages(opened *description) bool {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return opened.handle.IsShared() && opened.node.hasPages
}

// truncateShared is truncate by path, which all opens see at once. isDone is false if it needs a handle of its own.
func (fs *fileSystem) truncateShared(id uint64, options client.OpenOptions, truncate func(*client.Handle) error) (
	stat model.Stat, isDone bool, err error,
) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	target := fs.nodes[id]
	fs.awaitOpening(target)
	handle, ref := target.handle, target.getRef()
	if handle == nil { // An open must not start from the previous revision meanwhile.
		defer fs.beginOpening(target)()
		fs.mutex.Unlock()
		defer fs.mutex.Lock()
		stat, err = fs.truncateSeparately(ref, options, truncate)
		return stat, true, err
	}
	if err = fs.joinHandle(target, nil, options); err != nil {
		return stat, !errors.Is(err, client.ErrCannotJoin), err
	}
	fs.markWritable(target)
	fs.mutex.Unlock()
	err = truncate(handle)
	fs.mutex.Lock()
	stat = handle.GetStat()
	handle.ReleaseWriter()
	fs.releaseHandle(target, handle, 0)
	return stat, true, err
}

// announceSharedAdvances follows a lock request of thread, which can have advanced or saved any open file.
func (fs *fileSystem) announceSharedAdvances(thread process.Thread) {
	if !fs.client.SharesOpens() {
		return
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	var advanced []*node
	for _, nodes := range fs.open.byInode {
		for _, opened := range nodes {
			if opened.lacksAdvance() {
				advanced = append(advanced, opened)
			}
		}
	}
	for _, opened := range advanced {
		fs.announceContent(opened, thread, (*node).lacksAdvance)
	}
}
