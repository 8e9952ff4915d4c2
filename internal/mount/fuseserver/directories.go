package fuseserver

import (
	"cmp"
	"errors"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/mount/caller"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// directoryState is the part of a node that is a directory.
type directoryState struct {
	// addTime is when the kernel was first given the node, on clock.Now.
	addTime time.Duration
	entry   cachedEntry
	// contendedUntil is the time on clock.Now before which the kernel must not cache the entries in the directory.
	contendedUntil time.Duration
	// entryChangeTime is the latest known change of the entries, on the gateway's clock.
	entryChangeTime int64
	// needsEntryChangeTime means that a program has the directory open, and that time was not fetched since its open.
	needsEntryChangeTime bool
	// lastListing is the FUSE handle of the latest such open, and listingCount counts those that are not released.
	lastListing  uint64
	listingCount int
	// queuedCallDeadline is queuedCallWindow after the last timeout in the directory, on clock.Now.
	queuedCallDeadline time.Duration
	// boundDirectories lists the directories that directoryBindings maps to the node, oldest first.
	boundDirectories []model.InodeID
	// replacedAncestors is empty unless the directory is pruned.
	replacedAncestors []replacedAncestor
}

// selectDirectoryNode returns the one node of the directory stat. It requires s.mutex.
func (s *server) selectDirectoryNode(location model.Location, stat *model.Stat) *node {
	selected := s.nodes[s.getNodeID(stat.Inode)]
	if selected == nil {
		selected = s.addNode(location, stat)
	}
	selected.stat = *stat
	s.setEntry(location, selected)
	return selected
}

// runAtName calls operate with the location of name in the node parent, and again if that directory has a successor.
// creator, if not nil, is the request for which a missing successor is created. Each use of a name passes here.
func (s *server) runAtName(
	parent uint64, name string, creator *fuse.InHeader, operate func(model.Location) error,
) error {
	for count := 0; ; count++ {
		location := s.makeLocation(parent, name)
		err := s.runQueuedCall(parent, location, creator == nil, func() error { return operate(location) })
		if !status.Is(err, status.Stale) && !isRootRefused(parent, err) || count == maxSuccessorCount {
			return err
		}
		if err := s.followDirectory(parent, creator); err != nil {
			return err
		}
		if s.makeLocation(parent, name) == location {
			return err
		}
	}
}

// lookupStat is a lookup that no open follows.
func (s *server) lookupStat(location model.Location) (model.Stat, error) {
	entry, err := s.session.LookupName(location, remote.LookupOptions{})
	return entry.Stat, err
}

// getDirectoryStat returns the last known attributes while the directory is pruned.
func (s *server) getDirectoryStat(target *nodeView, thread caller.Thread) (model.Stat, error) {
	var stat model.Stat
	err := s.runQueuedCall(target.id, target.ref.Location, true, func() (err error) {
		stat, err = s.lookupStat(target.ref.Location) // Only a lookup renews the lease.
		return err
	})
	if stat.Inode == target.stat.Inode || s.convertError(err) == fuse.EIO {
		return stat, err
	}
	if s.refusesWalk(target.id, thread) {
		return stat, errOutdatedEntry
	}
	stat, err = s.followMovedDirectory(target)
	if !status.Is(err, status.NotFound) && !isRootRefused(target.id, err) {
		return stat, err
	}
	followErr := s.followDirectory(target.id, nil)
	if current := s.viewNode(target.id).stat; current.Inode != target.stat.Inode || errors.Is(followErr, errPruned) {
		return current, nil
	}
	return stat, cmp.Or(followErr, err)
}

// applyDirectoryLease returns the remaining time of the lease of directory. It requires s.mutex, under which the reply
// must be recorded: a recall then either precedes this call or sees that record.
func (s *server) applyDirectoryLease(directory *node) time.Duration {
	stat, remaining := s.remote.GetLeasedDirectory(directory.location)
	if remaining <= 0 || stat.Inode != directory.stat.Inode {
		return 0
	}
	directory.stat = stat
	return remaining
}

// The times in a directory's attributes follow a change of its entries up to 2 s late. They must not do so while a
// program such as tar reads the directory, so the first GETATTR after each open fetches the time from its own shard.

// refreshEntryChangeTime precedes the reply to a GETATTR of the directory node id.
func (s *server) refreshEntryChangeTime(id uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	directory := s.nodes[id]
	if !directory.needsEntryChangeTime {
		return
	}
	ref, lastHandle := directory.getRef(), s.lastHandle
	s.mutex.Unlock()
	changeTime := s.remote.FetchEntryChangeTime(s.remote.NewCallContext(), ref)
	s.mutex.Lock()
	s.recordEntryChange(id, changeTime)
	directory.needsEntryChangeTime = directory.lastListing > lastHandle && directory.listingCount > 0
}

// recordEntryChange requires s.mutex.
func (s *server) recordEntryChange(parent uint64, changeTime int64) {
	directory := s.nodes[parent]
	directory.entryChangeTime = max(directory.entryChangeTime, changeTime)
}

// DescribeDirectory implements remote.DirectoryObserver. The kernel keeps every ancestor of an open file.
func (s *server) DescribeDirectory(directory model.InodeID) (model.Location, model.Attributes, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	found := s.nodes[s.getNodeID(directory)]
	if found == nil {
		return model.Location{}, model.Attributes{}, false
	}
	return found.location, found.stat.Attributes, found.id != fuse.FUSE_ROOT_ID
}
