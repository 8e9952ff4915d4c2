package fusefs

import (
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// The kernel checks permissions, but lets root pass. On a host whose certificate squashes root, the
// checks in this file give root the rights of the anonymous user, and ignore the capabilities of other users.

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

func (fs *fileSystem) isInGroup(header *fuse.InHeader, gid uint32) bool {
	return fs.getCaller(header).Gid == gid || !fs.isSquashed(header) && getThread(header).IsInGroup(gid)
}

// isPermittedByMode is the permission check for the caller of header without its capabilities.
func (fs *fileSystem) isPermittedByMode(header *fuse.InHeader, attributes model.Attributes, mask uint32) bool {
	caller := fs.getCaller(header)
	if !isEvidentlyPermitted(caller, attributes, mask) && fs.isInGroup(header, attributes.GID) {
		caller.Gid = attributes.GID
	}
	return isPermitted(caller, attributes, mask)
}

// hasSquashedCapability reports whether one of capabilities, which the certificate denies, can have passed the kernel's check of a file with attributes.
func (fs *fileSystem) hasSquashedCapability(header *fuse.InHeader, attributes model.Attributes, capabilities ...int) bool {
	return fs.isSquashed(header) || fs.client.IsRootSquashed() &&
		slices.ContainsFunc(capabilities, func(capability int) bool {
			return getThread(header).IsCapable(capability, attributes.UID, attributes.GID)
		})
}

func (fs *fileSystem) checkSquashedAccess(header *fuse.InHeader, id uint64, mask uint32) fuse.Status {
	if !fs.client.IsRootSquashed() {
		return fuse.OK
	}
	attributes := fs.copyNode(id).stat.Attributes
	if !fs.isPermittedByMode(header, attributes, mask) && fs.hasSquashedCapability(header, attributes, unix.CAP_DAC_OVERRIDE, unix.CAP_DAC_READ_SEARCH) {
		return fuse.EACCES
	}
	return fuse.OK
}

// checkSquashedLink is the rule of the kernel's fs.protected_hardlinks.
func (fs *fileSystem) checkSquashedLink(header *fuse.InHeader, source *model.Stat) fuse.Status {
	attributes := source.Attributes
	if attributes.UID == fs.getCaller(header).Uid || !fs.hasSquashedCapability(header, attributes, unix.CAP_FOWNER, unix.CAP_DAC_OVERRIDE) {
		return fuse.OK
	}
	if source.Kind != model.KindFile || model.ClearPrivileges(attributes.Mode) != attributes.Mode || !fs.isPermittedByMode(header, attributes, fuse.R_OK|fuse.W_OK) {
		return fuse.EPERM
	}
	return fuse.OK
}

func (fs *fileSystem) checkSquashedChange(input *fuse.SetAttrIn) fuse.Status {
	if !fs.client.IsRootSquashed() {
		return fuse.OK
	}
	current, valid := fs.copyNode(input.NodeId).stat.Attributes, input.Valid
	if !fs.hasSquashedCapability(&input.InHeader, current, unix.CAP_CHOWN, unix.CAP_FOWNER, unix.CAP_DAC_OVERRIDE) {
		return fuse.OK
	}
	isOwner := current.UID == fs.getCaller(&input.InHeader).Uid
	uid, setsUID := input.GetUID()
	gid, setsGID := input.GetGID()
	switch {
	case setsUID && uid != current.UID, setsGID && gid != current.GID && !fs.isInGroup(&input.InHeader, gid), !isOwner && needsOwnership(input):
		return fuse.EPERM
	case valid&fuse.FATTR_FH == 0 && (valid&fuse.FATTR_SIZE != 0 || !isOwner):
		return fs.checkSquashedAccess(&input.InHeader, input.NodeId, fuse.W_OK)
	}
	return fuse.OK
}
