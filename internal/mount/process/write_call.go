package process

import (
	"bytes"
	"encoding/binary"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// maxWriteBytes is MAX_RW_COUNT, after which the kernel ends a call with a short count.
var maxWriteBytes = uint64(1<<31 - os.Getpagesize())

// mayTraceOwnUser is false if Yama would refuse, and log, each inspection by a mount that is not root.
var mayTraceOwnUser = func() bool {
	scope, _ := os.ReadFile("/proc/sys/kernel/yama/ptrace_scope")
	return len(scope) == 0 || bytes.HasPrefix(scope, []byte("0"))
}()

func (t Thread) getWriteCall() Call {
	call := t.PeekCall()
	if call == (Call{}) && (mayTrace || mayTraceOwnUser) {
		call, _ = t.awaitCall()
	}
	return call
}

// IsCallingIoctl reports whether t is known to be blocked in ioctl, or in a newer call of lsattr or chattr.
func (t Thread) IsCallingIoctl() bool {
	const fileGetAttributes, fileSetAttributes = 468, 469 // from Linux 6.17, on all architectures
	number := t.getWriteCall()[0]
	return number == unix.SYS_IOCTL || number == fileGetAttributes || number == fileSetAttributes
}

// HasOpenFlag reports whether t is known to be blocked in an open with flag.
func (t Thread) HasOpenFlag(flag int) bool {
	flags, isOpen := t.ReadOpenFlags(t.getWriteCall())
	return isOpen && flags&flag != 0
}

// HasWriteFlag reports whether t is known to be blocked in a pwritev2 with flag, a unix.RWF_ bit.
func (t Thread) HasWriteFlag(flag uint64) bool {
	const flagsIndex = 6 // after the call's number and five arguments
	if t.getWriteCall().getNativeNumber() != unix.SYS_PWRITEV2 {
		return false
	}
	fields := strings.Fields(string(t.readFile("syscall")))
	if len(fields) <= flagsIndex {
		return false
	}
	flags, _ := strconv.ParseUint(fields[flagsIndex], 0, 64)
	return flags&flag != 0
}

// GetWriteLength returns the number of bytes of the write or writev in which t is blocked, or 0 if that is unknown.
func (t Thread) GetWriteLength() (length uint64) {
	return t.readWriteLength(t.getWriteCall())
}

func (t Thread) readWriteLength(call Call) (length uint64) {
	const maxVectorCount = 1024 // IOV_MAX
	call, pointerBytes := call.convertToNative()
	if call[0] == unix.SYS_IO_SUBMIT {
		call = t.readSubmittedWrite(call)
	}
	switch address, count := call[2], call[3]; call[0] {
	case unix.SYS_WRITE, unix.SYS_PWRITE64:
		length = count
	case unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		if count == 0 || count > maxVectorCount {
			return 0
		}
		vectors := t.readMemory(address, int(count)*2*pointerBytes) // Each vector is an address and a length.
		for vector := range slices.Chunk(vectors, 2*pointerBytes) {
			var field [8]byte
			copy(field[:], vector[pointerBytes:])
			length += binary.LittleEndian.Uint64(field[:])
		}
	}
	return min(length, maxWriteBytes)
}

// readSubmittedWrite returns the write or writev that equals the only request of call, an io_submit. A FUSE
// request does not say to which of several it belongs, so the result is then unknown.
func (t Thread) readSubmittedWrite(call Call) Call {
	const commandPwrite, commandPwritev = 1, 8 // IOCB_CMD_PWRITE, IOCB_CMD_PWRITEV
	pointer := t.readMemory(call[3], 8)
	if call[2] != 1 || pointer == nil {
		return Call{}
	}
	var request struct { // the start of struct iocb
		_                 [16]byte
		Command, _        uint16
		Descriptor        uint32
		Buffer, ByteCount uint64
	}
	if _, err := binary.Decode(t.readMemory(binary.NativeEndian.Uint64(pointer), binary.Size(request)), binary.NativeEndian, &request); err != nil {
		return Call{}
	}
	switch request.Command {
	case commandPwrite:
		return Call{unix.SYS_WRITE, uint64(request.Descriptor), request.Buffer, request.ByteCount}
	case commandPwritev:
		return Call{unix.SYS_WRITEV, uint64(request.Descriptor), request.Buffer, request.ByteCount}
	}
	return Call{}
}

// readMemory returns nil unless all byteCount bytes at address are readable. byteCount must be positive.
func (t Thread) readMemory(address uint64, byteCount int) []byte {
	content := make([]byte, byteCount)
	local := []unix.Iovec{{Base: &content[0], Len: uint64(byteCount)}}
	readCount, err := unix.ProcessVMReadv(int(t), local, []unix.RemoteIovec{{Base: uintptr(address), Len: byteCount}}, 0)
	if err != nil || readCount != byteCount {
		return nil
	}
	return content
}
