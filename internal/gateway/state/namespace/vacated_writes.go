package namespace

import (
	"cmp"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// An object write to a key that a file program has vacated does not replace the previous object write, whose bytes
// can be only in a backup file. So the name remembers both, as a list of ObjectWrite.Vacated.

const (
	// maxVacatedWriteCount bounds the length of that list.
	maxVacatedWriteCount = 3
	// An unlink is part of a save only if the replacement follows at once. A backup can last as long as an editing
	// session.
	unlinkedWriteLifetime = 5 * time.Second
	movedWriteLifetime    = 24 * time.Hour
)

// setVacatedExpiry runs when a file program takes the file of w, which may be nil, from its name.
func (w *ObjectWrite) setVacatedExpiry(txn *statemachine.Txn, isUnlinked bool) {
	if w == nil {
		return
	}
	lifetime := int64(movedWriteLifetime)
	if isUnlinked {
		lifetime = int64(unlinkedWriteLifetime)
	}
	w.VacatedExpiry = txn.Time + lifetime
	if txn.ClusterVersion >= 5 {
		w.VacatedDeadline = &model.ShardTime{Shard: txn.Shard, Term: txn.Term, Uptime: txn.Uptime + lifetime}
	}
}

// isRemembered reports whether w still counts as the Vacated of a later write. The wall clock decides only after a
// change of the leader.
func (w *ObjectWrite) isRemembered(txn *statemachine.Txn) bool {
	if deadline := w.VacatedDeadline; deadline != nil && deadline.Shard == txn.Shard && deadline.Term == txn.Term {
		return txn.Uptime < deadline.Uptime
	}
	return txn.Time < w.VacatedExpiry
}

// FindVacatedWrites returns the ObjectWrite.Vacated of an import to location. replaced is the entry there, or nil.
// replacesObject says whether the key had an object.
func FindVacatedWrites(
	txn *statemachine.Txn, directory *Directory, location model.Location, replaced *Entry, replacesObject bool,
) (first *ObjectWrite) {
	if txn.ClusterVersion < 3 {
		return nil
	}
	write := getLastObjectWrite(txn, directory, location, replaced)
	if write != nil && replacesObject {
		write = write.Vacated
	}
	for next, count := &first, 0; write != nil && count < maxVacatedWriteCount; write = write.Vacated {
		if write.Object != nil && !write.IsExport && write.isRemembered(txn) {
			element := *write
			element.Vacated = nil
			*next, next, count = &element, &element.Vacated, count+1
		}
	}
	return first
}

// getLastObjectWrite returns the last object write of location, or nil. entry is the one there, or nil.
func getLastObjectWrite(
	txn *statemachine.Txn, directory *Directory, location model.Location, entry *Entry,
) *ObjectWrite {
	if entry.IsVisible() {
		return entry.getObjectWrite()
	}
	return getVacantWrite(txn, directory, location)
}

// canPrecede reports whether e can have become a temporary file before write, as far as the stamps alone tell.
func (e *Entry) canPrecede(write *ObjectWrite) bool {
	start := cmp.Or(e.FirstMove, e.Began)
	if start == nil {
		return false
	}
	isObjectOlder, _ := (&WritePair{Object: write.Stamp, File: *start}).OrderLogically()
	return !isObjectOlder
}
