package process

import (
	"bytes"
	"encoding/binary"
	"regexp"
	"runtime"
	"strconv"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Call is the number and the first four arguments of a system call. The zero value is an unknown call.
type Call [5]uint64

// PathArgument locates a path in the memory of a caller.
type PathArgument struct {
	// Descriptor is the directory from which a relative path starts.
	Descriptor int32
	address    uint64
}

// Only amd64 has these calls.
const (
	legacyOpen   = 2
	legacyStat   = 4
	legacyLstat  = 6
	legacyRename = 82
	legacyUnlink = 87
)

// An unprivileged mount would make the kernel log each refusal.
var mayTrace = unix.Geteuid() == 0

// MayTrace reports whether PeekCall can succeed.
func MayTrace() bool { return mayTrace }

// PeekCall returns the system call in which t is blocked, without waiting for it to block. t must be
// waiting for a lookup: execve cannot hold the lock of the file then, so no step blocks, and each can bypass the
// scheduler, which would wake its monitor thread in an idle process.
func (t Thread) PeekCall() (call Call) {
	if t == 0 || !mayTrace {
		return call
	}
	var line [128]byte
	if t.readCallFile(line[:]); bytes.HasPrefix(line[:], []byte("running")) { // This thread has preempted t.
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		t.readCallFile(line[:])
	}
	rest := line[:]
	for index := range call {
		var field []byte
		var err error
		field, rest, _ = bytes.Cut(rest, []byte(" "))
		if call[index], err = strconv.ParseUint(string(field), 0, 64); err != nil {
			return Call{}
		}
	}
	return call
}

// callFiles is a direct-mapped cache of open /proc/TID/syscall files. An entry is 0, or a thread id
// above a descriptor. A reader takes the entry out while it uses the descriptor.
var callFiles [127]atomic.Uint64

// readCallFile leaves line unchanged if t has ended or may not be traced.
func (t Thread) readCallFile(line []byte) {
	slot := &callFiles[int(t)%len(callFiles)]
	readEntry := func(entry uint64) (isRead bool) {
		if Thread(entry>>32) == t { // The read fails if the id now belongs to another thread.
			if isRead = readRaw(uint32(entry), line); isRead {
				entry = slot.Swap(entry)
			}
		}
		if entry != 0 {
			closeRaw(uint32(entry))
		}
		return isRead
	}
	if readEntry(slot.Swap(0)) {
		return
	}
	if descriptor, isOpen := t.openRaw("syscall"); isOpen {
		readEntry(uint64(t)<<32 | uint64(descriptor))
	}
}

func (t Thread) openRaw(name string) (descriptor uint32, isOpen bool) {
	path := []byte("/proc/" + strconv.Itoa(int(t)) + "/" + name + "\x00")
	result, _, errno := unix.RawSyscall(unix.SYS_OPENAT, 0, uintptr(unsafe.Pointer(&path[0])), unix.O_RDONLY|unix.O_CLOEXEC)
	return uint32(result), errno == 0
}

func readRaw(descriptor uint32, content []byte) (isRead bool) {
	_, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, uintptr(descriptor), uintptr(unsafe.Pointer(&content[0])), uintptr(len(content)), 0, 0, 0)
	return errno == 0
}

func closeRaw(descriptor uint32) {
	_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, uintptr(descriptor), 0, 0)
}

// lastLookupFrames matches the call of fuse_lookup by fuse_atomic_open.
var lastLookupFrames = regexp.MustCompile(`\] fuse_lookup\b.*\n.*\] fuse_atomic_open\b`)

// IsAtLastComponent reports whether the lookup for which t waits is known to be that of the last name of an
// open. The path cannot prove that, because a symlink can put the same name earlier.
func (t Thread) IsAtLastComponent() bool { return t.matchKernelStack(lastLookupFrames) }

// createLookupFrames matches the lookup that filename_create makes itself. Those of its parent directories have more frames in between.
var createLookupFrames = regexp.MustCompile(`\] fuse_lookup\b.*\n(.*\] (lookup_one_qstr_excl|__lookup_hash).*\n){1,2}.*\] filename_create\b`)

// IsAtCreatedName reports whether the lookup for which t waits is known to be that of the new name of mkdir, mknod, symlink, link or bind.
func (t Thread) IsAtCreatedName() bool {
	return t.ReadLookupCall() != Call{} && t.matchKernelStack(createLookupFrames)
}

func (t Thread) matchKernelStack(pattern *regexp.Regexp) bool {
	descriptor, isOpen := t.openRaw("stack")
	if !isOpen {
		return false
	}
	defer closeRaw(descriptor)
	var frames [512]byte
	return readRaw(descriptor, frames[:]) && pattern.Match(frames[:])
}

// ParseOpen returns the arguments of open and openat.
func (c Call) ParseOpen() (path PathArgument, flags int, isOpen bool) {
	if c[0] == legacyOpen && runtime.GOARCH == "amd64" {
		return PathArgument{unix.AT_FDCWD, c[1]}, int(c[2]), true
	}
	return PathArgument{int32(c[1]), c[2]}, int(c[3]), c[0] == unix.SYS_OPENAT
}

// ReadOpenFlags returns the flags of call, the system call of t, if that is open, openat or openat2.
func (t Thread) ReadOpenFlags(call Call) (flags int, isOpen bool) {
	if call[0] != unix.SYS_OPENAT2 {
		_, flags, isOpen = call.ParseOpen()
		return flags, isOpen
	}
	field := t.readMemory(call[3], 8) // the first of struct open_how
	if field == nil {
		return 0, false
	}
	return int(binary.NativeEndian.Uint64(field)), true
}

// ParsePath returns the path of open, stat and unlink in all their forms.
func (c Call) ParsePath() (path PathArgument, hasPath bool) {
	switch c[0] {
	case legacyOpen, legacyStat, legacyLstat, legacyUnlink:
		return PathArgument{unix.AT_FDCWD, c[1]}, runtime.GOARCH == "amd64"
	case unix.SYS_OPENAT, unix.SYS_NEWFSTATAT, unix.SYS_STATX, unix.SYS_UNLINKAT:
		return PathArgument{int32(c[1]), c[2]}, true
	}
	return path, false
}

// MayBeStat reports whether c is unknown, or stat or fstat in any of their forms.
func (c Call) MayBeStat() bool {
	switch c.getNativeNumber() {
	case legacyStat, legacyLstat, unix.SYS_FSTAT, unix.SYS_NEWFSTATAT, unix.SYS_STATX:
		return true
	}
	return c == Call{}
}

// ReadLookupCall is PeekCall that waits for t to block.
func (t Thread) ReadLookupCall() Call {
	call := t.PeekCall()
	if call == (Call{}) && t != 0 && mayTrace {
		call, _ = t.awaitCall()
	}
	return call
}

// ReadStatPath returns the path of the stat for whose lookup t waits, or "" for any other or an unknown call.
func (t Thread) ReadStatPath() string {
	call := t.ReadLookupCall()
	if path, hasPath := call.ParsePath(); hasPath && call.MayBeStat() {
		return t.ReadPath(path)
	}
	return ""
}

// ParseRename returns the arguments of rename, renameat and renameat2.
func (c Call) ParseRename() (source, target PathArgument, isRename bool) {
	if c[0] == legacyRename && runtime.GOARCH == "amd64" {
		return PathArgument{unix.AT_FDCWD, c[1]}, PathArgument{unix.AT_FDCWD, c[2]}, true
	}
	return PathArgument{int32(c[1]), c[2]}, PathArgument{int32(c[3]), c[4]}, c[0] == unix.SYS_RENAMEAT || c[0] == unix.SYS_RENAMEAT2
}

// MayBeRenaming is false only if the lookup for which t waits is known to belong to a call with one path.
func (t Thread) MayBeRenaming() bool {
	const ringWorker = 0x10 // PF_IO_WORKER. Such a thread shows the system call during which it was created.
	_, hasOnePath := t.PeekCall().ParsePath()
	return !hasOnePath || t.readStatNumber(flagsIndex)&ringWorker != 0
}

// ReadPath returns a path argument of t's system call, or "". It can wait for a lock on t's memory.
func (t Thread) ReadPath(argument PathArgument) string {
	const maxPathBytes, pageBytes = 512, 4096
	buffer := make([]byte, maxPathBytes)
	// A partial read ends between two ranges, and the next page may not be mapped.
	firstLength := int(min(maxPathBytes, pageBytes-argument.address%pageBytes))
	length, _ := unix.ProcessVMReadv(int(t), []unix.Iovec{{Base: &buffer[0], Len: maxPathBytes}}, []unix.RemoteIovec{
		{Base: uintptr(argument.address), Len: firstLength}, {Base: uintptr(argument.address) + uintptr(firstLength), Len: maxPathBytes - firstLength},
	}, 0)
	if path, _, isComplete := bytes.Cut(buffer[:max(length, 0)], []byte{0}); isComplete {
		return string(path)
	}
	return ""
}
