package state

import (
	"bytes"
	"encoding/binary"

	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// A write set is a sequence of: key length u32 | value length u32 | presence before the write u8 | key | value.
const writeHeaderBytes = 9

// MeasureWrites returns the number of writes of a running Partition.Update, and the size of their write set.
func MeasureWrites(txn kv.Txn) (writeCount, byteCount int) {
	log := txn.(*transaction).undoLog
	for _, undo := range log {
		byteCount += writeHeaderBytes + len(undo.write.key) + len(undo.write.value)
	}
	return len(log), byteCount
}

// AppendWrites appends the write set of a running Partition.Update to encoded.
func AppendWrites(encoded []byte, txn kv.Txn) []byte {
	for _, undo := range txn.(*transaction).undoLog {
		write, before := undo.write, presenceLikely
		if undo.isNew {
			before = write.below
		} else if undo.previous == nil {
			before = presenceAbsent
		}
		encoded = binary.LittleEndian.AppendUint32(encoded, uint32(len(write.key)))
		encoded = binary.LittleEndian.AppendUint32(encoded, uint32(len(write.value)))
		encoded = append(append(append(encoded, byte(before)), write.key...), write.value...)
	}
	return encoded
}

// ApplyWrites repeats the update that AppendWrites has encoded, on a partition whose content equals
// that of the other one before it. It does not retain encoded.
func ApplyWrites(txn kv.Txn, encoded []byte) {
	for active := txn.(*transaction).active; len(encoded) > 0; {
		keyEnd := writeHeaderBytes + binary.LittleEndian.Uint32(encoded)
		valueEnd := keyEnd + binary.LittleEndian.Uint32(encoded[4:])
		var value []byte
		if valueEnd > keyEnd {
			value = bytes.Clone(encoded[keyEnd:valueEnd])
		}
		active.set(encoded[writeHeaderBytes:keyEnd], value, presence(encoded[writeHeaderBytes-1])).write.isCopied = true
		encoded = encoded[valueEnd:]
	}
}
