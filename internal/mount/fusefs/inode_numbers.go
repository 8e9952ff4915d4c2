package fusefs

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// nginx and tail -F reopen a file only if stat and fstat differ in st_ino. So a file gets another number on this host
// when a lookup finds a revision that one of its readers cannot reach. A node keeps its number, and so do its
// descriptors. See journal/decisions/host-inode-numbers.md.

const (
	// Replacements lie above the regular numbers, and within the 53 bits of a JavaScript number.
	firstReplacement = 1 << 52
	// With Options.Has32BitNumbers, regular numbers have 31 bits, and versionsfs has the last quarter of the range.
	first32BitReplacement = 1 << 31
	replacement32BitCount = 1 << 30
	// reserved32BitCount covers 0, the root and its parent.
	reserved32BitCount = 3
)

// numberTable is guarded by fileSystem.mutex.
type numberTable struct {
	// replacements has the files whose names do not have their regular number.
	replacements     map[model.InodeID]*replacement
	replacementCount uint64
	// openingWriterCounts counts the opens for writing that are in progress.
	openingWriterCounts map[model.InodeID]int
}

func newNumberTable() numberTable {
	return numberTable{replacements: map[model.InodeID]*replacement{}, openingWriterCounts: map[model.InodeID]int{}}
}

type replacement struct {
	number uint64
	// nodeCount counts the nodes that were added since the first replacement, and are not forgotten.
	nodeCount int
}

// getRegularNumber omits the home shard of a directory: the allocator and its counter are unique by themselves.
// The 32-bit numbers of a shard repeat after it has allocated 2^31 divided by the number of shards.
func (fs *fileSystem) getRegularNumber(id model.InodeID) uint64 {
	switch {
	case fs.options.Has32BitNumbers && id.Allocator() == 0: // the root and its parent
		return 1 + id.Counter()
	case fs.options.Has32BitNumbers:
		index := id.Counter()*uint64(fs.client.GetShardCount()) + uint64(id.Allocator())
		return reserved32BitCount + index%(first32BitReplacement-reserved32BitCount)
	case id.Allocator() == 0:
		return uint64(id)
	}
	return uint64(model.MakeInodeID(0, id.Allocator(), id.Counter()))
}

// getCurrentNumber returns the st_ino of the names of id. It requires fs.mutex.
func (fs *fileSystem) getCurrentNumber(id model.InodeID) uint64 {
	if replaced := fs.numbers.replacements[id]; replaced != nil {
		return replaced.number
	}
	return fs.getRegularNumber(id)
}

// readCurrentNumber is getCurrentNumber for a caller without fs.mutex.
func (fs *fileSystem) readCurrentNumber(id model.InodeID) uint64 {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.getCurrentNumber(id)
}

// assignNumber completes a new node. It requires fs.mutex.
func (fs *fileSystem) assignNumber(added *node) {
	added.number = fs.getCurrentNumber(added.stat.Inode)
	if replaced := fs.numbers.replacements[added.stat.Inode]; replaced != nil {
		added.replacement = replaced
		replaced.nodeCount++
	}
}

// releaseNumber restores the regular number of a file once no descriptor has any. It requires fs.mutex.
func (fs *fileSystem) releaseNumber(forgotten *node) {
	if forgotten.replacement != nil {
		forgotten.replacement.nodeCount--
	}
	inode := forgotten.stat.Inode
	replaced := fs.numbers.replacements[inode]
	if replaced != nil && replaced.nodeCount == 0 && len(fs.open.byInode[inode]) == 0 {
		delete(fs.numbers.replacements, inode)
	}
}

// replaceOutdatedNumber precedes selectNode for a lookup that has found newest. It requires fs.mutex.
func (fs *fileSystem) replaceOutdatedNumber(newest *model.Stat) {
	current, hasOutdatedReader := fs.getCurrentNumber(newest.Inode), false
	for _, opened := range fs.open.byInode[newest.Inode] {
		for _, candidate := range opened.descriptions {
			if candidate.isWritable || candidate.hasLocked.Load() { // SQLite and Java track their locks by the number.
				return
			}
			if !hasOutdatedReader && opened.number == current {
				hasOutdatedReader = candidate.handle.IsOutdatedBy(newest)
			}
		}
	}
	if !hasOutdatedReader || fs.numbers.openingWriterCounts[newest.Inode] > 0 {
		return
	}
	if fs.numbers.replacements[newest.Inode] == nil {
		fs.numbers.replacements[newest.Inode] = &replacement{}
	}
	fs.numbers.replacementCount++
	number := firstReplacement + fs.numbers.replacementCount
	if fs.options.Has32BitNumbers {
		number = first32BitReplacement + fs.numbers.replacementCount%replacement32BitCount
	}
	fs.numbers.replacements[newest.Inode].number = number
}

// hasCurrentNumber requires fs.mutex.
func (fs *fileSystem) hasCurrentNumber(target *node) bool {
	return target.number == fs.getCurrentNumber(target.stat.Inode)
}

// beginWriterOpen keeps the number of inode until endOpen. Both require fs.mutex.
func (fs *fileSystem) beginWriterOpen(inode model.InodeID) (endOpen func()) {
	counts := fs.numbers.openingWriterCounts
	counts[inode]++
	return func() {
		counts[inode]--
		if counts[inode] == 0 {
			delete(counts, inode)
		}
	}
}

// listOpenNumbers returns the numbers that the descriptors of inode can have.
func (fs *fileSystem) listOpenNumbers(inode model.InodeID) (numbers []uint64) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for _, opened := range fs.open.byInode[inode] {
		if !slices.Contains(numbers, opened.number) {
			numbers = append(numbers, opened.number)
		}
	}
	return numbers
}

// convertOwner returns the lock owner of a request through d. A program that sees two numbers for one file tracks their
// locks apart, so each number has owners of its own: a close or an unlock must not end the locks of the other.
func (d *description) convertOwner(owner uint64) uint64 {
	if owner == 0 || d.node.replacement == nil {
		return owner
	}
	return owner ^ d.node.number
}
