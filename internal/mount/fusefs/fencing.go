package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

// recordFencing notes whether err tells the caller of header that d is fenced. It returns err.
func (d *description) recordFencing(header *fuse.InHeader, err error) error {
	if status.Is(err, status.Fenced) {
		d.informedThread.Store(header.Pid)
	}
	return err
}

// filterUnlockError lets an unlock succeed if err only repeats to its caller that d is fenced. Java unlocks before it
// closes a channel, and omits the close after an error, so its process would stay fenced.
func (d *description) filterUnlockError(header *fuse.InHeader, err error) error {
	if status.Is(err, status.Fenced) && d.informedThread.Load() == header.Pid {
		return nil
	}
	return err
}
