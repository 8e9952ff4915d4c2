// Package clock owns the clock on which leases are measured, and cancellable sleep.
package clock

import (
	"context"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Now returns the time since boot. Unlike Go's monotonic clock it counts suspension, and unlike
// the wall clock it never jumps.
func Now() time.Duration {
	var now unix.Timespec
	// An ordinary system call would wake the scheduler's monitor thread; see journal/rpc.md.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0); errno != 0 {
		panic("clock_gettime(CLOCK_BOOTTIME): " + errno.Error())
	}
	return time.Duration(now.Nano())
}

// Sleep waits for duration. It returns the error of ctx if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
