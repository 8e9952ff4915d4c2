package fusefs

import (
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// findMovedNode returns the node of directory if that has another parent than location, or nil. It requires fs.mutex.
func (fs *fileSystem) findMovedNode(location model.Location, directory model.InodeID) *node {
	if moved := fs.nodes[fs.getNodeID(directory)]; moved != nil && moved.location.Directory != location.Directory {
		return moved
	}
	return nil
}

// isCreateAtMovedDirectory reports whether thread is about to get EEXIST for location, if the kernel can move its entry
// of directory there. The kernel does not repeat such a system call after a failed move, so the lookup itself returns EEXIST.
func (fs *fileSystem) isCreateAtMovedDirectory(thread process.Thread, location model.Location, directory model.InodeID) bool {
	fs.mutex.Lock()
	isMoved := fs.findMovedNode(location, directory) != nil
	fs.mutex.Unlock()
	return isMoved && thread.IsAtCreatedName()
}

// pruneMovedDirectory precedes the reply to a lookup that found directory at location. If the kernel has
// it under another parent, it must move that entry. It fails with ESTALE instead while any rename between
// directories is in progress on the mount, even the caller's own. So an unused entry is dropped first,
// and for a used one the other threads' renames are delayed, and the mount repeats the move before the caller's retry.
func (fs *fileSystem) pruneMovedDirectory(location model.Location, directory model.InodeID) {
	var ids []uint64
	fs.mutex.Lock()
	if moved := fs.findMovedNode(location, directory); moved != nil {
		ids = fs.listSubtree(moved)
	}
	fs.mutex.Unlock()
	for batch := range slices.Chunk(ids, prunedNodeCount) {
		_ = fs.device.PruneNodes(batch) // The kernel then tries the move.
	}
	if len(ids) == 0 {
		return
	}
	id := ids[len(ids)-1]
	hasEntry := func() bool {
		_, isKnown := fs.findNode(id)
		return isKnown
	}
	if fs.device.AwaitRenameGap(hasEntry); hasEntry() {
		fs.device.ExpectMove(id, fs.getNodeID(location.Directory), func() { fs.walkTo(location) })
	}
}

// walkTo moves the kernel's entry of the directory at location. A directory outside the mount keeps its entry.
func (fs *fileSystem) walkTo(location model.Location) {
	if names, err := fs.client.ListPathNames(location); err == nil {
		fs.device.WalkPath(names)
	}
}

// followMovedDirectory returns the attributes of a directory that is no longer at its location, and moves the kernel's
// entry. The kernel resolves ".." from that entry without a lookup, but first asks for these attributes.
func (fs *fileSystem) followMovedDirectory(target *node) (model.Stat, error) {
	if target.id == fuse.FUSE_ROOT_ID {
		return fs.client.GetStat(target.getRef())
	}
	location, stat, err := fs.client.LocateDirectory(target.stat.Inode)
	if err == nil {
		fs.walkTo(location)
	}
	return stat, err
}

// listSubtree returns the ids of root and of the nodes below it, each before its parent, which it keeps in use.
func (t *nodeTable) listSubtree(root *node) (ids []uint64) {
	childrenByID := map[uint64][]uint64{}
	for id, child := range t.nodes {
		if child != root { // Outdated locations can form a cycle.
			parent := t.getNodeID(child.location.Directory)
			childrenByID[parent] = append(childrenByID[parent], id)
		}
	}
	ids = []uint64{root.id}
	for index := 0; index < len(ids); index++ {
		ids = append(ids, childrenByID[ids[index]]...)
	}
	slices.Reverse(ids)
	return ids
}
