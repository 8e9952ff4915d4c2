package keytable

import (
	"duplexfs.dev/duplexfs/internal/kv"
	"duplexfs.dev/duplexfs/internal/machine"
)

const reclaimBatchSize = 256

func getGeneration(reader kv.Reader) uint64 { return kv.GetUint64(reader, []byte{tableGeneration}) }

func makeTombstoneKey(generation uint64, key string) []byte {
	return append(kv.MakeKey(tableTombstone, generation), key...)
}

func reclaimTombstones(txn *machine.Txn, request *Reclamation) (*Reclamation, error) {
	generation := getGeneration(txn)
	if request.Generation != generation && request.Generation != generation+1 {
		return &Reclamation{Generation: generation}, nil
	}
	expired := generation - 2
	keys := listIndex(txn, makeTombstoneKey(expired, ""), request.After, reclaimBatchSize)
	for _, key := range keys {
		if record := getRecord(txn, key); record.isTombstone() && record.Generation == expired {
			txn.Delete(makeRecordKey(key))
		}
		txn.Delete(makeTombstoneKey(expired, key))
	}
	if len(keys) == reclaimBatchSize {
		return &Reclamation{Generation: generation, After: keys[len(keys)-1]}, nil
	}
	kv.SetUint64(txn, []byte{tableGeneration}, request.Generation)
	return &Reclamation{Generation: request.Generation}, nil
}
