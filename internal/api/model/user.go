package model

import "strconv"

// User identifies the user who made a change. It is the uid plus 1, so that 0 means unknown.
type User uint32

// MakeUser returns the User with uid.
func MakeUser(uid uint32) User { return User(uid + 1) }

// String returns the decimal uid, or "" if the user is unknown.
func (u User) String() string {
	if u == 0 {
		return ""
	}
	return strconv.FormatUint(uint64(u-1), 10)
}
