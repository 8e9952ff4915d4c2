package client

import (
	"errors"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/filestate"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// A rename or a link shows that its caller has finished the file. It shows nothing about other writers.

// ErrNeverSaved is the result of a link to a file that another process has created and not saved yet.
var ErrNeverSaved = errors.New("the file cannot get another name before its first save")

// saveBeforeLink saves what the process of thread has written to inode, or its creation of that file.
func (c *Client) saveBeforeLink(thread process.Thread, inode model.InodeID) error {
	file, caller := c.findFile(inode), thread.GetProcess()
	if file == nil {
		return nil
	}
	isCallers := func(h *Handle) bool { return h.hasWritesOf(caller) || h.isCreationOf(caller) }
	for _, changed := range file.listHandles(isCallers) {
		err := changed.SaveAs(thread)
		if err != nil {
			return err
		}
	}
	return nil
}

// saveBeforeRename saves what the process of thread has written to the source of request. It also saves that process's
// creation of the source if that replaces a file, because the target would otherwise have no object.
func (c *Client) saveBeforeRename(thread process.Thread, request *protocol.RenameRequest) error {
	caller := thread.GetProcess()
	for _, changed := range c.listHandles(func(h *Handle) bool {
		mayBeLink := h.file.Newest.ExtraLinkCount > 0 && h.file.Ref.Location.Directory == request.Source.Directory
		isSource := (h.file.Ref.Location == request.Source || mayBeLink) && !h.file.IsUnlinked
		return isSource && request.Source != request.Target && (h.hasWritesOf(caller) || h.isCreationOf(caller))
	}) {
		needsSave, err := c.isSavedByRename(changed, caller, request)
		if needsSave {
			err = changed.SaveAs(thread)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) isSavedByRename(
	changed *Handle, caller process.Thread, request *protocol.RenameRequest,
) (bool, error) {
	changed.file.mutex.Lock()
	hasWrites := changed.hasWritesOf(caller)
	changed.file.mutex.Unlock()
	if !hasWrites && request.NoReplace {
		return false, nil
	}
	if !hasWrites {
		_, err := c.LookupName(request.Target)
		if isGone(err) {
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	current, err := c.LookupName(request.Source) // Another file can have taken the name.
	return err == nil && current.Inode == changed.GetFileRef().Inode, err
}

// hasWritesOf reports whether h has unsaved changes of the process caller, other than a truncation to 0. The opens of
// a shared handle count as one writer. It requires file.mutex.
func (h *Handle) hasWritesOf(caller process.Thread) bool {
	hasContent := h.state.Phase() > filestate.Durable || h.state.Size() > 0
	return h.state.NeedsSave() && hasContent && (h.IsShared() || h.isChangedBy(writer{caller, noOwner}))
}

// isCreationOf reports whether h has the creation of a never-saved file by the process caller, and no written bytes.
// It requires file.mutex.
func (h *Handle) isCreationOf(caller process.Thread) bool {
	return h.needsFirstSave() && !h.state.HasWrites() && (h.IsShared() || h.opener == caller)
}
