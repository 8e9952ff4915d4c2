package oncrpc

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
)

const (
	// MaxRecordBytes limits a call or a reply: 1 MiB of file content and its headers.
	MaxRecordBytes = 1<<20 + 8<<10
	// maxFragmentCount keeps a peer from sending empty fragments for ever.
	maxFragmentCount = 1024

	markBytes        = 4
	lastFragmentFlag = 1 << 31
	// growthBytes is the most memory that a peer gets for bytes that it has only announced.
	growthBytes = 64 << 10
	// A buffer starts with smallBufferBytes, and takes the full size once it exceeds maxGrownBytes.
	smallBufferBytes, maxGrownBytes = 4 << 10, 2 * growthBytes
)

// Buffer collects the XDR encoding of a record.
type Buffer struct{ Bytes []byte }

// The pools are separate, so that small records do not keep large buffers in use.
var smallBuffers, largeBuffers = newPool(smallBufferBytes), newPool(markBytes + MaxRecordBytes)

func newPool(capacity int) *sync.Pool {
	return &sync.Pool{New: func() any { return &Buffer{make([]byte, 0, capacity)} }}
}

func takeBuffer() *Buffer { return smallBuffers.Get().(*Buffer) }

func (b *Buffer) release() {
	b.Bytes = b.Bytes[:0]
	if cap(b.Bytes) > MaxRecordBytes {
		largeBuffers.Put(b)
	} else {
		smallBuffers.Put(b)
	}
}

// Write implements io.Writer, and never fails.
func (b *Buffer) Write(data []byte) (int, error) {
	b.Bytes = append(b.Bytes, data...)
	return len(data), nil
}

// AppendUint32 appends values.
func (b *Buffer) AppendUint32(values ...uint32) {
	for _, value := range values {
		b.Bytes = binary.BigEndian.AppendUint32(b.Bytes, value)
	}
}

// AppendUint64 appends value.
func (b *Buffer) AppendUint64(value uint64) { b.Bytes = binary.BigEndian.AppendUint64(b.Bytes, value) }

// AppendBool appends value.
func (b *Buffer) AppendBool(value bool) {
	if value {
		b.AppendUint32(1)
	} else {
		b.AppendUint32(0)
	}
}

// AppendString appends value with its length and padding.
func (b *Buffer) AppendString(value string) {
	b.AppendUint32(uint32(len(value)))
	b.Bytes = append(b.Bytes, value...)
	b.AppendPadding()
}

// AppendPadding extends b to a multiple of 4 bytes.
func (b *Buffer) AppendPadding() { b.Bytes = append(b.Bytes, make([]byte, -len(b.Bytes)&3)...) }

// SetUint32 replaces the value at offset.
func (b *Buffer) SetUint32(offset int, value uint32) {
	binary.BigEndian.PutUint32(b.Bytes[offset:], value)
}

// Extend appends byteCount bytes and returns them. They can hold an earlier record, so the caller must overwrite them.
func (b *Buffer) Extend(byteCount int) []byte {
	start, end := len(b.Bytes), len(b.Bytes)+byteCount
	if end > cap(b.Bytes) && end > maxGrownBytes {
		large := largeBuffers.Get().(*Buffer)
		b.Bytes, large.Bytes = append(large.Bytes, b.Bytes...), b.Bytes
		large.release()
	}
	b.Bytes = slices.Grow(b.Bytes, byteCount)[:end]
	return b.Bytes[start:]
}

// ReadRecord appends the next record of reader to buffer.
func ReadRecord(reader io.Reader, buffer *Buffer) error {
	var mark [markBytes]byte
	for range maxFragmentCount {
		_, err := io.ReadFull(reader, mark[:])
		if err != nil {
			return err
		}
		header := binary.BigEndian.Uint32(mark[:])
		remaining := int(header &^ lastFragmentFlag)
		if remaining > MaxRecordBytes-len(buffer.Bytes) {
			return fmt.Errorf("%w: a fragment of %d bytes exceeds the limit of %d for a record",
				ErrMalformed, remaining, MaxRecordBytes)
		}
		for ; remaining > 0 && err == nil; remaining -= growthBytes {
			_, err = io.ReadFull(reader, buffer.Extend(min(remaining, growthBytes)))
		}
		if err != nil || header&lastFragmentFlag != 0 {
			return err
		}
	}
	return fmt.Errorf("%w: a record has more than %d fragments", ErrMalformed, maxFragmentCount)
}
