package client

import "duplexfs.dev/duplexfs/internal/platform/status"

var errEditLost = status.Errorf(status.DataLoss,
	"another handle saved the file first, so an edit in place through this handle became a conflict copy")

// checkLostEdit returns errEditLost if h filestate.Handle.HasLostEdit.
func (h *Handle) checkLostEdit() error {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	if h.state.HasLostEdit() {
		return errEditLost
	}
	return nil
}
