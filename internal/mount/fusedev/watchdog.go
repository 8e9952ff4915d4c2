package fusedev

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A notification, or a call on the mount's own files, can wait uninterruptibly for a request. If the mount is killed
// meanwhile, that thread keeps the device open, so the request never fails. So does the last thread of a mount that is
// killed with one of its own files open, whose close is a request.
// Only another process can end that. See journal/bugs/killed-during-notification.md.

const (
	watchdogArgument = "--abort-killed-mount"
	// exitFutexDescriptor is the watchdog's descriptor of the memory of an exitFutex.
	exitFutexDescriptor = 3
	// exitTimeout is the time that a killed mount gets to close the device itself.
	exitTimeout = time.Second
)

// StartWatchdog starts a process that aborts the connection of d if this process dies and cannot exit. The
// program must call RunWatchdogIfRequested at its start. stop ends that process.
func (d *Device) StartWatchdog() (stop func(), err error) {
	futexFile, err := createExitFutexFile()
	if err != nil {
		return func() {}, err
	}
	defer futexFile.Close()
	command := exec.Command("/proc/self/exe", watchdogArgument, d.directory,
		strconv.FormatUint(readMountID(unix.AT_FDCWD, d.directory), 10))
	// The open file stays with this connection, whereas the kernel reuses its number.
	if abort, err := os.OpenFile(fmt.Sprintf("/sys/fs/fuse/connections/%d/abort", unix.Minor(d.number)), os.O_WRONLY,
		0); err == nil {
		defer abort.Close()
		command.Stdout = abort
	}
	command.Args[0], command.Dir, command.Env = "duplexfs", "/", []string{"GOMAXPROCS=1"}
	command.ExtraFiles = []*os.File{futexFile}
	// A signal for the mount's process group must not end its watchdog too.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := command.StdinPipe()
	if err != nil {
		return func() {}, err
	}
	started := make(chan error)
	go func() { // ends with the watchdog
		runtime.LockOSThread() // The watchdog observes the exit of this thread, which sends no request.
		err := acquireExitFutex(int(futexFile.Fd()))
		if err == nil {
			err = command.Start()
		}
		started <- err
		if err == nil {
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
	go func() { // The pipe is closed together with the device.
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	}()
	err := awaitOwnerExit(exitFutexDescriptor)
	if err != nil {
		os.Exit(1)
	}
	time.Sleep(exitTimeout)
	_, _ = os.Stdout.WriteString("1") // It is the abort file, or else /dev/null.
	if id, _ := strconv.ParseUint(os.Args[3], 10, 64); id != 0 {
		forceUnmount(os.Args[2], id)
	}
	os.Exit(0)
}

// forceUnmount aborts the connection of the mount on directory, if id is its readMountID. It needs root.
func forceUnmount(directory string, id uint64) {
	root, err := unix.Open(directory, unix.O_PATH, 0)
	if err != nil {
		return
	}
	defer unix.Close(root)
	if readMountID(root, "") == id {
		// It aborts the connection, and then fails with EBUSY.
		_ = unix.Unmount(fmt.Sprintf("/proc/self/fd/%d", root), unix.MNT_FORCE)
	}
}

// readMountID returns an id that the kernel never reuses, or 0 before Linux 6.8. It sends no request.
func readMountID(directory int, path string) uint64 {
	var stat unix.Statx_t
	err := unix.Statx(directory, path, unix.AT_STATX_DONT_SYNC|unix.AT_EMPTY_PATH, unix.STATX_MNT_ID_UNIQUE, &stat)
	if err != nil || stat.Mask&unix.STATX_MNT_ID_UNIQUE == 0 {
		return 0
	}
	return stat.Mnt_id
}
