package wal

import (
	"encoding/binary"
	"hash/crc32"
	"unsafe"

	"duplexfs.dev/duplexfs/internal/platform/version"
)

// A batch starts on a block boundary, so that a torn write cannot damage an earlier batch:
//
//	checksum u32 | version u32 | length u32 | segment u32 | salt u64 | sequence u64 | records | padding
//
// The checksum covers the bytes from version to the last record. A record is: length u32 | kind u8 | data.
const (
	blockBytes        = 4096
	batchHeaderBytes  = 32
	recordHeaderBytes = 5
	maxSpareBytes     = 8 << 20

	kindPlain    = 1
	kindRegister = 2
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type batchHeader struct {
	version uint32
	length  int
	// segment and the random salt of the segment distinguish a batch from the old content of a recycled file.
	segment  uint32
	salt     uint64
	sequence uint64
}

// Batch is a group of records that become durable atomically.
type Batch struct {
	batchHeader
	files        *segmentFiles
	offset       int
	firstSegment uint32
	buffer       []byte
}

// GetSequence returns the sequence number of the batch.
func (b *Batch) GetSequence() uint64 { return b.sequence }

// Write makes the batch durable. It may be retried after an error.
func (b *Batch) Write() error { return b.files.write(b.segment, b.offset, b.encode()) }

// RemoveSegment removes the oldest segment that was released before the batch, and reports whether there was one.
// It may follow a successful Write, also after Release, and must not overlap the next Write.
func (b *Batch) RemoveSegment() (isRemoved bool, err error) {
	if b.files.live[0] >= b.firstSegment {
		return false, nil
	}
	return true, b.files.removeOldest()
}

// appendRecord returns the data of the new record.
func (b *Batch) appendRecord(kind byte, header, body []byte) []byte {
	length := len(header) + len(body)
	buffer := growAligned(b.buffer, recordHeaderBytes+length)
	buffer = append(binary.LittleEndian.AppendUint32(buffer, uint32(length)), kind)
	b.buffer = append(append(buffer, header...), body...)
	return b.buffer[len(b.buffer)-length:]
}

func (b *Batch) encode() []byte {
	binary.LittleEndian.PutUint32(b.buffer[4:], uint32(version.GetActive()))
	binary.LittleEndian.PutUint32(b.buffer[8:], uint32(len(b.buffer)))
	binary.LittleEndian.PutUint32(b.buffer[12:], b.segment)
	binary.LittleEndian.PutUint64(b.buffer[16:], b.salt)
	binary.LittleEndian.PutUint64(b.buffer[24:], b.sequence)
	binary.LittleEndian.PutUint32(b.buffer, crc32.Checksum(b.buffer[4:], castagnoli))
	padded := b.buffer[:alignUp(len(b.buffer))]
	clear(padded[len(b.buffer):])
	return padded
}

// decodeBatchHeader reports whether data starts with an intact batch of segment.
func decodeBatchHeader(data []byte, segment uint32) (batchHeader, bool) {
	if len(data) < batchHeaderBytes {
		return batchHeader{}, false
	}
	header := batchHeader{
		version:  binary.LittleEndian.Uint32(data[4:]),
		length:   int(binary.LittleEndian.Uint32(data[8:])),
		segment:  binary.LittleEndian.Uint32(data[12:]),
		salt:     binary.LittleEndian.Uint64(data[16:]),
		sequence: binary.LittleEndian.Uint64(data[24:]),
	}
	return header, header.segment == segment && header.length >= batchHeaderBytes && header.length <= len(data) &&
		crc32.Checksum(data[4:header.length], castagnoli) == binary.LittleEndian.Uint32(data)
}

func alignUp(size int) int { return (size + blockBytes - 1) &^ (blockBytes - 1) }

// growAligned returns buffer with capacity for extraBytes more. Its address and capacity are
// multiples of blockBytes, as direct I/O requires.
func growAligned(buffer []byte, extraBytes int) []byte {
	if len(buffer)+extraBytes <= cap(buffer) {
		return buffer
	}
	capacity := alignUp(max(len(buffer)+extraBytes, 2*cap(buffer)))
	allocation := make([]byte, capacity+blockBytes)
	start := int(-uintptr(unsafe.Pointer(&allocation[0])) % blockBytes)
	return append(allocation[start:start:start+capacity], buffer...)
}
