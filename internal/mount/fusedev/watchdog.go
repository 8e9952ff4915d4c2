package fusedev

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A notification, or a call on the mount's own files, can wait uninterruptibly for a request. If the mount is killed meanwhile,
// that thread keeps the device open, so the request never fails.
// Only another process can end that. See journal/killed-during-notification.md.

const (
	watchdogArgument = "--abort-killed-mount"
	// deathSignal is a real-time signal, because operators send SIGUSR1 and SIGHUP to processes by name.
	deathSignal = syscall.Signal(60)
	// exitTimeout is the time that a killed mount gets to close the device itself.
	exitTimeout = time.Second
)

// StartWatchdog starts a process that aborts the connection of d if this process dies and cannot exit. The
// program must call RunWatchdogIfRequested at its start. stop ends that process.
func (d *Device) StartWatchdog() (stop func(), err error) {
	command := exec.Command("/proc/self/exe", watchdogArgument, d.directory, strconv.FormatUint(d.number, 10))
	command.Args[0], command.Dir, command.Env = "duplexfs", "/", []string{"GOMAXPROCS=1"}
	// A signal for the mount's process group must not end its watchdog too.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: deathSignal}
	input, err := command.StdinPipe()
	if err != nil {
		return func() {}, err
	}
	started := make(chan error)
	go func() { // ends with the watchdog
		runtime.LockOSThread() // Pdeathsig follows the end of this thread, which sends no notification.
		defer runtime.UnlockOSThread()
		err := command.Start()
		if started <- err; err == nil {
			_ = command.Wait()
		}
	}()
	return func() { _ = input.Close() }, <-started
}

// RunWatchdogIfRequested does not return if StartWatchdog has started this process.
func RunWatchdogIfRequested() {
	if len(os.Args) != 4 || os.Args[1] != watchdogArgument {
		return
	}
	killed := make(chan os.Signal, 1)
	signal.Notify(killed, deathSignal)
	go func() { // The pipe is closed together with the device.
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	}()
	<-killed
	time.Sleep(exitTimeout)
	if number, err := strconv.ParseUint(os.Args[3], 10, 64); err != nil || abortConnection(os.Args[2], number) != nil {
		os.Exit(1)
	}
	os.Exit(0)
}

// abortConnection fails all requests of the mount whose st_dev is number. A user other than root needs the fusectl file system.
func abortConnection(directory string, number uint64) error {
	if number == 0 {
		return errors.New("the device number is unknown")
	}
	err := os.WriteFile(fmt.Sprintf("/sys/fs/fuse/connections/%d/abort", unix.Minor(number)), []byte("1"), 0)
	if err != nil && readDeviceNumber(directory) == number {
		return unix.Unmount(directory, unix.MNT_FORCE) // It aborts the connection even if it fails with EBUSY.
	}
	return err
}
