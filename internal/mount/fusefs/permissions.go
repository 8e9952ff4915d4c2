package fusefs

import (
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// The kernel checks a call against the owner and mode that it has cached for the node, which can be older than
// the revision that the call reaches. Unless the node has only ever had that revision's, the mount checks again.

var (
	errAccessDenied = errors.New("the permissions of the opened revision deny the access")
	errNotOwner     = errors.New("the caller does not own the file")
)

type permissions struct{ mode, uid, gid uint32 }

func getPermissions(attributes model.Attributes) permissions {
	return permissions{attributes.Mode, attributes.UID, attributes.GID}
}

// recordPermissions notes that the kernel is sent attributes.
func (n *node) recordPermissions(attributes model.Attributes) {
	n.hasPermissionChange = n.hasPermissionChange || getPermissions(attributes) != n.firstPermissions
}

// isCheckedByKernel reports whether the kernel can only have had the permissions of attributes for n.
func (n *node) isCheckedByKernel(attributes model.Attributes) bool {
	return !n.hasPermissionChange && getPermissions(attributes) == n.firstPermissions
}

// mayAccess is the kernel's permission check of a regular file for the caller of header.
func (fs *fileSystem) mayAccess(header *fuse.InHeader, attributes model.Attributes, mask uint32) bool {
	if fs.client.IsRootSquashed() {
		return fs.isPermittedByMode(header, attributes, mask)
	}
	thread := getThread(header)
	return header.Uid == 0 || fs.isPermittedByMode(header, attributes, mask) || thread.IsCapable(unix.CAP_DAC_OVERRIDE, attributes.UID, attributes.GID) ||
		mask == fuse.R_OK && thread.IsCapable(unix.CAP_DAC_READ_SEARCH, attributes.UID, attributes.GID)
}

// checkOpenAccess fails with errAccessDenied unless the open of target may reach a revision with attributes.
func (fs *fileSystem) checkOpenAccess(input *fuse.OpenIn, target *node, attributes model.Attributes) error {
	mask := getAccessMask(input.Flags)
	if input.Flags&openFlagExecute != 0 {
		mask = fuse.X_OK
	}
	if target.isCheckedByKernel(attributes) {
		return nil
	}
	return fs.checkAccess(&input.InHeader, attributes, mask)
}

func (fs *fileSystem) checkAccess(header *fuse.InHeader, attributes model.Attributes, mask uint32) error {
	if !fs.mayAccess(header, attributes, mask) {
		return errAccessDenied
	}
	return nil
}

// getRequiredOwner returns the user who must own the entry at location if the caller of header takes it from the directory parent, or 0.
// The kernel has applied the sticky bit to the inode of its lookup, which another host can have replaced since.
func (fs *fileSystem) getRequiredOwner(header *fuse.InHeader, parent uint64, location model.Location) model.User {
	directory, uid := fs.copyNode(parent).stat.Attributes, fs.getCaller(header).Uid
	if directory.Mode&syscall.S_ISVTX == 0 || uid == 0 || uid == directory.UID {
		return 0
	}
	checked := model.Attributes{UID: uid}
	fs.mutex.Lock()
	if known := fs.entries[location]; known != nil {
		checked = known.stat.Attributes
	}
	fs.mutex.Unlock()
	// In a user namespace, CAP_FOWNER covers only some owners.
	if checked.UID != uid && !fs.client.IsRootSquashed() && getThread(header).IsCapable(unix.CAP_FOWNER, checked.UID, checked.GID) {
		uid = checked.UID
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
	setsTime := valid&(fuse.FATTR_MTIME|fuse.FATTR_MTIME_NOW) == fuse.FATTR_MTIME || valid&(fuse.FATTR_ATIME|fuse.FATTR_ATIME_NOW) == fuse.FATTR_ATIME
	return setsTime || valid&(fuse.FATTR_MODE|fuse.FATTR_UID|fuse.FATTR_GID) != 0
}

// checkTouch fails with errAccessDenied unless the caller of header may set the times of target to the present.
// A writable handle can do that with a write.
func (fs *fileSystem) checkTouch(header *fuse.InHeader, target *node) error {
	uid := fs.getCaller(header).Uid
	if uid == 0 || target.handle != nil && target.isWritable {
		return nil
	}
	stat, err := fs.client.GetStat(target.getRef())
	if status.Is(err, status.Unavailable) {
		return err
	}
	current := stat.Attributes
	if err != nil || current.UID == uid || target.isCheckedByKernel(current) || // The change itself handles a moved or removed file.
		!fs.client.IsRootSquashed() && getThread(header).IsCapable(unix.CAP_FOWNER, current.UID, current.GID) {
		return nil
	}
	return fs.checkAccess(header, current, fuse.W_OK)
}

// setAttributesAsOwner is setAttributes for a change that needsOwnership. It applies only while the file has the
// owner for whom the caller was checked.
func (fs *fileSystem) setAttributesAsOwner(header *fuse.InHeader, target *node, request *protocol.SetAttributesRequest) (model.Stat, error) {
	caller, stat, capability := fs.getCaller(header), target.stat, unix.CAP_FOWNER
	if caller.Uid == 0 {
		return fs.setAttributes(header, request)
	}
	if request.Mask&(protocol.SetUID|protocol.SetGID) != 0 {
		capability = unix.CAP_CHOWN
	}
	if target.handle != nil {
		stat = target.handle.GetStat()
	}
	for isCurrent := false; ; isCurrent = true {
		owner := stat.Attributes
		mayChange := owner.UID == caller.Uid ||
			!fs.isSquashed(header) && (target.isCheckedByKernel(owner) || getThread(header).IsCapable(capability, owner.UID, owner.GID))
		if !mayChange {
			return stat, errNotOwner
		}
		required := model.MakeUser(owner.UID)
		if isCurrent && required == request.RequiredOwner { // The refusal had another cause, or the chown is not saved yet.
			request.RequiredOwner = 0
			return fs.setAttributes(header, request)
		}
		request.RequiredOwner = required
		changed, err := fs.setAttributes(header, request)
		if !status.Is(err, status.PermissionDenied) {
			return changed, err
		}
		if stat, err = fs.client.GetStat(request.File); err != nil {
			return stat, err
		}
	}
}
