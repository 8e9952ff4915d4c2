// Package wal owns the write-ahead log that all Raft groups of a node share: checksummed batches of
// records in recycled segment files, with one sync for each batch.
//
// A plain record lives until its segment is dropped. A register is a small keyed value that lives
// until it is overwritten, because the first batch of each segment repeats every register.
package wal

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"iter"
	"maps"
	"math/rand/v2"
)

// ErrCorrupted marks the loss of bytes that were synced.
var ErrCorrupted = errors.New("the log is corrupted")

// Location identifies a record.
type Location struct {
	Segment  uint32
	Offset   uint32
	Length   uint32
	checksum uint32
}

// Log collects records into batches. One goroutine owns it, and repeats these steps:
//
//  1. Append and SetRegister fill the open batch.
//  2. Seal returns that batch and opens the next.
//  3. Batch.Write, which may run on another goroutine, makes it durable.
//  4. Release returns its buffer. Only then may Seal be called again.
type Log struct {
	files     *segmentFiles
	registers map[uint64][]byte

	open  *Batch
	spare []byte
	// firstSegment is the oldest segment that DropBefore has not released.
	firstSegment uint32
}

// Append adds the record that consists of header followed by body.
func (l *Log) Append(header, body []byte) Location {
	record := l.open.appendRecord(kindPlain, header, body)
	return locateRecord(l.open.segment, l.open.offset+len(l.open.buffer)-len(record), record)
}

func locateRecord(segment uint32, offset int, record []byte) Location {
	return Location{segment, uint32(offset), uint32(len(record)), crc32.Checksum(record, castagnoli)}
}

// SetRegister stores value under key, and takes ownership of value.
func (l *Log) SetRegister(key uint64, value []byte) {
	l.registers[key] = value
	var header [8]byte
	binary.LittleEndian.PutUint64(header[:], key)
	l.open.appendRecord(kindRegister, header[:], value)
}

// GetRegister returns the last value of key, or nil.
func (l *Log) GetRegister(key uint64) []byte { return l.registers[key] }

// ListRegisters returns the keys of all registers.
func (l *Log) ListRegisters() iter.Seq[uint64] { return maps.Keys(l.registers) }

// GetOpenBytes returns the size of the records in the open batch.
func (l *Log) GetOpenBytes() int { return len(l.open.buffer) - batchHeaderBytes }

// GetOpenSequence returns the sequence number of the open batch. Batches count from 1, across restarts.
func (l *Log) GetOpenSequence() uint64 { return l.open.sequence }

// GetSegmentRange returns the oldest segment and the segment of the open batch.
func (l *Log) GetSegmentRange() (first, last uint32) { return l.firstSegment, l.open.segment }

// DropBefore releases the segments before segment. Batch.RemoveSegment of the open batch removes them.
func (l *Log) DropBefore(segment uint32) {
	l.firstSegment = max(l.firstSegment, min(segment, l.open.segment))
}

// Seal returns the open batch and opens the next one.
func (l *Log) Seal() *Batch {
	sealed := l.open
	sealed.firstSegment = l.firstSegment
	if end := sealed.offset + alignUp(len(sealed.buffer)); end < l.files.segmentBytes {
		l.openBatch(sealed.segment, sealed.salt, end, sealed.sequence+1)
	} else {
		l.openSegment(sealed.segment+1, sealed.sequence+1)
	}
	return sealed
}

// Release recycles the buffer of a written batch.
func (l *Log) Release(batch *Batch) {
	if cap(batch.buffer) <= maxSpareBytes {
		l.spare = batch.buffer
	}
}

func (l *Log) openBatch(segment uint32, salt uint64, offset int, sequence uint64) {
	l.open = &Batch{
		batchHeader: batchHeader{segment: segment, salt: salt, sequence: sequence},
		files:       l.files,
		offset:      offset,
		buffer:      growAligned(l.spare[:0], batchHeaderBytes)[:batchHeaderBytes],
	}
	l.spare = nil
}

func (l *Log) openSegment(segment uint32, sequence uint64) {
	l.openBatch(segment, rand.Uint64(), 0, sequence)
	for key, value := range l.registers {
		l.SetRegister(key, value)
	}
}

// Close discards the open batch. No Batch.Write may be running.
func (l *Log) Close() error { return l.files.closeCurrent() }
