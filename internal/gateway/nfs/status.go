package nfs

import (
	"errors"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// statusError is a refusal that the protocol names.
type statusError nfsv4.Nfsstat4

const (
	errAccess       = statusError(nfsv4.NFS4ERR_ACCESS)
	errBadStateID   = statusError(nfsv4.NFS4ERR_BAD_STATEID)
	errBadXDR       = statusError(nfsv4.NFS4ERR_BADXDR)
	errDelay        = statusError(nfsv4.NFS4ERR_DELAY)
	errInvalid      = statusError(nfsv4.NFS4ERR_INVAL)
	errIO           = statusError(nfsv4.NFS4ERR_IO)
	errLocked       = statusError(nfsv4.NFS4ERR_LOCKED)
	errNoSpace      = statusError(nfsv4.NFS4ERR_NOSPC)
	errNotOwner     = statusError(nfsv4.NFS4ERR_PERM)
	errNotSupported = statusError(nfsv4.NFS4ERR_NOTSUPP)
	errStale        = statusError(nfsv4.NFS4ERR_STALE)
)

func (e statusError) Error() string { return nfsv4.Nfsstat4_name[nfsv4.Nfsstat4(e)] }

var statusByCode = map[status.Code]nfsv4.Nfsstat4{
	status.InvalidArgument:  nfsv4.NFS4ERR_INVAL,
	status.PermissionDenied: nfsv4.NFS4ERR_ACCESS,
	status.NotFound:         nfsv4.NFS4ERR_NOENT,
	status.Stale:            nfsv4.NFS4ERR_STALE,
	status.AlreadyExists:    nfsv4.NFS4ERR_EXIST,
	status.NotDirectory:     nfsv4.NFS4ERR_NOTDIR,
	status.IsDirectory:      nfsv4.NFS4ERR_ISDIR,
	status.NotEmpty:         nfsv4.NFS4ERR_NOTEMPTY,
	status.NameTooLong:      nfsv4.NFS4ERR_NAMETOOLONG,
	status.ReadOnly:         nfsv4.NFS4ERR_ROFS,
	status.NoSpace:          nfsv4.NFS4ERR_NOSPC,
	status.TooLarge:         nfsv4.NFS4ERR_FBIG,
	status.CrossDevice:      nfsv4.NFS4ERR_XDEV,
	status.TooManyLinks:     nfsv4.NFS4ERR_MLINK,
	status.Unsupported:      nfsv4.NFS4ERR_NOTSUPP,
}

// convertError returns the status of err, and logs a cause that the status cannot tell.
func (c *compound) convertError(err error) nfsv4.Nfsstat4 {
	if err == nil {
		return nfsv4.NFS4_OK
	}
	refusal, isRefusal := errors.AsType[statusError](err)
	converted, isKnown := statusByCode[status.GetCode(err)]
	switch {
	case isRefusal:
		return nfsv4.Nfsstat4(refusal)
	case errors.Is(err, session.ErrNeverSaved):
		return nfsv4.NFS4ERR_FILE_OPEN
	case isKnown:
		return converted
	case c.client != nil && isTimeout(err):
		// A program can take the error for an answer, and must then not go on under its locks.
		c.client.core.RecordTimeout(c.user.getCaller())
	}
	c.server.logError("an NFS operation failed", c.conn.address.String(), err)
	return nfsv4.NFS4ERR_IO
}

// isTimeout reports whether the gateways have not answered. The core takes any error without a code for that.
func isTimeout(err error) bool {
	_, isRefusal := errors.AsType[statusError](err)
	return err != nil && !isRefusal && remote.IsOutcomeUnknown(err)
}

// convertMissing returns errStale if err says that the object of a change has no name.
func convertMissing(err error) error {
	if remote.IsGone(err) {
		return errStale
	}
	return err
}

// isUnreachable reports whether err says that the object of a file handle has no name, or none inside the export.
func isUnreachable(err error) bool {
	code := status.GetCode(err)
	return errors.Is(err, errStale) || remote.IsGone(err) || code == status.PermissionDenied ||
		code == status.InvalidArgument
}

// convertGone returns errStale if isUnreachable accepts err.
func convertGone(err error) error {
	if isUnreachable(err) {
		return errStale
	}
	return err
}
