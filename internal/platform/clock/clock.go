// Package clock owns the clock on which leases are measured, and cancellable sleep.
package clock

import (
	"context"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Go reads the wall clock and the monotonic clock without a system call, but not the time since boot. That differs from
// the monotonic clock by the time in suspension, which also advances the wall clock. So the difference is measured
// again only after the wall clock has jumped.

const (
	// maxSkewChange bounds the suspension that Now can miss.
	maxSkewChange = 100 * time.Microsecond
	// measurementCount is high enough that the thread is not preempted in each.
	measurementCount = 3
)

var (
	// Both count from startTime on the monotonic clock. bootOffset never decreases, and never exceeds its true value.
	bootOffset, wallSkew atomic.Int64

	startTime = time.Now()
)

func init() { measureBootOffset() }

// Now returns the time since boot. Unlike Go's monotonic clock it counts suspension, and unlike
// the wall clock it never jumps.
func Now() time.Duration {
	now := time.Now()
	elapsed := now.Sub(startTime)
	if elapsed < 0 { // Only the fake time of testing/synctest precedes the start.
		return readBootTime()
	}
	skew := now.UnixNano() - int64(elapsed)
	if time.Duration(skew-wallSkew.Load()).Abs() > maxSkewChange {
		measureBootOffset()
		wallSkew.Store(skew)
		elapsed = time.Since(startTime)
	}
	return elapsed + time.Duration(bootOffset.Load())
}

func measureBootOffset() {
	for range measurementCount {
		bootTime := readBootTime()
		offset := int64(bootTime - time.Since(startTime))
		for known := bootOffset.Load(); offset > known && !bootOffset.CompareAndSwap(known, offset); {
			known = bootOffset.Load()
		}
	}
}

// readBootTime bypasses the scheduler, whose monitor thread an ordinary system call would wake.
func readBootTime() time.Duration {
	var now unix.Timespec
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0)
	if errno != 0 {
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
