package session

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// releaseDelay is how long another host usually needs to send an unlock after a last close.
	releaseDelay = 10 * time.Millisecond
	// withdrawalTimeout is how long an interrupted request waits for the gateways.
	withdrawalTimeout = time.Second
	// lockRetryInterval separates the attempts of a blocking request that a gateway cannot queue.
	lockRetryInterval = 100 * time.Millisecond
)

// ErrDeadlock refuses a blocking request that could only be granted after an unlock by its own task.
var ErrDeadlock = status.Errorf(status.WouldBlock,
	"the thread holds a conflicting lock through a descriptor with another inode number")

// LockOptions describes a lock request.
type LockOptions struct {
	// Interrupt makes the request wait until it is granted or the channel is closed, which gives remote.ErrInterrupted.
	// If it is nil, a conflicting request fails with status.WouldBlock.
	Interrupt <-chan struct{}
	// CoversFile reports whether a byte-range lock also advances another open of the file. It is asked only if that is
	// outdated, or another writer of the caller. If it is nil, those of the caller do.
	CoversFile func(other *File) bool
	// IsHeld means that an earlier Session has taken the lock for the same content, which therefore does not advance.
	IsHeld bool
	// DeferredAdvance, if not nil, keeps the grant from advancing any handle. File.AdvanceForLock does that later.
	DeferredAdvance *DeferredAdvance
	// IsUndo marks the unlock or downgrade of a grant that no program has received. It saves nothing.
	IsUndo bool
}

// TestLock returns a lock that conflicts with lock, or one with model.LockNone. The PID of a lock on another host is 0.
func (f *File) TestLock(caller Caller, lock model.Lock) (model.Lock, error) {
	s, file := f.session, f.handle.inode
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ctx := s.remote.NewCallContext()
	held, err := s.authorizeChange(ctx, caller.Actor)
	if err == nil {
		err = s.awaitJobs(ctx, makeLockKey(file))
	}
	if err != nil {
		return lock, s.finishCall(caller, err)
	}
	request := cmp.Or(file.holders[holderKey{lock.Owner, lock.Flock}], &holder{inode: file}).newRequest(lock)
	request.ID.Epoch = held.Epoch()
	conflict, err := fetchUnlocked(s, func() (*model.Lock, error) {
		return remote.Call(ctx, s.remote, mountrpc.TestLock, request)
	})
	if err != nil {
		return lock, s.finishCall(caller, err)
	}
	if conflict.Epoch != held.Epoch() {
		conflict.PID = 0
	}
	return *conflict, nil
}

// SetLock acquires, converts or releases a lock. An unlock or a downgrade saves first, and a grant advances f.
//
// Programs neither repeat a failed unlock nor unlock after a failed request, and can keep the file open for ever. So
// after a timeout an unlock continues in the background, and an acquisition is undone.
func (f *File) SetLock(caller Caller, lock model.Lock, options LockOptions) error {
	s, h := f.session, f.handle
	s.mutex.Lock()
	defer s.mutex.Unlock()
	h.endAppendCall(caller)
	if lock.Mode == model.LockNone && options.IsUndo {
		return s.finishCall(caller, f.undoGrant(s.remote.NewCallContext(), caller, lock))
	}
	if lock.Mode == model.LockNone {
		return s.finishCall(caller, f.unlock(s.remote.NewCallContext(), caller, lock, false))
	}
	call := &lockCall{file: f, caller: caller, lock: lock, options: options}
	if options.Interrupt == nil {
		return h.finishCall(caller, call.run())
	}
	return h.finishCall(caller, call.runInterruptibly())
}

// lockCall is one request for a lock.
type lockCall struct {
	file    *File
	caller  Caller
	lock    model.Lock
	options LockOptions

	holder  *holder
	request *protocol.LockRequest
	// hasTurn means that the call has the turn of holder.
	hasTurn bool
	// mayBeQueued and mayBeGranted say what the gateway can have beyond the ranges of holder.
	mayBeQueued, mayBeGranted bool
	// isAbandoned means that the caller has been told of an interrupt.
	isAbandoned bool
	// hasMissedConflict means that isBlockedBySilentHost has once found no cause for a refusal.
	hasMissedConflict bool
}

// runInterruptibly is run that returns soon after an interrupt, even if no gateway answers.
func (c *lockCall) runInterruptibly() error {
	s, done := c.file.session, make(chan struct{})
	var err error
	s.runInBackground(func() {
		err = c.runOrResume()
		close(done)
	})
	s.runUnlocked(func() {
		select {
		case <-done:
			return
		case <-c.options.Interrupt:
		}
		select {
		case <-done:
		case <-time.After(withdrawalTimeout):
		}
	})
	select {
	case <-done:
		return err
	default:
		c.isAbandoned = true
		return remote.ErrInterrupted
	}
}

func (c *lockCall) run() error {
	s, h := c.file.session, c.file.handle
	for {
		ctx := s.remote.NewCallContext()
		// A lock that a close on this host has ended must not refuse the request.
		err := s.awaitJobs(ctx, makeLockKey(h.inode), makeSaveKey(h.inode))
		if err != nil {
			return err
		}
		held, err := s.authorizeChange(ctx, c.caller.Actor)
		err = cmp.Or(err, h.checkReadable(ctx))
		if err != nil || c.isAbandoned {
			return err
		}
		c.holder = h.inode.useHolder(c.lock, held)
		c.holder.acquireCount++
		err = c.acquire(ctx)
		c.holder.acquireCount--
		c.finish()
		if !c.holder.lease.CanRetry(err) {
			return err
		}
	}
}

// acquire leaves the holder as it was unless it succeeds, except that a flock that has waited has given up its lock.
func (c *lockCall) acquire(ctx context.Context) error {
	s, h, held := c.file.session, c.file.handle, c.holder
	err := c.takeTurn(ctx)
	if err != nil {
		return err
	}
	isDowngrade := len(held.listWeakened(c.lock)) > 0
	switch {
	case c.options.IsUndo:
	case isDowngrade:
		held.killedCloser = 0
		err = c.file.planRelease(c.caller, held, c.lock).saveDrafts(ctx, nil)
	case h.Copy() != nil && !h.isLocked() && h.Failure() == nil: // The grant then leaves the conflict copy.
		err = h.save(ctx, &saveOptions{caller: c.caller})
	}
	if err != nil {
		return err
	}
	ref := h.inode.Ref
	s.runUnlocked(func() { held.lease.RecordLockRequest(ref) })
	reply, err := c.obtainGrant(ctx)
	if isDowngrade && remote.IsOutcomeUnknown(err) && len(held.listWeakerRanges(c.lock)) == 0 {
		c.continueDowngrade()
		return nil
	}
	if err != nil {
		return err
	}
	c.mayBeQueued, c.mayBeGranted = false, true
	s.runUnlocked(func() { held.lease.RecordLockGrant(ref.Inode) })
	return c.acceptGrant(reply, isDowngrade)
}

func (c *lockCall) takeTurn(ctx context.Context) error {
	err := c.file.session.takeTurn(ctx, &c.holder.turn)
	if err == nil {
		c.hasTurn = true
		c.holder.changeCount++
	}
	return err
}

func (c *lockCall) send(ctx context.Context, request *protocol.LockRequest) (*protocol.FileReply, error) {
	s, held := c.file.session, c.holder.lease
	return fetchUnlocked(s, func() (*protocol.FileReply, error) {
		return remote.Mutate(ctx, s.remote, held, mountrpc.SetLock, request, &request.ID)
	})
}

// obtainGrant returns the reply that grants the lock, and then has the turn.
func (c *lockCall) obtainGrant(ctx context.Context) (*protocol.FileReply, error) {
	s, h, isBlocking := c.file.session, c.file.handle, c.options.Interrupt != nil
	// The queue can be waiting for another lock of the caller. A request that does not block passes it.
	isNested := isBlocking && c.isNested()
	if isNested && c.waitsForItself() {
		return nil, ErrDeadlock
	}
	startTime := clock.Now()
	for attemptCount := 1; ; attemptCount++ {
		c.request = c.holder.newRequest(c.lock)
		c.request.KnownRevision = h.Base().Stat.Revision
		if h.Copy() != nil {
			c.request.KnownRevision = math.MaxUint64
		}
		if isBlocking && (!isNested || attemptCount > 1) {
			c.request.WaiterID = s.remote.NewWaiterID()
		}
		reply, err := c.send(ctx, c.request)
		if remote.IsOutcomeUnknown(err) {
			c.mayBeQueued, c.mayBeGranted = c.request.WaiterID != 0, true
			c.giveUpFlock(c.mayBeQueued)
			return nil, err
		}
		switch {
		case err == nil && reply.Outcome == protocol.OutcomeQueued:
			c.request.File.Location = reply.Location
			reply, err = c.awaitGrant(isNested)
			if reply != nil || err != nil {
				return reply, err
			}
		case !status.Is(err, status.WouldBlock):
			return reply, err
		case isBlocking && c.request.WaiterID != 0:
			// A gateway does not queue a request behind a lock of the inode from which the file was separated.
			err = c.pause(lockRetryInterval)
		case isBlocking:
			err = nil
		case c.lock.Flock && attemptCount == 1: // A kernel reports the close that ends a flock after it has returned.
			err = c.pause(releaseDelay)
		case c.isBlockedBySilentHost(ctx, clock.Now()-startTime):
			err = c.pause(lockRetryInterval)
		}
		if err != nil {
			return nil, err
		}
		ctx = s.remote.NewCallContext()
	}
}

// isBlockedBySilentHost follows the refusal of a request that does not block, elapsed after its start. A program asks
// for an exclusive lock before its first shared one to learn whether the file has other users, and LMDB then trusts
// their state. So the shared lock of a host that may be dead is no answer until that host responds or its lease ends.
func (c *lockCall) isBlockedBySilentHost(ctx context.Context, elapsed time.Duration) (isSilent bool) {
	s, own := c.file.session, c.holder.lease.Epoch()
	isFirst := !c.lock.Flock && c.lock.Mode == model.LockExclusive && !c.file.handle.hasLocked
	if !isFirst || elapsed > s.config.Timeout/2 {
		return false
	}
	request := c.holder.newRequest(c.lock)
	request.ID.Epoch = own
	s.runUnlocked(func() {
		conflict, err := remote.Call(ctx, s.remote, mountrpc.TestLock, request)
		if err == nil && conflict.Mode == model.LockShared && conflict.Epoch != own {
			_, err = remote.Call(ctx, s.remote, mountrpc.ProbeHost, &protocol.LeaseRequest{Epoch: conflict.Epoch})
			isSilent = status.Is(err, status.NotFound)
		}
		if conflict != nil && conflict.Mode == model.LockNone { // The lock has ended since the refusal.
			isSilent, c.hasMissedConflict = !c.hasMissedConflict, true
		}
	})
	return isSilent
}

// giveUpFlock records, if isWaiting, that the gateway has ended the flock that the request converts. Two upgrades would
// otherwise wait for each other.
func (c *lockCall) giveUpFlock(isWaiting bool) {
	if isWaiting && c.lock.Flock && len(c.holder.listWeakerRanges(c.lock)) > 0 {
		c.file.session.setRange(c.holder, model.Lock{End: model.LockEnd}, nil)
	}
}

// pause waits without the turn.
func (c *lockCall) pause(delay time.Duration) error {
	s := c.file.session
	c.releaseTurn()
	err := c.waitUnlocked(lockWait{}, func() error {
		select {
		case <-c.options.Interrupt:
			return remote.ErrInterrupted
		case <-time.After(delay):
			return nil
		}
	})
	if err != nil {
		return err
	}
	return c.takeTurn(s.remote.NewCallContext())
}

func (c *lockCall) releaseTurn() {
	c.hasTurn = false
	c.holder.turn.release()
}

// awaitGrant follows the reply that has queued the request, and waits without the turn. It returns neither a reply nor
// an error if the request must be repeated, because another one of the owner can have undone the grant.
func (c *lockCall) awaitGrant(isNested bool) (*protocol.FileReply, error) {
	s, held := c.file.session, c.holder
	c.mayBeQueued, c.mayBeGranted = true, true
	c.giveUpFlock(true)
	expectedCount := held.changeCount + 1
	c.releaseTurn()
	wait := remote.LockWait{Interrupt: c.options.Interrupt, IsNested: isNested}
	var reply *protocol.FileReply
	err := c.waitUnlocked(lockWait{c.request.WaiterID, c.request.File, isNested}, func() (err error) {
		reply, err = s.remote.AwaitGrant(held.lease, c.request, wait)
		return err
	})
	ctx := s.remote.NewCallContext()
	isInterrupted := errors.Is(err, remote.ErrInterrupted)
	if err != nil && !isInterrupted && !status.Is(err, status.WouldBlock) {
		return nil, err
	}
	turnErr := c.takeTurn(ctx)
	switch {
	case turnErr != nil:
		return nil, turnErr
	case isInterrupted:
		return nil, cmp.Or(c.restoreRanges(ctx), err)
	case err != nil:
		c.mayBeQueued = false
		return nil, nil
	case held.changeCount != expectedCount:
		c.mayBeQueued = false
		held.RecordGrant(c.request, reply)
		return nil, nil
	}
	return reply, nil
}

// isNested reports whether another owner holds a lock on the file that is unlikely to end before the request does:
// that of the caller's task, or of an ancestor. Its other tasks do not count, because their overlapping locks would
// starve the queue.
func (c *lockCall) isNested() bool {
	var outer []ActorID
	for _, other := range c.holder.inode.holders {
		excludesAll := other.isFlock && other.isExclusive()
		if other == c.holder || other.isFlock != c.lock.Flock || other.isClosed || excludesAll {
			continue
		}
		if other.isHeldBy(c.caller.Task) {
			return true
		}
		if claim := other.claim; claim.ID != 0 && claim.Locker != c.caller.Actor {
			outer = append(outer, claim.Locker, claim.Opener) // A shell passes its descriptor to flock(1).
		}
	}
	return len(outer) > 0 && slices.ContainsFunc(c.file.session.listLineage(c.caller.Actor), func(id ActorID) bool {
		return slices.Contains(outer, id)
	})
}

// waitsForItself reports whether the request conflicts with a byte-range lock that its task has taken under another
// inode number. Those have different owners, because a program that tracks its locks by that number sees two files.
func (c *lockCall) waitsForItself() bool {
	number := c.file.handle.newClaim(0).InodeNumber
	isConflict := func(part model.Range[heldLock]) bool {
		return part.Value.grant.task == c.caller.Task && max(part.Value.mode, c.lock.Mode) == model.LockExclusive
	}
	return !c.lock.Flock && c.holder.inode.findHolder(func(other *holder) bool {
		return other != c.holder && !other.isFlock && !other.isClosed && other.claim.InodeNumber != number &&
			slices.ContainsFunc(other.ranges.ListOverlaps(c.lock.Start, c.lock.End), isConflict)
	}) != nil
}

// continueDowngrade follows the timeout of a downgrade whose changes are saved. A program keeps using the exclusive
// lock after a failure, but another host can already have a shared one. So it succeeds, and continues like an undo.
func (c *lockCall) continueDowngrade() {
	for _, part := range slices.Clone(c.holder.ranges.ListOverlaps(c.lock.Start, c.lock.End)) {
		lowered := model.Lock{Mode: c.lock.Mode, Start: max(c.lock.Start, part.Start), End: min(c.lock.End, part.End)}
		c.file.session.setRange(c.holder, lowered, part.Value.grant)
	}
	c.lock.Mode = model.LockExclusive
}

// finish gives up the turn once the gateway is known to have no more than the ranges of the holder.
func (c *lockCall) finish() {
	s, held := c.file.session, c.holder
	release := func(error) {
		if c.hasTurn {
			c.releaseTurn()
		}
		c.mayBeQueued, c.mayBeGranted = false, false
		s.releaseHolder(held)
	}
	if !c.mayBeGranted || held.lease.IsFenced() {
		release(nil)
		return
	}
	s.startJob([]jobKey{makeLockKey(held.inode)}, func(ctx context.Context) error {
		if !c.hasTurn {
			err := c.takeTurn(ctx)
			if err != nil {
				return err
			}
		}
		return c.restoreRanges(ctx)
	}, release)
}

// restoreRanges withdraws the request, and lowers the gateway's locks to the ranges of the holder, without a save. It
// requires the turn.
func (c *lockCall) restoreRanges(ctx context.Context) error {
	s, held := c.file.session, c.holder
	if c.mayBeQueued {
		c.request.Cancel = true
		_, err := c.send(ctx, c.request)
		if err != nil {
			return err
		}
		c.mayBeQueued = false
	}
	for _, lock := range held.listWeakerRanges(c.lock) {
		request := held.newRequest(lock)
		err := s.callUnlocked(func() error { return s.remote.LowerLock(ctx, held.lease, request) })
		if err != nil {
			return err
		}
	}
	c.mayBeGranted = false
	return nil
}
