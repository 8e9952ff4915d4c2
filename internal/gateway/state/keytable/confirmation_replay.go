package keytable

import (
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// Cluster version 3 confirmed each exported save with up to three HEAD requests. Its log still has those commands, and
// the date that they give a save decides whether a later import of that log makes a conflict copy.

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Confirmation ConfirmationBatch

var savesConfirmed = statemachine.NewCommand[ConfirmationBatch, wire.Empty](309, "keytable.confirm_saves")

// Confirmation says whether Version was current at or after Uptime, on the leader's boot clock.
type Confirmation struct {
	Key          string
	Version      model.VersionID
	IsCurrent    bool
	Uptime       int64
	StoreTime    int64
	HasNoUploads bool
}

// ConfirmationBatch has the ages at which a save was confirmed, in ascending order.
type ConfirmationBatch struct {
	Confirmations []Confirmation
	Ages          []time.Duration
}

func replayConfirmations(txn *statemachine.Txn, batch *ConfirmationBatch) (*wire.Empty, error) {
	for index := range batch.Confirmations {
		confirmation := &batch.Confirmations[index]
		record := getRecord(txn, confirmation.Key)
		if record.Save != nil && record.Save.NextAge != 0 && record.GetCurrent().ID == confirmation.Version {
			record.Save.replayConfirmation(txn, confirmation, batch.Ages)
			putRecord(txn, confirmation.Key, record)
		}
	}
	return nil, nil
}

func (s *ExportedSave) replayConfirmation(txn *statemachine.Txn, confirmation *Confirmation, ages []time.Duration) {
	if s.Term != txn.Term { // The time since the last confirmation is on another clock, and so does not count.
		s.Term, s.Uptime = txn.Term, txn.Uptime-int64(s.ConfirmedAge)
	}
	if !confirmation.IsCurrent {
		return
	}
	s.ConfirmedAge = max(s.ConfirmedAge, time.Duration(confirmation.Uptime-s.Uptime))
	s.StoreTime, s.NextAge = confirmation.StoreTime, 0
	s.MayOverlapUpload = s.MayOverlapUpload && !confirmation.HasNoUploads
	index := slices.IndexFunc(ages, func(age time.Duration) bool { return age > s.ConfirmedAge })
	if index >= 0 {
		s.NextAge = ages[index]
	}
}
