package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// A program that has truncated a file and then changes its owner or mode means the new content. Until its save the file
// still has the truncated bytes, so only the narrower part of that change applies at once. The shard keeps the rest,
// because only it can order that against the later changes of other hosts.

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple PendingPermissions

// PendingPermissions is a change of permissions that waits for the publication of a truncation.
type PendingPermissions struct {
	Truncation protocol.UnsavedTruncation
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
	truncation, pending := request.Truncation, e.PendingPermissions
	if truncation != nil && (pending == nil || pending.Truncation.ID != truncation.ID) {
		pending = &PendingPermissions{}
	}
	if pending == nil {
		return
	}
	e.PendingPermissions = pending
	if request.ClearsPrivileges || mask&(protocol.SetUID|protocol.SetGID) != 0 {
		pending.Attributes.Mode = model.ClearPrivileges(pending.Attributes.Mode)
	}
	if truncation == nil {
		pending.Mask &^= mask
		return
	}
	pending.Truncation, pending.Epoch, pending.Mask = *truncation, request.ID.Epoch, pending.Mask|mask
	mask.Copy(&pending.Attributes, &request.Attributes)
	request.Mask &^= protocol.SetUID | protocol.SetGID
	request.Attributes.Mode &= e.Stat.Attributes.Mode
}

// settlePendingPermissions accompanies a new revision of e that keeps its first retainedSize bytes. It applies the
// pending change if isRequester accepts that, and the revision lacks the truncated bytes. The caller stores e.
func (e *Entry) settlePendingPermissions(
	txn *statemachine.Txn, retainedSize uint64, isRequester func(*PendingPermissions) bool,
) {
	pending, stored := e.PendingPermissions, &e.Stat.Attributes
	if pending == nil || retainedSize > pending.Truncation.RetainedSize {
		return
	}
	e.PendingPermissions = nil
	if pending.Mask == 0 || !isRequester(pending) || e.Stat.HasImportedBytesAfter(pending.Truncation.Base) {
		return
	}
	if pending.Mask&(protocol.SetUID|protocol.SetGID) != 0 {
		stored.Mode = model.ClearPrivileges(stored.Mode)
	}
	pending.Mask.Copy(stored, &pending.Attributes)
	e.recordPermissionChange(txn, &protocol.SetAttributesRequest{Mask: pending.Mask})
	e.Stat.PermissionSource = model.PermissionsOwn
}
