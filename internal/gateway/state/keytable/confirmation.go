package keytable

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// A confirmation is the leader's observation that the export of a save is still current. Any object write
// that replaces the export lands after it, so ExportedSave.ConfirmedAge needs no timestamp of the store.

const (
	minConfirmationRetryDelay = time.Second
	maxConfirmationRetryDelay = 30 * time.Second
	// unconfirmedKeyOffset is the length of the table, the term and the due time in a key of tableUnconfirmed.
	unconfirmedKeyOffset = 17
)

// ConfirmationQueued is the event emitted for each new row of tableUnconfirmed.
type ConfirmationQueued struct{}

// IsConfirmed reports whether s needs no further confirmation.
func (s *ExportedSave) IsConfirmed() bool { return s.NextAge == 0 }

// makeUnconfirmedKey returns the row that tableUnconfirmed must have for the record of key, or nil.
func (r *Record) makeUnconfirmedKey(key string) []byte {
	if r.Save == nil || r.Save.IsConfirmed() {
		return nil
	}
	return append(kv.MakeKey(tableUnconfirmed, r.Save.Term, uint64(r.Save.DueUptime)), key...)
}

// updateUnconfirmedIndex runs before record is stored.
func updateUnconfirmedIndex(txn *statemachine.Txn, key string, record *Record) {
	previous, next := record.unconfirmedKey, record.makeUnconfirmedKey(key)
	if bytes.Equal(previous, next) {
		return
	}
	count := kv.GetUint64(txn, []byte{tableUnconfirmedCount})
	if previous != nil {
		txn.Delete(previous)
		count--
	}
	if next != nil {
		txn.Set(next, []byte{1})
		txn.Emit(ConfirmationQueued{})
		count++
	}
	kv.SetUint64(txn, []byte{tableUnconfirmedCount}, count)
	record.unconfirmedKey = next
}

func listDueSaves(view *statemachine.View, query *DueSaveQuery) (*DueSaves, error) {
	reply := &DueSaves{UnconfirmedCount: kv.GetUint64(view, []byte{tableUnconfirmedCount})}
	if reply.UnconfirmedCount == 0 {
		return reply, nil
	}
	var keys []string
	addKey := func(row, _ []byte) bool {
		isDue := binary.BigEndian.Uint64(row[1:]) != query.Term || int64(binary.BigEndian.Uint64(row[9:])) <= query.Uptime
		if isDue && len(keys) < query.Limit {
			keys = append(keys, string(row[unconfirmedKeyOffset:]))
		}
		return isDue && len(keys) < query.Limit
	}
	laterTerms := kv.MakeKey(tableUnconfirmed, query.Term+1) // A restored backup can have them.
	view.Scan([]byte{tableUnconfirmed}, laterTerms, addKey)
	view.Scan(laterTerms, []byte{tableUnconfirmed + 1}, addKey)
	for _, key := range keys {
		record := getRecord(view, key)
		reply.Saves = append(reply.Saves, DueSave{Key: key, Version: record.GetCurrent().ID, NeedsUploadListing: record.Save.MayOverlapUpload})
	}
	return reply, nil
}

func confirmSaves(txn *statemachine.Txn, batch *ConfirmationBatch) (*wire.Empty, error) {
	for index := range batch.Confirmations {
		confirmation := &batch.Confirmations[index]
		if record := getRecord(txn, confirmation.Key); record.unconfirmedKey != nil && record.GetCurrent().ID == confirmation.Version {
			record.Save.applyConfirmation(txn, confirmation, batch.Ages)
			putRecord(txn, confirmation.Key, record)
		}
	}
	return nil, nil
}

func (s *ExportedSave) applyConfirmation(txn *statemachine.Txn, confirmation *Confirmation, ages []time.Duration) {
	if s.Term != txn.Term { // The time since the last confirmation is on another clock, and so does not count.
		s.Term, s.Uptime = txn.Term, txn.Uptime-int64(s.ConfirmedAge)
	}
	if !confirmation.IsCurrent {
		s.DueUptime = txn.Uptime + int64(min(max(time.Duration(txn.Uptime-s.Uptime)/4, minConfirmationRetryDelay), maxConfirmationRetryDelay))
		return
	}
	s.ConfirmedAge, s.StoreTime = max(s.ConfirmedAge, time.Duration(confirmation.Uptime-s.Uptime)), confirmation.StoreTime
	s.MayOverlapUpload = s.MayOverlapUpload && !confirmation.HasNoUploads
	s.NextAge = 0
	if index := slices.IndexFunc(ages, func(age time.Duration) bool { return age > s.ConfirmedAge }); index >= 0 {
		s.NextAge = ages[index]
	}
	s.DueUptime = s.Uptime + int64(s.NextAge)
}
