package namespace

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
)

func hasSameOwner(a, b model.Lock) bool {
	return a.Epoch == b.Epoch && a.Owner == b.Owner && a.Flock == b.Flock
}

func isConflicting(a, b model.Lock) bool {
	return a.Flock == b.Flock && !hasSameOwner(a, b) && a.Start < b.End && b.Start < a.End &&
		min(a.Mode, b.Mode) != model.LockNone && max(a.Mode, b.Mode) == model.LockExclusive
}

// findConflict returns a held lock that conflicts with request, or nil.
func (s *LockSet) findConflict(request model.Lock) *model.Lock {
	for index := range s.Held {
		if isConflicting(s.Held[index], request) {
			return &s.Held[index]
		}
	}
	return nil
}

// mustWait reports whether request is blocked by a holder or by one of the earlier waiters. An
// owner that holds a lock does not queue behind waiters, which may be waiting for it.
func (s *LockSet) mustWait(request model.Lock, earlier waiterQueue) bool {
	if s.findConflict(request) != nil {
		return true
	}
	for other := range earlier.listWaiters() {
		if isConflicting(other.lock, request) {
			return !slices.ContainsFunc(s.Held, func(held model.Lock) bool { return hasSameOwner(held, request) })
		}
	}
	return false
}

// setRange gives the owner of request its mode on its range, splitting and joining as POSIX does.
func (s *LockSet) setRange(request model.Lock) {
	joined := request
	var kept []model.Lock
	for _, held := range s.Held {
		switch {
		case !hasSameOwner(held, request) || held.End < request.Start || request.End < held.Start:
			kept = append(kept, held)
		case held.Mode == request.Mode:
			joined.Start, joined.End = min(joined.Start, held.Start), max(joined.End, held.End)
		default:
			if before := held; held.Start < request.Start {
				before.End = request.Start
				kept = append(kept, before)
			}
			if after := held; request.End < held.End {
				after.Start = request.End
				kept = append(kept, after)
			}
		}
	}
	if request.Mode != model.LockNone {
		kept = append(kept, joined)
	}
	s.Held = kept
}

// grantWaiters grants the requests that no longer have to wait, in order, and returns them.
func (s *LockSet) grantWaiters() []waiter {
	var granted []waiter
	for index := 0; index < s.getQueue().getLength(); index++ {
		if next := s.getQueue().getWaiter(index); !s.mustWait(next.lock, s.Waiters[:index*waiterSize]) {
			s.setRange(next.lock)
			granted = append(granted, next)
			s.Waiters = s.getQueue().removeWaiter(index)
			index = -1 // a downgrade can unblock an earlier waiter
		}
	}
	return granted
}

func (s *LockSet) getQueue() waiterQueue { return s.Waiters }

// isLockedEntirely reports whether one owner holds every byte exclusively. s may be nil.
func (s *LockSet) isLockedEntirely() bool {
	return s != nil && len(s.Held) == 1 && s.Held[0].Mode == model.LockExclusive && s.Held[0].Start == 0 && s.Held[0].End == model.LockEnd
}
