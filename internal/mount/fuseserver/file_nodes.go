package fuseserver

import (
	"slices"
	"sync/atomic"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/mount/caller"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// fileState is the part of a node that is not a directory.
type fileState struct {
	siblings *fileNodes
	// isRenumbered means that the node does not have the regular st_ino of its file.
	isRenumbered bool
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
	mount       mountRecord
	pages       pageState
	// appender does not require server.mutex.
	appender atomic.Pointer[appender]
}

// fileNodes is what the nodes of one file share.
type fileNodes struct {
	nodeCount int
	// open lists the nodes that show a handle.
	open []*node
	// shared is the node that every name of the file leads to with shared opens, or nil.
	shared *node
	// replacedNumber is the st_ino of the nodes that lookups return, or 0 for the regular one.
	replacedNumber uint64
	// syncers lists the latest processes to call fsync or to write synchronously.
	syncers []session.ActorID
	// openingWriterCount counts the opens for writing that are in progress.
	openingWriterCount int
}

func (t *nodeTable) addToFile(added *node) {
	siblings := t.files[added.stat.Inode]
	if siblings == nil {
		siblings = &fileNodes{}
		t.files[added.stat.Inode] = siblings
	}
	siblings.nodeCount++
	added.siblings = siblings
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

// selectFileNode returns the node that presents the file stat to thread. A private node is offered to no other lookup
// before it has been opened. It requires s.mutex.
func (s *server) selectFileNode(location model.Location, stat *model.Stat, thread caller.Thread, isPrivate bool) *node {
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
	return n != nil && n.stat.Inode == stat.Inode && n.stat.Kind == stat.Kind && n.hasCurrentNumber()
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
		siblings.shareJoinableNode(stat)
		selected = siblings.shared
	}
	switch {
	case !selected.canPresent(stat), selected.shown != nil && !selected.shown.file.CanJoin(stat):
		selected = s.addNode(location, stat)
		selected.siblings.shared = selected
	case selected.shown != nil:
		selected.describeHandle()
		if selected.stat.Revision < stat.Revision { // A stat must go on to GETATTR, which advances the handle.
			s.markChanged(selected)
		}
	case selected.useCount == 0:
		s.updateFileStat(selected, stat, thread)
	}
	s.setEntry(location, selected)
	return selected
}

// shareJoinableNode leads the names to the node of the handle that an open of newest would join, if there is one.
// A lock can have refreshed a node that an earlier lookup has replaced.
func (f *fileNodes) shareJoinableNode(newest *model.Stat) {
	for _, opened := range slices.Backward(f.open) {
		if opened.shown.file.CanJoin(newest) {
			f.shared, f.replacedNumber = opened, 0
			if opened.isRenumbered {
				f.replacedNumber = opened.number
			}
			return
		}
	}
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

func removeItem[Item comparable](items []Item, removed Item) []Item {
	return slices.DeleteFunc(items, func(item Item) bool { return item == removed })
}

// setByOpener holds a set for each process that has a member.
type setByOpener[Member comparable] map[session.ActorID]map[Member]struct{}

func (s setByOpener[Member]) add(file *session.File, member Member) {
	if s[file.GetOpener()] == nil {
		s[file.GetOpener()] = map[Member]struct{}{}
	}
	s[file.GetOpener()][member] = struct{}{}
}

func (s setByOpener[Member]) remove(file *session.File, member Member) {
	delete(s[file.GetOpener()], member)
	if len(s[file.GetOpener()]) == 0 {
		delete(s, file.GetOpener())
	}
}
