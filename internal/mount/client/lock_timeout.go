package client

import (
	"errors"
	"slices"

	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// The failure of a handle whose process had a call time out, without and with unsaved changes.
var (
	errCleanHolderTimedOut = status.Errorf(status.DataLoss, "a call of the process timed out while it held a lock")
	errDirtyHolderTimedOut = status.Errorf(status.DataLoss, "a call of the process timed out before a locked save")
)

// omitCleanTimeout lets an unlock succeed that has nothing to save. SQLite omits its remaining unlocks after an error.
func omitCleanTimeout(err error) error {
	if errors.Is(err, errCleanHolderTimedOut) {
		return nil
	}
	return err
}

// FailLockedHandles follows a call of thread that has timed out. A program can take that error for an answer, as
// SQLite does for the stat of its journal, so it must not go on using the files that it has locked.
func (c *Client) FailLockedHandles(thread process.Thread) {
	caller := thread.GetProcess()
	if caller == 0 {
		return
	}
	inherited := c.listInheritedHandles(thread)
	isHeld := func(h *Handle) bool { return h.opener == caller || slices.Contains(inherited, h) }
	c.listHandles(func(h *Handle) bool {
		isLocked := slices.ContainsFunc(h.file.holders, func(holder *lockHolder) bool {
			isOwn := holder.process == caller || holder.handle.opener == caller ||
				// A child inherits no POSIX lock. One that has outlived its process is an OFD lock.
				isHeld(holder.handle) && (holder.isFlock || holder.process.GetProcess() == 0)
			// A POSIX lock covers every descriptor of its process.
			isCovered := holder.handle == h || !holder.isFlock && isHeld(h)
			return isOwn && isCovered && len(holder.ranges) > 0 && !holder.isReleasing && !holder.isUnlocking
		})
		if isLocked && h.mayHaveUnsavedChanges() {
			h.state.Fail(errDirtyHolderTimedOut)
		} else if isLocked {
			h.state.Fail(errCleanHolderTimedOut)
		}
		return false
	})
}

// listInheritedHandles returns the handles of locked files that another process has opened, and of which the process
// of thread has a descriptor.
func (c *Client) listInheritedHandles(thread process.Thread) (inherited []*Handle) {
	caller, frontEnd := thread.GetProcess(), c.frontEnd.Load()
	if frontEnd == nil {
		return nil
	}
	ancestry, isInspected := thread.ListAncestry(), map[*file]bool{}
	for _, h := range c.listHandles(func(h *Handle) bool { return len(h.file.holders) > 0 && h.opener != caller }) {
		isDescendant := slices.Contains(ancestry, h.opener) || caller.IsMarkedBy(h.opener)
		if (isDescendant || h.opener.GetProcess() == 0) && !isInspected[h.file] {
			handles, _ := (*frontEnd).ListHandles(thread, h.GetFileRef().Inode)
			inherited, isInspected[h.file] = append(inherited, handles...), true
		}
	}
	return inherited
}
