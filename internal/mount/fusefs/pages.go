package fusefs

import (
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/client"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// A lock or a save can advance or save other handles than its own. The functions here keep the
// kernel's pages and attributes of those handles coherent. They wait for locked pages, so no cached
// READ or WRITE and no SETATTR may call them.

// openNodes indexes the nodes that have a handle. It is guarded by fileSystem.mutex.
type openNodes struct {
	byInode map[model.InodeID][]*node
	// The writable nodes of which the kernel may cache attributes, and pages.
	attributeCachers, pageCachers map[*node]struct{}
	// mappers has the writable nodes that have had pages.
	mappers map[*node]struct{}
}

func newOpenNodes() openNodes {
	return openNodes{
		byInode:          map[model.InodeID][]*node{},
		attributeCachers: map[*node]struct{}{}, pageCachers: map[*node]struct{}{}, mappers: map[*node]struct{}{},
	}
}

func (o *openNodes) addNode(added *node) {
	o.byInode[added.stat.Inode] = append(o.byInode[added.stat.Inode], added)
	if added.isWritable {
		if o.attributeCachers[added] = struct{}{}; added.hasPages {
			o.pageCachers[added] = struct{}{}
		}
	}
}

func (o *openNodes) removeNode(removed *node) {
	inode := removed.stat.Inode
	if o.byInode[inode] = slices.DeleteFunc(o.byInode[inode], func(other *node) bool { return other == removed }); len(o.byInode[inode]) == 0 {
		delete(o.byInode, inode)
	}
	delete(o.attributeCachers, removed)
	delete(o.pageCachers, removed)
	delete(o.mappers, removed)
}

// recordPages notes that the kernel is about to cache a page through opened, and returns the handle that fills it.
func (fs *fileSystem) recordPages(opened *description) (*client.Handle, *pageCopies) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	target := opened.node
	target.fillCount++
	if target.hasPages = true; target.isWritable {
		fs.open.pageCachers[target], fs.open.mappers[target] = struct{}{}, struct{}{}
	}
	if target.isExecutable || target.isMapped && !opened.isWritable {
		return target.handle, target.copies
	}
	target.hasSecondaryPages = target.hasSecondaryPages || opened.handle != target.handle
	return opened.handle, target.copies
}

// getPageCopies returns those of the node of opened.
func (fs *fileSystem) getPageCopies(opened *description) *pageCopies {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return opened.node.copies
}

// dropPages writes back and drops the pages of target. Its result and its use of fs.mutex are those of notifyOpenNode.
func (fs *fileSystem) dropPages(target *node, handle *client.Handle) (isOpen bool) {
	copies, fillCount := target.copies, target.fillCount
	isOpen = fs.notifyOpenNode(target, handle, func(id uint64) {
		copies.discardAfter(func() { fs.device.InvalidatePages(id) })
	})
	if isOpen && target.fillCount == fillCount {
		delete(fs.open.pageCachers, target)
	}
	return isOpen
}

// isSibling requires fs.mutex.
func (d *description) isSibling(other *node) bool {
	return other != d.node && other.stat.Inode == d.node.stat.Inode
}

// dropWriterPages writes back and drops the pages of the selected writable nodes that thread may have
// opened or inherited. Their mapped stores then belong to the next save, and their next access is a request.
func (fs *fileSystem) dropWriterPages(thread process.Thread, isSelected func(*node) bool) {
	handleByNode := map[*node]*client.Handle{}
	fs.mutex.Lock()
	for cacher := range fs.open.pageCachers {
		if isSelected(cacher) {
			handleByNode[cacher] = cacher.handle
		}
	}
	fs.mutex.Unlock()
	for cacher, handle := range handleByNode {
		if opener := handle.Opener(); handle.IsShared() || thread.IsDescendantOf(opener) || !opener.IsRunning() {
			fs.mutex.Lock()
			fs.dropPages(cacher, handle)
			fs.mutex.Unlock()
		}
	}
}

// dropSiblingPages is dropWriterPages for each other writable node of opened's file, whichever process has opened it.
func (fs *fileSystem) dropSiblingPages(opened *description) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for _, other := range slices.Clone(fs.open.byInode[opened.node.stat.Inode]) {
		_, hasPages := fs.open.pageCachers[other]
		if hasPages && other != opened.node {
			fs.dropPages(other, other.handle)
		}
	}
}

// writeBackStores precedes an open that can read inode. The mount must know of earlier mapped stores, to show
// them to that reader if they are visible. It requires fs.mutex, and releases it meanwhile.
func (fs *fileSystem) writeBackStores(inode model.InodeID) {
	for _, target := range slices.Clone(fs.open.byInode[inode]) {
		if _, hasPages := fs.open.pageCachers[target]; hasPages && !target.handle.HidesWrites() {
			fs.awaitStores(target, target.handle)
		}
	}
}

// awaitStores writes back the pages of target. The kernel sends them one by one, so it returns at the first store
// that readers cannot see, which protects the others too. It requires fs.mutex, and releases it meanwhile.
func (fs *fileSystem) awaitStores(target *node, handle *client.Handle) {
	done := fs.startWriteBack(target, handle)
	fs.mutex.Unlock()
	defer fs.mutex.Lock()
	for !handle.HidesWrites() {
		select {
		case <-done:
			return
		case <-time.After(time.Millisecond):
		}
	}
}

// startWriteBack runs dropPages in the background.
func (fs *fileSystem) startWriteBack(target *node, handle *client.Handle) <-chan struct{} {
	done := make(chan struct{})
	go func() { // ends with its notification
		defer close(done)
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		fs.dropPages(target, handle)
	}()
	return done
}

// expireAttributes makes the next fstat a request for each writable node, and for each node of the file that
// locked has locked. The previous holder can have removed that file, or changed its attributes.
func (fs *fileSystem) expireAttributes(locked *description) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for cacher := range fs.open.attributeCachers {
		if cacher != locked.node {
			fs.noteChange(cacher.watch)
			delete(fs.open.attributeCachers, cacher)
		}
	}
	// The attributes of a file with many waiters are no longer cached, or each grant would notify the kernel of them all.
	const maxCachingNodeCount = 64
	nodes := fs.open.byInode[locked.node.stat.Inode]
	for _, target := range nodes {
		if len(nodes) > maxCachingNodeCount {
			fs.noteChange(target.watch)
		} else if !target.hasChanged() {
			fs.device.InvalidateAttributes(target.id)
		}
	}
}

// announceAdvances tells the kernel of each handle of opened's file that has advanced, during a request of thread.
func (fs *fileSystem) announceAdvances(opened *description, thread process.Thread) {
	fs.mutex.Lock()
	inode := opened.node.stat.Inode
	fs.mutex.Unlock()
	fs.announceFile(inode, thread)
}

// announceFile is announceAdvances for the file inode.
func (fs *fileSystem) announceFile(inode model.InodeID, thread process.Thread) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for _, target := range slices.Clone(fs.open.byInode[inode]) {
		fs.announceContent(target, thread, (*node).lacksAdvance)
	}
}

// announceNode is announceContent for a caller without fs.mutex.
func (fs *fileSystem) announceNode(header *fuse.InHeader, isNeeded func(*node) bool) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.announceContent(fs.nodes[header.NodeId], getThread(header), isNeeded)
}
