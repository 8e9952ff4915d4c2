package client

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// The expiry of a lease has three effects; see journal/lease-expiry.md.
//
//   - If the host held a lock, the handles of that lease stay with it, and fail.
//   - Otherwise they continue under its successor, and their never-saved files are resumed.
//   - The processes behind a lost lock or a lost O_EXCL name can change nothing until its handle closes.

var (
	errFenced   = status.Errorf(status.Fenced, "the host's lease expired while it held a lock and the handle was open")
	errLockLost = status.Errorf(status.Fenced, "the process or an ancestor lost a lock or an O_EXCL name, and has not closed its handle")
)

// lostLock is a lock, or the name of a never-saved O_EXCL file, that was held when its lease expired.
type lostLock struct {
	handle *Handle
	// holder is nil for a name.
	holder       *lockHolder
	family       process.Family
	registration process.Registration
}

// getActive returns the lease that the handles of l use now.
func (l *lease) getActive() *lease {
	for next := l.successor.Load(); next != nil && !l.heldLock.Load(); next = l.successor.Load() {
		l = next
	}
	return l
}

// canRetry reports whether err only says that l has expired, and the request may be made under its successor.
func (l *lease) canRetry(err error) bool {
	return status.Is(err, status.Fenced) && l.isFenced() && !l.heldLock.Load()
}

// isOrPrecedes reports whether epoch is that of l or of a later lease of this host.
func (l *lease) isOrPrecedes(epoch model.LeaseEpoch) bool {
	for l != nil && l.epoch != epoch {
		l = l.successor.Load()
	}
	return l != nil
}

// noteFencing ends held if err says that it has expired.
func (c *Client) noteFencing(held *lease, err error) {
	if !status.Is(err, status.Fenced) || errors.Is(err, errLockLost) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if held.isExpired.Swap(true) {
		return
	}
	if held.isFenced() {
		for _, file := range c.files {
			c.recordLosses(file, held)
		}
	}
	fenceCounter.Inc()
	slog.Warn("the lease expired", "audit", true, "epoch", held.epoch, "held_lock", held.heldLock.Load())
	c.requestRenewal()
}

// recordLosses requires c.mutex.
func (c *Client) recordLosses(file *file, expired *lease) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	addLoss := func(handle *Handle, holder *lockHolder, locker process.Thread) {
		family := handle.getFamily(locker)
		c.lostLocks = append(c.lostLocks, lostLock{handle, holder, family, c.lockRegistry.Add(family, true)})
	}
	for _, holder := range file.holders {
		if holder.lease != expired || len(holder.ranges) == 0 {
			continue
		}
		expired.heldLock.Store(true)
		if !holder.isReleasing {
			addLoss(holder.handle, holder, holder.process)
			holder.handle.lostLease = expired
			holder.handle.notifyChange()
		}
		holder.setRegistered(false)
	}
	file.holders = slices.DeleteFunc(file.holders, func(holder *lockHolder) bool { return holder.lease.isFenced() })
	if creator := file.exclusiveCreator; creator != nil {
		file.exclusiveCreator = nil
		if creator.state.Fail(errLockLost); creator.referenceCount > 0 {
			addLoss(creator, nil, 0)
		}
		creator.setRegistered(false)
	}
}

// recordCreation completes the open of a new file. It fails if the file has already lost its exclusive name.
func (h *Handle) recordCreation(isExclusive bool) error {
	if isExclusive {
		h.opener.MarkTree()
	}
	h.file.mutex.Lock()
	h.state.MarkCreated()
	isExpired := h.writeLease.isFenced()
	if isExclusive && isExpired {
		h.state.Fail(errLockLost)
	} else if isExclusive {
		h.file.exclusiveCreator = h
		h.file.updateRegistry()
	}
	h.file.mutex.Unlock()
	switch {
	case isExpired && isExclusive:
		h.Release(0)
		return errLockLost
	case isExpired:
		h.resumeFile(h.writeLease)
	}
	return nil
}

// recordRemoval follows an unlink by this host.
func (c *Client) recordRemoval(inode model.InodeID) {
	if file := c.findFile(inode); file != nil {
		file.mutex.Lock()
		defer file.mutex.Unlock()
		file.exclusiveCreator = nil
		file.updateRegistry()
	}
}

func (c *Client) forgetLostLocks(isClosed func(lostLock) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lostLocks = slices.DeleteFunc(c.lostLocks, func(lost lostLock) bool {
		if !isClosed(lost) {
			return false
		}
		c.lockRegistry.Remove(lost.registration)
		return true
	})
}

// checkLostLocks fails if thread acts for the holder of a lost lock, on any mount of the host.
func (c *Client) checkLostLocks(thread process.Thread) error {
	c.mutex.Lock()
	lost := slices.Clone(c.lostLocks)
	c.mutex.Unlock()
	if slices.ContainsFunc(lost, func(lock lostLock) bool { return lock.family.HasMember(thread) }) {
		return errLockLost
	}
	return c.awaitPeerLocks(c.getContext(), thread)
}

// listChangers returns the processes for which a save of h acts.
func (h *Handle) listChangers() (changers []process.Thread) {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	for _, changer := range h.writers {
		changers = append(changers, changer.process)
	}
	if len(changers) == 0 {
		return []process.Thread{h.opener}
	}
	return changers
}

// authorizeSave returns the lease under which request may be sent. It fails if a process that made
// the changes has lost a lock. Only appended bytes, which replace nothing, can then be saved later.
func (h *Handle) authorizeSave(ctx context.Context, request *protocol.SaveRequest) (*lease, error) {
	err := h.checkUsable(ctx)
	held := h.writeLease.getActive()
	if err != nil || !slices.ContainsFunc(h.listChangers(), func(changer process.Thread) bool { return h.client.checkLostLocks(changer) != nil }) {
		return held, err
	}
	h.failFencedSave(request)
	return held, errLockLost
}

// failFencedSave follows the refusal of request with errLockLost.
func (h *Handle) failFencedSave(request *protocol.SaveRequest) {
	if !request.Append {
		h.file.mutex.Lock()
		defer h.file.mutex.Unlock()
		h.state.Fail(errLockLost)
	}
}

// replaceLease acquires the successor of expired.
func (c *Client) replaceLease(ctx context.Context, expired *lease) error {
	// This also waits for noteFencing, so the losses are known before any process obtains the successor.
	neverSaved := c.listHandles(func(handle *Handle) bool {
		return handle.needsFirstSave() && handle.writeLease.getActive() == expired && !expired.heldLock.Load()
	})
	if _, err := c.acquireLease(ctx); err != nil {
		return err
	}
	expired.successor.Store(c.lease.Load())
	c.publishLockDeadline(c.lease.Load())
	for _, handle := range neverSaved {
		handle.resumeFile(expired)
	}
	return nil
}

// needsFirstSave reports whether h has changes of a never-saved file. It requires file.mutex.
func (h *Handle) needsFirstSave() bool { return h.state.NeedsSave() && h.file.IsNeverSaved() }

// resumeFile restores, in the background, the name that h's never-saved file loses with expired.
func (h *Handle) resumeFile(expired *lease) {
	c, request := h.client, &protocol.SaveRequest{File: h.GetFileRef(), Resume: expired.epoch}
	c.startDeferredClose(&deferredClose{file: request.File, isSaving: true}, func(ctx context.Context) error {
		if err := h.checkUsable(ctx); err != nil {
			return err
		}
		_, err := mutate(ctx, c, expired.getActive(), mountrpc.Save, request, &request.ID)
		return err
	}, func() {})
}

// mayStayOpen returns SaveRequest.MayStayOpen for a close by thread. An exclusive name is kept in any
// case, because its creator no longer counts as having lost it.
func (h *Handle) mayStayOpen(thread process.Thread) bool {
	h.file.mutex.Lock()
	isExclusive := h.file.exclusiveCreator != nil
	h.file.mutex.Unlock()
	return !isExclusive && thread.MayKeepOpen(h.inodeNumber)
}
