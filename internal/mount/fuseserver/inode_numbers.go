package fuseserver

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// nginx and `tail -F` reopen a file only if stat and fstat differ in st_ino. So its names get another number on this
// host when a lookup finds a revision that one of its readers cannot reach. A node keeps its number, and so do its
// descriptors. The regular number returns once the kernel has forgotten all nodes of the file.

const (
	// Replaced numbers lie above the regular ones, and within the 53 bits of a JavaScript number.
	firstReplacedNumber = 1 << 52
	// With Config.Has32BitNumbers, regular numbers have 31 bits, and package versionsfs has the last quarter.
	first32BitReplacedNumber = 1 << 31
	replaced32BitNumberCount = 1 << 30
	// reserved32BitNumberCount covers 0, the root and its parent.
	reserved32BitNumberCount = 3
)

// getRegularNumber omits the home shard of a directory, because the allocator and its counter are unique by themselves.
// The 32-bit numbers of a shard repeat after it has allocated its share of 2^31.
func (s *server) getRegularNumber(id model.InodeID) uint64 {
	isRoot := id.Allocator() == 0 // or its parent
	switch {
	case isRoot && s.config.Has32BitNumbers:
		return 1 + id.Counter()
	case isRoot:
		return uint64(id)
	case s.config.Has32BitNumbers:
		index := id.Counter()*uint64(s.remote.GetShardCount()) + uint64(id.Allocator())
		return reserved32BitNumberCount + index%(first32BitReplacedNumber-reserved32BitNumberCount)
	}
	return uint64(model.MakeInodeID(0, id.Allocator(), id.Counter()))
}

// getCurrentNumber returns the st_ino of the names of id, and whether that is replaced. It requires s.mutex.
func (s *server) getCurrentNumber(id model.InodeID) (number uint64, isReplaced bool) {
	if siblings := s.files[id]; siblings != nil && siblings.replacedNumber != 0 {
		return siblings.replacedNumber, true
	}
	return s.getRegularNumber(id), false
}

// hasCurrentNumber reports whether the file n has the st_ino of its names.
func (n *node) hasCurrentNumber() bool {
	return n.siblings.replacedNumber == 0 && !n.isRenumbered || n.siblings.replacedNumber == n.number
}

// isOutdatedBy reports whether newest has replaced bytes that the open node n shows.
func (n *node) isOutdatedBy(newest *model.Stat) bool {
	return n.shown.file.GetStat().Revision < min(newest.AppendBase, newest.Revision)
}

// replaceOutdatedNumber follows a lookup that has found newest. SQLite and Java track their locks by the number, so it
// stays while a handle is writable or has locked the file. It also stays for a program that has opened the file through
// an O_PATH descriptor, as Samba does, which keys its share modes by the number. It requires s.mutex.
func (s *server) replaceOutdatedNumber(newest *model.Stat) {
	siblings := s.files[newest.Inode]
	if siblings == nil || siblings.openingWriterCount > 0 ||
		slices.ContainsFunc(siblings.open, (*node).isOpenByReference) {
		return
	}
	for _, opened := range siblings.open {
		if !opened.hasCurrentNumber() || !opened.isOutdatedBy(newest) {
			continue
		}
		if opens := s.session.DescribeOpens(newest); opens.HasStaleReader && !opens.IsWrittenOrLocked {
			s.replacedNumberCount++
			siblings.replacedNumber = firstReplacedNumber + s.replacedNumberCount
			if s.config.Has32BitNumbers {
				siblings.replacedNumber = first32BitReplacedNumber + s.replacedNumberCount%replaced32BitNumberCount
			}
		}
		return
	}
}

// isOpenByReference reports whether the open node n shows a handle that was opened through an O_PATH descriptor.
func (n *node) isOpenByReference() bool { return n.shown.isOpenedByReference }

// listNumbers returns the st_ino of each open node of the file of target.
func (s *server) listNumbers(target *node) (numbers []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, opened := range target.siblings.open {
		numbers = append(numbers, opened.number)
	}
	return numbers
}

// convertOwner returns the lock owner of a request through d. A program that sees two numbers for one file tracks their
// locks apart, so each number has owners of its own: a close or an unlock must not end the locks of the other.
func (d *description) convertOwner(owner uint64) uint64 {
	if owner == 0 || !d.node.isRenumbered {
		return owner
	}
	return owner ^ d.node.number
}
