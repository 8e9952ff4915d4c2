package session

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/remote"
)

type holderKey struct {
	owner   uint64
	isFlock bool
}

// holder is the host's record of one owner's locks on one file.
//
// Invariant: while the turn is free and no request waits, the gateway has exactly ranges. A request that fails keeps
// the turn, in the background, until that holds again.
type holder struct {
	holderKey
	inode *inode
	lease *remote.Lease
	// ranges lists what the owner was told that it holds.
	ranges model.Ranges[heldLock]
	// file, locker and sequence describe the latest grant.
	file     *File
	locker   ActorID
	sequence uint64
	// claim is set while ranges is not empty. Its actors have the holder in actor.holders.
	claim Claim
	// isClosed means that a close or an unlock has ended the locks for their program, but not yet at the gateway.
	isClosed bool
	// killedCloser is the killed actor that has last closed a descriptor of file, or 0.
	killedCloser ActorID

	// turn admits one request that changes the locks. A request that waits in the gateway's queue gives it up.
	turn turn
	// changeCount counts the requests that have had the turn.
	changeCount uint64
	// useCount counts the calls and jobs that refer to the holder, and acquireCount those that want a lock.
	useCount, acquireCount int
	remote.HandoverState
}

type heldLock struct {
	mode  model.LockMode
	grant *grant
}

// grant is one successful lock request. It lasts while any of its bytes is locked.
type grant struct {
	holder *holder
	task   TaskID
	// firstSequence is the sequence of the oldest grant that this one has replaced, or its own.
	sequence, firstSequence uint64
	// isRecordLock means that the request was exclusive, and for less than the whole file.
	isRecordLock bool
	// isConversion means that the owner already held a lock on the file.
	isConversion bool
	rangeCount   int
}

// useHolder returns the holder of lock's owner, and creates it under held if necessary. releaseHolder must follow.
func (i *inode) useHolder(lock model.Lock, held *remote.Lease) *holder {
	key := holderKey{lock.Owner, lock.Flock}
	found := i.holders[key]
	if found == nil {
		found = &holder{holderKey: key, inode: i, lease: held}
		if i.holders == nil {
			i.holders = map[holderKey]*holder{}
		}
		i.holders[key] = found
	}
	found.useCount++
	return found
}

func (s *Session) releaseHolder(held *holder) {
	held.useCount--
	if file := held.inode; held.useCount == 0 && len(held.ranges) == 0 && file.holders[held.holderKey] == held {
		delete(file.holders, held.holderKey)
		s.dropUnusedInode(file)
	}
}

// setRange records that the owner holds the bytes of lock under granted, or not at all if that is nil.
func (s *Session) setRange(held *holder, lock model.Lock, granted *grant) {
	held.Reset()
	added := model.Range[heldLock]{Start: lock.Start, End: lock.End}
	if granted != nil {
		added.Value = heldLock{lock.Mode, granted}
	}
	held.ranges.SetRange(added, func(replaced, replacement model.Ranges[heldLock]) {
		for _, part := range replacement {
			part.Value.grant.rangeCount++
		}
		for _, part := range replaced {
			previous := part.Value.grant
			if granted != nil && previous.task == granted.task {
				granted.firstSequence = min(granted.firstSequence, previous.firstSequence)
			}
			previous.rangeCount--
			if previous.rangeCount == 0 {
				s.removeGrant(previous)
			}
		}
	})
	s.updateClaim(held)
}

// updateClaim follows a change of the ranges or the latest grant of held.
func (s *Session) updateClaim(held *holder) {
	var claim Claim
	previous := held.claim
	if len(held.ranges) > 0 {
		claim = held.file.newClaim(held.locker)
		claim.ID = previous.ID
	}
	if claim == previous {
		return
	}
	held.claim = Claim{}
	if previous.ID != 0 {
		s.holderCount--
		delete(s.orphanedHolders, held)
		for _, id := range []ActorID{previous.Opener, previous.Locker} {
			delete(s.addActor(id).holders, held)
		}
	}
	if len(held.ranges) > 0 {
		s.holderCount++
		claim.ID = s.nextSequence()
		held.claim = claim
		s.addActor(claim.Opener).holders.add(held)
		s.addActor(claim.Locker).holders.add(held)
		s.recordClaim(claim, ClaimHeld)
	}
	if previous.ID != 0 {
		s.recordClaim(previous, ClaimEnded)
		s.dropUnusedActor(previous.Opener)
		s.dropUnusedActor(previous.Locker)
	}
}

// listWeakened returns the grants of the bytes that lock unlocks or downgrades.
func (l *holder) listWeakened(lock model.Lock) (grants []*grant) {
	for _, part := range l.ranges.ListOverlaps(lock.Start, lock.End) {
		if part.Value.mode > lock.Mode {
			grants = append(grants, part.Value.grant)
		}
	}
	return grants
}

// listWeakerRanges returns the parts of lock that l holds in a lower mode or not at all, each with that mode.
func (l *holder) listWeakerRanges(lock model.Lock) (weaker []model.Lock) {
	part := lock
	addRange := func(end uint64, mode model.LockMode) {
		part.End, part.Mode = min(end, lock.End), mode
		if part.Start < part.End && mode < lock.Mode {
			weaker = append(weaker, part)
		}
		part.Start = max(part.Start, part.End)
	}
	for _, held := range l.ranges.ListOverlaps(lock.Start, lock.End) {
		addRange(held.Start, model.LockNone)
		addRange(held.End, held.Value.mode)
	}
	addRange(lock.End, model.LockNone)
	return weaker
}

func (l *holder) isExclusive() bool {
	return slices.ContainsFunc(l.ranges, func(part model.Range[heldLock]) bool {
		return part.Value.mode == model.LockExclusive
	})
}

func (l *holder) isHeldBy(id TaskID) bool {
	return slices.ContainsFunc(l.ranges, func(part model.Range[heldLock]) bool { return part.Value.grant.task == id })
}

func (l *holder) newRequest(lock model.Lock) *protocol.LockRequest {
	return &protocol.LockRequest{File: l.inode.Ref, Lock: lock, GrantedWaiterID: l.GrantedWaiterID}
}

// covers reports whether the locks of l were taken through h, or by an actor that has unsaved changes in it.
func (l *holder) covers(h *openHandle) bool {
	return len(l.ranges) > 0 && (l.file.handle == h || slices.ContainsFunc(h.authors.writers, func(other writer) bool {
		return other.lockOwner == l.owner || other.lockOwner == 0 && !l.isFlock && other.actor == l.locker
	}))
}

// findHolder returns a holder with a lock on i, which may be nil, that isSelected accepts, or nil.
func (i *inode) findHolder(isSelected func(*holder) bool) *holder {
	if i != nil {
		for _, held := range i.holders {
			if len(held.ranges) > 0 && isSelected(held) {
				return held
			}
		}
	}
	return nil
}

func (i *inode) hasHolder(id ActorID) bool {
	return i.findHolder(func(held *holder) bool { return held.locker == id }) != nil
}

func (i *inode) countHolders() (count int) {
	for _, held := range i.holders {
		if len(held.ranges) > 0 {
			count++
		}
	}
	return count
}

func (h *openHandle) findHolder() *holder {
	return h.inode.findHolder(func(held *holder) bool { return held.covers(h) })
}

// isLocked reports whether a lock on the file covers h.
func (h *openHandle) isLocked() bool { return h.findHolder() != nil }

// isLockedBy is isLocked that also counts the byte-range locks of id through other handles.
func (h *openHandle) isLockedBy(id ActorID) bool {
	return h.inode.findHolder(func(held *holder) bool {
		return held.covers(h) || !held.isFlock && held.locker == id
	}) != nil
}

// isLockedExclusively reports whether an exclusive lock on the file is held through h or by its opener.
func (h *openHandle) isLockedExclusively() bool {
	return h.inode.findHolder(func(held *holder) bool {
		return (held.file.handle == h || held.locker == h.opener) && held.isExclusive()
	}) != nil
}

// planHandover returns nil unless request is made under a lock for which another owner probably waits.
func (h *openHandle) planHandover(request *protocol.SaveRequest) (planned *remote.Handover) {
	s := h.session
	if request.Unlock != nil || request.Provisional || request.Stage || h.Copy() != nil || s.config.Strict {
		return nil
	}
	h.inode.findHolder(func(held *holder) bool {
		if held.file.handle == h {
			planned = s.remote.PlanHandover(&held.HandoverState, held.owner, held.isFlock)
		}
		return planned != nil
	})
	return planned
}
