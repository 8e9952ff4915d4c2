package client

import (
	"errors"

	"duplexfs.dev/duplexfs/internal/api/model"
)

var errNameSeparated = errors.New("an object write or delete has separated a hard link, and the name that this descriptor opened no longer has its file: open it again")

// checkSeparation returns the error of a lock that was granted at stat, and would exclude no user of the name
// that h opened. The caller undoes the grant. See journal/locked-hard-link.md.
func (h *Handle) checkSeparation(stat *model.Stat) error {
	if stat.SeparationCount <= h.separationCount.Load() {
		return nil
	}
	current, err := h.client.LookupName(h.openLocation)
	if isGone(err) || err == nil && current.Inode != stat.Inode {
		return errNameSeparated
	}
	if err == nil {
		h.separationCount.Store(stat.SeparationCount)
	}
	return err
}
