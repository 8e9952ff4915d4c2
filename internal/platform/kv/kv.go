// Package kv owns the ordered key-value interface through which state machines see their shard.
//
// No method returns an error: a replica that cannot read its own state exits, because it could
// not stay deterministic.
package kv

import "encoding/binary"

// Reader is a consistent view of one shard.
type Reader interface {
	// Get returns the value of key, or nil if it is absent. The value is immutable and the caller
	// may retain it.
	Get(key []byte) []byte
	// Scan visits the keys in [start, end) in order until visit returns false. A nil end is
	// unbounded. The key is valid only during the call; the value is as in Get. visit may read
	// but must not write.
	Scan(start, end []byte, visit func(key, value []byte) bool)
}

// Txn is a Reader that also writes, and reads its own writes.
type Txn interface {
	Reader
	// Set copies key and takes ownership of value, which must not be empty.
	Set(key, value []byte)
	// AvailableBuffer returns an empty buffer, possibly nil, to which the value of the next Set may be appended.
	AvailableBuffer() []byte
	// Delete removes key if it is present.
	Delete(key []byte)
}

// Reverter is implemented by a Txn whose writes can be undone.
type Reverter interface {
	// GetSavepoint identifies the writes so far.
	GetSavepoint() int
	// RevertTo undoes the writes after savepoint.
	RevertTo(savepoint int)
}

// Prefetch tells reader that Get will soon be called for keys, which are mostly adjacent.
// It changes no result.
func Prefetch(reader Reader, keys [][]byte) {
	if prefetcher, ok := reader.(interface{ Prefetch(keys [][]byte) }); ok {
		prefetcher.Prefetch(keys)
	}
}

// MakeKey returns table followed by each number in big-endian order, with spare capacity for a name.
func MakeKey(table byte, numbers ...uint64) []byte {
	key := append(make([]byte, 0, 64), table)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// PrefixEnd returns the least key that is greater than every key with prefix, or nil if none exists.
func PrefixEnd(prefix []byte) []byte {
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index] != 0xff {
			end := append([]byte(nil), prefix[:index+1]...)
			end[index]++
			return end
		}
	}
	return nil
}

// ScanPrefix visits the keys that start with prefix, as Reader.Scan does.
func ScanPrefix(reader Reader, prefix []byte, visit func(key, value []byte) bool) {
	reader.Scan(prefix, PrefixEnd(prefix), visit)
}

// DeletePrefix deletes up to limit keys that start with prefix, and returns their count.
func DeletePrefix(txn Txn, prefix []byte, limit int) int {
	var keys []string
	ScanPrefix(txn, prefix, func(key, _ []byte) bool {
		keys = append(keys, string(key))
		return len(keys) < limit
	})
	for _, key := range keys {
		txn.Delete([]byte(key))
	}
	return len(keys)
}

// GetUint64 returns the number stored at key, or 0 if key is absent.
func GetUint64(reader Reader, key []byte) uint64 {
	if value := reader.Get(key); value != nil {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

// SetUint64 stores number at key.
func SetUint64(txn Txn, key []byte, number uint64) {
	txn.Set(key, binary.BigEndian.AppendUint64(txn.AvailableBuffer(), number))
}

// Increment adds 1 to the number stored at key and returns the sum.
func Increment(txn Txn, key []byte) uint64 {
	number := GetUint64(txn, key) + 1
	SetUint64(txn, key, number)
	return number
}
