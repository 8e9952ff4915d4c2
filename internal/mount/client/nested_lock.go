package client

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// isNestedRequest reports whether another owner holds a lock on h's file that is unlikely to end before the request
// of thread does: that of thread itself, or of an ancestor of its process. Other threads of its process do not
// count, because their overlapping locks would starve the queue.
func (h *Handle) isNestedRequest(lock model.Lock, thread process.Thread) bool {
	var lockers, openers []process.Thread
	h.file.mutex.Lock()
	for _, holder := range h.file.holders {
		if holder.isFlock != lock.Flock || holder.owner == Owner(lock.Owner) || len(holder.ranges) == 0 || holder.isReleasing {
			continue
		}
		if holder.isFlock && holder.hasExclusiveLock() { // It conflicts with every request.
			continue
		}
		for _, held := range holder.ranges {
			lockers = append(lockers, held.Value.grant.thread)
		}
		if holder.handle.opener != holder.process { // A shell passes its descriptor to flock(1).
			openers = append(openers, holder.handle.opener)
		}
	}
	h.file.mutex.Unlock()
	if len(lockers) == 0 {
		return false
	}
	slices.Sort(lockers)
	ancestry := thread.ListAncestry()
	return slices.ContainsFunc(openers, func(opener process.Thread) bool { return slices.Contains(ancestry, opener) }) ||
		slices.ContainsFunc(slices.Compact(lockers), func(locker process.Thread) bool {
			return locker == thread || slices.Index(ancestry, locker.GetProcess()) > 0
		})
}

// passQueue repeats the queued request without blocking. If no holder conflicts, its owner becomes a holder, so the gateway also grants the queued one.
func (c *Client) passQueue(held *lease, request protocol.LockRequest) {
	if conflict, err := call(c.getContext(), c, mountrpc.TestLock, &request); err == nil && conflict.Mode == model.LockNone {
		request.WaiterID, request.HandoverAddress = 0, ""
		_, _ = mutate(c.getContext(), c, held, mountrpc.SetLock, &request, &request.ID) // The next wait reports the grant or the error.
	}
}
