package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// While one owner holds a whole file exclusively, no other owner can get a lock before the first
// waiter, its successor. Once the holder has promised never to use its lock again, the successor may
// therefore proceed, whether or not that unlock commits. If it does not, the successor's next lock
// request completes the handover. See journal/lock-handover.md.

// findSuccessor returns the lock on every byte of one lock space, and the first waiter if that wants the same.
func (s *fileLocks) findSuccessor(isFlock bool) (held *model.Lock, successor waiter, exists bool) {
	if held = s.findEntireLock(isFlock); held != nil {
		for next := range s.listWaiters() {
			if next.lock.Flock == isFlock {
				return held, next, next.lock.IsEntire(model.LockExclusive)
			}
		}
	}
	return nil, waiter{}, false
}

// completeHandover gives the lock to the waiter that its owner has seen granted, if that is still queued.
func (s *fileLocks) completeHandover(owner model.Lock, grantedWaiterID uint64) {
	if held, successor, exists := s.findSuccessor(owner.Flock); exists && successor.id == grantedWaiterID && hasSameOwner(successor.lock, owner) {
		held.Mode = model.LockNone
		s.setRange(*held)
		s.setRange(successor.lock)
		s.Waiters = s.getHead().removeWaiter(s.getHead().findWaiter(owner.Epoch, grantedWaiterID))
	}
}

func planHandover(view *statemachine.View, command *LockCommand) (*Handover, error) {
	request := &command.Request
	// The owner can hold the lock again by the time that a duplicate of its unlock arrives.
	if stored := getResult(view, request.ID); stored != nil && stored.Sequence >= request.ID.Sequence || CheckLease(view, request.ID.Epoch, command.Origin.Host) != nil {
		return &Handover{}, nil
	}
	return describeHandover(view, command), nil
}

func describeHandover(view *statemachine.View, holder *LockCommand) *Handover {
	locks, granted, _ := resolveLocks(view, holder)
	if locks == nil {
		return &Handover{}
	}
	held, successor, exists := locks.findSuccessor(holder.Request.Lock.Flock)
	if !exists || !hasSameOwner(*held, holder.Request.Lock) {
		return &Handover{}
	}
	lease := GetLease(view, successor.lock.Epoch)
	if lease == nil || lease.Fenced {
		return &Handover{}
	}
	granted.Reply.IsEarlyGrant = true
	return &Handover{Host: lease.Host, Epoch: successor.lock.Epoch, WaiterID: successor.id, Grant: granted.Reply}
}

// FindHandover returns the successor of holder, and a grant with the file's extents. It sets view.Scope to that of the file.
func FindHandover(view *statemachine.View, holder *LockCommand) *Handover {
	handover := describeHandover(view, holder)
	if handover.Epoch == 0 || handover.Grant.Outcome != protocol.OutcomeApplied {
		return &Handover{}
	}
	grant := &handover.Grant
	grant.Snapshot.Extents, grant.HasExtents, view.Scope = getEntry(view, grant.Location).Extents, true, GetEntryScope(grant.Location)
	return handover
}

// mayHoldLock reports whether a program under epoch can have been told that it has a lock.
func (s *fileLocks) mayHoldLock(epoch model.LeaseEpoch) bool {
	for _, isFlock := range []bool{false, true} {
		if _, successor, exists := s.findSuccessor(isFlock); exists && successor.lock.Epoch == epoch {
			return true
		}
	}
	return s.held.findLock(0, model.LockEnd, func(lock model.Lock) bool { return lock.Epoch == epoch }) != nil
}
