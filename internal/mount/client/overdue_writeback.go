package client

import "context"

// The kernel does not repeat a write-back, so one that has timed out is kept. The save checks the lease.

// maxOverdueCount bounds those write-backs, of at most 1 MiB each, for one handle.
const maxOverdueCount = 1024

// overdueWriteBacks holds a handle's write-backs that have timed out. It is guarded by file.mutex.
type overdueWriteBacks struct {
	// count is their number since the last save.
	count int
	// delayed lists those that wait for Handle.unresolved, before whose outcome the draft must not change.
	delayed []func(context.Context) error
	// isInterrupted means that a process that made the delayed stores was killed.
	isInterrupted bool
}

// keepOverdueWriteBack follows the timeout of change. If it is kept and
// not delayed, the caller applies it. It requires h.operation.
func (h *Handle) keepOverdueWriteBack(change func(context.Context) error) (isKept, isDelayed bool) {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	overdue := &h.overdueWriteBacks
	if overdue.count++; overdue.count > maxOverdueCount || h.state.Failure() != nil {
		return false, false
	}
	if h.unresolved != nil {
		overdue.delayed = append(overdue.delayed, change)
	}
	return true, h.unresolved != nil
}

// applyDelayedWriteBacks requires h.operation, and that h has no unresolved save.
func (h *Handle) applyDelayedWriteBacks(ctx context.Context) {
	h.file.mutex.Lock()
	delayed := h.overdueWriteBacks.delayed
	h.file.mutex.Unlock()
	if len(delayed) == 0 {
		return
	}
	h.recordWriter(0, writer{process: h.opener}, gap{length: 1})
	var err error
	for ; err == nil && len(delayed) > 0; delayed = delayed[1:] {
		err = delayed[0](ctx)
	}
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	if h.recordFailure(err); h.overdueWriteBacks.isInterrupted {
		h.state.Interrupt()
	}
	h.overdueWriteBacks, h.hasMappedStores = overdueWriteBacks{}, true
	h.showChanges()
}

// awaitDelayedWriteBacks makes the delayed write-backs part of what h reads.
func (h *Handle) awaitDelayedWriteBacks(ctx context.Context) error {
	h.file.mutex.Lock()
	isDelayed := len(h.overdueWriteBacks.delayed) > 0
	h.file.mutex.Unlock()
	if !isDelayed {
		return nil
	}
	h.operation.Lock()
	defer h.operation.Unlock()
	return h.prepareOperation(ctx)
}
