package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// checkOwner returns status.PermissionDenied unless required is 0 or owns e.
func (e *Entry) checkOwner(required model.User) error {
	if owner := model.MakeUser(e.Stat.GetShownAttributes().UID); required != 0 && required != owner {
		return status.Errorf(status.PermissionDenied, "the owner of the file is %s, not %s", owner, required)
	}
	return nil
}
