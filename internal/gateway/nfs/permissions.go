package nfs

import (
	"math"
	"slices"
	"syscall"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/gateway/nfs/oncrpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const anonymousID = 65534

// errOpenDenied passes through the core, which would take an error without a code for a timeout.
var errOpenDenied = status.Errorf(status.PermissionDenied, "the permissions of the file deny the open")

// user is the origin of a request, after squashing.
type user struct {
	uid, gid uint32
	groupIDs []uint32
}

// mapUser returns the user of a request with credentials, which may be nil. It takes over their list of groups.
func (e *export) mapUser(credentials *oncrpc.Credentials) user {
	if credentials == nil {
		return user{uid: anonymousID, gid: anonymousID}
	}
	mapID := func(id uint32) uint32 {
		if id == 0 && !e.trustsRoot || id == math.MaxUint32 {
			return anonymousID
		}
		return id
	}
	for index, id := range credentials.GroupIDs {
		credentials.GroupIDs[index] = mapID(id)
	}
	return user{mapID(credentials.UID), mapID(credentials.GID), credentials.GroupIDs}
}

// getRootUID returns the uid that the requests of root have after squashing.
func (e *export) getRootUID() uint32 { return e.mapUser(&oncrpc.Credentials{}).uid }

// getCaller makes each user one actor, because the protocol names no process.
func (u *user) getCaller() session.Caller {
	return session.Caller{Actor: session.ActorID(model.MakeUser(u.uid)), User: model.MakeUser(u.uid), Group: u.gid}
}

func (u *user) isInGroup(gid uint32) bool { return u.gid == gid || slices.Contains(u.groupIDs, gid) }

// getAccess returns the model.Access bits that u has to an inode with stat.
func (u *user) getAccess(stat *model.Stat) uint32 {
	return u.getAccessByMode(stat.Kind, stat.Attributes) & u.getAccessByMode(stat.Kind, stat.GetShownAttributes())
}

func (u *user) getAccessByMode(kind model.Kind, attributes model.Attributes) uint32 {
	switch {
	case u.uid == 0 && (kind == model.KindDirectory || attributes.Mode&0o111 != 0):
		return model.AccessRead | model.AccessWrite | model.AccessSearch
	case u.uid == 0:
		return model.AccessRead | model.AccessWrite
	case u.uid == attributes.UID:
		return attributes.Mode >> 6 & 7
	case u.isInGroup(attributes.GID):
		return attributes.Mode >> 3 & 7
	default:
		return attributes.Mode & 7
	}
}

func (u *user) checkAccess(stat *model.Stat, access uint32) error {
	if u.getAccess(stat)&access != access {
		return errAccess
	}
	return nil
}

// checkOpenAccess fails unless u may open a file with attributes. A client must read a program to run it.
func (u *user) checkOpenAccess(attributes model.Attributes, mode openMode) error {
	access := u.getAccessByMode(model.KindFile, attributes)
	canRead, canWrite := access&(model.AccessRead|model.AccessSearch) != 0, access&model.AccessWrite != 0
	if mode.hasRead() && !canRead || mode.hasWrite() && !canWrite {
		return errOpenDenied
	}
	return nil
}

// getShownMode hides setuid and setgid of a file that has come from the bucket. An object client can state any owner
// and mode, or replace the bytes of a privileged program, and a host can mount without nosuid.
func getShownMode(stat *model.Stat) uint32 {
	mode := stat.GetShownAttributes().Mode
	if stat.Kind == model.KindFile && stat.ImportRevision != 0 {
		return model.ClearPrivileges(mode)
	}
	return mode
}

// fetchViewStat is the stat of v with the present permissions of its file, for a request that has no open of its own.
func (c *client) fetchViewStat(v *view) (*model.Stat, error) {
	_, err := c.core.GetStat(v.file.GetFileRef())
	if isTimeout(err) {
		return nil, err
	}
	return new(v.file.GetStat()), nil // A file without a name keeps its last permissions.
}

// checkRemoval applies the sticky bit of directory to its entry with stat. It returns the user who must still own the
// entry when the removal applies, or 0.
func (u *user) checkRemoval(directory, stat *model.Stat) (model.User, error) {
	switch {
	case directory.Attributes.Mode&syscall.S_ISVTX == 0 || u.uid == 0 || u.uid == directory.Attributes.UID:
		return 0, nil
	case stat != nil && stat.Attributes.UID != u.uid:
		return 0, errNotOwner
	}
	return model.MakeUser(u.uid), nil
}

// authorizeChange precedes each change by the caller.
func (c *compound) authorizeChange() error {
	if c.client.export.isReadOnly {
		return statusError(nfsv4.NFS4ERR_ROFS)
	}
	return c.client.checkReclaimedLocks(c.user.uid)
}

func (c *compound) describeAccess(requested uint32) error {
	err := c.client.resolveObject(&c.current)
	if err != nil {
		return err
	}
	const changes = nfsv4.ACCESS4_MODIFY | nfsv4.ACCESS4_EXTEND | nfsv4.ACCESS4_DELETE
	const searches = nfsv4.ACCESS4_LOOKUP | nfsv4.ACCESS4_EXECUTE
	access, isDirectory := c.user.getAccess(c.current.stat), c.current.stat.Kind == model.KindDirectory
	var supported, granted uint32 = nfsv4.ACCESS4_READ | changes | nfsv4.ACCESS4_LOOKUP, 0
	if !isDirectory {
		supported = nfsv4.ACCESS4_READ | nfsv4.ACCESS4_MODIFY | nfsv4.ACCESS4_EXTEND | nfsv4.ACCESS4_EXECUTE
	}
	if access&model.AccessRead != 0 {
		granted |= nfsv4.ACCESS4_READ
	}
	if access&model.AccessSearch != 0 {
		granted |= searches
	}
	// Linux would report EACCES for a read-only export, so that refusal is left to the change itself.
	if access&model.AccessWrite != 0 && (!isDirectory || access&model.AccessSearch != 0) {
		granted |= changes
	}
	c.reply.AppendUint32(requested&supported, requested&supported&granted)
	return nil
}

// frontEnd is the session.FrontEnd of a host whose actors are its users.
type frontEnd struct{ root session.ActorID }

func (frontEnd) ListAncestors(session.ActorID) []session.ActorID { return nil }

// IsKilled is false because the kernel of a client closes the files of a killed process like any others.
func (frontEnd) IsKilled(session.Caller) bool { return false }

// MayActFor is true for every user after a lock of root, whose process can have become any of them.
func (f frontEnd) MayActFor(actor session.ActorID, claim session.Claim) bool {
	return actor == claim.Locker || claim.Locker == f.root || claim.Locker == 0 && actor == claim.Opener
}

func (frontEnd) SelectInheritedClaims(session.ActorID, []session.Claim) []session.Claim { return nil }

func (frontEnd) HasDescriptor(session.ActorID, session.Claim) bool { return false }

func (frontEnd) HasEnded(session.ActorID) bool { return false }

// PrecedesSession is true because a client can have read files through another gateway.
func (frontEnd) PrecedesSession(session.ActorID) bool { return true }
