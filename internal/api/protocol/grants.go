package protocol

import "duplexfs.dev/duplexfs/internal/api/model"

// SplitGrants divides r, a change through a handle that is replacing saved bytes whose attributes are stored.
// deferred has the fields that would give those bytes to more users, and travels with the save. immediate has the rest.
// The owner can change before the save, so only root defers a mode with setuid or setgid.
func (r *SetAttributesRequest) SplitGrants(stored *model.Attributes) (immediate, deferred SetAttributesRequest) {
	immediate, deferred = *r, *r
	deferred.Mask = 0
	mode := r.Attributes.Mode
	if mode&^stored.Mode != 0 && (!r.SetsPrivileges() || r.User == model.MakeUser(0)) {
		deferred.Mask |= r.Mask & SetMode
	}
	if r.Attributes.UID != stored.UID {
		deferred.Mask |= r.Mask & SetUID
	}
	if r.Attributes.GID != stored.GID {
		deferred.Mask |= r.Mask & SetGID
	}
	if immediate.Mask &^= deferred.Mask; deferred.Mask&SetMode != 0 && stored.Mode&^mode != 0 {
		immediate.Mask, immediate.Attributes.Mode = immediate.Mask|SetMode, stored.Mode&mode
	}
	return immediate, deferred
}

// SetsPrivileges reports whether r sets a mode with setuid or setgid.
func (r *SetAttributesRequest) SetsPrivileges() bool {
	return r.Mask&SetMode != 0 && r.Attributes.Mode&0o6000 != 0
}
