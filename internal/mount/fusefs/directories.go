package fusefs

import (
	"cmp"
	"errors"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/fusedev"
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
// number. It does not require fileSystem.mutex.
type directoryBindings struct{ nodeByDirectory, directoryByNode sync.Map }

func (b *directoryBindings) getNodeID(directory model.InodeID) uint64 {
	if id, isBound := b.nodeByDirectory.Load(directory); isBound {
		return id.(uint64)
	}
	return uint64(directory)
}

func (b *directoryBindings) makeLocation(parent uint64, name string) model.Location {
	if directory, isBound := b.directoryByNode.Load(parent); isBound {
		return model.Location{Directory: directory.(model.InodeID), Name: name}
	}
	return model.Location{Directory: model.InodeID(parent), Name: name}
}

func (b *directoryBindings) bindNode(target *node) {
	b.nodeByDirectory.Store(target.stat.Inode, target.id)
	if previous, _ := b.directoryByNode.Swap(target.id, target.stat.Inode); previous == target.stat.Inode {
		return
	}
	if target.boundDirectories = append(target.boundDirectories, target.stat.Inode); len(target.boundDirectories) > maxBoundCount {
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

// runAtName calls operate with the location of name in the node parent, and again if that directory
// has a successor. creator, if not nil, is the request for which a missing successor is created.
func (fs *fileSystem) runAtName(parent uint64, name string, creator *fuse.InHeader, operate func(model.Location) error) error {
	for count := 0; ; count++ {
		location := fs.makeLocation(parent, name)
		err := fs.runQueuedCall(parent, location, func() error { return operate(location) })
		if !status.Is(err, status.Stale) && !isRootRefused(parent, err) || count == maxSuccessorCount {
			return err
		}
		if err := fs.followDirectory(parent, creator); err != nil {
			return err
		}
		if fs.makeLocation(parent, name) == location {
			return err
		}
	}
}

// isRootRefused reports whether err for node id can mean that the mounted directory was renamed out of the host's prefix.
func isRootRefused(id uint64, err error) bool {
	return id == fuse.FUSE_ROOT_ID && status.Is(err, status.PermissionDenied)
}

// followDirectory binds node id to the successor of its directory, if that was pruned. It fails with
// errPruned if there is none.
func (fs *fileSystem) followDirectory(id uint64, creator *fuse.InHeader) error {
	lost, isKnown := fs.findNode(id)
	if !isKnown {
		return nil
	}
	fs.client.DropDirectory(lost.getRef())
	isPruned, err := fs.client.IsPruned(lost.getRef(), id == fuse.FUSE_ROOT_ID)
	if !isPruned {
		return err
	}
	location, stat, err := fs.findSuccessor(&lost, creator)
	switch {
	case status.Is(err, status.NotFound), status.Is(err, status.NotDirectory), err == nil && stat.Kind != model.KindDirectory:
		return errPruned
	case err == nil:
		fs.replaceDirectory(&lost, location, &stat)
	}
	return err
}

func (fs *fileSystem) findSuccessor(lost *node, creator *fuse.InHeader) (location model.Location, stat model.Stat, err error) {
	if lost.id == fuse.FUSE_ROOT_ID {
		return fs.client.ResolveRoot(creator != nil)
	}
	err = fs.runAtName(fs.getNodeID(lost.location.Directory), lost.location.Name, creator, func(current model.Location) (err error) {
		if location = current; creator != nil {
			if refusal := fs.checkReplacedAncestors(lost.id, lost.stat.Attributes, creator); refusal != nil {
				if stat, err = fs.client.LookupName(location); status.Is(err, status.NotFound) {
					return refusal
				}
				return err
			}
			request := &protocol.CreateRequest{Location: location, Kind: model.KindDirectory, Attributes: lost.stat.Attributes}
			request.User, request.RestoresDirectory = model.MakeUser(creator.Uid), true
			if stat, err = fs.client.CreateEntry(getThread(creator), request); !status.Is(err, status.AlreadyExists) {
				return err
			}
		}
		stat, err = fs.client.LookupName(location)
		return err
	})
	if err == nil {
		err = fs.checkReplacedAncestors(lost.id, stat.Attributes, nil)
	}
	return location, stat, err
}

func (fs *fileSystem) replaceDirectory(lost *node, location model.Location, stat *model.Stat) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	target := fs.nodes[lost.id]
	if target == nil || target.stat.Inode != lost.stat.Inode {
		return
	}
	fs.recordReplacedAncestor(target)
	target.stat = *stat
	fs.bindNode(target)
	fs.setEntry(location, target)
	for _, child := range fs.nodes {
		if child.location.Directory == lost.stat.Inode && child.stat.Kind == model.KindDirectory {
			fs.setEntry(model.Location{Directory: stat.Inode, Name: child.location.Name}, child)
		}
	}
}

// followReplacedDirectory lets a lookup that found the directory stat return the node of a pruned
// predecessor. The kernel then attaches that node to its path again, which getcwd needs.
func (fs *fileSystem) followReplacedDirectory(location model.Location, stat *model.Stat) {
	var id uint64
	fs.mutex.Lock()
	if previous := fs.entries[location]; previous != nil && previous.stat.Kind == model.KindDirectory && previous.stat.Inode != stat.Inode {
		id = previous.id
	}
	fs.mutex.Unlock()
	if id != 0 {
		_ = fs.followDirectory(id, nil) // the lookup is also right with a new node
	}
}

// getDirectoryStat returns the last known attributes while the directory is pruned.
func (fs *fileSystem) getDirectoryStat(target *node) (model.Stat, error) {
	var stat model.Stat
	err := fs.runQueuedCall(target.id, target.location, func() (err error) {
		stat, err = fs.client.LookupName(target.location) // only a lookup renews the lease
		return err
	})
	code := fs.convertError(err)
	if stat.Inode == target.stat.Inode || code == fuse.EIO || code == fusedev.StatusTimeout {
		return stat, err
	}
	if stat, err = fs.followMovedDirectory(target); !status.Is(err, status.NotFound) && !isRootRefused(target.id, err) {
		return stat, err
	}
	followErr := fs.followDirectory(target.id, nil)
	if current := fs.copyNode(target.id).stat; current.Inode != target.stat.Inode || errors.Is(followErr, errPruned) {
		return current, nil
	}
	return stat, cmp.Or(followErr, err)
}

// findNode is copyNode for a node that the kernel may have forgotten.
func (fs *fileSystem) findNode(id uint64) (node, bool) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if found := fs.nodes[id]; found != nil {
		return *found, true
	}
	return node{}, false
}

// DescribeDirectory implements client.FrontEnd. The kernel keeps every ancestor of an open file.
func (fs *fileSystem) DescribeDirectory(directory model.InodeID) (model.Location, model.Attributes, bool) {
	found, isKnown := fs.findNode(fs.getNodeID(directory))
	return found.location, found.stat.Attributes, isKnown && found.id != fuse.FUSE_ROOT_ID
}
