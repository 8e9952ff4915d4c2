package fusedev

import (
	"log/slog"
	"runtime/debug"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// go-fuse allocates 600 bytes and a channel for each request, and copies it twice. So the requests that make up nine
// tenths of a typical load are decoded here, in place. None of them can be interrupted.

// handleRequest writes the reply to request, and returns its length, which is 0 if the request has none.
func (d *Device) handleRequest(request, reply *buffer) int {
	header := viewRequest[fuse.InHeader](request)
	server, code, payloadBytes := d.selectServer(request), checkCaller(request), 0
	switch {
	case !code.Ok():
	case server == d.server && !d.logsRequests && isFrequent(header.Opcode):
		payloadBytes, code = d.handleFrequent(request, reply)
	default:
		byteCount, decodeCode := server.HandleRequest([][]byte{request.bytes}, [][]byte{reply.bytes})
		if decodeCode.Ok() {
			return byteCount
		}
		code = decodeCode
	}
	if !code.Ok() {
		payloadBytes = 0
	}
	length := outHeaderBytes + uint32(payloadBytes)
	*viewRequest[fuse.OutHeader](reply) = fuse.OutHeader{Length: length, Status: -int32(code), Unique: header.Unique}
	return int(length)
}

func isFrequent(opcode uint32) bool {
	switch opcode {
	case opcodeLookup, opcodeGetAttr, opcodeOpen, opcodeRead, opcodeWrite, opcodeFlush, opcodeFsync, opcodeRelease:
		return true
	}
	return false
}

// handleFrequent calls the file system for a request that isFrequent. Like go-fuse, it turns a panic into EIO.
func (d *Device) handleFrequent(request, reply *buffer) (payloadBytes int, code fuse.Status) {
	header := viewRequest[fuse.InHeader](request)
	defer func() {
		cause := recover()
		if cause != nil {
			slog.Error("a request has panicked", "opcode", header.Opcode, "cause", cause, "stack", debug.Stack())
			code = fuse.EIO
		}
	}()
	switch header.Opcode {
	case opcodeLookup:
		out, byteCount := clearPayload[fuse.EntryOut](reply)
		return byteCount, d.fileSystem.Lookup(nil, header, getLookupName(request), out)
	case opcodeGetAttr:
		out, byteCount := clearPayload[fuse.AttrOut](reply)
		return byteCount, d.fileSystem.GetAttr(nil, viewRequest[fuse.GetAttrIn](request), out)
	case opcodeOpen:
		out, byteCount := clearPayload[fuse.OpenOut](reply)
		return byteCount, d.fileSystem.Open(nil, viewRequest[fuse.OpenIn](request), out)
	case opcodeRead:
		return d.handleRead(viewRequest[fuse.ReadIn](request), reply.bytes[outHeaderBytes:])
	case opcodeWrite:
		out, byteCount := clearPayload[fuse.WriteOut](reply)
		data := request.bytes[unsafe.Sizeof(fuse.WriteIn{}):]
		out.Size, code = d.fileSystem.Write(nil, viewRequest[fuse.WriteIn](request), data)
		return byteCount, code
	case opcodeFlush:
		return 0, d.fileSystem.Flush(nil, viewRequest[fuse.FlushIn](request))
	case opcodeFsync:
		return 0, d.fileSystem.Fsync(nil, viewRequest[fuse.FsyncIn](request))
	}
	d.fileSystem.Release(nil, viewRequest[fuse.ReleaseIn](request))
	return 0, fuse.OK
}

func (d *Device) handleRead(input *fuse.ReadIn, payload []byte) (byteCount int, code fuse.Status) {
	payload = payload[:input.Size]
	result, code := d.fileSystem.Read(nil, input, payload)
	if !code.Ok() {
		return 0, code
	}
	content, code := result.Bytes(payload)
	if unsafe.SliceData(content) == unsafe.SliceData(payload) {
		return len(content), code
	}
	return copy(payload, content), code
}

func getLookupName(lookup *buffer) string {
	return unix.ByteSliceToString(lookup.bytes[unsafe.Sizeof(fuse.InHeader{}):])
}

// clearPayload returns the zeroed T that follows the header of reply, and its size.
func clearPayload[T any](reply *buffer) (*T, int) {
	var zero T
	payload := (*T)(unsafe.Pointer(&reply.bytes[outHeaderBytes]))
	*payload = zero
	return payload, int(unsafe.Sizeof(zero))
}
