package session

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/handle"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// The expiry of a lease has three effects.
//
//   - If the host held a lock, its locked and writable handles fail, because a lock often guards other files.
//   - Otherwise they continue under the next lease, and their never-saved files are resumed.
//   - The actors behind a lost lock or a lost O_EXCL name can change nothing until its File closes.

var errLockedCallTimedOut = status.Errorf(status.DataLoss,
	"a call of the process timed out while it held a lock through this handle: open the file again")

// Claim is a lock, or the name of a never-saved O_EXCL file. Either can protect anything that its program changes.
type Claim struct {
	// ID is unique within the Session.
	ID uint64
	// Opener has opened the handle at OpenTime, on clock.Now. Locker has taken the lock, and is 0 for a name.
	Opener, Locker ActorID
	OpenTime       time.Duration
	// InodeNumber is that of File.SetInodeNumber, or else the id of the inode.
	InodeNumber uint64
}

// ClaimState says whether a Claim is in force.
type ClaimState uint8

// The states. A claim begins in ClaimHeld or ClaimLost, and can be reported as ClaimEnded more than once.
const (
	ClaimHeld ClaimState = iota
	ClaimLost
	ClaimEnded
)

// ClaimRegistry extends fencing to the earlier and the concurrent Sessions of a host.
type ClaimRegistry interface {
	// ReserveClaim precedes a new claim, and fails with status.NoSpace if that could not be recorded.
	ReserveClaim() error
	// RecordClaim and ReserveClaim run under the Session's mutex, so they must neither block nor call the Session.
	RecordClaim(Claim, ClaimState)
	// AwaitPeerClaims is the remote.ChangeGuard of a change by actors.
	AwaitPeerClaims(ctx context.Context, actors []ActorID) (deadline time.Duration, err error)
}

// SetClaimRegistry must precede the first open.
func (s *Session) SetClaimRegistry(registry ClaimRegistry) { s.registry = registry }

// lostClaim is a claim that was held when its lease expired.
type lostClaim struct {
	Claim
	file *File
	// owner is that of a lock.
	isLock bool
	owner  uint64
}

func (h *openHandle) newClaim(locker ActorID) Claim {
	number := cmp.Or(h.inodeNumber, uint64(h.inode.Ref.Inode))
	return Claim{Opener: h.opener, Locker: locker, InodeNumber: number, OpenTime: h.openTime}
}

// newClaim describes a lock through f. Only the relatives of its own opener can have its description.
func (f *File) newClaim(locker ActorID) Claim {
	claim := f.handle.newClaim(locker)
	claim.Opener, claim.OpenTime = f.getOwnOpener(), cmp.Or(f.openTime, claim.OpenTime)
	return claim
}

// SetInodeNumber follows an open whose program sees another number for the file than its inode id.
func (f *File) SetInodeNumber(number uint64) {
	s, h := f.session, f.handle
	s.mutex.Lock()
	defer s.mutex.Unlock()
	h.inodeNumber = number
	if h.nameClaim.ID != 0 {
		h.nameClaim.InodeNumber = number
		s.recordClaim(h.nameClaim, ClaimHeld)
	}
}

func (s *Session) reserveClaim() error {
	if s.registry == nil {
		return nil
	}
	return s.registry.ReserveClaim()
}

func (s *Session) recordClaim(claim Claim, state ClaimState) {
	if s.registry != nil {
		s.registry.RecordClaim(claim, state)
	}
}

// claimName follows the create of the file of h with O_EXCL.
func (h *openHandle) claimName() {
	h.nameClaim = h.newClaim(0)
	h.nameClaim.ID = h.session.nextSequence()
	h.session.exclusiveCreators.add(h)
	h.session.actors[h.opener].nameCount++
	h.session.recordClaim(h.nameClaim, ClaimHeld)
}

func (h *openHandle) releaseName() {
	if h.nameClaim.ID != 0 {
		h.session.recordClaim(h.nameClaim, ClaimEnded)
		delete(h.session.exclusiveCreators, h)
		h.session.actors[h.opener].nameCount--
		h.nameClaim = Claim{}
	}
}

// releaseNames records that the name of file, which may be nil, no longer depends on the lease.
func (s *Session) releaseNames(file *inode) {
	if file != nil {
		for _, writer := range file.writers {
			writer.releaseName()
		}
	}
}

// hasExclusiveName reports whether id or an ancestor has a never-saved O_EXCL file. It can release the mutex.
func (s *Session) hasExclusiveName(id ActorID) bool {
	hasName := func(member ActorID) bool { return s.actors[member] != nil && s.actors[member].nameCount > 0 }
	return len(s.exclusiveCreators) > 0 && (id == 0 || slices.ContainsFunc(s.listLineage(id), hasName))
}

func (s *Session) addLostClaim(lost lostClaim) {
	lost.ID = s.nextSequence()
	s.indexLostClaim(lost)
	s.recordClaim(lost.Claim, ClaimLost)
}

func (s *Session) indexLostClaim(lost lostClaim) {
	if s.lostClaimsByHandle == nil {
		s.lostClaimsByHandle = map[*openHandle][]lostClaim{}
	}
	s.lostClaimsByHandle[lost.file.handle] = append(s.lostClaimsByHandle[lost.file.handle], lost)
}

// endLostClaims ends those lost claims of the Files of h that isEnded accepts.
func (h *openHandle) endLostClaims(isEnded func(*lostClaim) bool) {
	s := h.session
	remaining := slices.DeleteFunc(s.lostClaimsByHandle[h], func(lost lostClaim) bool {
		if !isEnded(&lost) {
			return false
		}
		s.recordClaim(lost.Claim, ClaimEnded)
		return true
	})
	if len(remaining) == 0 {
		delete(s.lostClaimsByHandle, h)
	} else {
		s.lostClaimsByHandle[h] = remaining
	}
	if len(s.lostClaimsByHandle) == 0 {
		s.lostClaimsByHandle = nil
	}
}

// checkClaims fails with remote.ErrLockLost if one of actors can act for the holder of a lost claim.
func (s *Session) checkClaims(ctx context.Context, actors ...ActorID) error {
	if len(s.lostClaimsByHandle) == 0 && s.registry == nil {
		return nil
	}
	var lostClaims []lostClaim
	for _, claims := range s.lostClaimsByHandle {
		lostClaims = append(lostClaims, claims...)
	}
	return s.callUnlocked(func() (err error) {
		for _, lost := range lostClaims {
			if slices.ContainsFunc(actors, func(id ActorID) bool { return s.frontEnd.MayActFor(id, lost.Claim) }) {
				return remote.ErrLockLost
			}
		}
		if s.registry != nil {
			_, err = s.registry.AwaitPeerClaims(ctx, actors)
		}
		return err
	})
}

// guardChanges returns a context whose mutations cannot outlast the claims of actors in the host's other Sessions.
func (s *Session) guardChanges(ctx context.Context, actors ...ActorID) context.Context {
	if s.registry == nil {
		return ctx
	}
	return remote.WithChangeGuard(ctx, func(ctx context.Context) (time.Duration, error) {
		return s.registry.AwaitPeerClaims(ctx, actors)
	})
}

// authorizeChange returns the lease under which id may change something.
func (s *Session) authorizeChange(ctx context.Context, id ActorID) (held *remote.Lease, err error) {
	held = s.remote.GetLease()
	if !held.IsTrusted() {
		held, err = fetchUnlocked(s, func() (*remote.Lease, error) { return s.remote.AwaitTrustedLease(ctx) })
	}
	if err != nil {
		return nil, err
	}
	return held, s.checkClaims(ctx, id)
}

// authorizeSave fails if h is fenced, or if an actor that has made its changes has lost a claim.
func (h *openHandle) authorizeSave(ctx context.Context, request *protocol.SaveRequest) error {
	err := h.checkReadable(ctx)
	if err == nil {
		err = h.session.checkClaims(ctx, h.listAuthors()...)
		h.checkLostLock(request, err)
	}
	return err
}

// checkLostLock follows the refusal of request with err. After a lost claim only appended bytes, which replace nothing,
// can be saved later.
func (h *openHandle) checkLostLock(request *protocol.SaveRequest, err error) {
	if errors.Is(err, remote.ErrLockLost) && !request.Append {
		h.fail(err)
	}
}

// checkReadable fails if h has failed, and waits while it may have.
func (h *openHandle) checkReadable(ctx context.Context) error {
	s, lease, id := h.session, h.lease, h.inode.Ref.Inode
	locked := h.findHolder()
	if locked != nil && lease == nil {
		lease = locked.lease
	}
	var err error
	if h.State() != handle.Failed && lease != nil && (locked != nil || !lease.GetActive().IsTrusted()) {
		s.runUnlocked(func() {
			err = s.remote.AwaitTrust(ctx, lease)
			if err == nil && locked != nil {
				err = s.remote.AwaitLockTrust(ctx, lease.GetActive(), id)
			}
		})
	}
	if errors.Is(err, remote.ErrFenced) {
		h.fail(err)
	}
	if h.State() == handle.Failed {
		return h.Failure()
	}
	return err
}

func (h *openHandle) fail(cause error) {
	if h.State() != handle.Failed {
		h.freezePreviews()
		h.Fail(cause)
		h.dropSegment()
		delete(h.session.dirty, h)
		h.recordFailure()
		h.notifyChange()
	}
}

// RecordTimeout follows a call without a Caller, such as a lookup, whose outcome is unknown.
func (s *Session) RecordTimeout(caller Caller) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordTimeout(caller.Actor)
}

// recordTimeout fails the locked handles that id has opened or inherited. A program can take the error of a call for an
// answer, such as the absence of a journal, and must then not go on under its lock. It can release the mutex.
func (s *Session) recordTimeout(id ActorID) {
	if s.holderCount == 0 {
		return
	}
	lineage, candidates := s.listLineage(id), slices.Collect(maps.Keys(s.orphanedHolders))
	for _, member := range lineage {
		candidates = slices.AppendSeq(candidates, maps.Keys(cmp.Or(s.actors[member], &actor{}).holders))
	}
	for _, held := range candidates {
		claim := held.claim
		isInherited := func() bool { return s.frontEnd.HasDescriptor(id, claim) }
		isOwn := claim.Locker == id || claim.Opener == id || held.isFlock && s.ask(isInherited, false)
		if !isOwn || held.isClosed {
			continue
		}
		for _, h := range held.inode.handles {
			if held.covers(h) || !held.isFlock && slices.Contains(lineage, h.opener) {
				h.fail(errLockedCallTimedOut)
			}
		}
	}
}

// finishCall returns err, the result of a call by caller.
func (s *Session) finishCall(caller Caller, err error) error {
	if remote.IsOutcomeUnknown(err) && !errors.Is(err, remote.ErrInterrupted) {
		s.recordTimeout(caller.Actor)
	}
	return err
}

// finishCall is Session.finishCall for a call on h.
func (h *openHandle) finishCall(caller Caller, err error) error {
	if err != nil && !status.Is(err, status.WouldBlock) && !errors.Is(err, remote.ErrInterrupted) {
		h.authors.informedTask = caller.Task
	}
	return h.session.finishCall(caller, err)
}

// recordExpiry ends everything that depended on expired, and reports whether that included a lock.
func (s *Session) recordExpiry(expired *remote.Lease) (heldLock bool) {
	for _, file := range s.inodes {
		for _, held := range file.holders {
			if held.lease == expired {
				heldLock = heldLock || len(held.ranges) > 0
				s.expireHolder(held)
			}
		}
	}
	for creator := range s.exclusiveCreators {
		creator.fail(remote.ErrLockLost)
		if len(creator.files) > 0 {
			s.addLostClaim(lostClaim{Claim: creator.nameClaim, file: creator.files[0]})
		}
		creator.releaseName()
	}
	for _, file := range s.inodes {
		for _, writer := range file.writers {
			if heldLock && writer.lease.GetActive() == expired {
				writer.fail(remote.ErrFenced)
			}
		}
		s.dropUnusedInode(file)
	}
	return heldLock
}

func (s *Session) expireHolder(held *holder) {
	if len(held.ranges) > 0 && !held.isClosed {
		s.addLostClaim(lostClaim{Claim: held.claim, file: held.file, isLock: true, owner: held.owner})
		held.file.handle.fail(remote.ErrFenced)
	}
	s.setRange(held, model.Lock{End: model.LockEnd}, nil)
	delete(held.inode.holders, held.holderKey)
}

// resumeFile restores, in the background, the name that the never-saved file of h loses with expired.
func (h *openHandle) resumeFile(expired *remote.Lease) {
	s, request := h.session, &protocol.SaveRequest{File: h.inode.Ref, Resume: expired.Epoch()}
	s.startJob(listSaveKeys(h.inode), func(ctx context.Context) error {
		err := h.checkReadable(ctx)
		if err != nil {
			return err
		}
		return s.sendControl(ctx, expired.GetActive(), request)
	}, nil)
}
