// Package status owns the error codes that cross process boundaries.
package status

import (
	"errors"
	"fmt"
)

// Code classifies an error. Codes are stored and sent, so new ones go at the end.
type Code uint8

// The error codes.
const (
	OK               Code = iota
	Internal              // an error without a code
	Unavailable           // no answer; a mutation may or may not have been applied
	NotLeader             // the node does not lead the shard, and applied nothing
	Overloaded            // refused by a rate or queue limit; nothing was applied
	Pending               // the state is in transition and nothing was applied; retry
	InvalidArgument       // EINVAL
	PermissionDenied      // EACCES
	NotFound              // ENOENT
	AlreadyExists         // EEXIST
	NotDirectory          // ENOTDIR
	IsDirectory           // EISDIR
	NotEmpty              // ENOTEMPTY
	NameTooLong           // ENAMETOOLONG
	ReadOnly              // EROFS
	NoSpace               // ENOSPC
	TooLarge              // EFBIG
	WouldBlock            // EAGAIN: another owner holds the lock
	Fenced                // the lease epoch or leader term of the request has expired
	Stale                 // the directory no longer exists, or the state that the request names has changed
	Unlisted              // the answer depends on bucket keys that are not imported yet
	BaseRequired          // a save conflicts and must be sent again with its base content
	DataLoss              // referenced bytes no longer exist or fail their checksum
	Archived              // the object must be restored before it can be read
	Unsupported           // ENOTSUP
	CrossDevice           // EXDEV
	TooManyLinks          // EMLINK
	NeedsExport           // the file must be exported first, and nothing was applied
	Rejected              // a front end's own check has failed the call, which did not time out; never sent
)

// Error is an error with a Code.
type Error struct {
	Code    Code
	Message string
	// Detail is the leader's node id (or 0) for NotLeader, and the signal to wait for with Pending.
	// A method may define it for other codes.
	Detail uint64
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an Error with code and a formatted message.
func Errorf(code Code, format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// GetCode returns the code of the first Error in the chain of err: OK for nil, Internal for none.
func GetCode(err error) Code {
	if err == nil {
		return OK
	}
	if coded, ok := errors.AsType[*Error](err); ok {
		return coded.Code
	}
	return Internal
}

// GetDetail returns the Detail of the first Error in the chain of err, or 0.
func GetDetail(err error) uint64 {
	if coded, ok := errors.AsType[*Error](err); ok {
		return coded.Detail
	}
	return 0
}

// Is reports whether err has code.
func Is(err error, code Code) bool { return GetCode(err) == code }
