package http1

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// These system calls never block, so they bypass the scheduler, which would wake its monitor thread.

func pollEvents(epoll int, events []unix.EpollEvent) int {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll),
		uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}

func receiveBytes(descriptor int, buffer []byte) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(descriptor),
		uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	return int(count), errno
}

func sendBytes(descriptor int, first, second []byte) (int, unix.Errno) {
	vectors := [2]unix.Iovec{{Base: unsafe.SliceData(first)}, {Base: unsafe.SliceData(second)}}
	vectors[0].SetLen(len(first))
	vectors[1].SetLen(len(second))
	message := unix.Msghdr{Iov: &vectors[0], Iovlen: 2}
	count, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(descriptor),
		uintptr(unsafe.Pointer(&message)), unix.MSG_NOSIGNAL)
	return int(count), errno
}
