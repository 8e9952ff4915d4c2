package fusefs

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// The kernel checks permissions, but lets root pass. On a host whose certificate squashes root, the
// checks in this file give root the rights of the anonymous user.

var anonymousOwner = fuse.Owner{Uid: 65534, Gid: 65534}

func (fs *fileSystem) isSquashed(header *fuse.InHeader) bool {
	return header.Uid == 0 && fs.client.IsRootSquashed()
}

func (fs *fileSystem) getCaller(header *fuse.InHeader) fuse.Owner {
	if fs.isSquashed(header) {
		return anonymousOwner
	}
	return header.Owner
}

// isPermitted ignores supplementary groups and capabilities.
func isPermitted(caller fuse.Owner, attributes model.Attributes, mask uint32) bool {
	mode := attributes.Mode
	if caller.Uid == attributes.UID {
		mode >>= 6
	} else if caller.Gid == attributes.GID {
		mode >>= 3
	}
	return mode&mask == mask
}

// isEvidentlyPermitted is isPermitted for any supplementary groups of caller.
func isEvidentlyPermitted(caller fuse.Owner, attributes model.Attributes, mask uint32) bool {
	return isPermitted(caller, attributes, mask) && isPermitted(fuse.Owner{Uid: caller.Uid, Gid: attributes.GID}, attributes, mask)
}

func (fs *fileSystem) checkSquashedAccess(header *fuse.InHeader, id uint64, mask uint32) fuse.Status {
	if fs.isSquashed(header) && !isPermitted(anonymousOwner, fs.copyNode(id).stat.Attributes, mask) {
		return fuse.EACCES
	}
	return fuse.OK
}

// checkSquashedEntryChange covers the creation, removal and replacement of name.
func (fs *fileSystem) checkSquashedEntryChange(header *fuse.InHeader, parent uint64, name string) fuse.Status {
	if code := fs.checkSquashedAccess(header, parent, fuse.W_OK|fuse.X_OK); !code.Ok() || !fs.isSquashed(header) {
		return code
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	directory, existing := fs.nodes[parent].stat.Attributes, fs.entries[fs.makeLocation(parent, name)]
	if directory.Mode&syscall.S_ISVTX != 0 && directory.UID != anonymousOwner.Uid && existing != nil && existing.stat.Attributes.UID != anonymousOwner.Uid {
		return fuse.EPERM
	}
	return fuse.OK
}

func (fs *fileSystem) checkSquashedChange(input *fuse.SetAttrIn) fuse.Status {
	if !fs.isSquashed(&input.InHeader) {
		return fuse.OK
	}
	current, valid := fs.copyNode(input.NodeId).stat.Attributes, input.Valid
	isOwner := current.UID == anonymousOwner.Uid
	uid, setsUID := input.GetUID()
	gid, setsGID := input.GetGID()
	switch {
	case setsUID && uid != current.UID, setsGID && gid != current.GID && gid != anonymousOwner.Gid, !isOwner && needsOwnership(input):
		return fuse.EPERM
	case valid&fuse.FATTR_FH == 0 && (valid&fuse.FATTR_SIZE != 0 || !isOwner):
		return fs.checkSquashedAccess(&input.InHeader, input.NodeId, fuse.W_OK)
	}
	return fuse.OK
}
