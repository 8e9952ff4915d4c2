package process

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// nativeNumberByI386 holds the calls on a descriptor that the mount inspects. /proc/TID/syscall does not name
// the ABI, but no amd64 call with one of these numbers sends the same FUSE request as the i386 call.
var nativeNumberByI386 = map[uint64]uint64{
	3: unix.SYS_READ, 145: unix.SYS_READV, 180: unix.SYS_PREAD64, 333: unix.SYS_PREADV, 378: unix.SYS_PREADV2,
	4: unix.SYS_WRITE, 146: unix.SYS_WRITEV, 181: unix.SYS_PWRITE64, 334: unix.SYS_PWRITEV, 379: unix.SYS_PWRITEV2,
	108: unix.SYS_FSTAT, 197: unix.SYS_FSTAT, 300: unix.SYS_NEWFSTATAT, 383: unix.SYS_STATX,
}

// convertToNative returns the native form of c, and the size of a pointer in the caller's memory.
func (c Call) convertToNative() (native Call, pointerBytes int) {
	number, isI386 := nativeNumberByI386[c[0]]
	if !isI386 || runtime.GOARCH != "amd64" {
		return c, 8
	}
	for index := range c {
		c[index] = uint64(uint32(c[index]))
	}
	c[0] = number
	return c, 4
}

func (c Call) getNativeNumber() uint64 {
	native, _ := c.convertToNative()
	return native[0]
}
