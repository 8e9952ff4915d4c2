package fuseserver

import (
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// The gateway prunes a directory whose last key is deleted, and the next key makes a new one. The
// kernel may still use the old node, as the root, a working directory or an open directory. So a node
// outlives a pruned directory: it appears empty, and then presents the next directory at its path.

const (
	// maxBoundCount is how many directories a node stays known by, for the files that are open in them.
	maxBoundCount = 16
	// maxSuccessorCount bounds the directories that one operation follows.
	maxSuccessorCount = 4
)

var errPruned = status.Errorf(status.NotFound, "no key has the prefix of the directory")

// directoryBindings holds the exceptions to the rule that the node id of a directory is its inode
// number. It can be read without server.mutex.
type directoryBindings struct {
	nodeByDirectory, directoryByNode sync.Map
	// firstRoot is the only exception until hasSuccessors is set, which spares most mounts the maps.
	firstRoot     model.InodeID
	hasSuccessors atomic.Bool
}

func (b *directoryBindings) getNodeID(directory model.InodeID) uint64 {
	if b.hasSuccessors.Load() {
		id, isBound := b.nodeByDirectory.Load(directory)
		if isBound {
			return id.(uint64)
		}
	} else if directory == b.firstRoot {
		return fuse.FUSE_ROOT_ID
	}
	return uint64(directory)
}

func (b *directoryBindings) makeLocation(parent uint64, name string) model.Location {
	location := model.Location{Directory: model.InodeID(parent), Name: name}
	if b.hasSuccessors.Load() {
		directory, isBound := b.directoryByNode.Load(parent)
		if isBound {
			location.Directory = directory.(model.InodeID)
		}
	} else if parent == fuse.FUSE_ROOT_ID {
		location.Directory = b.firstRoot
	}
	return location
}

func (b *directoryBindings) bindNode(target *node) {
	b.nodeByDirectory.Store(target.stat.Inode, target.id)
	if previous, _ := b.directoryByNode.Swap(target.id, target.stat.Inode); previous == target.stat.Inode {
		return
	}
	target.boundDirectories = append(target.boundDirectories, target.stat.Inode)
	if len(target.boundDirectories) > maxBoundCount {
		b.nodeByDirectory.CompareAndDelete(target.boundDirectories[0], target.id)
		target.boundDirectories = target.boundDirectories[1:]
	}
}

func (b *directoryBindings) unbindNode(target *node) {
	for _, directory := range target.boundDirectories {
		b.nodeByDirectory.CompareAndDelete(directory, target.id)
		b.directoryByNode.CompareAndDelete(target.id, directory)
	}
}

// isRootRefused reports whether err for node id can mean that the mounted directory has left the host's prefix.
func isRootRefused(id uint64, err error) bool {
	return id == fuse.FUSE_ROOT_ID && status.Is(err, status.PermissionDenied)
}

// followDirectory binds node id to the successor of its directory, if that was pruned. It fails with
// errPruned if there is none.
func (s *server) followDirectory(id uint64, creator *fuse.InHeader) error {
	lost, isKnown := s.findNode(id)
	if !isKnown {
		return nil
	}
	s.remote.DropDirectory(lost.ref)
	isPruned, err := s.remote.IsPruned(s.remote.NewCallContext(), lost.ref, id == fuse.FUSE_ROOT_ID)
	if !isPruned {
		return err
	}
	location, stat, err := s.findSuccessor(&lost, creator)
	switch {
	case status.Is(err, status.NotFound), status.Is(err, status.NotDirectory):
		return errPruned
	case err != nil:
		return err
	case stat.Kind != model.KindDirectory:
		return errPruned
	}
	s.replaceDirectory(&lost, location, &stat)
	if creator != nil && getPermissions(stat.Attributes) != getPermissions(lost.stat.Attributes) {
		return s.checkAccess(creator, stat.Attributes, fuse.W_OK|fuse.X_OK) // The kernel has checked the former ones.
	}
	return nil
}

func (s *server) findSuccessor(
	lost *nodeView, creator *fuse.InHeader,
) (location model.Location, stat model.Stat, err error) {
	if lost.id == fuse.FUSE_ROOT_ID {
		return s.remote.ResolveRoot(s.remote.NewCallContext(), creator != nil)
	}
	parent, name := s.getNodeID(lost.ref.Location.Directory), lost.ref.Location.Name
	err = s.runAtName(parent, name, creator, func(current model.Location) (err error) {
		location = current
		stat, err = s.lookupOrRestore(lost, location, creator)
		return err
	})
	if err == nil {
		err = s.checkReplacedAncestors(lost.id, stat.Attributes, nil)
	}
	return location, stat, err
}

// lookupOrRestore returns the entry at location. Unless creator is nil, it first creates a successor of lost there.
func (s *server) lookupOrRestore(lost *nodeView, location model.Location, creator *fuse.InHeader) (model.Stat, error) {
	if creator == nil {
		return s.lookupStat(location)
	}
	refusal := s.checkReplacedAncestors(lost.id, lost.stat.Attributes, creator)
	if refusal == nil {
		stat, err := s.session.CreateEntry(newCaller(creator, 0), &protocol.CreateRequest{
			Location: location, Kind: model.KindDirectory, Attributes: lost.stat.Attributes, RestoresDirectory: true,
			FormerDirectory: lost.stat.Inode,
		})
		if !status.Is(err, status.AlreadyExists) {
			return stat, err
		}
	}
	stat, err := s.lookupStat(location)
	if refusal != nil && status.Is(err, status.NotFound) {
		return stat, refusal
	}
	return stat, err
}

func (s *server) replaceDirectory(lost *nodeView, location model.Location, stat *model.Stat) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target := s.nodes[lost.id]
	if target == nil || target.stat.Inode != lost.stat.Inode {
		return
	}
	s.recordReplacedAncestor(target)
	target.stat = *stat
	s.hasSuccessors.Store(true)
	s.bindNode(target)
	s.setEntry(location, target)
	for _, child := range s.nodes {
		if child.location.Directory == lost.stat.Inode && child.isDirectory() {
			s.setEntry(model.Location{Directory: stat.Inode, Name: child.location.Name}, child)
		}
	}
	if target.id == fuse.FUSE_ROOT_ID { // Only the root has a successor while its subdirectories exist.
		s.expireChildEntries(stat.Inode)
	}
}

// followReplacedDirectory lets a lookup that has found a directory return the node of a pruned
// predecessor. The kernel then attaches that node to its path again, which getcwd needs.
func (s *server) followReplacedDirectory(found model.FileRef) {
	s.mutex.Lock()
	previous := s.entries[found.Location]
	isReplaced := previous != nil && previous.isDirectory() && previous.stat.Inode != found.Inode
	s.mutex.Unlock()
	if isReplaced {
		_ = s.followDirectory(previous.id, nil) // The lookup is also right with a new node.
	}
}
