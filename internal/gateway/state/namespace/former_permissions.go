package namespace

import (
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// A chown or chmod of a directory changes no object below it, even one that no gateway has read yet. So the directory
// keeps the permissions that such an object has inherited. See journal/bugs/owner-depends-on-listing.md.

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple FormerPermissions

// maxFormerPermissionsCount bounds the length of EntrySync.FormerPermissions.
const maxFormerPermissionsCount = 8

// FormerPermissions are those of a directory until EndTime, a whole second of the store's clock in Unix nanoseconds.
type FormerPermissions struct {
	Attributes model.Attributes
	EndTime    int64
	// WasInherited means that the directory had none of its own, so its keys have inherited from an ancestor instead.
	WasInherited bool
}

// recordFormerPermissions follows a change of the attributes of e from previous. storeTime precedes the change on the
// store's clock, or is 0. The caller stores e.
func (e *Entry) recordFormerPermissions(previous model.Attributes, storeTime int64, wasInherited bool) {
	former := FormerPermissions{previous.GetPermissions(), storeTime - storeTime%int64(time.Second), wasInherited}
	if !e.IsDirectory() || storeTime == 0 || former.Attributes == e.Stat.Attributes.GetPermissions() {
		return
	}
	e.Sync.FormerPermissions = AppendFormerPermissions(e.Sync.FormerPermissions, former)
}

// AppendFormerPermissions adds former to list, which it can modify. A full list merges former into its last element.
func AppendFormerPermissions(list []FormerPermissions, former FormerPermissions) []FormerPermissions {
	switch last := len(list) - 1; {
	case last >= 0 && former.EndTime <= list[last].EndTime: // No object has a time between the two changes.
	case len(list) >= maxFormerPermissionsCount:
		list[last] = FormerPermissions{list[last].Attributes.Intersect(former.Attributes), former.EndTime, false}
	default:
		list = append(list, former)
	}
	return list
}
