package kv

import (
	"fmt"

	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// GetRecord decodes the value of key, or returns nil if key is absent. *T must be a wire.Message.
func GetRecord[T any](reader Reader, key []byte) *T {
	value := reader.Get(key)
	if value == nil {
		return nil
	}
	return DecodeRecord[T](value)
}

// DecodeRecord decodes a stored value. Storage verifies checksums, so a failure is a bug and panics.
func DecodeRecord[T any](value []byte) *T {
	record, err := wire.Decode[T](value)
	if err != nil {
		panic(fmt.Sprintf("stored record: %v", err))
	}
	return record
}

// SetRecord stores the encoding of record at key.
func SetRecord(txn Txn, key []byte, record wire.Message) {
	txn.Set(key, wire.Append(txn.AvailableBuffer(), record))
}
