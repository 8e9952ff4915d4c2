package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// selectPostponedChanges returns the part of mask that no later change of e has superseded. previous is what e had when
// its creator postponed mask. It also clears the privileges that such a change has given to the former owner.
func (e *Entry) selectPostponedChanges(mask protocol.AttributeMask, previous *model.Attributes) protocol.AttributeMask {
	stored := &e.Stat.Attributes
	mask = mask.SelectUnchanged(previous, stored) &^ e.ForeignChanges
	if mask&(protocol.SetUID|protocol.SetGID) != 0 {
		stored.Mode = model.ClearPrivileges(stored.Mode)
	}
	return mask
}

// preparePostponedChanges precedes the application of the Mask of request to e. The caller stores e.
func (e *Entry) preparePostponedChanges(txn *statemachine.Txn, request *protocol.SaveRequest) {
	if request.PreviousAttributes != nil && e.Stat.Inode == request.File.Inode {
		request.Mask = e.selectPostponedChanges(request.Mask, request.PreviousAttributes)
		e.recordPermissionChange(txn, &protocol.SetAttributesRequest{Mask: request.Mask})
	}
}

// recordForeignChange precedes the application of request to e, which the caller stores. The gateway has delayed a
// request of another host than the creator, so it supersedes each postponed change, even if it changes no value.
func (e *Entry) recordForeignChange(txn *statemachine.Txn, request *protocol.SetAttributesRequest) {
	isForeign := !request.IsCreator && request.PreviousAttributes == nil && !request.ClearsPrivileges
	if isForeign && e.Stat.Kind == model.KindFile && e.Stat.Revision == 0 && txn.ClusterVersion >= 4 {
		e.ForeignChanges |= request.Mask
	}
}
