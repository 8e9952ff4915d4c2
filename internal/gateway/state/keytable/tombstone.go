package keytable

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	reclaimBatchSize     = 256
	tombstonePageLength  = 2048
	obsoleteRowBatchSize = 4096
)

// obsoleteTables have rows only from earlier cluster versions.
var obsoleteTables = []byte{tableLastImportExpiry, tableUnconfirmed, tableUnconfirmedCount}

func getGeneration(reader kv.Reader) uint64 { return kv.GetUint64(reader, []byte{tableGeneration}) }

// isObservationExpired reports whether a tombstone from generation observed can have been reclaimed.
func isObservationExpired(observed, current uint64) bool { return observed+1 < current }

// CheckGeneration fails with status.Stale if an observation of the bucket from generation is too old to import.
func CheckGeneration(reader kv.Reader, generation uint64) error {
	if current := getGeneration(reader); isObservationExpired(generation, current) {
		return status.Errorf(status.Stale, "the bucket was observed in generation %d, and the key table is in generation %d",
			generation, current)
	}
	return nil
}

func makeTombstoneKey(generation uint64, key string) []byte {
	return append(kv.MakeKey(tableTombstone, generation), key...)
}

func countTick(txn *statemachine.Txn, _ *wire.Empty) (*Statistics, error) {
	return &Statistics{Generation: getGeneration(txn), TickCount: kv.Increment(txn, []byte{tableTickCount})}, nil
}

func reclaimTombstones(txn *statemachine.Txn, request *Reclamation) (*Reclamation, error) {
	generation := getGeneration(txn)
	if request.Generation != generation && request.Generation != generation+1 {
		return &Reclamation{Generation: generation}, nil
	}
	expired := generation - 2
	keys := listIndex(txn, makeTombstoneKey(expired, ""), request.After, reclaimBatchSize)
	for _, key := range keys {
		if record := getRecord(txn, key); record.isTombstone() && record.Generation == expired {
			if len(record.Abandoned) == 0 {
				archiveLastImport(txn, key, record)
				txn.Delete(makeRecordKey(key))
			} else {
				putRecord(txn, key, record)
			}
		}
		txn.Delete(makeTombstoneKey(expired, key))
	}
	for _, table := range obsoleteTables {
		kv.DeletePrefix(txn, []byte{table}, obsoleteRowBatchSize)
	}
	if len(keys) == reclaimBatchSize {
		return &Reclamation{Generation: generation, After: keys[reclaimBatchSize-1]}, nil
	}
	txn.Delete([]byte{tableTickCount})
	kv.SetUint64(txn, []byte{tableGeneration}, request.Generation)
	return &Reclamation{Generation: request.Generation}, nil
}

func findExpiringRows(view *statemachine.View, _ *wire.Empty) (*wire.Empty, error) {
	for _, table := range append([]byte{tableTombstone}, obsoleteTables...) {
		if len(listIndex(view, []byte{table}, "", 1)) > 0 {
			return nil, nil
		}
	}
	return nil, status.Errorf(status.NotFound, "the key table has no row that expires")
}

func listTombstonePrefixes(view *statemachine.View, query *Reclamation) (*PrefixPage, error) {
	page := &PrefixPage{}
	keys := listIndex(view, makeTombstoneKey(query.Generation, ""), query.After, tombstonePageLength)
	if len(keys) == tombstonePageLength {
		page.Next = keys[len(keys)-1]
	}
	for index, key := range keys {
		keys[index], _ = keymap.SplitKey(key)
	}
	slices.Sort(keys)
	page.Prefixes = slices.Compact(keys)
	return page, nil
}
