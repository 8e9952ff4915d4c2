package fusedev

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The constants of linux/futex.h.
const (
	futexWait      = 0
	futexOwnerDied = 1 << 30
	futexWaiters   = 1 << 31
)

// exitFutex is a robust futex in shared memory, which tells another process that its owner thread is exiting. The
// kernel marks it before that thread closes its files, which can block. PR_SET_PDEATHSIG and a pidfd report only
// afterwards. The mark stays, so a process that starts to wait late does not miss it.
type exitFutex struct {
	// head is struct robust_list_head. Its addresses are those of the owner's process.
	head struct{ next, wordOffset, pending uintptr }
	// entry is struct robust_list, and the only member of the circular list.
	entry uintptr
	word  atomic.Uint32
}

func createExitFutexFile() (*os.File, error) {
	descriptor, err := unix.MemfdCreate("duplexfs-exit-futex", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("memfd_create: %w", err)
	}
	err = unix.Ftruncate(descriptor, int64(unsafe.Sizeof(exitFutex{})))
	if err != nil {
		return nil, errors.Join(fmt.Errorf("ftruncate: %w", err), unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), "exit futex"), nil
}

// mapExitFutex maps the file descriptor until this process exits.
func mapExitFutex(descriptor int) (*exitFutex, error) {
	memory, err := unix.Mmap(descriptor, 0, int(unsafe.Sizeof(exitFutex{})), unix.PROT_READ|unix.PROT_WRITE,
		unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("mmap: %w", err)
	}
	return (*exitFutex)(unsafe.Pointer(&memory[0])), nil
}

// acquireExitFutex makes the calling thread the owner of the futex in the file descriptor. It replaces the thread's
// robust list, so the goroutine must stay locked to its thread.
func acquireExitFutex(descriptor int) error {
	futex, err := mapExitFutex(descriptor)
	if err != nil {
		return err
	}
	futex.head.next, futex.entry = uintptr(unsafe.Pointer(&futex.entry)), uintptr(unsafe.Pointer(&futex.head))
	futex.head.wordOffset = unsafe.Offsetof(futex.word) - unsafe.Offsetof(futex.entry)
	futex.word.Store(uint32(unix.Gettid()) | futexWaiters)
	_, _, errno := unix.Syscall(unix.SYS_SET_ROBUST_LIST, uintptr(unsafe.Pointer(&futex.head)),
		unsafe.Sizeof(futex.head), 0)
	if errno != 0 {
		return fmt.Errorf("set_robust_list: %w", errno)
	}
	return nil
}

// awaitOwnerExit returns nil once the owner of the futex in the file descriptor has begun to exit.
func awaitOwnerExit(descriptor int) error {
	futex, err := mapExitFutex(descriptor)
	if err != nil {
		return err
	}
	for word := futex.word.Load(); word&futexOwnerDied == 0; word = futex.word.Load() {
		_, _, errno := unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&futex.word)), futexWait, uintptr(word), 0, 0, 0)
		if errno != 0 && errno != unix.EAGAIN && errno != unix.EINTR {
			return fmt.Errorf("futex: %w", errno)
		}
	}
	return nil
}
