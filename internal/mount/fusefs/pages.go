package fusefs

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/client"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// A lock or a save can advance or save other handles than its own. The functions here keep the
// kernel's pages and attributes of those handles coherent. They wait for locked pages, so no READ,
// WRITE or SETATTR request may call them.

// openNodes indexes the nodes that have a handle. It is guarded by fileSystem.mutex.
type openNodes struct {
	byInode map[model.InodeID][]*node
	// The writable nodes of which the kernel may cache attributes, and pages.
	attributeCachers, pageCachers map[*node]struct{}
}

func newOpenNodes() openNodes {
	return openNodes{map[model.InodeID][]*node{}, map[*node]struct{}{}, map[*node]struct{}{}}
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
}

// recordPages notes that the kernel is about to cache a page through opened, and returns the handle that fills it.
func (fs *fileSystem) recordPages(opened *description) *client.Handle {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	target := opened.node
	if target.hasPages = true; target.isWritable {
		fs.open.pageCachers[target] = struct{}{}
	}
	if target.isExecutable || target.isMapped && !opened.isWritable {
		return target.handle
	}
	target.hasSecondaryPages = target.hasSecondaryPages || opened.handle != target.handle
	return opened.handle
}

func isAnyNode(*node) bool { return true }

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
		if opener := handle.Opener(); thread.IsDescendantOf(opener) || !opener.IsRunning() {
			fs.mutex.Lock()
			fs.notifyOpenNode(cacher, handle, fs.device.InvalidatePages)
			fs.mutex.Unlock()
		}
	}
}

// expireWriterAttributes makes the next fstat of each writable node, other than locked, a request.
func (fs *fileSystem) expireWriterAttributes(locked *node) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for cacher := range fs.open.attributeCachers {
		if cacher != locked {
			fs.noteChange(cacher.watch)
			delete(fs.open.attributeCachers, cacher)
		}
	}
}

// dropReplacedPages drops the pages of each handle of opened's file that has advanced to other bytes.
func (fs *fileSystem) dropReplacedPages(opened *description) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for _, target := range slices.Clone(fs.open.byInode[opened.node.stat.Inode]) {
		handle := target.handle
		if handle == nil {
			continue
		}
		if count := handle.GetAdvanceCounts().Replacements; count != target.replacementCount {
			kernelSize := target.stat.Size
			// dropWriterPages can discard any reply about a writable node with pages, so announceGrowth must raise its size.
			// replySecondaryAttributes needs the kernel's size too.
			if target.stat = handle.GetStat(); kernelSize > target.stat.Size || target.isWritable && target.hasPages || len(target.descriptions) > 1 {
				target.stat.Size = kernelSize
			}
			if fs.notifyOpenNode(target, handle, fs.device.InvalidatePages) {
				target.replacementCount = count
			}
		}
	}
}
