package process

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// RefreshKernelSize makes the kernel request the attributes of the file of one of t's descriptors, and returns the
// size that the kernel has afterwards. It fails if this process may not inspect t.
func (t Thread) RefreshKernelSize(descriptor int) (uint64, error) {
	path := fmt.Sprintf("/proc/%d/fd/%d", t, descriptor)
	var attributes unix.Statx_t
	for _, flags := range [...]int{unix.AT_STATX_FORCE_SYNC, unix.AT_STATX_DONT_SYNC} {
		if err := unix.Statx(unix.AT_FDCWD, path, flags, unix.STATX_SIZE, &attributes); err != nil {
			return 0, err
		}
	}
	return attributes.Size, nil
}

// IsUninterruptible reports whether t sleeps in the kernel as it does for the lock of a page.
func (t Thread) IsUninterruptible() bool { return t != 0 && t.readStatField(stateIndex) == "D" }
