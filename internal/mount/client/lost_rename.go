package client

import (
	"errors"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// A rename that loses to an object write succeeds, and takes the file's open handles to a conflict copy. Their
// program still takes them for handles of the target. See journal/locked-rename-that-loses.md.

var errRenameLost = errors.New("the rename of this file lost to an object write, so its lock would exclude no user of the target name: open that again")

// recordRenameTarget follows a rename to target that has returned reply.
func (c *Client) recordRenameTarget(target model.Location, reply *protocol.FileReply) {
	file := c.findFile(reply.Snapshot.Stat.Inode)
	if file == nil || reply.Outcome != protocol.OutcomeConflict || reply.Location == target {
		return
	}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	for _, handle := range file.handles {
		handle.lostRenameTarget = &target
	}
}

// checkRenameTarget follows the grant of a lock. It fails unless the file has since taken the name that it had lost, or still has the one that h opened.
func (h *Handle) checkRenameTarget() error {
	h.file.mutex.Lock()
	target := h.lostRenameTarget
	h.file.mutex.Unlock()
	if target == nil {
		return nil
	}
	err := h.checkName(*target, errRenameLost)
	if errors.Is(err, errRenameLost) && h.openLocation.Name != "" { // The rename can have been that of another hard link.
		err = h.checkName(h.openLocation, errRenameLost)
	}
	if err != nil {
		return err
	}
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	if h.lostRenameTarget == target {
		h.lostRenameTarget = nil
	}
	return nil
}
