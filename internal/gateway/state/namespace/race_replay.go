package namespace

import (
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

// A log of the first release has commands before StartRounds. They were acknowledged under the rule
// in this file, so their replay must follow it.

const (
	temporaryFileAge = 5 * time.Minute
	maxClockSkew     = 15 * time.Minute
)

func isReplayedDiscoveryOld(txn *statemachine.Txn, request *keytable.Import) bool {
	return time.Duration(txn.Time-request.WriteTime) > maxClockSkew
}

func stampReplayedDeparture(txn *statemachine.Txn, rename *PendingRename) {
	if HasRounds(txn) {
		return
	}
	rename.Departure = makeStamp(txn)
	entry := &rename.Entry
	if entry.Began != nil && time.Duration(txn.Time-entry.Stat.ChangeTime) >= temporaryFileAge &&
		GetGeneration(txn) >= entry.Began.Generation+2 {
		entry.Creator = 0
	}
}

func judgeReplayedRename(txn *statemachine.Txn, rename *PendingRename, target *Entry) renameVerdict {
	if rename.Entry.Began == nil || !target.IsVisible() || target.Imported == nil ||
		target.Stat.Revision != target.Stat.ImportRevision {
		return renameReplaces
	}
	if rename.Departure == nil { // the source shard has started its rounds already
		return renameIsUnordered
	}
	measureAge := func(start, end *Stamp) int64 {
		if start.Term == end.Term {
			return end.Uptime - start.Uptime
		}
		return end.Time - start.Time
	}
	imported, created := target.Imported, rename.Entry.Began
	isImportOlder := imported.Index < created.Index
	if fileAge := measureAge(created, rename.Departure); imported.Shard != created.Shard {
		isImportOlder = fileAge >= 0 && measureAge(imported, makeStamp(txn)) > fileAge && imported.Time < created.Time
	}
	if isImportOlder || rename.Entry.Creator == 0 {
		return renameReplaces
	}
	return renameCopiesFile
}

// precedesWithoutRounds reports whether imported and created are both stamps of the first release, and the clock of
// any gateway puts imported first. Cluster version 2 assumed that order.
func precedesWithoutRounds(txn *statemachine.Txn, imported, created *Stamp) bool {
	return imported.Round == 0 && created.Round == 0 &&
		(txn.ClusterVersion < 3 || time.Duration(created.Time-imported.Time) > maxClockSkew)
}
