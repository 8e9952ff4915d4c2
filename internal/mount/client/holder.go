package client

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// lockHolder is the host's record of one owner's locks on one file. It is guarded by file.mutex.
type lockHolder struct {
	owner   Owner
	isFlock bool
	lease   *lease
	// The next three describe the latest request.
	handle      *Handle
	description Description
	process     process.Thread
	// ranges lists what the owner was told that it holds.
	ranges model.Ranges[grantedMode]
	// isUncertain means that a request timed out, so the gateway may hold more than ranges.
	isUncertain bool
	isReleasing bool
	// isUnlocking means that an unlock of all of ranges has timed out, and continues in the background.
	isUnlocking bool
	// pendingLocks lists the locks and unlocks that are in progress. blockCount counts the calls of blockRequests that are.
	pendingLocks []model.Lock
	blockCount   int
	// turns has one element for each call in progress. turnToken is full while one of them is held.
	turns     []*lockTurn
	turnToken chan struct{}
	// failedLocks lists the failed requests whose undo has not started.
	failedLocks []model.Lock
	// guardedAtClose lists the handles that the locks guarded when isReleasing was set.
	guardedAtClose []*Handle
	// killedCloser is the killed process whose exit ends the locks, or 0.
	killedCloser process.Thread
	// grantedWaiterID is protocol.LockRequest.GrantedWaiterID.
	grantedWaiterID uint64
	// finalUnlock is closed, and then nil, once a final unlock or an undo has applied. The owner's requests wait for that.
	finalUnlock chan struct{}
	// isContended means that ranges is one exclusive lock on the whole file, for which the owner had to wait.
	isContended bool
	// handover is that of the last save under this lock, or nil.
	handover *handover
	// receivedTag is that of the last handover that gave the owner a lock.
	receivedTag protocol.HandoverTag
	// registration is the slot of registeredFamily in the lock registry.
	registration     process.Registration
	registeredFamily process.Family
}

type grantedMode struct {
	mode  model.LockMode
	grant *grant
}

// setRange records lock, which is an unlock if granted is nil, and removes the grants that it ends from guards.
func (l *lockHolder) setRange(lock model.Lock, granted *grant, guards *guardTable) {
	l.isContended, l.handover = false, nil
	l.supersedeTurns(lock)
	added := model.Range[grantedMode]{Start: lock.Start, End: lock.End, Value: grantedMode{lock.Mode, granted}}
	l.ranges.SetRange(added, func(replaced, replacement model.Ranges[grantedMode]) {
		for _, held := range replacement {
			held.Value.grant.rangeCount++
		}
		for _, held := range replaced {
			if granted != nil {
				granted.firstSequence = min(granted.firstSequence, held.Value.grant.firstSequence)
			}
			if held.Value.grant.rangeCount--; held.Value.grant.rangeCount == 0 {
				guards.removeGrant(held.Value.grant)
			}
		}
	})
}

// listWeakened returns, for each thread whose bytes lock unlocks or downgrades, the oldest such grant's sequence.
func (l *lockHolder) listWeakened(lock model.Lock) map[process.Thread]uint64 {
	sequences := map[process.Thread]uint64{}
	for _, held := range l.ranges.ListOverlaps(lock.Start, lock.End) {
		if oldest := sequences[held.Value.grant.thread]; held.Value.mode > lock.Mode && (oldest == 0 || held.Value.grant.firstSequence < oldest) {
			sequences[held.Value.grant.thread] = held.Value.grant.firstSequence
		}
	}
	return sequences
}

// removePendingLock follows the end of the request for lock.
func (l *lockHolder) removePendingLock(lock model.Lock) {
	index := slices.Index(l.pendingLocks, lock)
	l.pendingLocks = slices.Delete(l.pendingLocks, index, index+1)
}

// isAcquiring reports whether a request other than an unlock is in progress.
func (l *lockHolder) isAcquiring() bool {
	return slices.ContainsFunc(l.pendingLocks, func(pending model.Lock) bool { return pending.Mode != model.LockNone })
}

// isCoveredBy reports whether unlock leaves l no lock.
func (l *lockHolder) isCoveredBy(unlock model.Lock) bool {
	return len(l.ranges) == 0 || unlock.Start <= l.ranges[0].Start && l.ranges[len(l.ranges)-1].End <= unlock.End
}

func (l *lockHolder) hasExclusiveLock() bool {
	return slices.ContainsFunc(l.ranges, func(held model.Range[grantedMode]) bool { return held.Value.mode == model.LockExclusive })
}

func (f *file) findHolder(owner Owner, isFlock bool) *lockHolder {
	for _, holder := range f.holders {
		if holder.owner == owner && holder.isFlock == isFlock && !holder.lease.isFenced() {
			return holder
		}
	}
	return nil
}

func (f *file) dropIdleHolders() {
	f.updateRegistry()
	f.holders = slices.DeleteFunc(f.holders, func(holder *lockHolder) bool {
		workCount := len(holder.turns) + len(holder.pendingLocks) + len(holder.failedLocks) + holder.blockCount
		return len(holder.ranges) == 0 && !holder.isUncertain && workCount == 0
	})
}

// isLocked reports whether a lock was taken through h or by one of its writers.
func (h *Handle) isLocked() bool { return h.isLockedExcept(nil) }

func (h *Handle) isLockedExcept(excluded *lockHolder) bool {
	return slices.ContainsFunc(h.file.holders, func(holder *lockHolder) bool {
		return holder != excluded && len(holder.ranges) > 0 && (holder.handle == h || holder.isWriterOf(h))
	})
}

// isWriterOf reports whether l's owner is a process that has unsaved changes in handle.
func (l *lockHolder) isWriterOf(handle *Handle) bool {
	return slices.ContainsFunc(handle.writers, func(changer writer) bool {
		return changer.owner == l.owner || changer.owner == UnknownOwner && !l.isFlock && changer.process == l.process
	})
}
