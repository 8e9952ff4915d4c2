package keytable

import (
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// ListedRange gives the keys of one page of a directory's first listing their bases. It reads their
// records with one scan, because nearly all are absent and each miss would search the storage engine.
type ListedRange struct{ records map[string][]byte }

// ReadListedRange returns the range from first to last, which have one prefix on this shard. It fails
// with status.Stale if a listing that began in generation is too old.
func ReadListedRange(reader kv.Reader, first, last string, generation uint64) (ListedRange, error) {
	keys := ListedRange{map[string][]byte{}}
	start := makeRecordKey(first)
	reader.Scan(start, append(makeRecordKey(last), 0), func(key, value []byte) bool {
		keys.records[string(key[len(start)-len(first):])] = value
		return true
	})
	return keys, CheckGeneration(reader, generation)
}

// AdoptKey makes the version of request the base of its key, if the key has never had one and
// applyImport accepts it.
func (r ListedRange) AdoptKey(txn *statemachine.Txn, request *Import, applyImport func() bool) bool {
	record := &Record{}
	if value := r.records[request.Key]; value != nil {
		record = kv.DecodeRecord[Record](value)
	}
	if record.Sequence != 0 || !applyImport() {
		return false
	}
	record.recordImport(request.Version, request.Stamp)
	record.Sequence = 1
	putRecord(txn, request.Key, record)
	return true
}
