package fusefs

import (
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// The kernel checked the ancestors of a directory when its user reached it. If they are pruned too, their
// successors have admitted nobody yet. See journal/replaced-ancestors.md.

// replacedAncestor is the node of an ancestor that has a successor, and the permissions that it had before.
type replacedAncestor struct {
	id       uint64
	previous permissions
}

// recordReplacedAncestor precedes the binding of ancestor to a successor. It requires fs.mutex.
func (fs *fileSystem) recordReplacedAncestor(ancestor *node) {
	added := replacedAncestor{ancestor.id, getPermissions(ancestor.stat.Attributes)}
	for _, id := range fs.listSubtree(ancestor) {
		descendant := fs.nodes[id]
		if descendant.stat.Kind == model.KindDirectory && !slices.ContainsFunc(descendant.replacedAncestors, func(other replacedAncestor) bool { return other.id == added.id }) {
			descendant.replacedAncestors = append(descendant.replacedAncestors, added)
		}
	}
	ancestor.replacedAncestors = nil
}

// checkReplacedAncestors fails with errPruned if a user of the node id may lack the permission to reach
// a directory with the attributes successor. It fails with errAccessDenied if creator is not nil, and may not create that.
func (fs *fileSystem) checkReplacedAncestors(id uint64, successor model.Attributes, creator *fuse.InHeader) error {
	lost, _ := fs.findNode(id)
	for _, replaced := range lost.replacedAncestors {
		ancestor, isKnown := fs.findNode(replaced.id)
		if !isKnown {
			return errPruned
		}
		stat, err := fs.client.GetStat(ancestor.getRef())
		switch current := getPermissions(stat.Attributes); {
		case fs.convertError(err) == fuse.ENOENT: // It is pruned again, so the caller finds no successor in it.
		case err != nil:
			return err
		case !current.grantsSearchOf(replaced.previous) && fs.addsRestriction(ancestor.location.Directory, current, getPermissions(successor)):
			return errPruned
		case creator != nil && current != replaced.previous && stat.Inode == lost.location.Directory && !fs.mayAccess(creator, stat.Attributes, fuse.W_OK):
			return errAccessDenied
		}
	}
	return nil
}

// addsRestriction reports whether a directory in parent, with the permissions ancestor, may exclude a
// user whom parent or successor admits. Inherited permissions do not.
func (fs *fileSystem) addsRestriction(parent model.InodeID, ancestor, successor permissions) bool {
	found, isKnown := fs.findNode(fs.getNodeID(parent))
	if !isKnown {
		return true
	}
	stat, err := fs.client.GetStat(found.getRef())
	successor.mode |= successor.mode & (syscall.S_IRGRP | syscall.S_IROTH) >> 2 // A listing needs no search permission.
	return err != nil || !ancestor.grantsSearchOf(getPermissions(stat.Attributes)) || !ancestor.grantsSearchOf(successor)
}

// grantsSearchOf reports whether p is known to let everybody search whom previous does.
func (p permissions) grantsSearchOf(previous permissions) bool {
	const nonOwners = syscall.S_IXGRP | syscall.S_IXOTH
	keepsOwner, keepsGroup := previous.uid == p.uid || previous.uid == 0, previous.gid == p.gid || previous.mode&nonOwners == 0
	return p.mode&nonOwners == nonOwners || keepsOwner && keepsGroup && previous.mode&nonOwners&^p.mode == 0
}
