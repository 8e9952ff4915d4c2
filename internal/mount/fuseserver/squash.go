package fuseserver

import (
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// The kernel checks permissions, but lets root pass. On a host whose certificate squashes root, the
// checks in this file give root the rights of the anonymous user, and ignore the capabilities of other users and their
// membership in group 0.

var anonymousOwner = fuse.Owner{Uid: 65534, Gid: 65534}

func (s *server) isSquashed(header *fuse.InHeader) bool {
	return header.Uid == 0 && s.isRootSquashed
}

func (s *server) getCredentials(header *fuse.InHeader) fuse.Owner {
	if s.isSquashed(header) {
		return anonymousOwner
	}
	if header.Gid == 0 && s.isRootSquashed {
		return fuse.Owner{Uid: header.Uid, Gid: anonymousOwner.Gid}
	}
	return header.Owner
}

// isPermitted ignores supplementary groups and capabilities.
func isPermitted(user fuse.Owner, attributes model.Attributes, mask uint32) bool {
	mode := attributes.Mode
	if user.Uid == attributes.UID {
		mode >>= 6
	} else if user.Gid == attributes.GID {
		mode >>= 3
	}
	return mode&mask == mask
}

// isEvidentlyPermitted is isPermitted for any supplementary groups of user.
func isEvidentlyPermitted(user fuse.Owner, attributes model.Attributes, mask uint32) bool {
	return isPermitted(user, attributes, mask) &&
		isPermitted(fuse.Owner{Uid: user.Uid, Gid: attributes.GID}, attributes, mask)
}

func (s *server) isInGroup(header *fuse.InHeader, gid uint32) bool {
	if gid == 0 && s.isRootSquashed {
		return false
	}
	return s.getCredentials(header).Gid == gid || !s.isSquashed(header) && getThread(header).IsInGroup(gid)
}

// hasSquashedGroup reports whether gid is 0, and the kernel counts the caller of header as its member.
func hasSquashedGroup(header *fuse.InHeader, gid uint32) bool {
	return gid == 0 && (header.Gid == 0 || getThread(header).IsInGroup(0))
}

// isPermittedByMode is the permission check for the caller of header without its capabilities.
func (s *server) isPermittedByMode(header *fuse.InHeader, attributes model.Attributes, mask uint32) bool {
	user := s.getCredentials(header)
	if !isEvidentlyPermitted(user, attributes, mask) && s.isInGroup(header, attributes.GID) {
		user.Gid = attributes.GID
	}
	return isPermitted(user, attributes, mask)
}

// hasSquashedCapability reports whether one of capabilities, which the certificate denies, can have passed the
// kernel's check of a file with attributes.
func (s *server) hasSquashedCapability(
	header *fuse.InHeader, attributes model.Attributes, capabilities ...int,
) bool {
	return s.isSquashed(header) || s.isRootSquashed &&
		slices.ContainsFunc(capabilities, func(capability int) bool {
			return getThread(header).IsCapable(capability, attributes.UID, attributes.GID)
		})
}

func (s *server) checkSquashedAccess(header *fuse.InHeader, id uint64, mask uint32) fuse.Status {
	if !s.isRootSquashed {
		return fuse.OK
	}
	attributes := s.viewNode(id).stat.Attributes
	if !s.isPermittedByMode(header, attributes, mask) && (hasSquashedGroup(header, attributes.GID) ||
		s.hasSquashedCapability(header, attributes, unix.CAP_DAC_OVERRIDE, unix.CAP_DAC_READ_SEARCH)) {
		return fuse.EACCES
	}
	return fuse.OK
}

// checkSquashedLink is the rule of the kernel's s.protected_hardlinks.
func (s *server) checkSquashedLink(header *fuse.InHeader, source *model.Stat) fuse.Status {
	attributes := source.Attributes
	if !s.isRootSquashed || attributes.UID == s.getCredentials(header).Uid || !hasSquashedGroup(header, attributes.GID) &&
		!s.hasSquashedCapability(header, attributes, unix.CAP_FOWNER, unix.CAP_DAC_OVERRIDE) {
		return fuse.OK
	}
	if source.Kind != model.KindFile || model.ClearPrivileges(attributes.Mode) != attributes.Mode ||
		!s.isPermittedByMode(header, attributes, fuse.R_OK|fuse.W_OK) {
		return fuse.EPERM
	}
	return fuse.OK
}

func (s *server) checkSquashedChange(input *fuse.SetAttrIn) fuse.Status {
	if !s.isRootSquashed {
		return fuse.OK
	}
	current, valid := s.viewNode(input.NodeId).stat.Attributes, input.Valid
	gid, setsGID := input.GetGID()
	mayUseGroup := setsGID && gid == 0 || !needsOwnership(input) && hasSquashedGroup(&input.InHeader, current.GID)
	if !mayUseGroup &&
		!s.hasSquashedCapability(&input.InHeader, current, unix.CAP_CHOWN, unix.CAP_FOWNER, unix.CAP_DAC_OVERRIDE) {
		return fuse.OK
	}
	isOwner := current.UID == s.getCredentials(&input.InHeader).Uid
	uid, setsUID := input.GetUID()
	switch {
	case setsUID && uid != current.UID,
		setsGID && gid != current.GID && !s.isInGroup(&input.InHeader, gid),
		!isOwner && needsOwnership(input):
		return fuse.EPERM
	case valid&fuse.FATTR_FH == 0 && (valid&fuse.FATTR_SIZE != 0 || !isOwner):
		return s.checkSquashedAccess(&input.InHeader, input.NodeId, fuse.W_OK)
	}
	return fuse.OK
}
