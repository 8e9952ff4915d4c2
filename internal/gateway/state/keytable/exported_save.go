package keytable

import (
	"cmp"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// dateSave fills in the Save of a new intent. The last notice dates it, unless that was on another
// leader's clock or a later notice can be in transit.
func dateSave(txn *statemachine.Txn, record *Record) {
	save := record.Intent.Save
	if save == nil {
		return
	}
	*save = ExportedSave{Term: txn.Term, Uptime: txn.Uptime}
	if mark := record.Mark; mark.Term == txn.Term && record.Intent.File.Location.Directory.Home() == txn.Shard {
		save.Uptime, save.Delay = mark.Uptime, time.Duration(txn.Uptime-mark.Uptime)
	}
}

// selectSave returns the Save of the record once intent has written version.
func (r *Record) selectSave(intent *Intent, version Version) *ExportedSave {
	save := intent.Save
	if save == nil && r.Save != nil && version.Size == r.Base.Size {
		save = r.Save
		save.FirstVersion = cmp.Or(save.FirstVersion, r.Base.ID)
	}
	if save != nil {
		save.Nonce = intent.Nonce
	}
	return save
}

// isWithin reports whether the leader's boot clock shows that less than window has passed since s, which may be nil.
func (s *ExportedSave) isWithin(txn *statemachine.Txn, window time.Duration) bool {
	return s != nil && window > 0 && s.Term == txn.Term && time.Duration(txn.Uptime-s.Uptime) < window
}
