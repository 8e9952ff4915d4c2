package process

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// IsCallingRead reports whether t is known to be in a system call that returns the bytes of a file.
func (t Thread) IsCallingRead() bool {
	switch call, isKnown := t.awaitCall(); call.getNativeNumber() {
	case unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2:
		return isKnown
	}
	return false
}

// GetReadRange returns the bytes that t requests, if it is known to be in a read or pread of a file whose inode number is inode.
func (t Thread) GetReadRange(inode uint64) (start, end uint64, isKnown bool) {
	call, isKnown := t.awaitCall()
	descriptor := int(int32(call[1]))
	if !isKnown || call[0] != unix.SYS_READ && call[0] != unix.SYS_PREAD64 || t.GetInode(descriptor) != inode {
		return 0, 0, false
	}
	if start = call[4]; call[0] == unix.SYS_READ {
		content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/%d", t, descriptor))
		if _, err := fmt.Sscanf(string(content), "pos:%d", &start); err != nil {
			return 0, 0, false
		}
	}
	return start, start + call[3], true
}

// MayHaveOwnDescriptor is false only if the process t is known to have no descriptor of inode.
func (t Thread) MayHaveOwnDescriptor(inode uint64) bool {
	return inspectWithTimeout(func() bool { return t.mayHaveDescriptor(inode, 0) })
}
