package clock

import (
	"context"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A timer of the Go runtime wakes an idle process about ten times: the poller rounds its timeout to milliseconds, and
// the monitor thread polls from the expiry until the timer has run. See journal/decisions/mount-cpu.md.

// RemoveTimer is timer.Stop that also spares the process the wake-up, if timer is its earliest.
func RemoveTimer(timer *time.Timer) (wasActive bool) {
	wasActive = timer.Stop()
	time.AfterFunc(time.Hour, func() {}).Stop() // The runtime discards stopped timers when it adds one.
	return wasActive
}

// Repeat calls run once per interval, until run returns false or ctx ends. Each call costs one wake-up.
func Repeat(ctx context.Context, interval time.Duration, run func() (continues bool)) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil { // The process has no free descriptor.
		for continues := true; continues; {
			continues = Sleep(ctx, interval) == nil && run()
		}
		return
	}
	file, period := os.NewFile(uintptr(descriptor), "timer"), unix.NsecToTimespec(int64(interval))
	defer file.Close()
	defer context.AfterFunc(ctx, func() { _ = file.SetReadDeadline(time.Now()) })()
	// These calls fail only for invalid arguments, and Read also when ctx ends.
	_ = unix.TimerfdSettime(descriptor, 0, &unix.ItimerSpec{Value: period, Interval: period}, nil)
	conn, _ := file.SyscallConn()
	_ = conn.Read(func(descriptor uintptr) (isFinished bool) {
		var expiryCount uint64
		_, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&expiryCount)),
			unsafe.Sizeof(expiryCount))
		return ctx.Err() != nil || errno == 0 && !run()
	})
}
