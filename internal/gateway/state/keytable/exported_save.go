package keytable

import (
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// IsMultipartETag reports whether etag is that of a multipart upload.
func IsMultipartETag(etag string) bool { return strings.Contains(etag, "-") }

// dateReplayedSave dates the Save of a new intent of cluster version 1 or 2 by its last notice, unless
// that was on another leader's clock or a later notice can be in transit.
func dateReplayedSave(txn *statemachine.Txn, record *Record) {
	save := record.Intent.Save
	if save == nil || txn.ClusterVersion >= 3 {
		return
	}
	*save = ExportedSave{Term: txn.Term, Uptime: txn.Uptime}
	if mark := record.Mark; mark.Term == txn.Term && record.Intent.File.Location.Directory.Home() == txn.Shard {
		save.Uptime = mark.Uptime
	}
}

// selectSave returns the Save of the record once intent has had outcome.
func (r *Record) selectSave(txn *statemachine.Txn, intent *Intent, outcome *Outcome) *ExportedSave {
	save, version := intent.Save, outcome.Version
	if save != nil && txn.ClusterVersion >= 3 {
		save.Term, save.Uptime, save.StoreTime = txn.Term, txn.Uptime, outcome.StoreTime
		save.MayOverlapUpload = IsMultipartETag(version.ETag)
	}
	if save == nil && version.Size == r.Base.Size {
		save = r.Save
	}
	if save != nil {
		save.Nonce = intent.Nonce
	}
	return save
}

// isWithin reports whether less than window can have passed since s, which may be nil, by the leader's boot clock.
func (s *ExportedSave) isWithin(txn *statemachine.Txn, window time.Duration) bool {
	switch {
	case s == nil || window <= 0:
		return false
	case s.Term != txn.Term:
		return txn.ClusterVersion >= 3
	}
	return time.Duration(txn.Uptime-s.Uptime) < window
}

// reviewFormerSave runs before record is stored. After the first import since a recovery, its FormerSave either is the
// base again, or has been replaced. The export of the key then decides whether it needs a copy.
func reviewFormerSave(txn *statemachine.Txn, key string, record *Record) {
	former := record.FormerSave
	switch {
	case former == nil, record.Sequence == 0, record.Delivery != nil, statemachine.GetSuspension(txn) != nil:
	case record.Base.ID == former.Version.ID:
		record.Save, record.FormerSave = &former.Save, nil
	case record.Mark == nil:
		addMark(txn, record, &Notice{Key: key})
		txn.Emit(KeyMarked{Key: key})
	}
}
