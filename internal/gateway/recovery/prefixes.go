package recovery

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// directoryTree derives the prefix of each directory from its ancestors, because the stored one is
// outdated until the walk of a move arrives. Its shards can be from different times.
type directoryTree map[model.InodeID]*directoryNode

type directoryNode struct {
	// location is the one with the highest renameCount that any shard has.
	location    model.Location
	renameCount uint64
	// stat is the DirectoryStat of the entry at location, or nil.
	stat *model.Stat
	// formerPermissions are those of that entry.
	formerPermissions []namespace.FormerPermissions
	// The next three are those of the record, if hasRecord is set.
	prefix    string
	order     namespace.PrefixOrder
	walkCount uint64
	// uncheckedPrefixes are those of the record. pendingPrefixes are those that the walk has yet to add.
	uncheckedPrefixes, pendingPrefixes []namespace.UncheckedPrefix

	hasRecord, isMovePending, isVisited, isResolved bool
}

func (t directoryTree) addRemainder(remainder *namespace.Remainder) {
	for _, entry := range remainder.Entries {
		node := t.addLocation(entry.File, entry.RenameCount)
		if entry.RenameCount == node.renameCount {
			node.stat, node.formerPermissions = entry.DirectoryStat, entry.Sync.FormerPermissions
		}
		if unchecked := entry.Sync.UncheckedRename; unchecked != nil {
			node.pendingPrefixes = append(node.pendingPrefixes, *unchecked)
		}
	}
	for _, directory := range remainder.Directories {
		node := t.addLocation(directory.GetRef(), directory.RenameCount)
		node.prefix = directory.Prefix
		node.order = directory.Sync.Order
		node.walkCount = directory.Sync.WalkCount
		node.hasRecord, node.isMovePending = true, directory.Sync.IsMovePending
		node.uncheckedPrefixes = directory.Sync.UncheckedPrefixes
	}
}

func (t directoryTree) addLocation(directory model.FileRef, renameCount uint64) *directoryNode {
	if t[directory.Inode] == nil {
		t[directory.Inode] = &directoryNode{}
	}
	node := t[directory.Inode]
	if renameCount > node.renameCount {
		node.stat = nil
	}
	if renameCount >= node.renameCount {
		node.location, node.renameCount = directory.Location, renameCount
	}
	return node
}

// resolvePrefixes updates every prefix, and returns the directories whose prefix has changed.
func (t directoryTree) resolvePrefixes() (moved []model.InodeID) {
	var resolvePrefix func(id model.InodeID) bool
	resolvePrefix = func(id model.InodeID) bool {
		node := t[id]
		if node.isVisited {
			return node.isResolved // false in and below a cycle, where the stored prefixes stay
		}
		node.isVisited = true
		if parent := t[node.location.Directory]; parent != nil {
			if !resolvePrefix(node.location.Directory) {
				return false
			}
			isAheadOfParent := parent.hasRecord &&
				node.order.IsAfter(namespace.PrefixOrder{RenameCount: node.renameCount, ParentWalkCount: parent.walkCount})
			if prefix := parent.prefix + keymap.DecodeName(node.location.Name) + "/"; prefix != node.prefix && !isAheadOfParent {
				node.prefix, moved = prefix, append(moved, id)
				for _, unchecked := range slices.Concat(parent.uncheckedPrefixes, parent.pendingPrefixes) {
					unchecked.Prefix += prefix[len(parent.prefix):]
					node.pendingPrefixes = append(node.pendingPrefixes, unchecked)
				}
			}
		} else if !node.hasRecord {
			return false
		}
		node.isResolved = true
		return true
	}
	for id := range t {
		resolvePrefix(id)
	}
	return moved
}

// getPrefix returns "" for the parent of the root.
func (t directoryTree) getPrefix(id model.InodeID) string {
	if node := t[id]; node != nil {
		return node.prefix
	}
	return ""
}
