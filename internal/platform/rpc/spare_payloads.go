package rpc

import (
	"math/bits"
	"slices"
	"sync"
)

// A host that reads large files would otherwise allocate each byte that it receives, and collect after every few files.

const (
	minSparePayloadBytes = 64 << 10
	maxSpareBytes        = 6 << 20
	// payloadRoomBytes covers the encoding around a block, and the part of it that each recycling cuts off.
	payloadRoomBytes = 2 << 10
)

var sparePayloads payloadList

// payloadList holds recycled payloads, oldest first.
type payloadList struct {
	mutex     sync.Mutex
	payloads  [][]byte
	byteCount int
	// isUsed means that the process recycles payloads, so new ones should fit many lengths.
	isUsed bool
}

// RecyclePayload lets a later frame use the memory from the start of data to its capacity. data must belong to a
// message from a Conn that is not local, and nothing may use that message afterwards.
func RecyclePayload(data []byte) { sparePayloads.addPayload(data) }

func (l *payloadList) addPayload(data []byte) {
	if cap(data) < minSparePayloadBytes {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.payloads, l.byteCount, l.isUsed = append(l.payloads, data), l.byteCount+cap(data), true
	for l.byteCount > maxSpareBytes {
		l.removePayload(0)
	}
}

func (l *payloadList) removePayload(index int) []byte {
	removed := l.payloads[index]
	l.payloads, l.byteCount = slices.Delete(l.payloads, index, index+1), l.byteCount-cap(removed)
	return removed
}

// takePayload returns length bytes with any content, and at most a quarter more capacity.
func (l *payloadList) takePayload(length int) []byte {
	if length < minSparePayloadBytes {
		return make([]byte, length)
	}
	blockBytes := length - payloadRoomBytes
	stepBytes := 1 << (bits.Len(uint(blockBytes)) - 3)
	capacity := (blockBytes+stepBytes-1)/stepBytes*stepBytes + 2*payloadRoomBytes
	l.mutex.Lock()
	for index, spare := range slices.Backward(l.payloads) {
		if cap(spare) >= length && cap(spare) <= capacity {
			defer l.mutex.Unlock()
			return l.removePayload(index)[:length]
		}
	}
	if !l.isUsed {
		capacity = length
	}
	l.mutex.Unlock()
	return make([]byte, length, capacity)
}
