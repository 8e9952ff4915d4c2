package client

import (
	"context"
	"errors"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// SetLock acquires, converts or releases a lock. An unlock or a downgrade saves first, and a grant
// advances h to the newest revision.
//
// Programs neither repeat a failed unlock nor unlock after a failed request, and can keep the file open
// for ever. So after a timeout an unlock continues in the background, and an acquisition or upgrade is undone.
func (h *Handle) SetLock(lock model.Lock, options LockOptions) error {
	if lock.Mode != model.LockNone {
		err := h.changeLock(lock, options)
		if err != nil && lock.Mode == model.LockShared && h.file.isWeakenedBy(lock) {
			h.recordResult(options.Thread, err)
		}
		return err
	}
	canOmitTimeout, canOmitFailure := h.canOmitUnlockError(lock, options.Thread)
	err := h.changeLock(lock, options)
	if isOutcomeUnknown(err) {
		h.continueUnlock(lock)
	}
	canOmitError := canOmitTimeout && isOutcomeUnknown(err) || canOmitFailure && !h.file.isWeakenedBy(lock)
	if canOmitError && !status.Is(err, status.Fenced) {
		return nil
	}
	return err
}

// continueUnlock makes later lock requests for the file wait until unlock has applied. It does not publish
// a rewrite that the program begins in the meantime.
func (h *Handle) continueUnlock(unlock model.Lock) {
	h.file.mutex.Lock()
	holder := h.file.findHolder(Owner(unlock.Owner), unlock.Flock)
	if holder != nil && holder.isCoveredBy(unlock) {
		holder.isUnlocking = true
	}
	h.file.mutex.Unlock()
	scope := unsavedChanges{}
	h.client.listHandles(func(other *Handle) bool {
		if other.mayHaveUnsavedChanges() {
			scope[other] = unsavedChange{other.saveCount, len(other.overdueWriteBacks.delayed) > 0}
		}
		return false
	})
	h.client.startDeferredClose(&deferredClose{file: h.GetFileRef()}, func(ctx context.Context) error { return h.saveAndUnlock(ctx, unlock, scope) }, func() {})
}

// unsavedChanges lists the handles that had changes when an unlock timed out. If it is nil, it includes every handle.
type unsavedChanges map[*Handle]unsavedChange

type unsavedChange struct {
	saveCount uint64
	// hasDelayedStores means that the next save does not have all of the changes.
	hasDelayedStores bool
}

// includes reports whether h can still have changes from that time. It requires file.mutex.
func (u unsavedChanges) includes(h *Handle) bool {
	change, isListed := u[h]
	return u == nil || isListed && (change.saveCount == h.saveCount || change.hasDelayedStores)
}

// continueDowngrade follows the timeout err of the request for lock, whose changes are saved. A program keeps using the exclusive
// lock after a failure, but another host can already have a shared one. So the downgrade succeeds, and continues in the background.
// If it would also acquire bytes, it must fail: the result is then false, and h can save nothing more.
func (h *Handle) continueDowngrade(holder *lockHolder, lock model.Lock, err error) bool {
	defer h.undoFailedRequests(holder)
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	if len(holder.listWeakerRanges(lock)) > 0 || holder.lease.isFenced() {
		h.state.Fail(status.Errorf(status.DataLoss, "a downgrade through the handle failed, and can have applied: %v", err))
		return false
	}
	holder.removePendingLock(lock)
	for _, held := range slices.Clone(holder.ranges.ListOverlaps(lock.Start, lock.End)) {
		holder.setRange(model.Lock{Mode: lock.Mode, Start: max(lock.Start, held.Start), End: min(lock.End, held.End)}, held.Value.grant, &h.client.guards)
	}
	lock.Mode = model.LockExclusive // as if an upgrade had failed
	holder.recordFailedRequest(lock, err)
	return true
}

// isWeakenedBy reports whether the owner of lock holds a byte of its range in a higher mode.
func (f *file) isWeakenedBy(lock model.Lock) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	holder := f.findHolder(Owner(lock.Owner), lock.Flock)
	return holder != nil && len(holder.listWeakened(lock)) > 0
}

// listWeakerRanges returns the parts of lock that l holds in a lower mode or not at all, each with that mode.
func (l *lockHolder) listWeakerRanges(lock model.Lock) (weaker []model.Lock) {
	part := lock
	addRange := func(end uint64, mode model.LockMode) {
		if part.End, part.Mode = min(end, lock.End), mode; part.Start < part.End && mode < lock.Mode {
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

// recordFailedRequest notes that a gateway can have granted lock, unless err rules that out. It requires file.mutex.
func (l *lockHolder) recordFailedRequest(lock model.Lock, err error) {
	l.isUncertain = l.isUncertain || isOutcomeUnknown(err)
	isWithdrawn := errors.Is(err, ErrInterrupted) && !errors.Is(err, errPartlyGranted)
	if !status.Is(err, status.WouldBlock) && !status.Is(err, status.Fenced) && !isWithdrawn {
		l.isUncertain, l.failedLocks = true, append(l.failedLocks, lock)
		l.supersedeTurns(lock)
	}
}

// revokeGrant undoes granted, whose caller gets err. It keeps what other threads of the owner have obtained since.
func (h *Handle) revokeGrant(holder *lockHolder, granted *grant, lock model.Lock, err error) {
	defer h.undoFailedRequests(holder)
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	if status.Is(err, status.Fenced) { // The loss of the lock lasts until the close.
		return
	}
	for _, previous := range granted.previousRanges {
		var owner *grant
		if previous.Mode != model.LockNone {
			owner = granted
		}
		for _, held := range slices.Clone(holder.ranges.ListOverlaps(previous.Start, previous.End)) {
			if part := previous; held.Value.grant == granted {
				part.Start, part.End = max(part.Start, held.Start), min(part.End, held.End)
				holder.setRange(part, owner, &h.client.guards)
			}
		}
	}
	holder.recordFailedRequest(lock, err)
}

// undoFailedRequests follows the end of each request of holder. In the range of each failed lock, it lowers the gateway's
// locks to holder.ranges, without a save. A range stays in failedLocks while a request of another thread overlaps it.
func (h *Handle) undoFailedRequests(holder *lockHolder) {
	var requests []*protocol.LockRequest
	h.file.mutex.Lock()
	holder.failedLocks = slices.DeleteFunc(holder.failedLocks, func(failed model.Lock) bool {
		if slices.ContainsFunc(holder.pendingLocks, func(pending model.Lock) bool { return pending.Start < failed.End && failed.Start < pending.End }) {
			return false
		}
		for _, lock := range holder.listWeakerRanges(failed) {
			requests = append(requests, &protocol.LockRequest{File: h.file.Ref, Lock: lock, GrantedWaiterID: holder.grantedWaiterID})
		}
		return true
	})
	if len(requests) > 0 {
		holder.blockRequests()
	}
	h.file.dropIdleHolders()
	h.file.mutex.Unlock()
	if len(requests) == 0 {
		return
	}
	ref := requests[0].File
	h.client.startDeferredClose(&deferredClose{file: ref}, func(ctx context.Context) error {
		// A request that is still queued could be granted after its undo.
		err := h.client.awaitDeferredCloses(ctx, func(pending *deferredClose) bool { return pending.isWithdrawal && pending.file.Inode == ref.Inode })
		for err == nil && len(requests) > 0 {
			if err = h.client.lowerLock(ctx, holder.lease, requests[0]); err == nil {
				requests = requests[1:]
			}
		}
		return err
	}, func() { h.file.unblockRequests(holder) })
}

// lowerLock sends an unlock, or the downgrade of an upgrade that has applied. A gateway without
// contact with the bucket refuses both an upgrade and a downgrade, and the owner's unlock must not wait for that.
func (c *Client) lowerLock(ctx context.Context, held *lease, request *protocol.LockRequest) error {
	if request.Lock.Mode == model.LockShared {
		test := &protocol.LockRequest{ID: model.RequestID{Epoch: held.epoch}, File: request.File, Lock: request.Lock}
		test.Lock.Owner = ^request.Lock.Owner
		conflict, err := call(ctx, c, mountrpc.TestLock, test)
		if err != nil || conflict.Epoch != held.epoch || conflict.Owner != request.Lock.Owner {
			return err
		}
	}
	_, err := mutate(ctx, c, held, mountrpc.SetLock, request, &request.ID)
	return err
}
