package process

import (
	"os"

	"golang.org/x/sys/unix"
)

// ExitWatch follows one process until it is closed.
type ExitWatch struct {
	watched Thread
	file    *os.File
}

// WatchExit returns nil if the process t has ended, or before Linux 5.10.
func (t Thread) WatchExit() *ExitWatch {
	descriptor, err := unix.PidfdOpen(int(t), unix.PIDFD_NONBLOCK)
	if err != nil {
		return nil
	}
	return &ExitWatch{watched: t, file: os.NewFile(uintptr(descriptor), "pidfd")}
}

// AwaitExit returns false if w is closed first.
func (w *ExitWatch) AwaitExit() bool {
	conn, err := w.file.SyscallConn()
	return err == nil && conn.Read(func(descriptor uintptr) bool {
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
		for err == unix.EINTR {
			readyCount, err = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
		}
		return readyCount > 0
	}) == nil
}

// IsKilled is Thread.IsKilled that, from Linux 6.15, also covers a process that its parent has reaped.
func (w *ExitWatch) IsKilled() bool {
	isKilled := w.watched.IsKilled()
	if status, isReaped := w.readReapedStatus(); isReaped {
		return isCausedBySignal(status)
	}
	return isKilled
}

// readReapedStatus needs Linux 6.15, and no permission.
func (w *ExitWatch) readReapedStatus() (status unix.WaitStatus, isReaped bool) {
	info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
	if conn, err := w.file.SyscallConn(); err == nil {
		_ = conn.Control(func(descriptor uintptr) {
			isReaped = unix.IoctlPidfdInfo(int(descriptor), &info) == nil && info.Mask&unix.PIDFD_INFO_EXIT != 0
		})
	}
	return unix.WaitStatus(info.Exit_code), isReaped
}

// Close may be called more than once.
func (w *ExitWatch) Close() {
	_ = w.file.Close()
}

// ListForksWithMapping returns the processes that can have inherited a mapping of a file whose inode number is inode.
func ListForksWithMapping(inode uint64) (forks []Thread) {
	for _, candidate := range listProcesses() {
		if candidate.isForkWithoutExec() && candidate.HasMapping(inode) {
			forks = append(forks, candidate)
		}
	}
	return forks
}
