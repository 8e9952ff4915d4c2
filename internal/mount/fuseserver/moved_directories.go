package fuseserver

import (
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/caller"
)

// pruneMovedDirectory precedes the reply to a lookup that has found a directory. If the kernel has it under another
// parent, it must move that entry. It fails with ESTALE instead while any rename between directories is in progress on
// the mount, even the caller's own. So an unused entry is dropped first. For a used one the other threads' renames are
// delayed, and the mount repeats the move before the caller's retry.
func (s *server) pruneMovedDirectory(found model.FileRef) {
	s.mutex.Lock()
	moved := s.nodes[s.getNodeID(found.Inode)]
	if moved == nil || moved.location.Directory == found.Location.Directory {
		s.mutex.Unlock()
		return
	}
	ids := s.listSubtree(moved)
	s.mutex.Unlock()
	for batch := range slices.Chunk(ids, prunedNodeCount) {
		_ = s.device.PruneNodes(batch) // The kernel then tries the move.
	}
	hasEntry := func() bool {
		_, isKnown := s.findNode(moved.id)
		return isKnown
	}
	s.device.AwaitRenameGap(hasEntry)
	if hasEntry() {
		s.device.ExpectMove(moved.id, s.getNodeID(found.Location.Directory), func() { s.walkTo(found.Location) })
	}
}

// isCreateAtMovedDirectory reports whether the lookup that has found a directory under a new parent is that of the name
// that thread wants to create. The kernel would not repeat that call if it could not move its entry, so the lookup
// itself must fail with EEXIST.
func (s *server) isCreateAtMovedDirectory(found model.FileRef, thread caller.Thread) bool {
	moved, isKnown := s.findNode(s.getNodeID(found.Inode))
	if !isKnown || moved.ref.Location.Directory == found.Location.Directory {
		return false
	}
	call, parent := thread.ReadCall(), s.viewNode(s.getNodeID(found.Location.Directory))
	names := strings.FieldsFunc(call.ReadCreatedPath(), func(character rune) bool { return character == '/' })
	lastIndex := len(names) - 1
	if lastIndex < 0 || slices.Index(names, found.Location.Name) != lastIndex {
		return false
	}
	// A symlink among the earlier names can lead through a directory of the same name.
	return lastIndex == 0 || names[lastIndex-1] == parent.ref.Location.Name || parent.id == fuse.FUSE_ROOT_ID
}

// walkTo moves the kernel's entry of the directory at location. A directory outside the mount keeps its entry.
func (s *server) walkTo(location model.Location) {
	if names, err := s.remote.ListPathNames(s.remote.NewCallContext(), location); err == nil {
		s.device.WalkPath(names)
	}
}

// followMovedDirectory returns the attributes of a directory that is no longer at its location, and moves the kernel's
// entry. The kernel resolves ".." from that entry without a lookup, but first asks for these attributes.
func (s *server) followMovedDirectory(target *nodeView) (model.Stat, error) {
	if target.id == fuse.FUSE_ROOT_ID {
		return s.session.GetStat(target.ref)
	}
	location, stat, err := s.remote.LocateDirectory(s.remote.NewCallContext(), target.stat.Inode)
	if err == nil {
		s.walkTo(location)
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
