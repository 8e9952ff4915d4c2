package statemachine

import (
	"bytes"
	"math"

	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// EvictRows must refuse a row that has changed since its upload, and each replica must decide alike. Their bytes cannot
// tell, because two builds encode one record differently. So from ReservePages on, each command records the keys that
// it writes in the range of the eviction. The leader itself checks the time before that.

// tableWriteBarrier alone has the WriteBarrier. It is followed by each key that has been written within that.
const tableWriteBarrier = 0x0b

var writeBarrierKey = []byte{tableWriteBarrier}

func makeWrittenKey(key []byte) []byte { return append([]byte{tableWriteBarrier}, key...) }

func raiseBarrier(txn *Txn, barrier *WriteBarrier) {
	removeBarrier(txn)
	barrier.Term = txn.Term
	kv.SetRecord(txn, writeBarrierKey, barrier)
	kv.SetRecord(txn, pageTotalsKey, new(GetPageTotals(txn))) // Only a shard with this row looks for a barrier.
}

func removeBarrier(txn *Txn) {
	kv.DeletePrefix(txn, writeBarrierKey, math.MaxInt)
	txn.paged.barrier, txn.paged.isBarrierKnown = nil, true
}

// getBarrier returns nil unless the leader of this term has raised one.
func (t *pagedTxn) getBarrier() *WriteBarrier {
	if !t.isBarrierKnown {
		t.barrier, t.isBarrierKnown = kv.GetRecord[WriteBarrier](t.resident, writeBarrierKey), true
	}
	if t.barrier == nil || t.barrier.Term != t.term {
		return nil
	}
	return t.barrier
}

// recordWriteInBarrier precedes a write of key, which is resident.
func (t *pagedTxn) recordWriteInBarrier(key []byte) {
	barrier := t.getBarrier()
	if barrier != nil && bytes.Compare(barrier.First, key) <= 0 && bytes.Compare(key, barrier.Last) <= 0 {
		t.writer.Set(makeWrittenKey(key), []byte{1})
	}
}

// areRowsUnchanged reports whether each of keys is within the barrier with barrierID, and has not been written since.
func areRowsUnchanged(txn *Txn, barrierID uint64, keys [][]byte) bool {
	barrier := txn.paged.getBarrier()
	if barrier == nil || barrier.ID != barrierID {
		return false
	}
	for _, key := range keys {
		isWithin := bytes.Compare(barrier.First, key) <= 0 && bytes.Compare(key, barrier.Last) <= 0
		if !isWithin || txn.Get(makeWrittenKey(key)) != nil || txn.paged.resident.Get(key) == nil {
			return false
		}
	}
	return true
}
