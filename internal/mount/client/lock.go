package client

import (
	"cmp"
	"context"
	"errors"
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

// ErrInterrupted is the result of a blocking lock request that was withdrawn.
var ErrInterrupted = errors.New("the lock request was interrupted")

// LockOptions describes the caller of a lock request.
type LockOptions struct {
	Thread      process.Thread
	Description Description
	// Interrupt makes the request wait until it is granted or the channel is closed. If it is nil,
	// a conflicting request fails with status.WouldBlock.
	Interrupt <-chan struct{}
}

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
	ranges []model.Lock
	// isUncertain means that a request timed out, so the gateway may hold more than ranges.
	isUncertain  bool
	isReleasing  bool
	requestCount int
}

func (l *lockHolder) setRange(lock model.Lock) {
	var kept []model.Lock
	for _, held := range l.ranges {
		if before := held; held.Start < lock.Start {
			before.End = min(held.End, lock.Start)
			kept = append(kept, before)
		}
		if after := held; lock.End < held.End {
			after.Start = max(held.Start, lock.End)
			kept = append(kept, after)
		}
	}
	if l.ranges = kept; lock.Mode != model.LockNone {
		l.ranges = append(kept, lock)
	}
}

// isWeakenedBy reports whether lock unlocks or downgrades a byte.
func (l *lockHolder) isWeakenedBy(lock model.Lock) bool {
	return slices.ContainsFunc(l.ranges, func(held model.Lock) bool {
		return held.Mode > lock.Mode && held.Start < lock.End && lock.Start < held.End
	})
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
	f.holders = slices.DeleteFunc(f.holders, func(holder *lockHolder) bool {
		return len(holder.ranges) == 0 && !holder.isUncertain && holder.requestCount == 0
	})
}

// isLocked reports whether a lock was taken through h or by one of its writers.
func (h *Handle) isLocked() bool {
	return slices.ContainsFunc(h.file.holders, func(holder *lockHolder) bool {
		return len(holder.ranges) > 0 && (holder.handle == h || slices.Contains(h.writers, holder.owner))
	})
}

// TestLock returns a lock that conflicts with lock, or one with model.LockNone. The PID of a lock
// on another host is 0.
func (h *Handle) TestLock(thread process.Thread, lock model.Lock) (model.Lock, error) {
	ctx := h.client.getContext()
	held, err := h.client.authorizeChange(ctx, thread)
	if err != nil {
		return lock, err
	}
	if err := h.awaitFileReleases(ctx); err != nil {
		return lock, err
	}
	request := &protocol.LockRequest{ID: model.RequestID{Epoch: held.epoch}, File: h.GetFileRef(), Lock: lock}
	conflict, err := call(ctx, h.client, mountrpc.TestLock, request)
	if err != nil {
		return lock, err
	}
	if lock = *conflict; lock.Epoch != held.epoch {
		lock.PID = 0
	}
	return lock, nil
}

// SetLock acquires, converts or releases a lock. An unlock or a downgrade saves first, and a grant
// advances h to the newest revision.
func (h *Handle) SetLock(lock model.Lock, options LockOptions) error {
	ctx := h.client.getContext()
	if err := h.awaitFileReleases(ctx); err != nil {
		return err
	}
	if lock.Mode == model.LockNone {
		return cmp.Or(h.unlockRange(ctx, lock), h.checkUsable(ctx))
	}
	held, err := h.client.authorizeChange(ctx, options.Thread)
	if err = cmp.Or(err, h.checkUsable(ctx)); err != nil {
		return err
	}
	file := h.file
	file.mutex.Lock()
	holder := file.findHolder(Owner(lock.Owner), lock.Flock)
	if holder == nil {
		holder = &lockHolder{owner: Owner(lock.Owner), isFlock: lock.Flock, lease: held}
		file.holders = append(file.holders, holder)
	}
	wasLocked, isDowngrade := h.isLocked() || len(holder.ranges) > 0, holder.isWeakenedBy(lock)
	mustLeaveCopy := h.conflictCopy != nil && !wasLocked
	holder.handle, holder.description, holder.process = h, options.Description, process.Thread(lock.PID)
	holder.isReleasing = false
	holder.requestCount++
	request := &protocol.LockRequest{File: file.ref, Lock: lock, KnownRevision: h.base.Stat.Revision}
	file.mutex.Unlock()

	switch {
	case isDowngrade:
		err = cmp.Or(h.saveGuardedHandles(ctx, holder), h.saveChanges(ctx))
	case mustLeaveCopy:
		request.KnownRevision, err = unsavedRevision, h.saveChanges(ctx)
	}
	var reply *protocol.FileReply
	if err == nil {
		reply, err = h.client.requestLock(ctx, held, request, options.Interrupt)
	}
	if err := file.finishLockRequest(holder, lock, reply, err); err != nil {
		return err
	}
	return h.advanceAfterGrant(reply, wasLocked, options.Thread)
}

func (f *file) finishLockRequest(holder *lockHolder, lock model.Lock, reply *protocol.FileReply, err error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	defer f.dropIdleHolders()
	holder.requestCount--
	switch {
	case err != nil:
		holder.isUncertain = holder.isUncertain || isOutcomeUnknown(err)
		return err
	case holder.lease.isFenced():
		return errFenced // recordLostLocks may have run already
	}
	holder.setRange(lock)
	if reply.Outcome == protocol.OutcomeApplied {
		f.recordStat(reply.Location, &reply.Snapshot.Stat)
	}
	return nil
}

// requestLock returns the reply that grants request.
func (c *Client) requestLock(ctx context.Context, held *lease, request *protocol.LockRequest, interrupt <-chan struct{}) (*protocol.FileReply, error) {
	if interrupt != nil {
		request.WaiterID = c.waiterCount.Add(1)
	}
	reply, err := mutate(ctx, c, held, mountrpc.SetLock, request, &request.ID)
	// The kernel reports the close that ends a flock only after close has returned.
	if status.Is(err, status.WouldBlock) && request.Lock.Flock && clock.Sleep(ctx, releaseDelay) == nil {
		reply, err = mutate(ctx, c, held, mountrpc.SetLock, request, &request.ID)
	}
	for err == nil && reply.Outcome == protocol.OutcomeQueued {
		request.File.Location = reply.Location
		reply, err = c.awaitLock(request, interrupt)
		c.noteFencing(held, err)
	}
	if interrupt == nil || !isOutcomeUnknown(err) {
		return reply, err
	}
	request.Cancel = true
	if errors.Is(err, ErrInterrupted) {
		reply, err = mutate(c.getContext(), c, held, mountrpc.SetLock, request, &request.ID)
		if err == nil && reply.Outcome == protocol.OutcomeQueued {
			return nil, ErrInterrupted
		}
	}
	if isOutcomeUnknown(err) {
		c.abandonLockRequest(held, request)
	}
	return reply, err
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
	reply, err := call(ctx, c, mountrpc.AwaitLock, request)
	if err != nil && errors.Is(context.Cause(ctx), ErrInterrupted) {
		return nil, ErrInterrupted
	}
	return reply, err
}

// abandonLockRequest withdraws a queued request whose caller was told of a failure, and undoes its
// grant unless the owner holds other locks, whose release then covers it. Lock requests for the
// file wait until then.
func (c *Client) abandonLockRequest(held *lease, cancellation *protocol.LockRequest) {
	c.startRelease(&release{file: cancellation.File}, func(ctx context.Context) error {
		reply, err := mutate(ctx, c, held, mountrpc.SetLock, cancellation, &cancellation.ID)
		if err != nil || reply.Outcome == protocol.OutcomeQueued || c.isHolder(cancellation.File.Inode, cancellation.Lock) {
			return err
		}
		unlock := &protocol.LockRequest{File: cancellation.File, Lock: cancellation.Lock}
		unlock.Lock.Mode = model.LockNone
		_, err = mutate(ctx, c, held, mountrpc.SetLock, unlock, &unlock.ID)
		return err
	}, func() {})
}

func (c *Client) isHolder(inode model.InodeID, lock model.Lock) bool {
	file := c.findFile(inode)
	if file == nil {
		return false
	}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	holder := file.findHolder(Owner(lock.Owner), lock.Flock)
	return holder != nil && len(holder.ranges) > 0
}

func (h *Handle) advanceAfterGrant(reply *protocol.FileReply, wasLocked bool, thread process.Thread) error {
	ctx := h.client.getContext()
	err := h.advanceToGranted(ctx, reply, wasLocked)
	if err == nil && h.client.config.Strict {
		err = h.advanceToNewest(ctx, wasLocked)
	}
	if h.client.config.ProcessWideLocks {
		for _, other := range h.client.listHandles(func(other *Handle) bool { return other != h }) {
			if err == nil && thread.IsSameProcess(other.opener) {
				other.file.mutex.Lock()
				isLocked := other.isLocked()
				other.file.mutex.Unlock()
				err = other.advanceToNewest(ctx, wasLocked || isLocked)
			}
		}
	}
	return err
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
	isKnown := h.conflictCopy == nil && reply.Snapshot.Stat.Revision <= h.base.Stat.Revision
	h.file.mutex.Unlock()
	if !reply.HasExtents && !isKnown {
		return h.fetchAndAdvance(ctx, wasLocked)
	}
	return h.advanceTo(&reply.Snapshot, wasLocked)
}

func (h *Handle) advanceToNewest(ctx context.Context, wasLocked bool) error {
	h.operation.Lock()
	defer h.operation.Unlock()
	if err := h.prepareOperation(ctx); err != nil {
		return err
	}
	return h.fetchAndAdvance(ctx, wasLocked)
}

func (h *Handle) fetchAndAdvance(ctx context.Context, wasLocked bool) error {
	reply, err := call(ctx, h.client, mountrpc.GetFile, &protocol.GetFileRequest{File: h.GetFileRef(), Content: true, CheckBucket: h.client.config.Strict})
	if err == nil {
		err = h.advanceTo(&reply.Snapshot, wasLocked)
	}
	if err != nil && !isGone(err) {
		return err
	}
	return h.client.awaitExport(ctx, h.GetFileRef())
}

// saveGuardedHandles saves the handles other than h whose changes holder's locks protect.
func (h *Handle) saveGuardedHandles(ctx context.Context, holder *lockHolder) (err error) {
	guarded := h.file.listHandles(func(other *Handle) bool { return other != h && slices.Contains(other.writers, holder.owner) })
	if h.client.config.ProcessWideLocks {
		guarded = append(guarded, h.client.listHandles(func(other *Handle) bool {
			return other != h && len(other.writers) > 0 && (other.opener == h.opener || slices.Contains(other.writers, holder.owner))
		})...)
	}
	for _, other := range guarded {
		err = cmp.Or(err, other.saveChanges(ctx))
	}
	return err
}

// unlockRange saves and then unlocks. While a save's outcome is unknown the lock stays.
func (h *Handle) unlockRange(ctx context.Context, lock model.Lock) error {
	file := h.file
	file.mutex.Lock()
	holder := file.findHolder(Owner(lock.Owner), lock.Flock)
	isHeld := holder != nil && (holder.isUncertain || holder.isWeakenedBy(lock))
	file.mutex.Unlock()
	if !isHeld {
		return nil
	}
	guardedErr := h.saveGuardedHandles(ctx, holder)
	if isOutcomeUnknown(guardedErr) {
		return guardedErr
	}
	h.operation.Lock()
	isUnlocked, saveErr := h.publishDraft(ctx, &lock)
	h.operation.Unlock()
	var unlockErr error
	if !isUnlocked && !isOutcomeUnknown(saveErr) {
		request := &protocol.LockRequest{File: h.GetFileRef(), Lock: lock}
		_, unlockErr = mutate(ctx, h.client, holder.lease, mountrpc.SetLock, request, &request.ID)
		isUnlocked = unlockErr == nil
	}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if isUnlocked {
		holder.setRange(lock)
		holder.isUncertain = holder.isUncertain && (lock.Start > 0 || lock.End < model.LockEnd)
		file.dropIdleHolders()
	}
	return cmp.Or(unlockErr, saveErr, guardedErr)
}
