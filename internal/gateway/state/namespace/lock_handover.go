package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/locks"
)

func planHandover(view *statemachine.View, command *LockCommand) (*Handover, error) {
	request := &command.Request
	record := locks.LoadRecord(view, request.File.Inode)
	if record == nil || len(record.Waiters) == 0 && record.Backlog.WaiterCount == 0 {
		return &Handover{}, nil
	}
	// The owner can hold the lock again by the time that a duplicate of its unlock arrives.
	if stored := getResult(view, request.ID); stored != nil && stored.Sequence >= request.ID.Sequence ||
		CheckLease(view, request.ID.Epoch, command.Origin.Host) != nil {
		return &Handover{}, nil
	}
	return describeHandover(view, command), nil
}

func describeHandover(view *statemachine.View, holder *LockCommand) *Handover {
	lockSet, granted, _ := resolveLocks(view, holder)
	if lockSet == nil {
		return &Handover{}
	}
	epoch, waiterID, exists := lockSet.FindSuccessorOf(holder.Request.Lock)
	if !exists {
		return &Handover{}
	}
	lease := GetLease(view, epoch)
	if lease == nil || lease.Fenced {
		return &Handover{}
	}
	granted.Reply.IsEarlyGrant = true
	return &Handover{Host: lease.Host, Epoch: epoch, WaiterID: waiterID, Grant: granted.Reply}
}

// FindHandover returns the successor of holder, and a grant with the file's extents. It sets view.Scope to that of the
// file.
func FindHandover(view *statemachine.View, holder *LockCommand) *Handover {
	handover := describeHandover(view, holder)
	if handover.Epoch == 0 || handover.Grant.Outcome != protocol.OutcomeApplied {
		return &Handover{}
	}
	grant := &handover.Grant
	grant.Snapshot.Extents, grant.HasExtents, view.Scope = LoadEntry(view,
		grant.Location).Extents, true, GetEntryScope(grant.Location)
	return handover
}
