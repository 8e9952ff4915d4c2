package chunkref

import (
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// A pin lives in the leader's memory and lasts one grace period. A hold is stored, and keeps a chunk
// while its user cannot pin it. It ends with its release, or after HoldDuration without a pin.

const (
	// GracePeriod is how long an unreferenced chunk outlasts its last pin.
	GracePeriod = 4 * PinInterval
	// HoldDuration is how long a held chunk can go without a pin. A holder that has crashed releases nothing.
	HoldDuration   = 72 * time.Hour
	maxHolderCount = 1024
)

var (
	// CreateHeld is Create for the chunks in HoldRequest.Held.
	CreateHeld = statemachine.NewCommand[HoldRequest, wire.Empty](930, "chunk.create_held")
	// ChangeHolds disregards chunks without a record.
	ChangeHolds = statemachine.NewCommand[HoldRequest, wire.Empty](931, "chunk.change_holds")
)

func createHeldRecords(txn *statemachine.Txn, request *HoldRequest) (*wire.Empty, error) {
	for index := range request.Held {
		_, _ = createRecord(txn, &request.Held[index])
	}
	request.visitChanges(txn, false, func(id ID, changed *record) { kv.SetRecord(txn, makeRecordKey(id), changed) })
	return nil, nil
}

func changeHolds(txn *statemachine.Txn, request *HoldRequest) (*wire.Empty, error) {
	request.visitChanges(txn, true, func(id ID, changed *record) { kv.SetRecord(txn, makeRecordKey(id), changed) })
	return nil, nil
}

// HasEffect reports whether ChangeHolds would change the state in reader.
func (r *HoldRequest) HasEffect(reader kv.Reader) (hasEffect bool) {
	r.visitChanges(reader, true, func(ID, *record) { hasEffect = true })
	return hasEffect
}

func (r *HoldRequest) visitChanges(reader kv.Reader, isWritten bool, visit func(id ID, changed *record)) {
	for index, ref := range slices.Concat(r.Held, r.Released) {
		stored := kv.GetRecord[record](reader, makeRecordKey(ref.ID))
		if stored == nil || r.Holder == 0 {
			continue
		}
		switch holderIndex, isHeld := slices.Index(stored.Holders, r.Holder), index < len(r.Held); {
		case isHeld && holderIndex < 0 && len(stored.Holders) < maxHolderCount:
			stored.Holders, stored.MissedPeriodCount = append(stored.Holders, r.Holder), 0
		case isHeld && (stored.MissedPeriodCount > 0 || isWritten && !stored.IsWritten):
			stored.MissedPeriodCount = 0
		case !isHeld && holderIndex >= 0:
			stored.Holders = slices.Delete(stored.Holders, holderIndex, holderIndex+1)
		default:
			continue
		}
		stored.IsWritten = stored.IsWritten || isWritten && index < len(r.Held)
		visit(ref.ID, stored)
	}
}

func (r *record) isHeld() bool {
	return len(r.Holders) > 0 && time.Duration(r.MissedPeriodCount)*GracePeriod < HoldDuration
}
