package locks

import "duplexfs.dev/duplexfs/internal/api/model"

// While one owner holds a whole file exclusively, no other owner can get a lock before the first
// waiter, its successor. Once the holder has promised never to use its lock again, the successor may
// therefore proceed, whether or not that unlock commits. If it does not, the successor's next lock
// request completes the handover. See journal/decisions/lock-handover.md.

// findSuccessor returns the lock on every byte of one lock space, and the first waiter if that wants the same.
func (s *Set) findSuccessor(isFlock bool) (held *model.Lock, successor waiter, exists bool) {
	if held = s.findEntireLock(isFlock); held != nil {
		for next := range s.listWaiters() {
			if next.lock.Flock == isFlock {
				return held, next, next.lock.IsEntire(model.LockExclusive)
			}
		}
	}
	return nil, waiter{}, false
}

// FindSuccessorOf returns the successor, if there is one and owner is the holder.
func (s *Set) FindSuccessorOf(owner model.Lock) (epoch model.LeaseEpoch, waiterID uint64, exists bool) {
	held, successor, exists := s.findSuccessor(owner.Flock)
	return successor.lock.Epoch, successor.id, exists && hasSameOwner(*held, owner)
}

// CompleteHandover gives the lock to the waiter that its owner has seen granted, and reports whether that was still
// queued.
func (s *Set) CompleteHandover(owner model.Lock, grantedWaiterID uint64) bool {
	held, successor, exists := s.findSuccessor(owner.Flock)
	if !exists || successor.id != grantedWaiterID || !hasSameOwner(successor.lock, owner) {
		return false
	}
	held.Mode = model.LockNone
	s.setRange(*held)
	s.setRange(successor.lock)
	s.Waiters = s.getHead().removeWaiter(s.getHead().findWaiter(owner.Epoch, grantedWaiterID))
	return true
}

// MayHoldLock reports whether a program under epoch can have been told that it has a lock.
func (s *Set) MayHoldLock(epoch model.LeaseEpoch) bool {
	for _, isFlock := range []bool{false, true} {
		if _, successor, exists := s.findSuccessor(isFlock); exists && successor.lock.Epoch == epoch {
			return true
		}
	}
	return s.held.findLock(0, model.LockEnd, func(lock model.Lock) bool { return lock.Epoch == epoch }) != nil
}
