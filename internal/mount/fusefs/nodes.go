package fusefs

import (
	"container/list"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/client"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	// fileNodeBit separates the ids of file nodes from those of directories, which are inode numbers.
	fileNodeBit = 1 << 63
	// The kernel forgets nodes only under memory pressure, so above maxNodeCount it is asked to.
	maxNodeCount    = 24576
	prunedNodeCount = 1024
)

// node is one kernel inode. Its fields other than id are guarded by fileSystem.mutex.
type node struct {
	id          uint64
	location    model.Location
	stat        model.Stat
	lookupCount uint64
	element     *list.Element
	// number is the st_ino, and replacement is nil if that is the regular one. They never change.
	number      uint64
	replacement *replacement
	// mount is nil unless a lookup can have preceded a mount on the node.
	mount *mountRecord
	// addTime is on clock.Now.
	addTime time.Duration
	// isDetached means that a lookup of location has failed since the kernel was given the node, so it has no entry there.
	isDetached bool
	// firstPermissions are those of the first reply, and hasPermissionChange means that a later one had others.
	firstPermissions    permissions
	hasPermissionChange bool
	// replyTime is when stat was last sent to the kernel, on clock.Now, and replyThread to whom.
	replyTime   time.Duration
	replyThread process.Thread
	// repliedModifyTime is that of the latest reply. hasOlderReply means that the kernel may have kept another.
	repliedModifyTime int64
	hasOlderReply     bool
	// invalidationTime is when the kernel last had reason to discard a reply, or 0.
	invalidationTime time.Duration
	// resizeTime is when a reply first carried the current size, or 0.
	resizeTime time.Duration
	// kernelSize bounds the size that the kernel has, whichever replies it has discarded.
	kernelSize sizeBounds

	// useCount counts a file's descriptions, including opens in progress, and the changes of a
	// directory that this host has in flight.
	useCount int32
	// handle defines a file's size and pages while it is open.
	handle       *client.Handle
	watch        *changeWatch
	isWritable   bool
	isExecutable bool
	// descriptions lists the open descriptions, oldest first. Those of other handles are secondary.
	descriptions []*description
	// isMapped means that handle's opener had a mapping at the latest secondary open, so the pages must stay its own.
	isMapped bool
	// hasSecondaryPages means that the mapping of a secondary description has filled pages.
	hasSecondaryPages bool
	// lookupThread made the latest lookup, at lookupTime on clock.Now, and has not opened the node since.
	lookupThread process.Thread
	lookupTime   time.Duration
	// isLookupForOpen means that the system call of that lookup is known to be an open that sends OPEN.
	isLookupForOpen bool
	// reservation is nil unless a process may have an O_PATH descriptor of the node.
	reservation *reservation
	// prepared is the revision that the lookup of a retried open has presented, or nil.
	prepared *client.PreparedOpen
	// fallback is the content that the lookup of a retried open found. That open cannot be retried again.
	fallback *model.Snapshot
	// isContended means that several processes open the file at once, so each lookup gets a new node.
	isContended bool
	// hasPages means that the kernel may have pages: those of stat's content if the node is not writable.
	hasPages bool
	// fillCount counts the requests that have filled pages.
	fillCount uint64
	// copies is nil until the open node has a writable description.
	copies *pageCopies
	// replacementCount is that of handle's AdvanceCounts when the pages were last dropped.
	replacementCount uint64
	// lookedUp is what the latest lookup of a shared node has found.
	lookedUp model.Stat
	// opening is nil unless a request is opening the first handle of a shared node, whose watch is firstWatch.
	opening    chan struct{}
	firstWatch *changeWatch

	// entryChangeTime is when this host last changed a directory's entries, on the gateway's clock.
	entryChangeTime int64
	// listingCount counts the open descriptions of a directory.
	listingCount int32
	// queuedCallDeadline is queuedCallWindow after the last timeout in a directory, on clock.Now.
	queuedCallDeadline time.Duration
	// boundDirectories lists the directories that directoryBindings maps to the node, oldest first.
	boundDirectories []model.InodeID
	// replacedAncestors is empty unless the node is a pruned directory.
	replacedAncestors []replacedAncestor
}

// getRef prefers the location of the handle, which follows other hosts' renames.
func (n *node) getRef() model.FileRef {
	if n.handle != nil {
		return n.handle.GetFileRef()
	}
	return model.FileRef{Location: n.location, Inode: n.stat.Inode}
}

type nodeTable struct {
	directoryBindings
	nodes map[uint64]*node
	// sharedNodes holds the current node of each regular file, with shared opens.
	sharedNodes map[model.InodeID]*node
	// entries holds the node that the kernel most likely has for each name.
	entries         map[model.Location]*node
	recency         list.List
	fileNodeCount   uint64
	addedSincePrune int
	isPruning       bool
}

func (t *nodeTable) addRoot(location model.Location, stat *model.Stat) {
	root := &node{id: fuse.FUSE_ROOT_ID, location: location, stat: *stat, hasPermissionChange: true}
	t.nodes, t.entries = map[uint64]*node{root.id: root}, map[model.Location]*node{}
	t.sharedNodes = map[model.InodeID]*node{}
	t.bindNode(root)
}

func (t *nodeTable) setEntry(location model.Location, target *node) {
	if target.location != location {
		t.removeEntry(target)
		target.location = location
	}
	t.entries[target.location], target.isDetached = target, false
}

func (t *nodeTable) removeEntry(target *node) {
	if t.entries[target.location] == target {
		delete(t.entries, target.location)
	}
}

// addNode requires fs.mutex.
func (fs *fileSystem) addNode(location model.Location, stat *model.Stat) *node {
	added := &node{id: fs.getNodeID(stat.Inode), location: location, stat: *stat, kernelSize: sizeBounds{stat.Size, stat.Size}}
	added.addTime, added.firstPermissions = clock.Now(), getPermissions(stat.Attributes)
	if stat.Kind != model.KindDirectory {
		fs.fileNodeCount++
		added.id = fileNodeBit | fs.fileNodeCount
	}
	fs.assignNumber(added)
	fs.nodes[added.id], added.element = added, fs.recency.PushFront(added)
	if fs.addedSincePrune++; len(fs.nodes) > maxNodeCount && fs.addedSincePrune > prunedNodeCount/4 && !fs.isPruning {
		fs.isPruning, fs.addedSincePrune = true, 0
		go fs.pruneNodes()
	}
	return added
}

// pruneNodes asks the kernel to forget the least recently used nodes.
func (fs *fileSystem) pruneNodes() {
	var ids []uint64
	var files []model.Location
	fs.mutex.Lock()
	for range min(prunedNodeCount, fs.recency.Len()) {
		oldest := fs.recency.Back().Value.(*node)
		fs.recency.MoveToFront(oldest.element)
		if ids = append(ids, oldest.id); oldest.id&fileNodeBit != 0 && oldest.useCount == 0 && oldest.mount == nil {
			files = append(files, oldest.location)
		}
	}
	fs.mutex.Unlock()
	if fs.device.PruneNodes(ids) != nil {
		for _, location := range files { // dropping a directory's entry would break getcwd inside it
			fs.device.DropEntry(fs.getNodeID(location.Directory), location.Name)
		}
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.isPruning = false
}

func (fs *fileSystem) Forget(id, lookupCount uint64) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if forgotten := fs.nodes[id]; forgotten != nil && id != fuse.FUSE_ROOT_ID {
		if forgotten.lookupCount -= lookupCount; forgotten.lookupCount == 0 {
			delete(fs.nodes, id)
			fs.retireNode(forgotten)
			fs.releaseNumber(forgotten)
			fs.removeEntry(forgotten)
			fs.unbindNode(forgotten)
			fs.recency.Remove(forgotten.element)
		}
	}
}

// copyNode returns the state of a node that the kernel refers to.
func (fs *fileSystem) copyNode(id uint64) node {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return *fs.nodes[id]
}
