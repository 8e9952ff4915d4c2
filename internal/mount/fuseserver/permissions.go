package fuseserver

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/mount/caller"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// The kernel checks a call against the owner and mode that it has cached for the node, which can be older than
// the revision that the call reaches. Unless the node has only ever had that revision's, the mount checks again.

var (
	errAccessDenied = status.Errorf(status.Rejected, "the permissions of the opened revision deny the access")
	errNotOwner     = status.Errorf(status.Rejected, "the caller does not own the file")
)

type permissions struct{ mode, uid, gid uint32 }

func getPermissions(attributes model.Attributes) permissions {
	return permissions{attributes.Mode, attributes.UID, attributes.GID}
}

// permissionHistory describes the permissions that the kernel has been sent for a node.
type permissionHistory struct {
	first permissions
	// hasChanged means that a later reply had others.
	hasChanged bool
}

func (h *permissionHistory) recordReply(attributes model.Attributes) {
	h.hasChanged = !h.isCheckedByKernel(attributes)
}

// isCheckedByKernel reports whether the kernel can only have had the permissions of attributes.
func (h *permissionHistory) isCheckedByKernel(attributes model.Attributes) bool {
	return !h.hasChanged && getPermissions(attributes) == h.first
}

func getAccessMask(openFlags uint32) (mask uint32) {
	if openFlags&syscall.O_ACCMODE != syscall.O_WRONLY {
		mask = fuse.R_OK
	}
	if isWriting(openFlags) {
		mask |= fuse.W_OK
	}
	return mask
}

// isCapable reports whether the caller of header may use capability on a file with attributes.
func (s *server) isCapable(header *fuse.InHeader, capability int, attributes model.Attributes) bool {
	return !s.isRootSquashed &&
		(header.Uid == 0 || getThread(header).IsCapable(capability, attributes.UID, attributes.GID))
}

// checkAccess is the kernel's permission check of a regular file for the caller of header.
func (s *server) checkAccess(header *fuse.InHeader, attributes model.Attributes, mask uint32) error {
	if s.isPermittedByMode(header, attributes, mask) || s.isCapable(header, unix.CAP_DAC_OVERRIDE, attributes) ||
		mask == fuse.R_OK && s.isCapable(header, unix.CAP_DAC_READ_SEARCH, attributes) {
		return nil
	}
	return errAccessDenied
}

// checkOpenAccess fails with errAccessDenied unless the open of target may reach a revision with attributes.
func (s *server) checkOpenAccess(input *fuse.OpenIn, target *nodeView, attributes model.Attributes) error {
	if target.permissions.isCheckedByKernel(attributes) {
		return nil
	}
	mask := getAccessMask(input.Flags)
	if input.Flags&openFlagExecute != 0 {
		mask = fuse.X_OK
	}
	return s.checkAccess(&input.InHeader, attributes, mask)
}

// checkOpenerAccess is the session.AccessCheck. An opener that has ended has only its user and its primary group.
func (s *server) checkOpenerAccess(opener session.Opener, stat *model.Stat, access uint32) bool {
	header := &fuse.InHeader{}
	header.Uid, header.Gid = uint32(opener.User)-1, opener.Group
	process := caller.Thread(opener.Actor)
	if process.IsRunning() && process.GetStartTime() <= opener.OpenTime {
		header.Pid = uint32(process)
	}
	if stat.Kind == model.KindDirectory && s.isCapable(header, unix.CAP_DAC_READ_SEARCH, stat.Attributes) {
		return true
	}
	return s.checkAccess(header, stat.Attributes, access) == nil
}

// getRequiredOwner returns the user who must own the entry at location if the caller of header takes it from the
// directory parent, or 0. The kernel has applied the sticky bit to the inode of its lookup, which another host can
// have replaced since.
func (s *server) getRequiredOwner(header *fuse.InHeader, parent uint64, location model.Location) model.User {
	directory, uid := s.viewNode(parent).stat.Attributes, s.getCredentials(header).Uid
	if directory.Mode&syscall.S_ISVTX == 0 || uid == 0 || uid == directory.UID {
		return 0
	}
	checked := model.Attributes{UID: uid}
	s.mutex.Lock()
	if known := s.entries[location]; known != nil {
		checked = known.stat.Attributes
	}
	s.mutex.Unlock()
	if checked.UID != uid && s.isCapable(header, unix.CAP_FOWNER, checked) {
		uid = checked.UID // In a user namespace, the capability covers only some owners.
	}
	return model.MakeUser(uid)
}

// convertOwnerError returns errNotOwner for the refusal of a request with a required owner, and otherwise err.
func convertOwnerError(err error, required model.User) error {
	if required != 0 && status.Is(err, status.PermissionDenied) {
		return errNotOwner
	}
	return err
}

// needsOwnership reports whether only the file's owner may make the change.
func needsOwnership(input *fuse.SetAttrIn) bool {
	valid := input.Valid
	setsModifyTime := valid&(fuse.FATTR_MTIME|fuse.FATTR_MTIME_NOW) == fuse.FATTR_MTIME
	setsAccessTime := valid&(fuse.FATTR_ATIME|fuse.FATTR_ATIME_NOW) == fuse.FATTR_ATIME
	return setsModifyTime || setsAccessTime || valid&(fuse.FATTR_MODE|fuse.FATTR_UID|fuse.FATTR_GID) != 0
}

// fetchCurrentAttributes returns the last acknowledged attributes of target, or the last known ones if it has no name.
func (s *server) fetchCurrentAttributes(target *attributeTarget) (model.Attributes, error) {
	stat, err := s.session.GetStat(target.ref)
	switch {
	case status.Is(err, status.Unavailable):
		return model.Attributes{}, err
	case target.file != nil: // It adds the changes that await its save.
		stat = target.file.GetStat()
	case err != nil: // The call itself handles a moved or removed file.
		stat = target.stat
	}
	return stat.GetShownAttributes(), nil
}

// checkDescriptorAccess repeats the kernel's check of a call that has reached a file without a lookup.
func (s *server) checkDescriptorAccess(target *attributeTarget, mask uint32) error {
	if target.isByName || target.stat.Kind != model.KindFile || s.getCredentials(target.header).Uid == 0 {
		return nil
	}
	current, err := s.fetchCurrentAttributes(target)
	if err != nil || target.permissions.isCheckedByKernel(current) {
		return err
	}
	return s.checkAccess(target.header, current, mask)
}

// checkTouch fails with errAccessDenied unless the caller may set the times of target to the present.
// A writable handle can do that with a write.
func (s *server) checkTouch(target *attributeTarget) error {
	uid := s.getCredentials(target.header).Uid
	if uid == 0 || target.isWritable {
		return nil
	}
	current, err := s.fetchCurrentAttributes(target)
	if err != nil {
		return err
	}
	if current.UID == uid || target.permissions.isCheckedByKernel(current) ||
		s.isCapable(target.header, unix.CAP_FOWNER, current) {
		return nil
	}
	return s.checkAccess(target.header, current, fuse.W_OK)
}

// setAttributesAsOwner is setAttributes for a change that needsOwnership. It applies only while the file has the
// owner for whom the caller was checked.
func (s *server) setAttributesAsOwner(
	target *attributeTarget, request *protocol.SetAttributesRequest,
) (model.Stat, error) {
	uid, stat, capability := s.getCredentials(target.header).Uid, target.stat, unix.CAP_FOWNER
	if uid == 0 {
		return s.setAttributes(target, request)
	}
	if request.Mask&(protocol.SetUID|protocol.SetGID) != 0 {
		capability = unix.CAP_CHOWN
	}
	if target.file != nil {
		stat = target.file.GetStat()
	}
	for isCurrent := false; ; isCurrent = true {
		owner := stat.GetShownAttributes()
		isAdmitted := !s.isSquashed(target.header) && target.permissions.isCheckedByKernel(owner)
		if owner.UID != uid && !isAdmitted && !s.isCapable(target.header, capability, owner) {
			return stat, errNotOwner
		}
		required := model.MakeUser(owner.UID)
		if isCurrent && required == request.RequiredOwner {
			request.RequiredOwner = 0 // The refusal had another cause, or the chown is not saved yet.
			return s.setAttributes(target, request)
		}
		request.RequiredOwner = required
		changed, err := s.setAttributes(target, request)
		if !status.Is(err, status.PermissionDenied) {
			return changed, err
		}
		if stat, err = s.session.GetStat(request.File); err != nil {
			return stat, err
		}
	}
}
