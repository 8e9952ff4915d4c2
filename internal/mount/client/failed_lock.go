package client

import (
	"context"
	"errors"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// SetLock acquires, converts or releases a lock. An unlock or a downgrade saves first, and a grant
// advances h to the newest revision.
//
// Programs neither repeat a failed unlock nor unlock after a failed request, and can keep the file open
// for ever. So after a timeout an unlock continues in the background, and an acquisition is undone.
func (h *Handle) SetLock(lock model.Lock, options LockOptions) error {
	unheld := h.file.listUnheldRanges(lock)
	err := h.changeLock(lock, options)
	switch {
	case !isOutcomeUnknown(err) || errors.Is(err, ErrInterrupted):
	case lock.Mode == model.LockNone:
		h.continueUnlock(lock)
	default:
		h.undoAcquisition(unheld, options.Thread)
	}
	return err
}

// continueUnlock makes later lock requests for the file wait until unlock has applied.
func (h *Handle) continueUnlock(unlock model.Lock) {
	h.client.startDeferredClose(&deferredClose{file: h.GetFileRef()}, func(ctx context.Context) error { return h.unlockRange(ctx, unlock) }, func() {})
}

// listUnheldRanges returns an unlock for each part of lock that its owner does not hold.
func (f *file) listUnheldRanges(lock model.Lock) (unlocks []model.Lock) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	lock.Mode = model.LockNone
	addRange := func(end uint64) {
		if unlock := lock; lock.Start < end {
			unlock.End = end
			unlocks = append(unlocks, unlock)
		}
	}
	if holder := f.findHolder(Owner(lock.Owner), lock.Flock); holder != nil {
		for _, held := range holder.ranges.ListOverlaps(lock.Start, lock.End) {
			addRange(held.Start)
			lock.Start = held.End
		}
	}
	addRange(lock.End)
	return unlocks
}

// undoAcquisition sends unlocks without a save. It keeps what another thread of the owner has obtained or is requesting.
func (h *Handle) undoAcquisition(unlocks []model.Lock, thread process.Thread) {
	isOfOtherThread := func(held model.Range[grantedMode]) bool { return held.Value.grant.thread != thread }
	var holder *lockHolder
	var requests []*protocol.LockRequest
	h.file.mutex.Lock()
	for _, unlock := range unlocks {
		holder = h.file.findHolder(Owner(unlock.Owner), unlock.Flock)
		if holder != nil && holder.requestCount == 0 && !slices.ContainsFunc(holder.ranges.ListOverlaps(unlock.Start, unlock.End), isOfOtherThread) {
			holder.setRange(unlock, nil, &h.client.guards)
			requests = append(requests, &protocol.LockRequest{File: h.file.Ref, Lock: unlock, GrantedWaiterID: holder.grantedWaiterID})
		}
	}
	if len(requests) > 0 {
		holder.blockRequests()
	}
	h.file.mutex.Unlock()
	if len(requests) == 0 {
		return
	}
	h.client.startDeferredClose(&deferredClose{file: requests[0].File}, func(ctx context.Context) error {
		for ; len(requests) > 0; requests = requests[1:] {
			if _, err := mutate(ctx, h.client, holder.lease, mountrpc.SetLock, requests[0], &requests[0].ID); err != nil {
				return err
			}
		}
		return nil
	}, func() { h.file.unblockRequests(holder) })
}
