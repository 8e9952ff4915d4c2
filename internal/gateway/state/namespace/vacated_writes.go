package namespace

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// An object write to a key that a file program has vacated does not replace the previous object write, whose bytes
// can be only in a backup file. So the name remembers both, as a list of ObjectWrite.Vacated. A write that leaves
// that list gets a row of tableVacantWrite, so that the entry stays small.

const (
	// maxVacatedWriteCount bounds the length of that list.
	maxVacatedWriteCount = 3
	// maxOverflowWriteCount bounds the rows that one command examines.
	maxOverflowWriteCount = 1024
	// overflowInfix follows the name in those rows, and precedes the inverted Stamp.Index, so the newest comes first.
	overflowInfix = "/\x00"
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
	for next, count := &first, 0; write != nil; write = write.Vacated {
		if write.Object == nil || write.IsExport || !write.isRemembered(txn) {
			continue
		}
		element := *write
		element.Vacated = nil
		if count < maxVacatedWriteCount {
			*next, next, count = &element, &element.Vacated, count+1
		} else if txn.ClusterVersion >= 5 && !element.IsRetained {
			putVacantWrite(txn, directory, formatOverflowName(location.Name, &element), &element)
		}
	}
	return first
}

func formatOverflowName(name string, write *ObjectWrite) string {
	return fmt.Sprintf("%s%s%016x", name, overflowInfix, ^write.Stamp.Index)
}

// retainOverflowWrites makes a retained copy of each write that has left the list of lastWrite, which may be nil, if r
// would have made any copy of it.
func (r *replacement) retainOverflowWrites(
	txn *statemachine.Txn, directory *Directory, name string, entry *Entry, lastWrite *ObjectWrite,
) {
	if txn.ClusterVersion < 5 || lastWrite == nil || lastWrite.Vacated == nil && !lastWrite.followsRead(r.read) {
		return
	}
	var rowKeys [][]byte
	var victims []victim
	needsMore := true
	for era := directory.Sync.VacantWriteEra; needsMore && era > 0 && era+1 >= getEra(txn); era-- {
		prefix := makeVacantWriteKey(era, directory.getVacantWriteOwner(), name+overflowInfix)
		kv.ScanPrefix(txn, prefix, func(key, value []byte) bool {
			if isObjectCopy := key[len(key)-1] == '.'; isObjectCopy {
				return true
			}
			older := victim{decodeVacantWrite(directory, value), entry, roleVacatedWrite}
			if needsMore = judgeReplacement(txn, r, older) != verdictReplace; needsMore { // Older ones have that verdict too.
				rowKeys, victims = append(rowKeys, slices.Clone(key)), append(victims, older)
				needsMore = len(victims) < maxOverflowWriteCount
			}
			return needsMore
		})
	}
	for index, older := range victims {
		if older.write.isRemembered(txn) {
			older.makeRetainedCopy(txn, directory, name, r)
		}
		txn.Delete(rowKeys[index])
	}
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
