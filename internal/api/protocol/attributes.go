package protocol

import "duplexfs.dev/duplexfs/internal/api/model"

// SetPermissions selects the attributes that decide access.
const SetPermissions = SetMode | SetUID | SetGID

// Copy sets the fields of target that m selects to those of source.
func (m AttributeMask) Copy(target, source *model.Attributes) {
	if m&SetMode != 0 {
		target.Mode = source.Mode & 0o7777
	}
	if m&SetUID != 0 {
		target.UID = source.UID
	}
	if m&SetGID != 0 {
		target.GID = source.GID
	}
	if m&SetModifyTime != 0 {
		target.ModifyTime = source.ModifyTime
	}
	if m&SetAccessTime != 0 {
		target.AccessTime = source.AccessTime
	}
}
