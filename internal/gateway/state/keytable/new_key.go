package keytable

import (
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// GetGeneration returns the value that CheckGeneration needs for an observation of the bucket that follows.
func GetGeneration(reader kv.Reader) uint64 { return getGeneration(reader) }

// HasRecord reports whether key has a record. That includes a tombstone.
func HasRecord(reader kv.Reader, key string) bool { return reader.Get(makeRecordKey(key)) != nil }

// AddRecord stores the first record of the key of request, which the namespace has accepted. A transition that was
// prepared without that record no longer applies.
func AddRecord(txn *statemachine.Txn, request *Import) {
	record := Record{Sequence: 1}
	record.recordImport(request.Version, request.Stamp)
	putRecord(txn, request.Key, &record)
}

// correctBase applies a Notice with Corrected.
func correctBase(txn *statemachine.Txn, record *Record, notice *Notice) {
	if record.Base.ID == notice.Corrected.ID {
		record.Base = *notice.Corrected
		putRecord(txn, notice.Key, record)
	}
}
