package client

import (
	"cmp"
	"fmt"

	"duplexfs.dev/duplexfs/internal/mount/process"
)

// No program sees the result of a close at an exit, or of the save after a last close. The next close of
// the handle and the next fsync of the file's other handles report those failures.

// closeFailure describes the closes of a handle since its last change or save.
type closeFailure uint8

const (
	noCloseFailure closeFailure = iota
	unseenCloseFailure
	reportedCloseFailure
)

// recordCloseFailure follows a close by thread that has failed.
func (h *Handle) recordCloseFailure(thread process.Thread) {
	failure := unseenCloseFailure
	if thread.CanReceiveResult() {
		failure = reportedCloseFailure
	}
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	h.closeFailure, h.informedThread = max(h.closeFailure, failure), thread
}

// reportLostChanges follows the last close of h. saveErr is the result of its last save, if it had one.
func (h *Handle) reportLostChanges(saveErr error) {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	if err := cmp.Or(saveErr, h.state.Failure()); err != nil && h.closeFailure != reportedCloseFailure {
		for _, other := range h.file.handles {
			// A writer that was opened after h was fenced does not rely on its changes.
			if other.writeLease == nil || h.writeLease != nil && other.writeLease.getActive() == h.writeLease.getActive() {
				other.siblingFailure = fmt.Errorf("the changes of a closed handle of the file are lost: %w", err)
			}
		}
	}
}

// TakeSiblingFailure returns, once, the error with which another handle of the file has lost its changes after its last close.
func (h *Handle) TakeSiblingFailure() (err error) {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	err, h.siblingFailure = h.siblingFailure, nil
	return err
}
