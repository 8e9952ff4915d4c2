package client

import (
	"cmp"
	"context"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// saveGuardedHandles saves the handles other than h whose changes the weakened locks of holder protect, if scope includes them.
func (h *Handle) saveGuardedHandles(ctx context.Context, holder *lockHolder, weakened map[process.Thread]uint64, scope unsavedChanges) (err error) {
	if err := h.saveSharedHandles(ctx); err != nil {
		return err
	}
	guarded := append(h.file.listHandles(holder.isWriterOf), h.listSavedByUnlock(weakened)...)
	var closed []*Handle
	for _, sequence := range weakened {
		closed = append(closed, h.client.listPendingCloses(sequence)...)
	}
	h.file.mutex.Lock()
	killed := holder.killedCloser
	if holder.isReleasing { // The program has gone on since its close, and its later writes may be unfinished.
		guarded = slices.DeleteFunc(guarded, func(other *Handle) bool { return !slices.Contains(holder.guardedAtClose, other) })
	}
	h.file.mutex.Unlock()
	for index, other := range slices.Concat(guarded, closed) {
		other.file.mutex.Lock()
		hasChanges := (len(other.writers) > 0 && !other.isRewrittenBySurvivor(killed) || other.isClosing()) && scope.includes(other)
		other.file.mutex.Unlock()
		if other == h || !hasChanges {
			continue
		}
		saveErr := other.saveChanges(ctx)
		if isOutcomeUnknown(saveErr) {
			return saveErr
		}
		other.followDeferredMerge(ctx)
		if index < len(guarded) { // A closed handle can belong to an unrelated process.
			err = cmp.Or(err, saveErr)
		}
	}
	return err
}

// unlockRange saves and then unlocks. While a save's outcome is unknown the lock stays.
func (h *Handle) unlockRange(ctx context.Context, lock model.Lock) error {
	return h.saveAndUnlock(ctx, lock, nil)
}

// saveAndUnlock is unlockRange that saves only the handles that scope includes.
func (h *Handle) saveAndUnlock(ctx context.Context, lock model.Lock, scope unsavedChanges) error {
	file := h.file
	file.mutex.Lock()
	holder := file.findHolder(Owner(lock.Owner), lock.Flock)
	if holder == nil {
		file.mutex.Unlock()
		return nil
	}
	turn := file.addTurn(holder, lock)
	file.mutex.Unlock()
	defer turn.end()
	_, err := turn.acquire(ctx)
	if err != nil {
		return err
	}
	file.mutex.Lock()
	for holder.finalUnlock != nil {
		unlocked := holder.finalUnlock
		file.mutex.Unlock()
		err = awaitDeferredClose(ctx, unlocked)
		if err != nil {
			return err
		}
		file.mutex.Lock()
	}
	weakened := holder.listWeakened(lock)
	if !holder.isUncertain && len(weakened) == 0 || holder.lease.isFenced() {
		file.mutex.Unlock()
		return nil
	}
	request := &protocol.LockRequest{File: file.Ref, Lock: lock, GrantedWaiterID: holder.grantedWaiterID}
	holder.pendingLocks = append(holder.pendingLocks, lock)
	needsSave := !h.isRewrittenBySurvivor(holder.killedCloser)
	file.mutex.Unlock()
	defer h.client.holdBases(ctx, file)
	defer h.endUnlock(holder, lock)
	defer h.followDeferredMerge(ctx)
	guardedErr := h.saveGuardedHandles(ctx, holder, weakened, scope)
	if isOutcomeUnknown(guardedErr) {
		return guardedErr
	}
	h.operation.Lock()
	isUnlocked, saveErr := false, error(nil)
	file.mutex.Lock()
	needsSave = needsSave && scope.includes(h)
	file.mutex.Unlock()
	if needsSave {
		isUnlocked, saveErr = h.publishDraft(ctx, request)
		saveErr = omitCleanTimeout(saveErr)
	}
	h.operation.Unlock()
	var unlockErr error
	if !isUnlocked && !isOutcomeUnknown(saveErr) {
		if request.File = h.GetFileRef(); h.beginFinalUnlock(holder, request) {
			return cmp.Or(h.sendFinalUnlock(ctx, holder, request), saveErr, guardedErr)
		}
		_, unlockErr = mutate(ctx, h.client, holder.lease, mountrpc.SetLock, request, &request.ID)
		isUnlocked = unlockErr == nil
	}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if mayBeUnlocked := isOutcomeUnknown(unlockErr); isUnlocked || mayBeUnlocked {
		holder.setRange(lock, nil, &h.client.guards)
		holder.isUncertain = mayBeUnlocked || holder.isUncertain && (lock.Start > 0 || lock.End < model.LockEnd)
	}
	return cmp.Or(unlockErr, saveErr, guardedErr)
}

// beginFinalUnlock ends the locks of holder on this host if unlock can be final, and reports whether it did.
func (h *Handle) beginFinalUnlock(holder *lockHolder, unlock *protocol.LockRequest) bool {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	if !unlock.Lock.IsEntire(model.LockNone) || len(holder.pendingLocks) > 1 || holder.blockCount > 0 || holder.isUncertain {
		return false
	}
	if planned := holder.handover; planned != nil {
		h.client.passLock(planned)
		unlock.Handover = &planned.plan
	}
	holder.setRange(unlock.Lock, nil, &h.client.guards)
	holder.blockRequests()
	unlock.IsFinal, unlock.GrantedWaiterID = true, holder.grantedWaiterID
	return true
}

// sendFinalUnlock continues in the background after a timeout, because another host may already have the lock.
func (h *Handle) sendFinalUnlock(ctx context.Context, holder *lockHolder, unlock *protocol.LockRequest) error {
	send := func(ctx context.Context) error {
		_, err := mutate(ctx, h.client, holder.lease, mountrpc.SetLock, unlock, &unlock.ID)
		return err
	}
	finish := func() { h.file.unblockRequests(holder) }
	err := send(ctx)
	if isOutcomeUnknown(err) {
		h.client.startDeferredClose(&deferredClose{file: unlock.File}, send, finish)
	} else {
		finish()
	}
	return err
}

// blockRequests makes the owner's lock requests wait until unblockRequests. It requires file.mutex.
func (l *lockHolder) blockRequests() {
	if l.blockCount++; l.blockCount == 1 {
		l.finalUnlock = make(chan struct{})
	}
}

func (f *file) unblockRequests(holder *lockHolder) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if holder.blockCount--; holder.blockCount == 0 {
		close(holder.finalUnlock)
		holder.finalUnlock = nil
	}
	f.dropIdleHolders()
}

func (h *Handle) endUnlock(holder *lockHolder, unlock model.Lock) {
	h.file.mutex.Lock()
	holder.removePendingLock(unlock)
	h.file.mutex.Unlock()
	h.undoFailedRequests(holder)
}
