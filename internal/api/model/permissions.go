package model

import "syscall"

// GetPermissions returns a without its times.
func (a Attributes) GetPermissions() Attributes {
	return Attributes{Mode: a.Mode, UID: a.UID, GID: a.GID}
}

// GetInheritedPermissions returns what a new key of kind inherits from a directory with attributes a.
func (a Attributes) GetInheritedPermissions(kind Kind) Attributes {
	inherited := a.GetPermissions()
	if kind == KindDirectory {
		return inherited
	}
	if inherited.Mode &= 0o666; a.Mode&syscall.S_ISVTX != 0 {
		inherited.Mode &^= 0o022 // the users of a sticky directory cannot replace each other's files
	}
	return inherited
}

// The kinds of access, as bits of one class of a mode.
const (
	AccessSearch uint32 = 1 << iota
	AccessWrite
	AccessRead
)

// PermitsNonRoot reports whether some user other than root, and outside group 0, can get all of access.
func (a Attributes) PermitsNonRoot(access uint32) bool {
	return a.UID != 0 || a.Mode&access == access || a.GID != 0 && a.Mode>>3&access == access
}

// ShowsBytesToNonRoot is PermitsNonRoot for reading or executing a file. A host executes it by reading it.
func (a Attributes) ShowsBytesToNonRoot() bool {
	return a.PermitsNonRoot(AccessRead) || a.PermitsNonRoot(AccessSearch)
}

// IsExposedBy reports whether next lets a user read, or a user other than its owner write or search, whom a does not.
func (a Attributes) IsExposedBy(next Attributes) bool {
	return next.Mode&0o477&^a.getGrantedMode(next) != 0
}

// RestrictMode clears the special bits of a, and each bit of its group and of other users that limit denies to them.
func (a *Attributes) RestrictMode(limit Attributes) {
	a.Mode &= 0o700 | limit.getGrantedMode(*a)
}

// getGrantedMode returns the access that a grants to the owner of next, to its group and to other users.
func (a Attributes) getGrantedMode(next Attributes) uint32 {
	other := a.Mode & 0o7
	group, owner := other, other
	if next.GID == a.GID {
		group = a.Mode >> 3 & 0o7
	} else {
		other &= a.Mode >> 3
	}
	if next.UID == a.UID {
		owner = 0o7
	}
	return owner<<6 | group<<3 | other
}

// Intersect returns permissions that expose neither a nor other: one of the two if possible. Otherwise root replaces an
// owner or a group in which they differ.
func (a Attributes) Intersect(other Attributes) Attributes {
	switch {
	case !other.IsExposedBy(a):
		return a.GetPermissions()
	case !a.IsExposedBy(other):
		return other.GetPermissions()
	}
	common := a.GetPermissions()
	if a.UID != other.UID {
		common.UID = 0
	}
	if a.GID != other.GID {
		common.GID = 0
	}
	common.RestrictMode(a)
	common.RestrictMode(other)
	return common
}
