package namespace

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/model"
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
func (s *LockSet) mustWait(request model.Lock, earlier []Waiter) bool {
	if s.findConflict(request) != nil {
		return true
	}
	return slices.ContainsFunc(earlier, func(waiter Waiter) bool { return isConflicting(waiter.Lock, request) }) &&
		!slices.ContainsFunc(s.Held, func(held model.Lock) bool { return hasSameOwner(held, request) })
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
func (s *LockSet) grantWaiters() []Waiter {
	var granted []Waiter
	for index := 0; index < len(s.Waiters); index++ {
		if waiter := s.Waiters[index]; !s.mustWait(waiter.Lock, s.Waiters[:index]) {
			s.setRange(waiter.Lock)
			granted = append(granted, waiter)
			s.Waiters = slices.Delete(s.Waiters, index, index+1)
			index = -1 // a downgrade can unblock an earlier waiter
		}
	}
	return granted
}

func (s *LockSet) findWaiter(epoch model.LeaseEpoch, id uint64) int {
	return slices.IndexFunc(s.Waiters, func(waiter Waiter) bool { return waiter.ID == id && waiter.Lock.Epoch == epoch })
}

// isLockedEntirely reports whether one owner holds every byte exclusively. s may be nil.
func (s *LockSet) isLockedEntirely() bool {
	return s != nil && len(s.Held) == 1 && s.Held[0].Mode == model.LockExclusive && s.Held[0].Start == 0 && s.Held[0].End == model.LockEnd
}
