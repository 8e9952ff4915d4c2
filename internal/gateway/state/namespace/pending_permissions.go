package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// A program that has truncated or overwritten a file and then changes its owner or mode means the new content. Until
// its save the file still has the old bytes, so only the narrower part of that change applies at once. The shard keeps
// the rest, because only it can order that against the later changes of other hosts.

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple PendingPermissions

// PendingPermissions is a change of permissions that waits for the publication of an overwrite.
type PendingPermissions struct {
	Overwrite protocol.UnsavedOverwrite
	// Epoch is the lease of the last request that has added to the change.
	Epoch      model.LeaseEpoch
	Mask       protocol.AttributeMask
	Attributes model.Attributes
}

// updatePendingPermissions precedes the application of request to e, and removes from request what must wait. The
// caller stores e.
func (e *Entry) updatePendingPermissions(request *protocol.SetAttributesRequest) {
	mask := request.Mask & protocol.SetPermissions
	if request.ClearsPrivileges { // Its mode is not that of a chmod.
		mask &^= protocol.SetMode
	}
	overwrite, pending := request.Overwrite, e.PendingPermissions
	if overwrite != nil && (pending == nil || pending.Overwrite.ID != overwrite.ID) {
		pending = &PendingPermissions{}
	}
	if pending == nil {
		return
	}
	e.PendingPermissions = pending
	if request.ClearsPrivileges || mask&(protocol.SetUID|protocol.SetGID) != 0 {
		pending.Attributes.Mode = model.ClearPrivileges(pending.Attributes.Mode)
	}
	if overwrite == nil {
		pending.Mask &^= mask
		return
	}
	pending.Overwrite, pending.Epoch, pending.Mask = *overwrite, request.ID.Epoch, pending.Mask|mask
	mask.Copy(&pending.Attributes, &request.Attributes)
	request.Mask &^= protocol.SetUID | protocol.SetGID
	request.Attributes.Mode &= e.Stat.Attributes.Mode
}

// settlePendingPermissions accompanies a new revision of e that keeps its first retainedSize bytes. It applies the
// pending change if isRequester accepts that, and the revision lacks the overwritten bytes. It does if it has the
// changes of the requester's handle, as isOwnSave says. The caller stores e.
func (e *Entry) settlePendingPermissions(
	txn *statemachine.Txn, retainedSize uint64, isOwnSave bool, isRequester func(*PendingPermissions) bool,
) {
	pending, stored := e.PendingPermissions, &e.Stat.Attributes
	if pending == nil || retainedSize > pending.Overwrite.RetainedSize && (!isOwnSave || !isRequester(pending)) {
		return
	}
	e.PendingPermissions = nil
	if pending.Mask == 0 || !isRequester(pending) || e.Stat.HasImportedBytesAfter(pending.Overwrite.Base) {
		return
	}
	if pending.Mask&(protocol.SetUID|protocol.SetGID) != 0 {
		stored.Mode = model.ClearPrivileges(stored.Mode)
	}
	pending.Mask.Copy(stored, &pending.Attributes)
	e.recordPermissionChange(txn, &protocol.SetAttributesRequest{Mask: pending.Mask})
	e.Stat.PermissionSource = model.PermissionsOwn
}
