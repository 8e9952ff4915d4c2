package fusedev

import (
	"errors"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// walkTimeout ends the wait for a directory that the caller of the current request has locked.
const walkTimeout = 2 * time.Second

// WalkPath makes the kernel look up names from the mount's root, which moves its entry of a directory that is
// found under a new name. No notification does that. The kernel refuses while another rename is in progress, so those
// are delayed.
func (d *Device) WalkPath(names []string) {
	path, done := filepath.Join(d.directory, filepath.Join(names...)), make(chan struct{})
	d.renames.changeCloseCount(1)
	defer d.renames.changeCloseCount(-1)
	go func() { // ends once the current request has its reply
		defer close(done)
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		walker := uint32(unix.Gettid())
		d.walkers.Store(walker, nil)
		defer d.walkers.Delete(walker)
		d.ownCallCount.Add(1)
		defer d.ownCallCount.Add(-1)
		for startTime := time.Now(); time.Since(startTime) < walkTimeout; time.Sleep(stallPollInterval) {
			err := unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW|unix.AT_STATX_DONT_SYNC, 0, &unix.Statx_t{})
			if !errors.Is(err, unix.ESTALE) {
				return
			}
		}
	}()
	select {
	case <-done:
	case <-time.After(walkTimeout):
	}
}

func (d *Device) isWalker(thread uint32) bool {
	_, isWalking := d.walkers.Load(thread)
	return isWalking
}
