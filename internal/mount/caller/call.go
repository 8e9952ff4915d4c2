package caller

import (
	"bytes"
	"encoding/binary"
	"os"
	"runtime"
	"strconv"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A caller needs a moment to block after it has sent its request.
	blockPollInterval = 100 * time.Microsecond
	maxBlockPollCount = 1000
	// callLineBytes holds a line of /proc/TID/syscall.
	callLineBytes = 192
	// pathPartBytes holds most paths.
	pathPartBytes = 512
)

// Only amd64 has these calls.
const (
	legacyOpen     = 2
	legacyStat     = 4
	legacyLstat    = 6
	legacyAccess   = 21
	legacyRename   = 82
	legacyMkdir    = 83
	legacyRmdir    = 84
	legacyCreat    = 85
	legacyLink     = 86
	legacyUnlink   = 87
	legacySymlink  = 88
	legacyReadlink = 89
	legacyChmod    = 90
	legacyChown    = 92
	legacyMknod    = 133
)

// mayTrace is false if Yama would refuse, and log, each inspection by a mount that is not root.
var mayTrace = func() bool {
	scope, _ := os.ReadFile("/proc/sys/kernel/yama/ptrace_scope")
	return unix.Geteuid() == 0 || len(scope) == 0 || bytes.HasPrefix(scope, []byte("0"))
}()

// Call is the system call in which a thread is blocked. The zero value is an unknown call.
type Call struct {
	thread    Thread
	number    uint64
	arguments [6]uint64
}

// IsKnown is false if the mount may not trace the thread, or if that was not blocked.
func (c *Call) IsKnown() bool { return c.thread != 0 }

// PeekCall returns the call of t without waiting for t to block. t must be waiting for a lookup. execve holds no
// lock then, so no step blocks, and each can bypass the scheduler, which would wake its monitor thread.
func (t Thread) PeekCall() Call {
	var line [callLineBytes]byte
	if t == 0 || !mayTrace {
		return Call{}
	}
	t.peekCallLine(line[:])
	if isRunningLine(line[:]) { // This thread has preempted t.
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		t.peekCallLine(line[:])
	}
	return t.parseCall(line[:])
}

// ReadCall returns the call of t once t has blocked. It can wait for an execve of t.
func (t Thread) ReadCall() Call {
	for pollCount := 0; t != 0 && mayTrace && pollCount < maxBlockPollCount; pollCount++ {
		if line := t.readFile("syscall"); !isRunningLine(line) {
			return t.parseCall(line)
		}
		time.Sleep(blockPollInterval)
	}
	return Call{}
}

func isRunningLine(line []byte) bool { return bytes.HasPrefix(line, []byte("running")) }

func (t Thread) parseCall(line []byte) Call {
	var values [7]uint64
	for index := range values {
		field, rest, _ := bytes.Cut(line, []byte(" "))
		value, err := strconv.ParseUint(string(field), 0, 64)
		if err != nil {
			return Call{}
		}
		values[index], line = value, rest
	}
	return Call{thread: t, number: values[0], arguments: [6]uint64(values[1:])}
}

// callFiles is a direct-mapped cache of open /proc/TID/syscall files. An entry is 0, or a thread id
// above a descriptor. A reader takes the entry out while it uses the descriptor.
var callFiles [509]atomic.Uint64

// peekCallLine leaves line unchanged if t has ended or may not be traced.
func (t Thread) peekCallLine(line []byte) {
	slot := &callFiles[int(t)%len(callFiles)]
	readEntry := func(entry uint64) bool {
		// The read fails if the id now belongs to another thread.
		isRead := Thread(entry>>32) == t && readRaw(uint32(entry), line)
		if isRead {
			entry = slot.Swap(entry)
		}
		if entry != 0 {
			_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, uintptr(uint32(entry)), 0, 0)
		}
		return isRead
	}
	if readEntry(slot.Swap(0)) {
		return
	}
	path := []byte(t.getPath("syscall\x00"))
	descriptor, _, errno := unix.RawSyscall(
		unix.SYS_OPENAT, 0, uintptr(unsafe.Pointer(&path[0])), unix.O_RDONLY|unix.O_CLOEXEC)
	if errno == 0 {
		readEntry(uint64(t)<<32 | uint64(descriptor))
	}
}

func readRaw(descriptor uint32, content []byte) (isRead bool) {
	_, _, errno := unix.RawSyscall6(
		unix.SYS_PREAD64, uintptr(descriptor), uintptr(unsafe.Pointer(&content[0])), uintptr(len(content)), 0, 0, 0)
	return errno == 0
}

// GetOpenFlags returns the flags of c if that is an open in any of its forms.
func (c *Call) GetOpenFlags() (flags uint32, isOpen bool) {
	switch {
	case c.number == legacyOpen && runtime.GOARCH == "amd64":
		return uint32(c.arguments[1]), true
	case c.number == unix.SYS_OPENAT:
		return uint32(c.arguments[2]), true
	case c.number == unix.SYS_OPENAT2:
		if how := c.readMemory(c.arguments[2], 8); how != nil { // struct open_how starts with the flags.
			return uint32(binary.NativeEndian.Uint64(how)), true
		}
	}
	return 0, false
}

// GetDescriptor returns the first argument of c, such as the descriptor of fstat or unix.AT_FDCWD.
func (c *Call) GetDescriptor() int { return int(int32(c.arguments[0])) }

// IsMount reports whether c attaches a mount to a path.
func (c *Call) IsMount() bool { return c.number == unix.SYS_MOUNT || c.number == unix.SYS_MOVE_MOUNT }

// IsStat reports whether c is a form of stat that takes a descriptor.
func (c *Call) IsStat() bool {
	const i386Fstat64 = 197 // No amd64 call with this number sends a GETATTR.
	return c.number == unix.SYS_FSTAT || c.number == unix.SYS_NEWFSTATAT || c.number == unix.SYS_STATX ||
		c.number == i386Fstat64
}

// ResolvesPath reports whether c is known to have a path, whose resolution the kernel repeats after ESTALE.
func (c *Call) ResolvesPath() bool {
	switch c.number {
	case unix.SYS_NEWFSTATAT:
		return c.arguments[3]&unix.AT_EMPTY_PATH == 0
	case unix.SYS_STATX:
		return c.arguments[2]&unix.AT_EMPTY_PATH == 0
	case unix.SYS_OPENAT, unix.SYS_OPENAT2, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2, unix.SYS_CHDIR, unix.SYS_EXECVE,
		unix.SYS_MKDIRAT, unix.SYS_UNLINKAT, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2, unix.SYS_READLINKAT,
		unix.SYS_FCHMODAT, unix.SYS_FCHMODAT2, unix.SYS_FCHOWNAT, unix.SYS_TRUNCATE, unix.SYS_STATFS,
		unix.SYS_LINKAT, unix.SYS_SYMLINKAT, unix.SYS_MKNODAT, unix.SYS_GETXATTR, unix.SYS_LGETXATTR,
		unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_LISTXATTR, unix.SYS_LLISTXATTR:
		return true
	case unix.SYS_UTIMENSAT:
		return c.arguments[1] != 0
	}
	switch c.number { // removexattr, lchown and mknod have the numbers of i386 calls with a descriptor.
	case legacyOpen, legacyStat, legacyLstat, legacyAccess, legacyRename, legacyMkdir, legacyUnlink, legacyRmdir,
		legacyCreat, legacyLink, legacySymlink, legacyReadlink, legacyChmod, legacyChown:
		return runtime.GOARCH == "amd64"
	}
	return false
}

// HasOnlyDescriptor reports whether c, which needs the attributes of a directory, is known to use its descriptor.
// It requires that ResolvesPath is false.
func (c *Call) HasOnlyDescriptor() bool {
	switch c.number {
	case unix.SYS_FCHDIR, unix.SYS_GETDENTS64, unix.SYS_FCHMOD, unix.SYS_FCHOWN, unix.SYS_UTIMENSAT, unix.SYS_LSEEK,
		unix.SYS_FGETXATTR, unix.SYS_FSETXATTR, unix.SYS_FLISTXATTR, unix.SYS_FREMOVEXATTR:
		return true
	}
	return c.IsStat()
}

// IsRename reports whether c is a rename in any of its forms.
func (c *Call) IsRename() bool {
	return c.number == unix.SYS_RENAMEAT || c.number == unix.SYS_RENAMEAT2 ||
		c.number == legacyRename && runtime.GOARCH == "amd64"
}

// ReadPath returns the first path of c. It is only a hint, because the program can have changed its memory. It is empty
// if that is unreadable, or without ResolvesPath.
func (c *Call) ReadPath() string {
	if !c.ResolvesPath() {
		return ""
	}
	switch c.number {
	case unix.SYS_CHDIR, unix.SYS_EXECVE,
		legacyOpen, legacyStat, legacyLstat, legacyAccess, legacyRename, legacyMkdir, legacyUnlink:
		return c.readString(c.arguments[0])
	}
	return c.readString(c.arguments[1])
}

// ReadRenameTarget is ReadPath for the second path of c, which is a rename.
func (c *Call) ReadRenameTarget() string {
	if c.number == unix.SYS_RENAMEAT || c.number == unix.SYS_RENAMEAT2 {
		return c.readString(c.arguments[3])
	}
	return c.readString(c.arguments[1])
}

// ReadCreatedPath returns the new name if c is a mkdir, mknod, symlink or link in any of its forms, and otherwise "".
func (c *Call) ReadCreatedPath() string {
	isLegacy := runtime.GOARCH == "amd64"
	switch {
	case isLegacy && (c.number == legacyMkdir || c.number == legacyMknod):
		return c.readString(c.arguments[0])
	case isLegacy && (c.number == legacyLink || c.number == legacySymlink),
		c.number == unix.SYS_MKDIRAT, c.number == unix.SYS_MKNODAT:
		return c.readString(c.arguments[1])
	case c.number == unix.SYS_SYMLINKAT:
		return c.readString(c.arguments[2])
	case c.number == unix.SYS_LINKAT:
		return c.readString(c.arguments[3])
	}
	return ""
}

func (c *Call) readString(address uint64) string {
	pageBytes := uint64(os.Getpagesize())
	var path []byte
	for len(path) < unix.PathMax {
		// The next page can be unmapped.
		part := c.readMemory(address, int(min(pageBytes-address%pageBytes, pathPartBytes)))
		if part == nil {
			break
		}
		end := bytes.IndexByte(part, 0)
		if end >= 0 {
			return string(append(path, part[:end]...))
		}
		path, address = append(path, part...), address+uint64(len(part))
	}
	return ""
}

// IsRead reports whether c is known to read or copy the bytes of a descriptor.
func (c *Call) IsRead() bool {
	switch c.number {
	case unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2,
		unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE, unix.SYS_READAHEAD:
		return c.IsKnown()
	}
	return false
}

// IsIoctl reports whether c is an ioctl.
func (c *Call) IsIoctl() bool { return c.number == unix.SYS_IOCTL }

// IsOFDLock reports whether c, a lock request, is known to be F_OFD_SETLK or F_OFD_SETLKW.
func (c *Call) IsOFDLock() bool {
	command := int32(c.arguments[1])
	return command == unix.F_OFD_SETLK || command == unix.F_OFD_SETLKW
}

// MayBeRenaming is false only if the lookup for which t waits is known to belong to a call with one path.
func (t Thread) MayBeRenaming() bool {
	switch t.PeekCall().number {
	case legacyOpen, legacyStat, legacyLstat, legacyUnlink,
		unix.SYS_OPENAT, unix.SYS_OPENAT2, unix.SYS_NEWFSTATAT, unix.SYS_STATX, unix.SYS_UNLINKAT:
		return t.IsRingWorker()
	}
	return true
}

// readMemory returns nil unless all byteCount bytes at address are readable. byteCount must be positive.
func (c *Call) readMemory(address uint64, byteCount int) []byte {
	content := make([]byte, byteCount)
	local := []unix.Iovec{{Base: &content[0], Len: uint64(byteCount)}}
	source := []unix.RemoteIovec{{Base: uintptr(address), Len: byteCount}}
	if readCount, _ := unix.ProcessVMReadv(int(c.thread), local, source, 0); readCount != byteCount {
		return nil
	}
	return content
}
