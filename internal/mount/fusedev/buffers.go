package fusedev

import (
	"sync"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	headerRoomBytes   = 512
	smallBufferBytes  = 8 << 10
	mediumBufferBytes = 128<<10 + headerRoomBytes
	largeBufferBytes  = MaxTransferBytes + headerRoomBytes
)

var (
	smallBuffers  = newBufferPool(smallBufferBytes)
	mediumBuffers = newBufferPool(mediumBufferBytes)
	largeBuffers  = newBufferPool(largeBufferBytes)
)

// buffer holds one request, reply or notification.
type buffer struct {
	bytes []byte
	pool  *sync.Pool

	// startTime, on clock.Now, and activeIndex belong to a request in activeRequests.
	startTime   time.Duration
	activeIndex int

	// write sends bytes to a descriptor, and sets isWritten. It is a field so that no call allocates a closure.
	write     func(descriptor uintptr)
	isWritten bool
}

func newBufferPool(byteCount int) *sync.Pool {
	pool := &sync.Pool{}
	pool.New = func() any {
		added := &buffer{bytes: make([]byte, byteCount), pool: pool}
		added.write = func(descriptor uintptr) {
			_, errno := transferNonblocking(unix.SYS_WRITE, descriptor, added.bytes)
			added.isWritten = errno == 0
		}
		return added
	}
	return pool
}

func takeBuffer(byteCount int) *buffer {
	pool := smallBuffers
	if byteCount > mediumBufferBytes {
		pool = largeBuffers
	} else if byteCount > smallBufferBytes {
		pool = mediumBuffers
	}
	taken := pool.Get().(*buffer)
	taken.bytes = taken.bytes[:byteCount]
	return taken
}

func (b *buffer) recycle() { b.pool.Put(b) }

// takeNotification returns a buffer with a header and body, after which payloadBytes are left to fill.
func takeNotification(code int32, body []byte, payloadBytes int) (message *buffer, payload []byte) {
	message = takeBuffer(int(outHeaderBytes) + len(body) + payloadBytes)
	*viewRequest[fuse.OutHeader](message) = fuse.OutHeader{Length: uint32(len(message.bytes)), Status: -code}
	payload = message.bytes[outHeaderBytes:]
	return message, payload[copy(payload, body):]
}

func viewRequest[T any](request *buffer) *T { return (*T)(unsafe.Pointer(&request.bytes[0])) }

func viewEntry(reply *buffer) *fuse.EntryOut {
	return (*fuse.EntryOut)(unsafe.Pointer(&reply.bytes[outHeaderBytes]))
}

func viewBytes[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}
