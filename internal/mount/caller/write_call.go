package caller

import (
	"encoding/binary"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sys/unix"
)

// maxWriteBytes is MAX_RW_COUNT, after which the kernel ends a call with a short count.
var maxWriteBytes = uint64(1<<31 - os.Getpagesize())

// nativeWriteByI386 has the numbers of the writes. /proc/TID/syscall does not name the ABI, but no amd64 call with
// one of these numbers sends a WRITE.
var nativeWriteByI386 = map[uint64]uint64{
	4: unix.SYS_WRITE, 146: unix.SYS_WRITEV, 181: unix.SYS_PWRITE64, 334: unix.SYS_PWRITEV, 379: unix.SYS_PWRITEV2,
}

// convertWrite returns the native form of the write c, and the size of a pointer in the caller's memory.
func (c Call) convertWrite() (native Call, pointerBytes int) {
	if c.number == unix.SYS_IO_SUBMIT {
		return c.readSubmittedWrite(), 8
	}
	number, isI386 := nativeWriteByI386[c.number]
	if !isI386 || runtime.GOARCH != "amd64" {
		return c, 8
	}
	for index, argument := range c.arguments {
		c.arguments[index] = uint64(uint32(argument))
	}
	c.number = number
	return c, 4
}

// HasWriteFlag reports whether t is known to be blocked in a pwritev2 with flag, a unix.RWF_ bit.
func (t Thread) HasWriteFlag(flag uint64) bool {
	call, _ := t.ReadCall().convertWrite()
	return call.number == unix.SYS_PWRITEV2 && call.arguments[5]&flag != 0
}

// GetWriteLength returns the number of bytes of the write or writev in which t is blocked, or 0 if that is unknown.
func (t Thread) GetWriteLength() (length uint64) {
	const maxVectorCount = 1024 // IOV_MAX
	call, pointerBytes := t.ReadCall().convertWrite()
	address, count := call.arguments[1], call.arguments[2]
	switch call.number {
	case unix.SYS_WRITE, unix.SYS_PWRITE64:
		length = count
	case unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		if count == 0 || count > maxVectorCount {
			return 0
		}
		vectorBytes := 2 * pointerBytes // an address and a length
		for vector := range slices.Chunk(call.readMemory(address, int(count)*vectorBytes), vectorBytes) {
			var field [8]byte
			copy(field[:], vector[pointerBytes:])
			length += binary.LittleEndian.Uint64(field[:])
		}
	}
	return min(length, maxWriteBytes)
}

// readSubmittedWrite returns the write or writev that equals the only request of c, an io_submit. A FUSE
// request does not say to which of several it belongs, so the result is then unknown.
func (c *Call) readSubmittedWrite() Call {
	const commandPwrite, commandPwritev = 1, 8 // IOCB_CMD_PWRITE, IOCB_CMD_PWRITEV
	pointer := c.readMemory(c.arguments[2], 8)
	if c.arguments[1] != 1 || pointer == nil {
		return Call{}
	}
	var request struct { // the start of struct iocb
		_                 [16]byte
		Command, _        uint16
		Descriptor        uint32
		Buffer, ByteCount uint64
	}
	encoded := c.readMemory(binary.NativeEndian.Uint64(pointer), binary.Size(request))
	_, err := binary.Decode(encoded, binary.NativeEndian, &request)
	numberByCommand := map[uint16]uint64{commandPwrite: unix.SYS_WRITE, commandPwritev: unix.SYS_WRITEV}
	number, isWrite := numberByCommand[request.Command]
	if err != nil || !isWrite {
		return Call{}
	}
	return Call{c.thread, number, [6]uint64{uint64(request.Descriptor), request.Buffer, request.ByteCount}}
}
