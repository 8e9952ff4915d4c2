package namespace

import "duplexfs.dev/duplexfs/internal/cluster/statemachine"

func makeStamp(txn *statemachine.Txn) *Stamp {
	return &Stamp{Shard: txn.Shard, Index: txn.Index, Time: txn.Time, Term: txn.Term, Uptime: txn.Uptime}
}

// measureAge returns the time from s to a later stamp of the same shard. It uses the wall clock only
// if the leader has changed.
func (s *Stamp) measureAge(now *Stamp) int64 {
	if s.Term == now.Term {
		return now.Uptime - s.Uptime
	}
	return now.Time - s.Time
}

// isImportOlder reports whether an import is known to precede the creation of a file. departure and
// arrival are the stamps of that file's rename, on the shards of created and of imported.
func isImportOlder(imported, created, departure, arrival *Stamp) bool {
	if imported.Shard == created.Shard {
		return imported.Index < created.Index
	}
	// Each age is measured on one shard, so skew between the two cancels out. The times themselves
	// cover an import that followed the creation by less than the rename's transit.
	fileAge := created.measureAge(departure)
	return fileAge >= 0 && imported.measureAge(arrival) > fileAge && imported.Time < created.Time
}
