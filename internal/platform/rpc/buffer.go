package rpc

import (
	"math/bits"
	"sync"
)

const minBufferBits = 12

// bufferPools is indexed by the base-2 logarithm of the capacity. Idle connections hold no buffer.
var bufferPools [32]sync.Pool

type buffer struct{ data []byte }

// acquireBuffer returns an empty buffer with at least capacity bytes.
func acquireBuffer(capacity int) *buffer {
	class := max(bits.Len(uint(capacity-1)), minBufferBits)
	if pooled, ok := bufferPools[class].Get().(*buffer); ok {
		return pooled
	}
	return &buffer{make([]byte, 0, 1<<class)}
}

func (b *buffer) release() {
	b.data = b.data[:0]
	bufferPools[bits.Len(uint(cap(b.data)))-1].Put(b)
}
