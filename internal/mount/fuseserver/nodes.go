package fuseserver

import (
	"container/list"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	// fileNodeBit separates the ids of file nodes from those of directories, which are inode numbers.
	fileNodeBit = 1 << 63
	// The kernel forgets nodes only under memory pressure, so above maxNodeCount it is asked to.
	maxNodeCount    = 24576
	prunedNodeCount = 1024
)

// node is one kernel inode. Its fields other than id and number are guarded by server.mutex.
type node struct {
	id uint64
	// number is the st_ino.
	number uint64

	location    model.Location
	stat        model.Stat
	lookupCount uint64
	element     *list.Element
	// isDetached means that a lookup of location has failed since the kernel was given the node, so it has no entry.
	isDetached bool
	// useCount counts a file's descriptions, opens and notifications, or this host's running changes of a directory.
	useCount int32
	kernel   kernelAttributes

	// The state of the other kind is zero.
	directoryState
	fileState
}

func (n *node) isDirectory() bool { return n.id&fileNodeBit == 0 }

// getRef prefers the location of the handle, which follows other hosts' renames.
func (n *node) getRef() model.FileRef {
	if n.shown != nil {
		return n.shown.file.GetFileRef()
	}
	return model.FileRef{Location: n.location, Inode: n.stat.Inode}
}

// nodeView is a copy of what a request needs of its node while it does not hold server.mutex.
type nodeView struct {
	id, number  uint64
	ref         model.FileRef
	stat        model.Stat
	permissions permissionHistory
	// file is nil unless the node is open.
	file       *session.File
	isWritable bool
}

func (n *node) newView() nodeView {
	view := nodeView{id: n.id, number: n.number, ref: n.getRef(), stat: n.stat, permissions: n.kernel.permissions}
	if n.shown != nil {
		view.file, view.isWritable = n.shown.file, n.shown.isWritable
	}
	return view
}

// findNode returns the state of a node that the kernel may have forgotten.
func (s *server) findNode(id uint64) (view nodeView, isKnown bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if found := s.nodes[id]; found != nil {
		return found.newView(), true
	}
	return nodeView{}, false
}

// viewNode returns the state of a node that the current request refers to.
func (s *server) viewNode(id uint64) nodeView {
	view, _ := s.findNode(id)
	return view
}

type nodeTable struct {
	directoryBindings
	nodes map[uint64]*node
	// entries holds the node that the kernel most likely has for each name.
	entries map[model.Location]*node
	// files holds each inode other than a directory that has a node.
	files   map[model.InodeID]*fileNodes
	recency list.List

	fileNodeCount       uint64
	replacedNumberCount uint64
	addedSincePrune     int
	isPruning           bool
}

func (s *server) addRoot(location model.Location, stat model.Stat) {
	root := &node{id: fuse.FUSE_ROOT_ID, number: s.getRegularNumber(stat.Inode), location: location, stat: stat}
	root.kernel.permissions.hasChanged = true
	s.nodes, s.entries = map[uint64]*node{root.id: root}, map[model.Location]*node{}
	s.files = map[model.InodeID]*fileNodes{}
	s.firstRoot = stat.Inode
	s.bindNode(root)
}

func (t *nodeTable) setEntry(location model.Location, target *node) {
	if target.location != location {
		t.removeEntry(target)
		target.location = location
	}
	t.entries[location], target.isDetached = target, false
}

func (t *nodeTable) removeEntry(target *node) {
	if t.entries[target.location] == target {
		delete(t.entries, target.location)
	}
}

// newFileNode returns a node that is in no table yet.
func (t *nodeTable) newFileNode() *node {
	t.fileNodeCount++
	return &node{id: fileNodeBit | t.fileNodeCount}
}

// addNode returns a new node for stat. It requires s.mutex.
func (s *server) addNode(location model.Location, stat *model.Stat) *node {
	if stat.Kind != model.KindDirectory {
		return s.insertNode(s.newFileNode(), location, stat)
	}
	added := &node{id: s.getNodeID(stat.Inode)}
	added.addTime = clock.Now()
	return s.insertNode(added, location, stat)
}

// insertNode requires s.mutex.
func (s *server) insertNode(added *node, location model.Location, stat *model.Stat) *node {
	added.location, added.stat, added.kernel = location, *stat, newKernelAttributes(stat)
	added.number, added.isRenumbered = s.getCurrentNumber(stat.Inode)
	s.nodes[added.id], added.element = added, s.recency.PushFront(added)
	if !added.isDirectory() {
		s.addToFile(added)
	}
	s.addedSincePrune++
	if len(s.nodes) > maxNodeCount && s.addedSincePrune > prunedNodeCount/4 && !s.isPruning {
		s.isPruning, s.addedSincePrune = true, 0
		go s.pruneNodes() // ends with its notifications
	}
	return added
}

// pruneNodes asks the kernel to forget the least recently used nodes.
func (s *server) pruneNodes() {
	var ids []uint64
	var files []model.Location
	s.mutex.Lock()
	for range min(prunedNodeCount, s.recency.Len()) {
		oldest := s.recency.Back().Value.(*node)
		s.recency.MoveToFront(oldest.element)
		ids = append(ids, oldest.id)
		if !oldest.isDirectory() && oldest.useCount == 0 {
			files = append(files, oldest.location)
		}
	}
	s.mutex.Unlock()
	if s.device.PruneNodes(ids) != nil {
		for _, location := range files { // Dropping a directory's entry would break getcwd inside it.
			s.device.DropEntry(s.getNodeID(location.Directory), location.Name)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isPruning = false
}

func (s *server) Forget(id, lookupCount uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	forgotten := s.nodes[id]
	if forgotten == nil || id == fuse.FUSE_ROOT_ID {
		return
	}
	forgotten.lookupCount -= lookupCount
	if forgotten.lookupCount > 0 {
		return
	}
	delete(s.nodes, id)
	s.removeEntry(forgotten)
	s.recency.Remove(forgotten.element)
	if forgotten.isDirectory() {
		s.unbindNode(forgotten)
	} else {
		s.removeFromFile(forgotten)
	}
}
