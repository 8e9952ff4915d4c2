package client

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
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// releaseDelay is how long another host usually needs to send an unlock after a last close.
const releaseDelay = 10 * time.Millisecond

// lockRetryInterval separates the attempts of a blocking request that a gateway cannot queue.
const lockRetryInterval = 100 * time.Millisecond

// ErrInterrupted is the result of a blocking lock request that was withdrawn.
var ErrInterrupted = errors.New("the lock request was interrupted")

// LockOptions describes the caller of a lock request.
type LockOptions struct {
	Thread      process.Thread
	Description Description
	// Interrupt makes the request wait until it is granted or the channel is closed. If it is nil,
	// a conflicting request fails with status.WouldBlock.
	Interrupt <-chan struct{}
	// OnAdvance, if not nil, is called concurrently with each other file of which the lock advances a read-only handle.
	OnAdvance func(model.InodeID)
	// isNonBlocking makes a conflicting request fail although it has an Interrupt.
	isNonBlocking bool
	// isNested is the result of isNestedRequest.
	isNested bool
	turn     *lockTurn
}

// getQueueInterrupt returns nil for a request that must not be queued.
func (o *LockOptions) getQueueInterrupt() <-chan struct{} {
	if o.isNonBlocking {
		return nil
	}
	return o.Interrupt
}

// TestLock returns a lock that conflicts with lock, or one with model.LockNone. The PID of a lock
// on another host is 0.
func (h *Handle) TestLock(thread process.Thread, lock model.Lock) (model.Lock, error) {
	ctx := h.client.getContext()
	held, err := h.client.authorizeChange(ctx, thread)
	if err != nil {
		return lock, err
	}
	if err := h.awaitFileCloses(ctx); err != nil {
		return lock, err
	}
	request := &protocol.LockRequest{ID: model.RequestID{Epoch: held.epoch}, File: h.GetFileRef(), Lock: lock}
	h.file.mutex.Lock()
	if holder := h.file.findHolder(Owner(lock.Owner), lock.Flock); holder != nil {
		request.GrantedWaiterID = holder.grantedWaiterID
	}
	h.file.mutex.Unlock()
	conflict, err := call(ctx, h.client, mountrpc.TestLock, request)
	if err != nil {
		return lock, err
	}
	if lock = *conflict; lock.Epoch != held.epoch {
		lock.PID = 0
	}
	return lock, nil
}

func (h *Handle) changeLock(lock model.Lock, options LockOptions) error {
	ctx := h.client.getContext()
	if lock.Mode == model.LockNone { // Programs do not repeat an unlock after EINTR.
		options.Interrupt = nil
	}
	waitCtx, cancel := withInterrupt(ctx, options.Interrupt)
	defer cancel()
	if err := h.awaitFileCloses(waitCtx); err != nil {
		return explainInterrupt(waitCtx, err)
	}
	if h.state.IsWritable() {
		h.recordSaver(options.Thread)
	}
	if lock.Mode == model.LockNone {
		return cmp.Or(h.unlockRange(ctx, lock), omitCleanTimeout(h.checkUsable(ctx)))
	}
	if options.isNested = options.getQueueInterrupt() != nil && h.isNestedRequest(lock, options.Thread); options.isNested {
		// The queue can be waiting for the caller's other lock. A request that does not block passes it.
		attempt := options
		attempt.isNonBlocking = true
		if err := h.changeLock(lock, attempt); !status.Is(err, status.WouldBlock) {
			return err
		}
	}
	held, err := h.client.authorizeChange(waitCtx, options.Thread)
	if err = cmp.Or(err, h.checkUsable(waitCtx)); err != nil {
		return explainInterrupt(waitCtx, err)
	}
	h.opener.MarkTree()
	options.Thread.MarkTree()
	file := h.file
	file.mutex.Lock()
	holder := file.findHolder(Owner(lock.Owner), lock.Flock)
	if holder == nil {
		holder = &lockHolder{owner: Owner(lock.Owner), isFlock: lock.Flock, lease: held}
		holder.turnToken = make(chan struct{}, 1)
		file.holders = append(file.holders, holder)
	}
	options.turn = file.addTurn(holder, lock)
	file.mutex.Unlock()
	_, err = options.turn.acquire(waitCtx)
	if err != nil {
		options.turn.end()
		return explainInterrupt(waitCtx, err)
	}
	file.mutex.Lock()
	if unlocked := holder.finalUnlock; unlocked != nil {
		file.mutex.Unlock()
		options.turn.end()
		if err := awaitDeferredClose(waitCtx, unlocked); err != nil {
			return explainInterrupt(waitCtx, err)
		}
		return h.changeLock(lock, options)
	}
	wasLocked, weakened := h.isLocked() || len(holder.ranges) > 0, holder.listWeakened(lock)
	mustLeaveCopy := h.state.IsConflicted() && !h.state.HasLostEdit() && !wasLocked
	holder.handle, holder.description, holder.process = h, options.Description, process.Thread(lock.PID)
	holder.isReleasing, holder.isUnlocking = false, false
	// A gateway ends the flock of an owner that it queues. The host unlocks first, or a lost reply would hide that.
	mustUnlockToWait := lock.Flock && len(holder.ranges) > 0 && options.getQueueInterrupt() != nil
	retryOptions := options
	options.isNonBlocking = options.isNonBlocking || mustUnlockToWait
	holder.pendingLocks = append(holder.pendingLocks, lock)
	request := &protocol.LockRequest{File: file.Ref, Lock: lock, KnownRevision: h.state.Base().Stat.Revision, GrantedWaiterID: holder.grantedWaiterID}
	file.mutex.Unlock()

	switch {
	case len(weakened) > 0:
		err = cmp.Or(h.saveGuardedHandles(ctx, holder, weakened, nil), h.saveChanges(ctx))
	case mustLeaveCopy:
		request.KnownRevision, err = math.MaxUint64, h.saveChanges(ctx)
	}
	var reply *protocol.FileReply
	if err == nil {
		held.locks.recordRequest(request.File)
		var isDetached bool
		if options.Interrupt == nil || len(weakened) > 0 { // A downgrade cannot be undone.
			reply, err = h.client.requestLock(ctx, held, request, options)
		} else if reply, isDetached, err = h.requestLockOrDetach(ctx, held, holder, request, options); isDetached {
			return err
		}
		if len(weakened) > 0 && status.Is(err, status.Unavailable) && h.continueDowngrade(holder, lock, err) {
			options.turn.end()
			return nil
		}
	}
	if err == nil {
		held.locks.recordGrant(request.File.Inode)
		if h.client.publishLockDeadline(held); reply.Outcome == protocol.OutcomeUnlinked {
			err = h.checkNamelessGrant(holder, reply)
		} else if !wasLocked && h.state.IsExcludedFrom(&reply.Snapshot.Stat) {
			err = errFileReplaced
		}
		if err == nil && len(weakened) == 0 {
			err = h.checkSeparation(&reply.Snapshot.Stat)
		}
	}
	granted, err := h.finishLockRequest(holder, request, options, reply, err)
	if mustUnlockToWait && status.Is(err, status.WouldBlock) {
		err = cmp.Or(h.SetLock(model.Lock{Owner: lock.Owner, Flock: true, End: model.LockEnd}, options), errRequestAgain)
	}
	if held.canRetry(err) || errors.Is(err, errRequestAgain) || errors.Is(err, errGrantUndone) {
		return h.changeLock(lock, retryOptions)
	}
	if err != nil {
		return err
	}
	if err = h.advanceAfterGrant(granted, reply, wasLocked); err == nil && !lock.Flock {
		err = h.advanceProcessHandles(holder, granted, reply, wasLocked)
	}
	if err == nil {
		err = h.refreshSharedHandles()
	}
	if err == nil && len(granted.previousRanges) > 0 { // Otherwise no other owner can have saved under this lock.
		err = h.advanceGuardedReaders(options)
	}
	if len(weakened) > 0 && len(granted.previousRanges) == 0 && status.Is(err, status.Unavailable) {
		return nil // The downgrade has applied, and no other owner can have changed its bytes.
	}
	if err != nil {
		h.revokeGrant(holder, granted, lock, err)
	}
	return err
}

func (h *Handle) finishLockRequest(holder *lockHolder, request *protocol.LockRequest, options LockOptions, reply *protocol.FileReply, err error) (*grant, error) {
	defer options.turn.end()
	defer h.undoFailedRequests(holder)
	file := h.file
	file.mutex.Lock()
	defer file.mutex.Unlock()
	holder.removePendingLock(request.Lock)
	switch {
	case err != nil:
		holder.recordFailedRequest(request.Lock, err)
		return nil, err
	case holder.lease.isFenced():
		return nil, errFenced // noteFencing may have run already
	}
	// Another thread of the owner can have used and closed another description during the request.
	holder.handle, holder.description, holder.isReleasing = h, options.Description, false
	granted := h.client.guards.addGrant(options.Thread, holder.lease, h, request.Lock)
	if reply.IsEarlyGrant {
		holder.grantedWaiterID = request.WaiterID
	}
	granted.previousRanges = holder.listWeakerRanges(request.Lock)
	holder.setRange(request.Lock, granted, &h.client.guards)
	holder.isContended = request.HandoverAddress != ""
	if received := request.Handover; received != nil {
		holder.receivedTag = received.Tag
	}
	if reply.Outcome == protocol.OutcomeApplied {
		file.recordStat(reply.Location, &reply.Snapshot.Stat)
	}
	file.IsUnlinked = file.IsUnlinked || reply.Outcome == protocol.OutcomeUnlinked
	return granted, nil
}

// requestLock returns the reply that grants request.
func (c *Client) requestLock(ctx context.Context, held *lease, request *protocol.LockRequest, options LockOptions) (*protocol.FileReply, error) {
	interrupt := options.getQueueInterrupt()
	if interrupt != nil {
		request.WaiterID = c.waiterCount.Add(1)
	}
	reply, err := mutate(ctx, c, held, mountrpc.SetLock, request, &request.ID)
	// The kernel reports the close that ends a flock only after close has returned.
	if status.Is(err, status.WouldBlock) && request.Lock.Flock && clock.Sleep(ctx, releaseDelay) == nil {
		reply, err = mutate(ctx, c, held, mountrpc.SetLock, request, &request.ID)
	}
	// A gateway does not queue a request behind a lock of the inode from which the file was separated.
	if interrupt != nil && status.Is(err, status.WouldBlock) {
		options.turn.release()
		select {
		case <-interrupt:
			return nil, ErrInterrupted
		case <-time.After(lockRetryInterval):
			return nil, errRequestAgain
		}
	}
	var admitted <-chan struct{}
	for err == nil && reply.Outcome == protocol.OutcomeQueued {
		if request.File.Location = reply.Location; admitted == nil {
			var leaveQueue func()
			admitted, leaveQueue = held.waiters.enqueueWaiter()
			defer leaveQueue()
			options.turn.release()
		}
		reply, err = c.awaitLockInTurn(held, request, admitted, interrupt)
		c.noteFencing(held, err)
		if options.isNested && err == nil && reply.Outcome == protocol.OutcomeQueued {
			c.passQueue(held, *request)
		}
	}
	if admitted != nil && err == nil {
		reply, err = c.confirmGrant(held, request, reply, options.turn)
	}
	if admitted != nil && status.Is(err, status.WouldBlock) {
		return nil, errGrantUndone
	}
	isRefusedWaiter := admitted != nil && err != nil && !isOutcomeUnknown(err) && !held.isFenced()
	if interrupt == nil || !isOutcomeUnknown(err) && !isRefusedWaiter {
		return reply, err
	}
	request.Cancel = true
	if errors.Is(err, ErrInterrupted) {
		var wasSuperseded bool
		wasSuperseded, err = options.turn.acquire(c.getContext())
		if err == nil {
			reply, err = mutate(c.getContext(), c, held, mountrpc.SetLock, request, &request.ID)
		}
		if err == nil && reply.Outcome == protocol.OutcomeQueued && wasSuperseded {
			return nil, errPartlyGranted
		} else if err == nil && reply.Outcome == protocol.OutcomeQueued {
			return nil, ErrInterrupted
		}
	}
	if isOutcomeUnknown(err) || isRefusedWaiter {
		c.abandonLockRequest(held, request)
	}
	return reply, err
}

// confirmGrant takes turn again after the wait for request, which reply has granted. If another call of the owner can
// have changed the lock since, it repeats the request without blocking.
func (c *Client) confirmGrant(
	held *lease, request *protocol.LockRequest, reply *protocol.FileReply, turn *lockTurn,
) (*protocol.FileReply, error) {
	ctx := c.getContext()
	wasSuperseded, err := turn.acquire(ctx)
	if err != nil || !wasSuperseded {
		return reply, err
	}
	repeated := &protocol.LockRequest{File: request.File, Lock: request.Lock, KnownRevision: request.KnownRevision}
	if reply.IsEarlyGrant {
		repeated.GrantedWaiterID = request.WaiterID
	}
	return mutate(ctx, c, held, mountrpc.SetLock, repeated, &repeated.ID)
}

func (c *Client) awaitLock(request *protocol.LockRequest, interrupt <-chan struct{}) (*protocol.FileReply, error) {
	ctx, cancel := context.WithCancelCause(c.getContext())
	defer cancel(nil)
	go func() {
		select {
		case <-interrupt:
			cancel(ErrInterrupted)
		case <-ctx.Done():
		}
	}()
	if request.Lock.IsEntire(model.LockExclusive) {
		request.HandoverAddress = c.getHandoverAddress(ctx, request.GetShard())
	}
	c.offers.Store(request.WaiterID, &offeredLock{endWait: cancel})
	defer c.offers.Delete(request.WaiterID)
	reply, err := call(ctx, c, mountrpc.AwaitLock, request)
	if grant := (directGrant{}); err != nil && errors.As(context.Cause(ctx), &grant) {
		shortcutCounter.WithLabelValues("direct_handover").Inc()
		request.Handover = &protocol.HandoverPlan{Tag: grant.offer.Tag}
		return &grant.offer.Grant, nil
	}
	if err != nil && errors.Is(context.Cause(ctx), ErrInterrupted) {
		return nil, ErrInterrupted
	}
	return reply, err
}

// abandonLockRequest withdraws a queued request whose caller was told of a failure. undoFailedRequests
// then undoes any grant. Lock requests for the file wait until then.
func (c *Client) abandonLockRequest(held *lease, cancellation *protocol.LockRequest) {
	c.startDeferredClose(&deferredClose{file: cancellation.File, isWithdrawal: true}, func(ctx context.Context) error {
		_, err := mutate(ctx, c, held, mountrpc.SetLock, cancellation, &cancellation.ID)
		return err
	}, func() {})
}

// advanceAfterGrant also makes the end of granted save h, unless that is nil.
func (h *Handle) advanceAfterGrant(granted *grant, reply *protocol.FileReply, wasLocked bool) error {
	ctx := h.client.getContext()
	err := h.advanceToGranted(ctx, reply, wasLocked)
	if err == nil {
		err = h.advanceToLocalSaves(ctx, wasLocked)
	}
	if err == nil && h.client.config.Strict {
		err = h.advanceToNewest(ctx, wasLocked)
	}
	if err == nil && granted != nil && h.state.IsWritable() {
		h.client.guards.recordUse(granted, h)
	}
	return err
}

// advanceProcessHandles advances the other handles that the process has on h's file, because a POSIX
// lock covers them all. FUSE does not tell it from an OFD lock, which covers only h.
func (h *Handle) advanceProcessHandles(holder *lockHolder, granted *grant, reply *protocol.FileReply, wasLocked bool) error {
	var outdated, current []*Handle
	processHandles := h.listProcessHandles(granted.thread)
	wasLockedByHandle := map[*Handle]bool{}
	h.file.mutex.Lock()
	for _, other := range processHandles {
		switch {
		case other.referenceCount == 0 && !other.isClosing():
		case other.needsAdvance():
			outdated, wasLockedByHandle[other] = append(outdated, other), wasLocked || other.isLockedExcept(holder)
		case other.state.IsWritable():
			current = append(current, other)
		}
	}
	h.file.mutex.Unlock()
	if len(outdated)+len(current) == 0 || granted.thread.IsRequestingOFDLock() {
		return nil
	}
	for _, other := range current {
		h.client.guards.recordUse(granted, other)
	}
	for _, other := range outdated {
		guard := granted
		if other.opener != granted.thread.GetProcess() { // It can have another process's unfinished writes. A use makes it guarded.
			guard = nil
		}
		// A handle that has failed reports that at its own next use.
		if err := other.advanceAfterGrant(guard, reply, wasLockedByHandle[other]); isOutcomeUnknown(err) {
			return err
		}
	}
	return nil
}

// needsAdvance requires file.mutex.
func (h *Handle) needsAdvance() bool {
	return !h.state.IsAt(h.file.Newest.Revision) || h.isBehindSibling()
}

// listProcessHandles returns the other handles of h's file that the process of thread has opened, and those
// that it has inherited or received and that need an advance.
func (h *Handle) listProcessHandles(thread process.Thread) []*Handle {
	locker := thread.GetProcess()
	candidates := h.file.listHandles(func(other *Handle) bool { return other != h && (other.opener == locker || other.needsAdvance()) })
	isForeign := func(other *Handle) bool { return other.opener != locker }
	frontEnd := h.client.frontEnd.Load()
	if frontEnd == nil || !slices.ContainsFunc(candidates, isForeign) {
		return slices.DeleteFunc(candidates, isForeign)
	}
	identified, isComplete := (*frontEnd).ListOtherHandles(thread, h.GetFileRef().Inode)
	return slices.DeleteFunc(candidates, func(other *Handle) bool {
		mayBeInherited := !isComplete && (thread.IsDescendantOf(other.opener) || !other.opener.IsRunning())
		return isForeign(other) && !mayBeInherited && !slices.Contains(identified, other)
	})
}

func (h *Handle) advanceToGranted(ctx context.Context, reply *protocol.FileReply, wasLocked bool) error {
	if reply.Outcome != protocol.OutcomeApplied {
		return nil
	}
	h.operation.Lock()
	defer h.operation.Unlock()
	if err := h.prepareOperation(ctx); err != nil {
		return err
	}
	h.file.mutex.Lock()
	newest := &reply.Snapshot
	if !reply.HasExtents && (h.state.IsConflicted() || newest.Stat.Revision > h.state.Base().Stat.Revision) {
		newest = h.file.FindSnapshot(newest.Stat.Revision)
	}
	h.file.mutex.Unlock()
	if newest == nil {
		return h.fetchAndAdvance(ctx, wasLocked)
	}
	return h.advanceTo(newest, wasLocked)
}
