package state

import (
	"bytes"
	"encoding/binary"

	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// A write set is a sequence of: key length u32 | literal length u32 | flags u8 | key | literal | optional span.
// The flags are the presence before the write, and flagHasSpan. The value is the literal with the span inserted.
// A span refers to the log entry, which already has the bytes of a save: literal offset u32 | entry offset u32 | length
// u32.
const (
	writeHeaderBytes = 9
	flagHasSpan      = 0x80
	spanBytes        = 12

	minSpanValueBytes = 1024
	spanBlockBytes    = 64
	// maxSpanSearchBytes bounds the cost of a value that is not in the entry.
	maxSpanSearchBytes = 128 << 10
)

type span struct{ valueOffset, entryOffset, length int }

// findSpan returns the blocks around the middle of value that are also in entry, or a span of length 0.
func findSpan(value, entry []byte, searchOffset int) span {
	if len(value) < minSpanValueBytes {
		return span{}
	}
	start := len(value) / 2
	index := bytes.Index(entry[searchOffset:min(len(entry), searchOffset+maxSpanSearchBytes)],
		value[start:][:spanBlockBytes])
	if index < 0 {
		return span{}
	}
	end, shift := start, searchOffset+index-start
	isShared := func(offset int) bool {
		return min(offset, offset+shift) >= 0 && offset+spanBlockBytes <= len(value) &&
			bytes.HasPrefix(entry[offset+shift:], value[offset:][:spanBlockBytes])
	}
	for isShared(start - spanBlockBytes) {
		start -= spanBlockBytes
	}
	for isShared(end) {
		end += spanBlockBytes
	}
	return span{start, start + shift, end - start}
}

func appendUint32s(encoded []byte, values ...int) []byte {
	for _, value := range values {
		encoded = binary.LittleEndian.AppendUint32(encoded, uint32(value))
	}
	return encoded
}

// CountWrites returns the number of writes of a running Partition.Update.
func CountWrites(txn kv.Txn) int { return len(txn.(*transaction).undoLog) }

// AppendWrites appends the write set of a running Partition.Update, which applies entry, to encoded.
func AppendWrites(encoded []byte, txn kv.Txn, entry []byte) []byte {
	log, staged, searchOffset := txn.(*transaction).undoLog, txn.(*transaction).staged, 0
	for _, undo := range log {
		if undo.previous >= log[0].write.position { // An earlier element of log has the key.
			continue
		}
		write, flags := staged.getNewestWrite(undo.write), presenceLikely
		if undo.previous == 0 {
			flags = write.below
		} else if staged.arena.getWrite(undo.previous).value == nil {
			flags = presenceAbsent
		}
		shared := findSpan(write.value, entry, searchOffset)
		if shared.length > 0 {
			flags, searchOffset = flags|flagHasSpan, shared.entryOffset+shared.length
		}
		encoded = append(append(appendUint32s(encoded, len(write.key), len(write.value)-shared.length), byte(flags)),
			write.key...)
		encoded = append(append(encoded, write.value[:shared.valueOffset]...),
			write.value[shared.valueOffset+shared.length:]...)
		if shared.length > 0 {
			encoded = appendUint32s(encoded, shared.valueOffset, shared.entryOffset, shared.length)
		}
	}
	return encoded
}

// ApplyWrites repeats the update that AppendWrites has encoded for entry, on a partition whose content equals
// that of the other one before it. encoded must not change until the update has returned.
func ApplyWrites(txn kv.Txn, encoded, entry []byte) {
	decodeWrites(encoded, entry, txn.(*transaction).addCopiedWrite)
}

// DecodeWrites returns the value of each key that a write set for entry changes, or nil for a deleted key.
func DecodeWrites(encoded, entry []byte) map[string][]byte {
	valueByKey := map[string][]byte{}
	decodeWrites(encoded, entry, func(key, value []byte, _ presence) { valueByKey[string(key)] = value })
	return valueByKey
}

func decodeWrites(encoded, entry []byte, addWrite func(key, value []byte, below presence)) {
	readUint32 := func(offset int) uint32 { return binary.LittleEndian.Uint32(encoded[offset:]) }
	for len(encoded) > 0 {
		keyEnd := writeHeaderBytes + readUint32(0)
		literalEnd := keyEnd + readUint32(4)
		flags := presence(encoded[writeHeaderBytes-1])
		key := encoded[writeHeaderBytes:keyEnd]
		literal := encoded[keyEnd:literalEnd]
		var value []byte
		if encoded = encoded[literalEnd:]; flags&flagHasSpan != 0 {
			pieces := [][]byte{literal[:readUint32(0)], entry[readUint32(4):][:readUint32(8)], literal[readUint32(0):]}
			value = bytes.Join(pieces, nil) // Unlike slices.Concat, it does not clear the memory first.
			encoded = encoded[spanBytes:]
		} else if len(literal) > maxArenaValueBytes {
			value = bytes.Clone(literal)
		} else if len(literal) > 0 {
			value = literal
		}
		addWrite(key, value, flags&^flagHasSpan)
	}
}
