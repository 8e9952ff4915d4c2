package fuseserver

import (
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/remote"
)

// The kernel checked the ancestors of a directory when its user reached it. If they are pruned too, their
// successors have admitted nobody yet.

// replacedAncestor is the node of an ancestor that has a successor, and the permissions that it had before.
type replacedAncestor struct {
	id       uint64
	previous permissions
}

// recordReplacedAncestor precedes the binding of ancestor to a successor. It requires s.mutex.
func (s *server) recordReplacedAncestor(ancestor *node) {
	added := replacedAncestor{ancestor.id, getPermissions(ancestor.stat.Attributes)}
	for _, id := range s.listSubtree(ancestor) {
		descendant := s.nodes[id]
		isAdded := func(other replacedAncestor) bool { return other.id == added.id }
		if descendant.isDirectory() && !slices.ContainsFunc(descendant.replacedAncestors, isAdded) {
			descendant.replacedAncestors = append(descendant.replacedAncestors, added)
		}
	}
	ancestor.replacedAncestors = nil
}

// checkReplacedAncestors fails with errPruned if a user of the node id may lack the permission to reach
// a directory with the attributes successor. It fails with errAccessDenied if creator is not nil, and may not
// create that.
func (s *server) checkReplacedAncestors(id uint64, successor model.Attributes, creator *fuse.InHeader) error {
	var parent model.InodeID
	var ancestors []replacedAncestor
	s.mutex.Lock()
	if lost := s.nodes[id]; lost != nil {
		parent, ancestors = lost.location.Directory, lost.replacedAncestors
	}
	s.mutex.Unlock()
	for _, replaced := range ancestors {
		ancestor, isKnown := s.findNode(replaced.id)
		if !isKnown {
			return errPruned
		}
		stat, err := s.session.GetStat(ancestor.ref)
		switch current := getPermissions(stat.Attributes); {
		case remote.IsGone(err): // It is pruned again, so the caller finds no successor in it.
		case err != nil:
			return err
		case !current.grantsSearchOf(replaced.previous) &&
			s.addsRestriction(ancestor.ref.Location.Directory, current, getPermissions(successor)):
			return errPruned
		case creator != nil && current != replaced.previous && stat.Inode == parent &&
			s.checkAccess(creator, stat.Attributes, fuse.W_OK) != nil:
			return errAccessDenied
		}
	}
	return nil
}

// addsRestriction reports whether a directory in parent, with the permissions ancestor, may exclude a
// user whom parent or successor admits. Inherited permissions do not.
func (s *server) addsRestriction(parent model.InodeID, ancestor, successor permissions) bool {
	found, isKnown := s.findNode(s.getNodeID(parent))
	if !isKnown {
		return true
	}
	stat, err := s.session.GetStat(found.ref)
	// A listing needs no search permission.
	successor.mode |= successor.mode & (syscall.S_IRGRP | syscall.S_IROTH) >> 2
	return err != nil || !ancestor.grantsSearchOf(getPermissions(stat.Attributes)) ||
		!ancestor.grantsSearchOf(successor)
}

// grantsSearchOf reports whether p is known to let everybody search whom previous does.
func (p permissions) grantsSearchOf(previous permissions) bool {
	const nonOwners = syscall.S_IXGRP | syscall.S_IXOTH
	keepsOwner := previous.uid == p.uid || previous.uid == 0
	keepsGroup := previous.gid == p.gid || previous.mode&nonOwners == 0
	return p.mode&nonOwners == nonOwners || keepsOwner && keepsGroup && previous.mode&nonOwners&^p.mode == 0
}
