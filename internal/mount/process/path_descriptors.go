package process

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// HasWritableDescriptor is ListDescriptors that only reports whether one of them is open for writing.
func (t Thread) HasWritableDescriptor(inode uint64) bool {
	return t.hasDescriptorFlag(inode, unix.O_WRONLY|unix.O_RDWR)
}

// MayHavePathDescriptor reports whether process has an O_PATH descriptor of a file whose inode number is inode, or cannot be inspected in time.
func MayHavePathDescriptor(process Thread, inode uint64) bool {
	return inspectWithTimeout(func() bool { return process.findLiveThread().hasDescriptorFlag(inode, unix.O_PATH) })
}

func (t Thread) hasDescriptorFlag(inode, flags uint64) bool {
	return slices.ContainsFunc(t.ListDescriptors(inode), func(descriptor int) bool {
		return readField(fmt.Sprintf("/proc/%d/fdinfo/%d", t, descriptor), "flags")&flags != 0
	})
}

// MayBeOpeningPath is false if t has ended, or is known to be outside an open with O_PATH.
func (t Thread) MayBeOpeningPath() bool {
	return inspectWithTimeout(func() bool {
		call, isKnown := t.awaitCall()
		flags, isOpen := t.ReadOpenFlags(call)
		return isOpen && flags&unix.O_PATH != 0 || !isKnown && string(t.readFile("syscall")) == "running\n"
	})
}
