package locks

import (
	"cmp"
	"iter"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// Set is a Record in use. Until Commit, held stands for its Held and Pages.
type Set struct {
	*Record
	held heldLocks
	// loadedPageCount counts the pages of the Backlog that have been moved to Waiters.
	loadedPageCount uint64
}

// NewSet wraps set, whose pages it loads from reader on demand.
func NewSet(reader kv.Reader, set *Record) *Set {
	return &Set{Record: set, held: newHeldLocks(reader, set)}
}

func hasSameOwner(a, b model.Lock) bool {
	return a.Epoch == b.Epoch && a.Owner == b.Owner && a.Flock == b.Flock
}

func isConflicting(a, b model.Lock) bool {
	return a.Flock == b.Flock && !hasSameOwner(a, b) && a.Start < b.End && b.Start < a.End &&
		min(a.Mode, b.Mode) != model.LockNone && max(a.Mode, b.Mode) == model.LockExclusive
}

// ListConflictingLeases returns the lease of each held lock that conflicts with request.
func (s *Set) ListConflictingLeases(request model.Lock) (epochs []model.LeaseEpoch) {
	s.held.findLock(request.Start, request.End, func(held model.Lock) bool {
		if isConflicting(held, request) {
			epochs = append(epochs, held.Epoch)
		}
		return false
	})
	return epochs
}

// FindConflict returns a held lock that conflicts with request, or nil.
func (s *Set) FindConflict(request model.Lock) *model.Lock {
	return s.held.findLock(request.Start, request.End, func(held model.Lock) bool { return isConflicting(held, request) })
}

// isHolder reports whether the owner of request holds any lock.
func (s *Set) isHolder(request model.Lock) bool {
	return s.held.findLock(0, model.LockEnd, func(held model.Lock) bool { return hasSameOwner(held, request) }) != nil
}

// IsGranted reports whether the owner of request holds its whole range in its mode.
func (s *Set) IsGranted(request model.Lock) bool {
	return s.held.findLock(request.Start, request.Start, func(held model.Lock) bool {
		return hasSameOwner(held, request) && held.Mode == request.Mode && held.Start <= request.Start &&
			request.End <= held.End
	}) != nil
}

// mustWait reports whether request is blocked by a holder or by one of the earlier waiters. An
// owner that holds a lock does not queue behind waiters, which may be waiting for it.
func (s *Set) mustWait(request model.Lock, earlier iter.Seq[waiter]) bool {
	if s.FindConflict(request) != nil {
		return true
	}
	for other := range earlier {
		if isConflicting(other.lock, request) {
			return !s.isHolder(request)
		}
	}
	return false
}

// setRange gives the owner of request its mode on its range.
func (s *Set) setRange(request model.Lock) {
	var ranges model.Ranges[model.LockMode]
	addRange := func(lock model.Lock) {
		ranges.SetRange(model.Range[model.LockMode]{Start: lock.Start, End: lock.End, Value: lock.Mode}, nil)
	}
	lock := request
	s.held.removeLocks(request.Start, request.End, func(held model.Lock) bool {
		isAffected := hasSameOwner(held, request) && held.Start <= request.End && request.Start <= held.End
		if isAffected {
			addRange(held)
			lock.PID = cmp.Or(lock.PID, held.PID) // An unlock has none.
		}
		return isAffected
	})
	addRange(request)
	for _, part := range ranges {
		lock.Start, lock.End, lock.Mode = part.Start, part.End, part.Value
		s.held.addLock(lock)
	}
}

// grantWaiters grants the requests that no longer have to wait, in order, and returns them.
func (s *Set) grantWaiters() []waiter {
	var granted []waiter
	for index := 0; index < s.getHead().getLength() || !s.isBacklogBlocked() && s.loadWaiterPage(); index++ {
		if next := s.getHead().getWaiter(index); !s.mustWait(next.lock, s.getHead()[:index*waiterSize].listWaiters()) {
			s.setRange(next.lock)
			granted = append(granted, next)
			s.Waiters = s.getHead().removeWaiter(index)
			index = -1 // a downgrade can unblock an earlier waiter
		}
	}
	return granted
}

// DropLeases removes the locks and waiters of the leases that isSelected accepts, and reports whether any existed.
func (s *Set) DropLeases(isSelected func(model.LeaseEpoch) bool) bool {
	lockCount, waiterCount := s.held.countLocks(), s.loadQueue().getLength()
	s.held.removeLocks(0, model.LockEnd, func(held model.Lock) bool { return isSelected(held.Epoch) })
	for index := waiterCount - 1; index >= 0; index-- {
		if isSelected(s.getHead().getWaiter(index).lock.Epoch) {
			s.Waiters = s.getHead().removeWaiter(index)
		}
	}
	return s.held.countLocks() < lockCount || s.getHead().getLength() < waiterCount
}

// DropWaiters removes the waiters of epoch, and reports whether any existed.
func (s *Set) DropWaiters(epoch model.LeaseEpoch) bool {
	waiterCount := s.loadQueue().getLength()
	for index := waiterCount - 1; index >= 0; index-- {
		if s.getHead().getWaiter(index).lock.Epoch == epoch {
			s.Waiters = s.getHead().removeWaiter(index)
		}
	}
	return s.getHead().getLength() < waiterCount
}

// IsLockedEntirely reports whether one owner holds every byte exclusively. s may be nil.
func (s *Set) IsLockedEntirely() bool {
	return s != nil && s.held.countLocks() == 1 && cmp.Or(s.findEntireLock(true), s.findEntireLock(false)) != nil
}

// findEntireLock returns the exclusive lock on every byte of one lock space, or nil.
func (s *Set) findEntireLock(isFlock bool) *model.Lock {
	return s.held.findLock(0, 0, func(held model.Lock) bool {
		return held.Flock == isFlock && held.IsEntire(model.LockExclusive)
	})
}

// VisitLocks visits the held locks, and then the queued requests in order.
func (s *Set) VisitLocks(visit func(lock model.Lock, isWaiting bool)) {
	for _, lock := range s.held.listLocks() {
		visit(lock, false)
	}
	for waiter := range s.listWaiters() {
		visit(waiter.lock, true)
	}
}
