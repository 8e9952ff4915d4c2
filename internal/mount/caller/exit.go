package caller

import (
	"bytes"
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// The bits of flagsField.
const (
	// forkedFlag is PF_FORKNOEXEC.
	forkedFlag = 0x40
	// signaledFlag is PF_SIGNALED, which a fatal signal sets, and so does the exit call of another thread.
	signaledFlag = 0x400
)

// IsExiting reports whether t exists and has no memory any more. Its requests then return to no program.
func (t Thread) IsExiting() bool { return bytes.HasPrefix(t.readFile("statm"), []byte("0 ")) }

func (t Thread) hasMemory() bool {
	sizes := t.readFile("statm")
	return len(sizes) > 0 && sizes[0] != '0'
}

// IsKilled reports whether t is exiting, and a signal is the cause or the mount may not read the cause.
func (t Thread) IsKilled() bool {
	if !t.IsExiting() {
		return false
	}
	status := unix.WaitStatus(t.readStat().getNumber(exitCodeField))
	return isCausedBySignal(status) || t.hasFatalSignalPending() || !t.mayReadExitStatus()
}

// IsTerminated is IsKilled without its guesses, and without SIGPIPE, by which a pipeline ends in ordinary use.
func (t Thread) IsTerminated() bool {
	if !t.IsExiting() {
		return false
	}
	status := unix.WaitStatus(t.readStat().getNumber(exitCodeField))
	return status.Signaled() && status.Signal() != unix.SIGPIPE
}

// HasFatalSignal is IsKilled that also covers a process whose exit has not begun.
func (t Thread) HasFatalSignal() bool { return t.hasFatalSignalPending() || t.IsKilled() }

// mayReadExitStatus tries a link that has the same access check as the status.
func (t Thread) mayReadExitStatus() bool {
	_, err := os.Readlink(t.getPath("ns/pid"))
	return !errors.Is(err, os.ErrPermission)
}

// isCausedBySignal includes the status with which a runtime such as the JVM exits from its own handler of a
// termination signal.
func isCausedBySignal(status unix.WaitStatus) bool {
	const signalStatusBase = 128
	handled := unix.Signal(status.ExitStatus() - signalStatusBase)
	return status.Signaled() || handled == unix.SIGHUP || handled == unix.SIGINT || handled == unix.SIGTERM
}

// hasFatalSignalPending recognizes a kill of a process whose exit code is not set yet. The kernel leaves such a signal
// pending, unless it dumps core.
func (t Thread) hasFatalSignalPending() bool {
	const harmless = 1<<(unix.SIGCHLD-1) | 1<<(unix.SIGCONT-1) | 1<<(unix.SIGURG-1) | 1<<(unix.SIGWINCH-1)
	status := t.readFile("status")
	deflected := parseMask(status, "SigBlk") | parseMask(status, "SigIgn") | parseMask(status, "SigCgt") | harmless
	pending := parseMask(status, "ShdPnd") &^ deflected
	// A thread has SIGKILL pending from any fatal signal until it next runs.
	hasKill := (pending|parseMask(status, "SigPnd"))&(1<<(unix.SIGKILL-1)) != 0
	return pending != 0 && (hasKill || t.readStat().getNumber(flagsField)&signaledFlag != 0)
}

// IsKilledFork reports whether t is being killed, and can have inherited a mapping: it has not called execve.
func (t Thread) IsKilledFork() bool { return t.IsKilled() && t.GetProcess().isFork() }

func (t Thread) isFork() bool { return t.readStat().getNumber(flagsField)&forkedFlag != 0 }

// ListForks returns the children of the thread t that have not called execve. It can wait for one that does.
func (t Thread) ListForks() []Thread {
	return slices.DeleteFunc(t.listChildren(), func(child Thread) bool { return !child.isFork() })
}

// HasKilledFork reports whether IsKilledFork accepts a child of the thread t that has not finished its exit.
func (t Thread) HasKilledFork() bool {
	return slices.ContainsFunc(t.listChildren(), func(child Thread) bool {
		return child.IsKilledFork() && !child.readStat().hasState("Z")
	})
}

// ExitWatch keeps the exit status of one process readable after its parent has reaped it, from Linux 6.15.
type ExitWatch struct {
	process Thread
	// descriptor is a pidfd, or -1.
	descriptor int
}

// WatchExit starts to watch the process t. The caller must close the result.
func (t Thread) WatchExit() ExitWatch {
	descriptor, _, errno := unix.RawSyscall(unix.SYS_PIDFD_OPEN, uintptr(t), 0, 0) // See PeekCall.
	if errno != 0 {
		return ExitWatch{t, -1}
	}
	return ExitWatch{t, int(descriptor)}
}

// IsKilled is Thread.IsKilled that also covers a process that has been reaped.
func (w ExitWatch) IsKilled() bool { return w.ConfirmKill(w.process.IsKilled()) }

// ConfirmKill is IsKilled after Thread.IsKilled has returned isKilled for the process, which can be reaped at any
// time. Unlike those, it never blocks: a reader of /proc can become the last user of the memory of an exiting process,
// and then waits for the write-back of its mappings.
func (w ExitWatch) ConfirmKill(isKilled bool) bool {
	info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
	if unix.IoctlPidfdInfo(w.descriptor, &info) == nil && info.Mask&unix.PIDFD_INFO_EXIT != 0 {
		return isCausedBySignal(unix.WaitStatus(info.Exit_code))
	}
	return isKilled
}

// HasEnded reports whether the process has finished its exit. It is false if the kernel has no pidfd.
func (w ExitWatch) HasEnded() bool {
	readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(w.descriptor), Events: unix.POLLIN}}, 0)
	return readyCount > 0
}

// Close must be called once.
func (w ExitWatch) Close() { _, _, _ = unix.RawSyscall(unix.SYS_CLOSE, uintptr(w.descriptor), 0, 0) }
