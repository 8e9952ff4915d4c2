package locks

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const maxLocksPerFile = 16384

// ApplyRequest grants, queues, cancels or refuses request. The caller commits s unless it fails.
func (s *Set) ApplyRequest(txn kv.Txn, request *protocol.LockRequest) (isQueued bool, err error) {
	s.CompleteHandover(request.Lock, request.GrantedWaiterID)
	switch {
	case request.Cancel:
		if index := s.loadQueue().findWaiter(request.ID.Epoch, request.WaiterID); index >= 0 {
			s.Waiters = s.getHead().removeWaiter(index)
			isQueued = true
		} else if !s.IsGranted(request.Lock) {
			isQueued = true
		}
	case request.Lock.Mode != model.LockNone && s.held.countLocks()+s.countWaiters() >= maxLocksPerFile:
		return false, status.Errorf(status.NoSpace, "the file has %d locks, which is the limit", maxLocksPerFile)
	case request.WaiterID == 0 && s.FindConflict(request.Lock) != nil:
		return false, status.Errorf(status.WouldBlock, "another owner holds the lock")
	case request.WaiterID != 0 && s.mustWait(request.Lock, s.listWaiters()):
		if unlock := request.Lock; unlock.Flock {
			// As in Linux, a conversion that waits gives up the old lock, or two upgrades would deadlock.
			unlock.Mode = model.LockNone
			s.setRange(unlock)
		}
		s.addWaiter(txn, waiter{request.WaiterID, request.Lock})
		isQueued = true
	default:
		s.setRange(request.Lock)
	}
	return isQueued, nil
}

// WeakenLock applies an unlock or a downgrade by a holder, and reports whether it did.
func (s *Set) WeakenLock(request model.Lock, grantedWaiterID uint64) bool {
	if s.CompleteHandover(request, grantedWaiterID); s.FindConflict(request) != nil || !s.isHolder(request) {
		return false
	}
	s.setRange(request)
	return true
}

// NewWaitError returns status.Pending if request, which is not granted, is queued, and otherwise status.WouldBlock.
func (s *Set) NewWaitError(request *protocol.LockRequest) error {
	if index := s.loadQueue().findWaiter(request.ID.Epoch, request.WaiterID); index >= 0 {
		return statemachine.NewPending(s.getHead().getWaiter(index).getSignal(), "the lock request is queued")
	}
	return status.Errorf(status.WouldBlock, "lock request %d is neither queued nor granted", request.WaiterID)
}
