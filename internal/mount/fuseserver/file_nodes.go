package fuseserver

import (
	"slices"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/caller"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// fileState is the part of a node that is not a directory.
type fileState struct {
	siblings *fileNodes
	// variant is the part of st_ino above caller.InodeBits. It never changes.
	variant uint64
	// shown is the handle that defines the size and the pages, or nil.
	shown *shownHandle
	// descriptions lists the open descriptions, oldest first. Those of other handles than shown are secondary.
	descriptions []*description
	// hasChanged means that the kernel must ask before each cached read or fstat, until the node is unused again.
	// It does not require server.mutex.
	hasChanged atomic.Bool
	// isContended means that several processes open the file at once, so each lookup gets a new node.
	isContended bool
	// reservation is nil unless a process may have an O_PATH descriptor of the node.
	reservation *reservation
	pages       pageState
}

// fileNodes is what the nodes of one file share.
type fileNodes struct {
	nodeCount int
	// open lists the nodes that show a handle.
	open []*node
	// shared is the node that every name of the file leads to with shared opens, or nil.
	shared *node
	// variant is that of the nodes that lookups return.
	variant uint64
}

func (t *nodeTable) addToFile(added *node) {
	siblings := t.files[added.stat.Inode]
	if siblings == nil {
		siblings = &fileNodes{}
		t.files[added.stat.Inode] = siblings
	}
	siblings.nodeCount++
	added.siblings, added.variant = siblings, siblings.variant
}

func (t *nodeTable) removeFromFile(removed *node) {
	removed.retire()
	removed.siblings.nodeCount--
	if removed.siblings.nodeCount == 0 {
		delete(t.files, removed.stat.Inode)
	}
}

// retire makes later lookups with shared opens return another node than n.
func (n *node) retire() {
	if n.siblings.shared == n {
		n.siblings.shared = nil
	}
}

// dropUse undoes an increment of the useCount of the file n.
func (n *node) dropUse() {
	n.useCount--
	if n.useCount > 0 {
		return
	}
	n.isContended = false
	if n.hasChanged.Swap(false) {
		n.kernel.invalidationTime = clock.Now()
	}
}

// maxVariant keeps st_ino below versionsfs.NodeBits. Variants up to 3 fit the 53 bits of a JavaScript number.
const maxVariant = 1<<(63-caller.InodeBits) - 1

// getInodeNumber omits the home shard of a directory, because the allocator and its counter are unique by themselves.
func getInodeNumber(id model.InodeID, variant uint64) uint64 {
	if id.Allocator() == 0 { // the root and its parent
		return uint64(id)
	}
	return variant<<caller.InodeBits | uint64(model.MakeInodeID(0, id.Allocator(), id.Counter()))
}

// getVariant returns that of the names of inode.
func (t *nodeTable) getVariant(inode model.InodeID) uint64 {
	if siblings := t.files[inode]; siblings != nil {
		return siblings.variant
	}
	return 0
}

// updateVariant gives the names of a file another st_ino if a reader with the current one cannot advance to newest.
// nginx and `tail -F` then open it again. SQLite and Java track locks by the number, so it stays while a handle is
// writable or has locked the file. It requires s.mutex.
func (s *server) updateVariant(newest *model.Stat) {
	siblings := s.files[newest.Inode]
	if siblings == nil || len(siblings.open) == 0 {
		return
	}
	if opens := s.session.DescribeOpens(newest); !opens.HasStaleReader || opens.IsWrittenOrLocked {
		return
	}
	isUsed, isStale := map[uint64]bool{}, false
	for _, opened := range siblings.open {
		isUsed[opened.variant] = true
		isStale = isStale || opened.variant == siblings.variant &&
			opened.shown.file.GetStat().Revision < newest.AppendBase
	}
	for variant := uint64(0); isStale && variant <= maxVariant; variant++ {
		if !isUsed[variant] {
			siblings.variant = variant
			return
		}
	}
}

// selectFileNode returns the node that presents the file stat to thread. A private node is offered to no other lookup
// before it has been opened. It requires s.mutex.
func (s *server) selectFileNode(location model.Location, stat *model.Stat, thread caller.Thread, isPrivate bool) *node {
	s.updateVariant(stat)
	if s.config.SharesOpens && stat.Kind == model.KindFile {
		return s.selectSharedNode(location, stat, thread)
	}
	known := s.entries[location]
	// The kernel keeps the pipe or the binding of a special file in its node, so all users share that.
	if isPrivate && !stat.Kind.IsSpecial() || known != nil && known.isContended {
		private := s.addNode(location, stat)
		private.isContended = true
		return private
	}
	if known.canPresent(stat) && (known.useCount == 0 || known.isShowing(stat)) {
		s.updateFileStat(known, stat, thread)
	} else {
		known = s.addNode(location, stat)
	}
	s.setEntry(location, known)
	return known
}

// canPresent reports whether n, which may be nil, has the identity that a lookup of stat must return.
func (n *node) canPresent(stat *model.Stat) bool {
	return n != nil && n.stat.Inode == stat.Inode && n.stat.Kind == stat.Kind && n.variant == n.siblings.variant
}

// isShowing reports whether a lookup can return the used node n for stat without disturbing its cached reads.
func (n *node) isShowing(stat *model.Stat) bool {
	return n.shown != nil && hasSameContent(new(n.shown.file.GetStat()), stat) &&
		(n.shown.isWritable || !n.hasChanged.Load())
}

func hasSameContent(a, b *model.Stat) bool {
	return a.Revision == b.Revision && a.Size == b.Size && a.Attributes.ModifyTime == b.Attributes.ModifyTime
}

// selectSharedNode is selectFileNode with shared opens. All names and opens of a revision use one node, so they share
// the kernel's pages, size, watches and leases.
func (s *server) selectSharedNode(location model.Location, stat *model.Stat, thread caller.Thread) *node {
	var selected *node
	if siblings := s.files[stat.Inode]; siblings != nil {
		selected = siblings.shared
	}
	switch {
	case !selected.canPresent(stat), selected.shown != nil && !selected.shown.file.CanJoin(stat):
		selected = s.addNode(location, stat)
		selected.siblings.shared = selected
	case selected.shown != nil:
		selected.describeHandle()
	case selected.useCount == 0:
		s.updateFileStat(selected, stat, thread)
	}
	s.setEntry(location, selected)
	return selected
}

// updateFileStat precedes a reply to thread that has stat. It requires s.mutex.
func (s *server) updateFileStat(target *node, stat *model.Stat, thread caller.Thread) {
	isUnused := target.useCount == 0
	if *stat == target.stat || isUnused && stat.Revision < target.stat.Revision {
		return
	}
	target.pages.isCached = target.pages.isCached && (!isUnused || hasSameContent(&target.stat, stat))
	if stat.Size != target.stat.Size {
		target.kernel.resizeTime = clock.Now()
	}
	target.stat = *stat
	if isUnused && target.kernel.mayHaveReplyInFlight(thread) {
		s.invalidateAttributes(target) // Of two overlapping replies the kernel keeps the first that it applies.
	}
}

// reservation is the latest lookup of a node by an open with O_PATH. The kernel reports neither that open nor its
// close. Samba reopens such a descriptor through /proc, without a lookup, so no other process may use its node.
type reservation struct {
	thread, process caller.Thread
	// lookupTime is on clock.Now.
	lookupTime time.Duration
}

// reserveNode is selectFileNode for the lookup of an open with O_PATH. It requires s.mutex, and releases it meanwhile.
func (s *server) reserveNode(location model.Location, stat *model.Stat, thread caller.Thread) *node {
	for known := s.entries[location]; known != nil; known = s.entries[location] {
		if known.useCount > 0 || s.isReservedByOther(known, thread) {
			s.removeEntry(known)
		} else if s.entries[location] == known && known.useCount == 0 {
			break
		}
	}
	selected := s.selectFileNode(location, stat, thread, false)
	selected.reservation = &reservation{thread, thread.GetProcess(), clock.Now()}
	return selected
}

// isReservedByOther reports whether another process than that of thread may have an O_PATH descriptor of target.
// It requires s.mutex, and releases it meanwhile.
func (s *server) isReservedByOther(target *node, thread caller.Thread) bool {
	for checked := target.reservation; checked != nil; checked = target.reservation {
		if thread.GetProcess() == checked.process {
			return false
		}
		inode, opener := uint64(target.stat.Inode), checked.thread
		if clock.Now()-checked.lookupTime > maxReplyDelay {
			opener = 0
		}
		s.mutex.Unlock()
		isValid := caller.MayUsePathDescriptor(checked.process, opener, inode)
		s.mutex.Lock()
		if isValid {
			return true
		}
		if target.reservation == checked {
			target.reservation = nil
		}
	}
	return false
}

func removeItem[Item comparable](items []Item, removed Item) []Item {
	return slices.DeleteFunc(items, func(item Item) bool { return item == removed })
}
