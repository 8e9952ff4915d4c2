package namespace

import (
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

// An import takes the permissions that its version lacks from the versions that it skips. One of those can precede
// a chmod or chown that no version states. See journal/bugs/skipped-permissions.md.

// skippedAgeMargin covers the error in the age of a version, and the time until its import is applied.
const skippedAgeMargin = 5 * time.Second

// recordPermissionChange runs before request is applied to e. The caller stores e.
func (e *Entry) recordPermissionChange(txn *statemachine.Txn, request *protocol.SetAttributesRequest) {
	mask := request.Mask & protocol.SetPermissions
	if request.ClearsPrivileges { // Its mode is not that of a chmod.
		mask &^= protocol.SetMode
	}
	if mask == 0 {
		return
	}
	if previous := e.Sync.PermissionChange; previous != nil {
		mask |= previous.Mask
	}
	e.Sync.PermissionChange = &PermissionChange{Mask: mask, Time: txn.Time}
}

// RestrictSkippedPermissions changes the attributes that an import has taken from skipped, which may be nil, wherever e
// can have newer ones: its owner and group stay, and the mode gains no bit. hasBase means that e descends from the base
// of the key.
func (e *Entry) RestrictSkippedPermissions(
	txn *statemachine.Txn, attributes *model.Attributes, skipped *keytable.SkippedVersions, hasBase bool,
) {
	if skipped == nil || e.NeedsMetadata && !e.Sync.KeepsPermissions {
		return
	}
	var unordered protocol.AttributeMask
	if change := e.Sync.PermissionChange; skipped.MayPrecedeBase {
		unordered = protocol.SetPermissions
	} else if change != nil && time.Duration(txn.Time-change.Time) < skipped.Age+skippedAgeMargin {
		unordered = change.Mask
	}
	if !hasBase {
		unordered |= protocol.SetMode
	}
	unordered &= skipped.Mask
	mode := attributes.Mode
	unordered.Copy(attributes, &e.Stat.Attributes)
	attributes.Mode &= mode
}
